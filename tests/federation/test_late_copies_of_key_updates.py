"""Updates of keys go in batches, and a late copy of one is known for a repeat."""
# ruff: noqa: F811

import asyncio

import orjson
import pytest

from cairn.accounts.device_lists import DEVICE_UPDATE, SIGNING_UPDATE
from cairn.cluster.budget.reservations import held
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.front.sender import Sender
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import absences
from cairn.federation.send.shard.absences import PARKED_SUBJECTS, seal_updates, write_off
from cairn.federation.send.shard.key_updates import close_batch
from cairn.rooms.outbox.outbound import broadcast_edu, queue_edu
from cairn.rooms.outbox.outbound_log import ROWS
from cairn.rooms.outbox.outbound_rows import DurableEdu
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.federation.test_undelivered import PEER, is_caught_up
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say


@pytest.fixture
def sent(rig, monkeypatch):
    """Every transaction that is tried. `rig.answer` gives the status."""

    async def attempt(self, transaction):
        transactions.append(transaction)
        return await rig.answer(PEER)

    transactions = []
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    return transactions


def contents(transactions):
    return [[edu["content"] for edu in orjson.loads(each.body)["edus"]] for each in transactions]


def change(number, device_id="A", **more):
    return {"device_id": device_id, "stream_id": number, "prev_id": [number - 1]} | more


def queue(rig, updates, kind=DEVICE_UPDATE, users=(ADA,)):
    def add(shard):
        for user_id in users:
            for content in updates:
                queue_edu(shard, user_id, [PEER], kind, content, f"{kind} {user_id}")

    return rig.local.on_shard(0, add)


async def all_is_delivered(rig):
    await eventually(lambda: is_trimmed(rig))
    await eventually(lambda: is_caught_up(rig.local))
    assert await rig.local.on_shard(0, lambda shard: held(shard, OUTBOUND, PEER)) == 0


@pytest.mark.parametrize("is_written_off", [False, True])
@pytest.mark.parametrize("kind", [DEVICE_UPDATE, SIGNING_UPDATE])
async def test_a_successor_repeats_the_very_transaction_before_any_newer_update(
    rig, sent, kind, is_written_off
):
    async def hang(server):
        await is_given_up.wait()
        is_given_up.clear()
        return 0

    is_given_up, rig.answer = asyncio.Event(), hang
    await queue(rig, [change(number) for number in range(1, 20)], kind)
    first = rig.start()
    await eventually(lambda: sent)
    await queue(rig, [change(20)], kind)
    if is_written_off:
        waiting = first.service(Sender)._assignments[0]._destinations[PEER]
        await eventually(lambda: len(list(waiting.parcels())) == 20)
        waiting._transmitter.conduct.is_excused = lambda waiting: False
        waiting.write_off_soon("the outbound log is full")
        is_given_up.set()
        await eventually(lambda: is_trimmed(rig))
    first.stop()
    late, rig.answer = sent[0], rig.promptly
    sent.clear()
    rig.start()
    await all_is_delivered(rig)
    assert sent[0] == late
    assert contents(sent) == [[change(19, prev_id=[0])], [change(20)]]
    assert sent[1].uri != late.uri


async def test_a_sender_that_wakes_from_a_pause_can_neither_seal_nor_park_an_old_update(rig, sent):
    await queue(rig, [change(1), change(2, deleted=True)])
    old = await rig.local.on_shard(0, lambda shard: next(ROWS.under(shard))[1])
    rig.start()
    await all_is_delivered(rig)
    assert await rig.local.call(seal_updates, PEER, [old]) == (None, True)
    await rig.local.call(write_off, PEER, {}, [old])
    await all_is_delivered(rig)
    assert contents(sent) == [[change(2, deleted=True, prev_id=[0])]]


async def test_an_update_that_another_sender_parked_never_follows_a_newer_one(rig, sent):
    await queue(rig, [{"master_key": 1}, {"master_key": 2}], SIGNING_UPDATE)
    old, new = await rig.local.on_shard(0, lambda shard: [row for _, row in ROWS.under(shard)])
    await rig.local.call(write_off, PEER, {}, [old])
    batch, _ = await rig.local.call(seal_updates, PEER, [new])
    await rig.local.call(close_batch, PEER, batch.sealed_ms)
    rig.start()
    await all_is_delivered(rig)
    assert sent == []


