"""One item never blocks a server, and is not dropped."""

import asyncio
import json
from types import SimpleNamespace

import orjson
import pytest

from cairn.accounts.cross_signing import SIGNING_KEYS
from cairn.cluster.budget.reservations import held
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.receive.front.large_transactions import (
    canonical_in_pieces,
    parsed_in_parts,
    split,
)
from cairn.federation.send.shard import absences, refusals
from cairn.federation.send.shard.absences import write_off
from cairn.federation.send.shard.catch_up import owe_rows
from cairn.protocol.errors import MatrixError
from cairn.rooms.outbox.debts import DEBTS
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
from cairn.services.accounts.to_device import queue_messages
from tests.federation.test_own_outages import log, more_attempts, rig, skip  # noqa: F401
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA

ROWS = [b"%d" % number for number in range(150)]


async def start_until_refused(rig):  # noqa: F811
    rig.start()
    await more_attempts(rig, ["b.test"])
    await more_attempts(rig, ["b.test"])


async def test_a_passing_500_changes_no_order(rig):  # noqa: F811
    rig.poison = {ROWS[0]}
    await log(rig, ROWS[:3])
    await start_until_refused(rig)
    rig.poison = set()
    await eventually(lambda: len(rig.taken["b.test"]) >= 2)
    assert rig.taken["b.test"] == ROWS[:3]


async def test_a_refused_event_stays_a_debt_until_it_is_given_up(rig, monkeypatch):  # noqa: F811
    def debt():
        return rig.local.on_shard(0, lambda shard: DEBTS.get(shard, "!room", "b.test"))

    ban = Pdu(SimpleNamespace(room_id="!room"), "12", "b.test", number=7)
    await owe_rows(SimpleNamespace(cluster=rig.local.cluster), "b.test", [ban], are_refused=True)
    assert await debt() == 7
    pass_time(monkeypatch, 31 * 86_400)
    await rig.local.on_shard(0, refusals.try_again)
    assert await debt() is None


async def test_an_update_of_keys_that_have_since_changed_is_not_sent_again(rig, monkeypatch):  # noqa: F811
    def update(key):
        edu = orjson.dumps({"content": {"master_key": key}})
        return DurableEdu([], edu, f"m.signing_key_update {ADA}", ADA)

    await rig.local.on_shard(
        0, lambda shard: SIGNING_KEYS.put(shard, ADA, "master", value=b'{"n":2}')
    )
    await rig.local.call(refusals.set_aside, "b.test", [], [update({"n": 1}), update({"n": 2})])
    pass_time(monkeypatch, 60)
    await rig.local.on_shard(0, refusals.try_again)
    rig.start()
    await eventually(lambda: rig.taken["b.test"])
    assert rig.taken["b.test"] == [update({"n": 2}).json]


@pytest.mark.parametrize("is_written_off", [False, True])
async def test_an_edu_that_gets_a_500_steps_aside_and_arrives_later(
    rig,  # noqa: F811
    monkeypatch,
    skip,  # noqa: F811
    is_written_off,
):
    monkeypatch.setattr(absences, "FIRST_REST_MS", 100)
    rig.poison = {ROWS[0], ROWS[7]}
    if is_written_off:
        await rig.local.call(write_off, "b.test", {}, [DurableEdu([], row, "") for row in ROWS])
        rig.start()
    else:
        await log(rig, ROWS)
        await start_until_refused(rig)
        skip(61, is_running=True)
    await eventually(lambda: rig.taken["b.test"] == ROWS[1:7] + ROWS[8:])
    await eventually(
        lambda: rig.local.on_shard(0, lambda s: len(list(refusals.REFUSED.under(s))) == 2)
    )
    rig.poison = set()
    pass_time(monkeypatch, refusals.FIRST_REST_MS / 1000)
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


@pytest.mark.parametrize("size", [30_000, 1_100_000])
def test_a_large_part_need_not_be_canonical(size):
    messages = {str(-n): {"z": "é", "a": ["x" * size, 1]} for n in range(2_200_000 // size)}
    body = {"edus": [{"edu_type": "m.direct_to_device", "content": {"messages": messages}}]}
    canonical = asyncio.run(canonical_in_pieces(json.dumps(body).encode()))
    assert hash(canonical) == hash(orjson.dumps(body, option=orjson.OPT_SORT_KEYS))


def test_the_first_try_at_a_signature_sorts_no_large_part():
    body = orjson.dumps({"edus": [{"z": ["x" * 20] * 60_000, "a": 0}] * 2})
    assert hash(asyncio.run(canonical_in_pieces(body, sorts_large=False))) == hash(body)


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


@pytest.mark.parametrize("count", [1300, 13_000])
def test_a_large_to_device_edu_is_taken_a_device_at_a_time(count):
    messages = {"@ada:a.test": {f"D{number}": {"key": "x" * 880} for number in range(count)}}
    content = {"sender": "@bob:b.test", "type": "t", "message_id": "1", "messages": messages}
    body = orjson.dumps({"edus": [{"edu_type": "m.direct_to_device", "content": content}]})
    pieces = [edu["content"] for part in parsed_in_parts(split(body)["edus"]) for edu in part]
    found = dict(each for piece in pieces for each in piece["messages"]["@ada:a.test"].items())
    assert found == messages["@ada:a.test"]
    assert len({piece["message_id"] for piece in pieces}) == count
