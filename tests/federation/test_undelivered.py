"""A server that was written off is sent the events of ours that were compacted meanwhile."""

import orjson
import pytest

from cairn.cluster.budget.classes import OUTBOUND
from cairn.cluster.budget.reservations import held, most_for_one
from cairn.federation.client import FederationClient
from cairn.federation.outbound import absences, catch_up, destination
from cairn.federation.outbound.transmitter import Transmitter
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.registry import require_room
from cairn.rooms.remote import debts, reading, undelivered
from cairn.rooms.remote.debts import owe
from cairn.rooms.remote.outbound_log import OutboundLog
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

PEER = "b.test"


async def shows_every_event(*_):
    return b"{}"


@pytest.fixture
def heard(monkeypatch):
    """The contents that the peer takes. It fails every other transaction."""

    async def attempt(self, transaction):
        attempts.append(pdus := orjson.loads(transaction.body)["pdus"])
        if len(attempts) % 2 == 0:
            return 0
        contents.extend(pdu["content"] for pdu in pdus)
        return 200

    attempts, contents = [], []
    monkeypatch.setattr(FederationClient, "call_raw", shows_every_event)
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(absences, "FIRST_REST_MS", 1)
    return contents


async def missed(local, bodies, name="a", is_written_off=True):
    """As a sender leaves it: the events are out of the log, and the room has a debt."""

    def talk(shard):
        room = new_room(shard, name=name)
        receive(room, Branch(room).member(f"@bob:{PEER}"))
        entries = []
        with pytest.MonkeyPatch.context() as patch:
            if is_written_off:
                patch.setattr(OutboundLog, "add_pdu", lambda *_: True)
            for body in bodies:
                entries.append(say(room, body))
            with room.writing():
                room.send(ADA, "m.room.topic", {"topic": "last"}, "")
        return entries

    entries = await local.on_shard(0, talk)
    room_id = entries[0].event.room_id
    if is_written_off:
        await write_off(local, entries[0])
    assert (await local.call(compact_room, room_id)).checkpoint
    return room_id, entries


async def write_off(local, first):
    await local.call(owe, 0, PEER, {first.event.room_id: first.number})
    await local.call(absences.write_off, PEER, {first.event.room_id: None}, [])


def copies(local, room_id):
    return local.on_shard(0, lambda shard: list(undelivered.owed_to(shard, room_id, PEER, 0)))


async def test_they_arrive_in_order_though_transactions_fail_and_are_then_freed(
    rig,  # noqa: F811
    heard,
    monkeypatch,
):
    monkeypatch.setattr(debts, "AFTER_RETURN_MS", 0)
    bodies = [str(number) for number in range(120)]
    room_id, _ = await missed(rig.local, bodies)
    await rig.local.reopen(0)
    rig.start()
    await eventually(lambda: {"topic": "last"} in heard)
    assert [content["body"] for content in heard if "body" in content] == bodies

    def is_freed(shard):
        undelivered.drop_delivered(shard)
        return not held(shard, OUTBOUND, room_id)

    await eventually(lambda: rig.local.on_shard(0, is_freed))


async def test_a_cut_may_come_before_the_write_off(rig):  # noqa: F811
    room_id, entries = await missed(rig.local, ["a"] * 20, is_written_off=False)
    await rig.local.on_shard(0, undelivered.drop_delivered)
    await write_off(rig.local, entries[0])
    assert len(await copies(rig.local, room_id)) == 21


@pytest.mark.parametrize("has_anchor", [True, False])
async def test_a_copy_is_redacted_with_its_event(rig, has_anchor):  # noqa: F811
    room_id, entries = await missed(rig.local, ["secret", *"abcdefghij"])
    if not has_anchor:
        assert await rig.local.call(expire_anchors, room_id, 2**50)

    def redact(shard):
        with (room := require_room(shard, room_id)).writing():
            room.send(ADA, "m.room.redaction", {"redacts": entries[0].event.event_id})

    await rig.local.on_shard(0, redact)
    first, second, *_ = await copies(rig.local, room_id)
    assert (first.event.content, second.event.content["body"]) == ({}, "a")


async def test_a_busy_room_stays_in_the_share_and_takes_nothing_from_a_quiet_one(rig, caplog):  # noqa: F811
    quiet, _ = await missed(rig.local, ["hello"] * 10, "quiet")
    busy, entries = await missed(rig.local, ["x" * 5000] * 100, "busy")
    assert len(await copies(rig.local, quiet)) == 11
    assert (await copies(rig.local, busy))[-2].number == entries[-1].number
    assert await rig.local.on_shard(
        0,
        lambda s: (
            held(s, OUTBOUND, busy) + held(s, OUTBOUND, quiet) <= most_for_one(s, OUTBOUND) / 2
        ),
    )
    assert "shares.outbound" in caplog.text


