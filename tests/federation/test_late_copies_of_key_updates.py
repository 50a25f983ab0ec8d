"""A late copy of an update of keys is known for a repeat, whoever else has sent that update."""

import orjson
import pytest

from cairn.accounts.device_lists import DEVICE_UPDATE, SIGNING_UPDATE
from cairn.accounts.errands import Errand
from cairn.federation.outbound.absences import write_off
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.transactions import TransactionMaker
from cairn.rooms.remote.outbound import queue_edu
from cairn.services.keys import device_lists
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA


@pytest.mark.parametrize("is_away", [False, True])
@pytest.mark.parametrize("kind", [DEVICE_UPDATE, SIGNING_UPDATE])
async def test_any_sender_makes_the_same_transaction_of_it(rig, monkeypatch, kind, is_away):  # noqa: F811
    async def attempt(self, transaction):
        sent.append(transaction)
        return 200

    def queue(shard):
        for number, user_id in enumerate([ADA, "@bob:cairn.test"]):
            queue_edu(shard, user_id, ["b.test"], "m.test", {"n": 2 * number})
            details = orjson.dumps((kind, {"n": 2 * number + 1}))
            device_lists.queue_update(shard, user_id, ["b.test"], Errand("", user_id, details))
        queue_edu(shard, ADA, ["b.test"], "m.test", {"n": 4})

    def edus_of(transaction):
        return orjson.loads(transaction.body)["edus"]

    def numbers():
        return [[edu["content"]["n"] for edu in edus_of(each)] for each in sent]

    sent = []
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(device_lists, "finish_errand", lambda *_: True)
    await rig.local.on_shard(0, queue)
    if is_away:
        await rig.local.call(write_off, "b.test", {}, [])
    rig.start()
    await eventually(lambda: any(4 in each for each in numbers()))
    assert numbers() == [[0], [1], [2], [3], [4]]
    successor = TransactionMaker(rig.local.server_name)
    again = [successor.make([], [orjson.dumps(*edus_of(each))]) for each in sent]
    assert [each in sent for each in again] == [False, True, False, True, False]
    assert len({each.uri for each in sent}) == len(sent)
