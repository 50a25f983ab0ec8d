"""One item never blocks a server, and is not dropped."""

import asyncio

import orjson
import pytest

from cairn.cluster.budget.classes import OUTBOUND
from cairn.cluster.budget.reservations import held
from cairn.federation.inbound.large_transactions import canonical_in_pieces, parsed_in_parts, split
from cairn.federation.outbound import absences, refusals
from cairn.federation.outbound.absences import write_off
from cairn.protocol.errors import MatrixError
from cairn.rooms.remote.outbound_rows import DurableEdu
from cairn.services.accounts.to_device import queue_messages
from tests.federation.test_own_outages import is_absent, log, rig  # noqa: F401
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually

ROWS = [b"%d" % number for number in range(150)]


@pytest.mark.parametrize("is_written_off", [False, True])
async def test_an_edu_that_gets_a_500_steps_aside_and_arrives_later(
    rig,  # noqa: F811
    monkeypatch,
    is_written_off,
):
    rig.poison = {ROWS[0], ROWS[7]}
    if is_written_off:
        await rig.local.call(write_off, "b.test", {}, [DurableEdu([], row, "") for row in ROWS])
    else:
        await log(rig, ROWS)
    rig.start()
    await eventually(lambda: rig.taken["b.test"] == ROWS[1:7] + ROWS[8:])
    await eventually(
        lambda: rig.local.on_shard(0, lambda s: len(list(refusals.REFUSED.under(s))) == 2)
    )
    rig.poison = set()
    pass_time(monkeypatch, absences.FIRST_REST_MS / 1000)
    await eventually(lambda: rig.taken["b.test"][148:] == [ROWS[0], ROWS[7]])
    pass_time(monkeypatch, 600)
    await eventually(lambda: rig.local.on_shard(0, lambda shard: held(shard, OUTBOUND) == 0))


async def test_a_repeat_after_a_refusal_queues_only_the_server_that_was_full(rig):  # noqa: F811
    edus = {"b.test": [b'{"for":"b"}'], "c.test": [b'{"for":"c"}']}
    rig.start()
    with pytest.raises(MatrixError, match=r"waiting for c\.test"):
        await rig.local.call(queue_messages, "@ada:cairn.test", b"1", edus, ["c.test"])
    await eventually(lambda: rig.taken["b.test"])
    for full in [], ["c.test"]:
        await rig.local.call(queue_messages, "@ada:cairn.test", b"1", edus, full)
    await log(rig, [b"0"], list(edus))
    await eventually(lambda: all(b"0" in rig.taken[server] for server in edus))
    assert [len(rig.taken[server]) for server in edus] == [2, 2]


def test_a_part_that_is_too_large_costs_the_transaction_nothing_else():
    update = {"content": {"user_id": "@bob:b.test"}, "edu_type": "m.device_list_update"}
    huge = update | {"content": {"keys": "x" * 1_200_000, "user_id": "@bob:b.test"}}
    body = orjson.dumps({"edus": [huge, {"n": 1}], "pdus": [{"x": "x" * 1_200_000}, {"n": 2}]})
    assert asyncio.run(canonical_in_pieces(body)) == body
    found = {
        name: [each for part in parsed_in_parts(items) for each in part]
        for name, items in split(body).items()
    }
    assert found == {"edus": [update, {"n": 1}], "pdus": [{"n": 2}]}
