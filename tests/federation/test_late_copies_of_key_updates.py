"""A late copy of an update of keys is known for a repeat, whoever else has sent that update."""

from types import SimpleNamespace

import orjson
import pytest

from cairn.accounts.device_lists import DEVICE_UPDATE, SIGNING_UPDATE
from cairn.accounts.errands import Errand
from cairn.federation.outbound.absences import write_off
from cairn.federation.outbound.destination import Destination, Parcel
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.transactions import TransactionMaker
from cairn.rooms.remote.outbound import DATE_FIELD, queue_edu
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu
from cairn.runtime.clock import monotonic_s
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


async def sent_from(*queued, waited_s=0):
    """Each is a message, or an update that is named after its user and says if it signs out."""

    async def deliver(edus, pdus, patience_s):
        sent.append([orjson.loads(edu)["content"]["name"] for edu in edus] + list(pdus))
        return True

    sent, since = [], monotonic_s() - waited_s
    sending = SimpleNamespace(server="b", deliver=deliver, refused=set())
    queue = Destination(SimpleNamespace(patience_s=0), sending)
    for arrival, name in enumerate(queued):
        if isinstance(name, bytes):
            queue.pdus.append(Parcel(0, 1, arrival, since, Pdu(None, "12"), name))
            continue
        content = ({"deleted": True} if "out" in name else {}) | {"name": name}
        json = orjson.dumps({"content": content, DATE_FIELD: 1, "edu_type": DEVICE_UPDATE})
        queue._edus.append(Parcel(0, 1, arrival, since, DurableEdu([], json, name[0]), json))
    while next(queue.parcels(), None):
        await queue._send_queued()
    return sent


async def test_a_message_waits_for_no_update_that_was_queued_after_it():
    sent = await sent_from("a1", b"first", "b1", b"second", "c1", waited_s=-3600)
    assert sent == [["a1"], [b"first"], ["b1"], [b"second"], ["c1"]]


async def test_a_server_that_lags_gets_every_update():
    """After a gap Synapse fetches the list, which hides a last sign-out that is made meanwhile."""
    names = "a1", "b1", "a2", "b out", "a3"
    assert await sent_from(*names, waited_s=3600) == [[name] for name in names]