async def test_a_page_of_redactions_pays_for_no_message_before_it(rig, monkeypatch):  # noqa: F811
    def talk(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(f"@bob:{PEER}"))
        with monkeypatch.context() as patch:
            patch.setattr(OutboundLog, "add_pdu", lambda *_: True)
            first = say(room, "never sent")
            with room.writing():
                for number in range(60):
                    room.send(ADA, "m.room.redaction", {"redacts": f"${number}"})
        return first

    async def attempt(self, transaction):
        attempts.append(transaction)
        return 200 if len(attempts) == 1 else 0

    attempts, first = [], await rig.local.on_shard(0, talk)
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(FederationClient, "call_raw", shows_every_event)
    monkeypatch.setattr(destination, "LONGEST_REPLAY_S", 0)  # A replay would send the message.
    await write_off(rig.local, first)
    rig.start()
    await eventually(lambda: len(attempts) > 1)
    await rig.local.call(compact_room, first.event.room_id)
    assert (await copies(rig.local, first.event.room_id))[0].number == first.number


async def uncut(local, bodies, others=0):
    """With so many events of another server's after each of ours."""

    def talk(shard):
        room, entries = new_room(shard), []
        receive(room, Branch(room).member(f"@bob:{PEER}"))
        for body in bodies:
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(OutboundLog, "add_pdu", lambda *_: True)
                entries.append(say(room, body))
            for _ in range(others):
                receive(room, Branch(room).say(f"@bob:{PEER}", "theirs"))
        return entries

    return await local.on_shard(0, talk)


def is_caught_up(local):
    return local.on_shard(0, lambda shard: absences.ABSENCES.get(shard, PEER) is None)


def ours(heard):
    return [content["body"] for content in heard if content["body"] != "theirs"]


@pytest.mark.parametrize(("count", "others"), [(120, 0), (4, 25)])
async def test_what_is_not_yet_cut_is_sent_too(rig, heard, monkeypatch, count, others):  # noqa: F811
    """A cut could come before the server had fetched it."""
    if others:
        monkeypatch.setattr(catch_up, "MAX_SCANNED", 10, raising=False)
    entries = await uncut(rig.local, bodies := [str(number) for number in range(count)], others)
    await write_off(rig.local, entries[0])
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert ours(heard) == bodies


async def test_a_cut_may_come_while_a_page_is_read(rig, heard, monkeypatch):  # noqa: F811
    def cut_first(room, first, last, read=undelivered.uncut):
        if not room.head.cut:
            compact_room(room.shard, room.room_id, 30)
        return read(room, first, last)

    entries = await uncut(rig.local, bodies := [str(number) for number in range(70)])
    monkeypatch.setattr(undelivered, "uncut", cut_first)
    await write_off(rig.local, entries[0])
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert ours(heard) == bodies


async def test_a_replay_that_takes_too_long_gives_way_to_the_newest(rig, heard, monkeypatch):  # noqa: F811
    monkeypatch.setattr(destination, "LONGEST_REPLAY_S", 1e-9)
    entries = await uncut(rig.local, bodies := [str(number) for number in range(120)])
    await write_off(rig.local, entries[0])
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert ours(heard) == [*bodies[:50], bodies[-1]]


@pytest.mark.parametrize("missed_from", [None, 7])
async def test_a_refused_event_has_nothing_replayed_that_was_taken(rig, heard, missed_from):  # noqa: F811
    entries = await uncut(rig.local, bodies := [str(number) for number in range(10)])
    room_id = entries[0].event.room_id
    await rig.local.call(owe, 0, PEER, {room_id: entries[0].number}, True)
    if missed_from:
        await write_off(rig.local, entries[missed_from])
    await rig.local.call(absences.write_off, PEER, {room_id: None}, [])
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert ours(heard) == bodies[missed_from or -1 :]


async def test_the_parents_of_a_copy_are_served_until_a_while_after_it_was_taken(
    rig,  # noqa: F811
    heard,
    monkeypatch,
):
    """A stock server drops an event unless it gets each missing parent, and that one's parents."""
    entries = await uncut(rig.local, bodies := list("abcdefgh"), others=3)
    room_id, child = entries[0].event.room_id, entries[2].event
    await write_off(rig.local, entries[0])
    await rig.local.call(compact_room, room_id)
    rig.start()
    await eventually(lambda: is_caught_up(rig.local))
    assert ours(heard) == bodies

    def asks(shard):
        undelivered.drop_delivered(shard)
        given = reading.read_missing(shard, room_id, PEER, [], [child.event_id], 10, 0).events
        cited = [parent for event in given for parent in event.prev_events]
        fetched = [e for each in cited for e in reading.read_event(shard, 0, PEER, each)[0].events]
        return [event.event_id for event in given], len(fetched)

    assert await rig.local.on_shard(0, asks) == (list(child.prev_events), 1)
    monkeypatch.setattr(debts, "AFTER_RETURN_MS", 0)
    assert await rig.local.on_shard(0, asks) == ([], 0)
    assert not await rig.local.on_shard(0, lambda shard: held(shard, OUTBOUND, room_id))
