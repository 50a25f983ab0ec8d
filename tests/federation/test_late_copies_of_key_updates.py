"""A late copy of an update of keys is known for a repeat, whoever else has sent that update."""

from types import SimpleNamespace

import orjson
import pytest

from cairn.accounts.device_lists import DEVICE_UPDATE, SIGNING_UPDATE
from cairn.accounts.errands import Errand
from cairn.federation.outbound.absences import MOST_SUPERSEDED, PARKED_SUBJECTS, write_off
from cairn.federation.outbound.destination import Destination, Parcel
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.transactions import TransactionMaker
from cairn.rooms.remote.outbound import DATE_FIELD, queue_edu
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu
from cairn.runtime.clock import monotonic_s
from cairn.services.keys import device_lists
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up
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


@pytest.mark.parametrize(
    ("kind", "kept"), [(DEVICE_UPDATE, []), (SIGNING_UPDATE, [*range(MOST_SUPERSEDED)])]
)
async def test_a_server_that_was_away_gets_the_identities_that_may_land_late(rig, kind, kept):  # noqa: F811
    for _ in range(2):
        for number in range(20):
            edu = DurableEdu(["b.test"], b"%d" % number, f"{kind} {ADA}", ADA)
            await rig.local.call(write_off, "b.test", {}, [edu])
        front = rig.start()
        await eventually(lambda: is_caught_up(rig.local))
        front.stop()
        assert list(map(int, rig.taken.pop("b.test"))) == [*kept, 19]
        assert await rig.local.on_shard(0, lambda shard: list(PARKED_SUBJECTS.under(shard))) == []


async def sent_from(*queued, waited_s=0):
    """Each is named after its user. Bytes are messages, and end in their room. Others are updates,
    unless they are room keys."""

    async def deliver(edus, pdus, patience_s):
        sent.append([orjson.loads(edu)["content"]["name"] for edu in edus] + list(pdus))
        return True

    sent, since = [], monotonic_s() - waited_s
    sending = SimpleNamespace(server="b", deliver=deliver, refused=set())
    queue = Destination(SimpleNamespace(patience_s=0), sending)
    for arrival, name in enumerate(queued):
        if isinstance(name, bytes):
            event = SimpleNamespace(sender=name.decode()[0], room_id=name.decode()[-1])
            queue.pdus.append(Parcel(0, 1, arrival, since, Pdu(event, "12"), name))
            continue
        content = ({"deleted": True} if "out" in name else {}) | {"name": name}
        date = {} if "key" in name else {DATE_FIELD: 1}
        json = orjson.dumps({"content": content, **date, "edu_type": DEVICE_UPDATE})
        edu = DurableEdu([], json, name[0], name[0])
        queue._edus.append(Parcel(0, 1, arrival, since, edu, json))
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


async def test_others_pass_late_updates_but_not_their_own_or_their_rooms_events():
    queued = "a1", "a2", "a key", b"a in 1", "b key", b"b in 1", b"b in 2", "b1", b"b2 in 2"
    assert await sent_from(*queued, waited_s=3600) == [
        ["b key", b"b in 2"],
        ["a1"],
        ["a2"],
        [
            "a key",
            b"a in 1",
            b"b in 1",
        ],
        ["b1"],
        [b"b2 in 2"],
    ]


async def test_a_message_that_passes_them_does_not_pass_its_room_key():
    keys = [f"b key {number}" for number in range(150)]
    sent = await sent_from("a1", "a2", *keys, b"b in 1", waited_s=3600)
    assert sent == [keys[:100], ["a1"], [*keys[100:], b"b in 1"], ["a2"]]