async def test_leaving_updates_out_neither_breaks_nor_mends_their_chain(rig, sent):
    """After a gap Synapse fetches the list, which hides a last sign-out that is made meanwhile."""
    out = change(4, "B", deleted=True)
    await queue(rig, [change(1), change(2, "B"), change(3), out, change(5)])
    await queue(rig, [change(8, "C", prev_id=[]), change(9, "C")], users=["@bo:cairn.test"])
    rig.start()
    await all_is_delivered(rig)
    assert contents(sent) == [[out | {"prev_id": [0]}, change(5), change(9, "C", prev_id=[])]]


@pytest.mark.parametrize("is_away", [False, True])
async def test_a_hundred_take_one_round_trip_and_later_things_follow_them(rig, sent, is_away):
    def talk(shard):
        receive(room := new_room(shard), Branch(room).member(f"@bob:{PEER}"))
        queue_edu(shard, ADA, [PEER], "m.direct_to_device", {"room": "key"})
        say(room, "hello")
        receipt = {room.room_id: {"m.read": {ADA: {"data": {}}}}}
        broadcast_edu(shard, room.room_id, "m.receipt", receipt)

    await queue(rig, [change(1)], users=[f"@u{number}:cairn.test" for number in range(250)])
    await rig.local.on_shard(0, talk)
    if is_away:
        await rig.local.call(absences.postpone, PEER)
    rig.start()
    await eventually(lambda: is_trimmed(rig))
    await rig.local.call(absences.seen, PEER)
    await all_is_delivered(rig)
    counts = [each.count(change(1)) for each in contents(sent)]
    assert list(filter(None, counts)) == [100, 100, 50]
    assert counts.index(50) < first_with(sent, b"direct_to_device") <= first_with(sent, b"hello")
    assert len(sent) <= 6


async def test_what_format_5_queued_and_parked_is_delivered(rig, sent):
    """Its rows have no place, carry a date, and include superseded identities."""

    def row(number, subject=f"{SIGNING_UPDATE} {ADA}"):
        edu = {
            "content": {"n": number},
            "coop.kettleworth.queued_ms": 1,
            "edu_type": SIGNING_UPDATE,
        }
        return [2, [PEER], orjson.dumps(edu), subject, ADA]

    def store(shard):
        write_off(shard, PEER, {}, [DurableEdu(*row(number, "")[1:]) for number in (1, 2)])
        for number, slot in (1, "0 "), (2, ""):
            absences.PARKED_EDUS.put(shard, PEER, number, value=row(number))
            PARKED_SUBJECTS.put(shard, PEER, f"{slot}{SIGNING_UPDATE} {ADA}", value=number)
        ROWS.put(shard, 1, value=row(3))

    await rig.local.on_shard(0, store)
    await rig.local.reopen(0)
    rig.start()
    await all_is_delivered(rig)
    assert contents(sent) == [[{"n": 2}], [{"n": 3}]]
    assert await rig.local.on_shard(0, lambda shard: list(PARKED_SUBJECTS.under(shard))) == []


def first_with(sent, text):
    return next(number for number, each in enumerate(sent) if text in each.body)


async def test_a_message_passes_none_of_many_room_keys(rig, sent):
    def talk(shard):
        receive(room := new_room(shard), Branch(room).member(f"@bob:{PEER}"))
        for key in keys:
            queue_edu(shard, ADA, [PEER], "m.direct_to_device", key)
        say(room, "hello")

    keys = [{"key": f"key {number}"} for number in range(150)]
    await queue(rig, [change(1), change(2)], users=["@bo:cairn.test"])
    await rig.local.on_shard(0, talk)
    rig.start()
    await all_is_delivered(rig)
    assert [each for batch in contents(sent) for each in batch if "key" in each] == keys
    assert first_with(sent, b"key 149") <= first_with(sent, b"hello")


async def test_a_message_waits_for_no_update_that_was_queued_after_it(rig, sent):
    def talk(shard):
        receive(room := new_room(shard), Branch(room).member(f"@bob:{PEER}"))
        say(room, "hello")

    await rig.local.on_shard(0, talk)
    await queue(rig, [change(1)], users=[f"@u{number}:cairn.test" for number in range(250)])
    rig.start()
    await all_is_delivered(rig)
    assert first_with(sent, b"hello") <= first_with(sent, DEVICE_UPDATE.encode())
