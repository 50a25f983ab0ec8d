"""A server that was written off is sent the events of ours that were compacted meanwhile."""

import asyncio
from itertools import cycle

import pytest

from cairn.cluster.budget.reservations import charge, held, most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.shard import absences, catch_up
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.outbox import debts, outlines, undelivered
from cairn.rooms.outbox.debts import owe
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from cairn.rooms.serving import reading
from cairn.rooms.store.schema import PINNED
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.time_passing import expire_all, pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say


@pytest.fixture
def heard(peer):  # noqa: F811
    """A peer that fails every other transaction."""

    async def fail_by_turns(transaction):
        return next(statuses)

    statuses, peer.when_sent, peer.needs_parents = cycle([None, 503]), fail_by_turns, False
    return peer


async def catch_up_from(rig, heard, first):  # noqa: F811
    """Gives the messages of ours that the peer then holds."""
    heard.has_joined(first.event)
    heard.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not heard.queue)
    return heard.bodies()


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
    bodies = [str(number) for number in range(120)]
    room_id, entries = await missed(rig.local, bodies)
    await rig.local.reopen(0)
    assert await catch_up_from(rig, heard, entries[0]) == bodies
    assert heard.contents()[-1] == {"topic": "last"}

    def is_freed(shard):
        if not any(debts.DEBTS.under(shard)):
            pass_time(monkeypatch, debts.AFTER_RETURN_MS / 1000 + 1)
        expire_all(shard)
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


async def test_a_page_of_redactions_pays_for_no_message_before_it(rig, peer, monkeypatch):  # noqa: F811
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

    async def take_one_page(transaction):
        if b"$59" in transaction.body:
            is_paid.set()
        return 503 if is_paid.is_set() else None

    is_paid, first = asyncio.Event(), await rig.local.on_shard(0, talk)
    peer.when_sent, peer.can_pull, peer.needs_parents = take_one_page, False, False
    # A debt for a refused event has no replay, which would send the message.
    await rig.local.call(owe, 0, PEER, {first.event.room_id: first.number}, True)
    await rig.local.call(absences.write_off, PEER, {first.event.room_id: None}, [])
    peer.start_sender()
    await eventually(is_paid.is_set)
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


@pytest.mark.parametrize(("count", "others"), [(120, 0), (4, 25)])
async def test_what_is_not_yet_cut_is_sent_too(rig, heard, monkeypatch, count, others):  # noqa: F811
    """A cut could come before the server had fetched it."""
    if others:
        monkeypatch.setattr(catch_up, "MAX_SCANNED", 10, raising=False)
    entries = await uncut(rig.local, bodies := [str(number) for number in range(count)], others)
    await write_off(rig.local, entries[0])
    assert await catch_up_from(rig, heard, entries[0]) == bodies


async def test_a_cut_may_come_while_a_page_is_read(rig, heard, monkeypatch):  # noqa: F811
    def cut_first(room, first, last, read=undelivered.uncut):
        if not room.head.cut:
            compact_room(room.shard, room.room_id, 30)
        return read(room, first, last)

    entries = await uncut(rig.local, bodies := [str(number) for number in range(70)])
    monkeypatch.setattr(undelivered, "uncut", cut_first)
    await write_off(rig.local, entries[0])
    assert await catch_up_from(rig, heard, entries[0]) == bodies


@pytest.mark.parametrize(("days", "is_kept"), [(29, True), (31, False)])
async def test_in_a_crowded_share_copies_last_30_days(rig, monkeypatch, days, is_kept):  # noqa: F811
    def crowd(shard):
        charge(shard, OUTBOUND, "other.test", most_for_one(shard, OUTBOUND) // 16)

    monkeypatch.setattr(outlines, "NEWEST", 0)  # As for any older message.
    room_id, entries = await missed(rig.local, ["hello"] * 20)
    await rig.local.on_shard(0, crowd)
    pass_time(monkeypatch, days * 86_400)
    await rig.local.on_shard(0, undelivered.drop_delivered)
    assert len(await copies(rig.local, room_id)) == (21 if is_kept else 0)
    answer, _ = await rig.local.call(reading.read_event, 0, PEER, entries[0].event.event_id)
    assert (bool(answer.events), bool(answer.notice)) == (is_kept, not is_kept)


@pytest.mark.parametrize("missed_from", [None, 7])
async def test_a_refused_event_has_nothing_replayed_that_was_taken(rig, heard, missed_from):  # noqa: F811
    entries = await uncut(rig.local, bodies := [str(number) for number in range(10)])
    room_id = entries[0].event.room_id
    await rig.local.call(owe, 0, PEER, {room_id: entries[0].number}, True)
    heard.can_pull = False
    if missed_from:
        await write_off(rig.local, entries[missed_from])
    await rig.local.call(absences.write_off, PEER, {room_id: None}, [])
    assert await catch_up_from(rig, heard, entries[0]) == bodies[missed_from or -1 :]


async def test_the_parents_of_a_copy_are_served_until_a_while_after_it_was_taken(
    rig,  # noqa: F811
    heard,
    monkeypatch,
):
    """A stock server drops an event unless it gets each missing parent, and that one's parents."""
    monkeypatch.setattr(outlines, "NEWEST", 0)  # As for any older message.
    entries = await uncut(rig.local, bodies := list("abcdefgh"), others=3)
    room_id, child = entries[0].event.room_id, entries[2].event
    await write_off(rig.local, entries[0])
    await rig.local.call(compact_room, room_id)
    assert await catch_up_from(rig, heard, entries[0]) == bodies

    def asks(shard):
        undelivered.drop_delivered(shard)
        given = reading.read_missing(shard, room_id, PEER, [], [child.event_id], 10, 0).events
        cited = [parent for event in given for parent in event.prev_events]
        fetched = [e for each in cited for e in reading.read_event(shard, 0, PEER, each)[0].events]
        return [event.event_id for event in given], len(fetched)

    assert await rig.local.on_shard(0, asks) == (list(child.prev_events), 1)
    pass_time(monkeypatch, debts.AFTER_RETURN_MS / 1000 + 1)
    await rig.local.on_shard(0, expire_all)
    assert await rig.local.on_shard(0, asks) == ([], 0)
    assert not await rig.local.on_shard(0, lambda shard: held(shard, OUTBOUND, room_id))


async def test_tries_at_a_dead_server_leave_no_more_behind_a_cut(rig):  # noqa: F811
    """What thirty rooms kept in this way, unpacked, once got a third of them frozen."""

    def talk(shard):
        receive(room := new_room(shard), Branch(room).member(f"@bob:{PEER}"))
        owe(shard, 0, PEER, {room.room_id: room.head.last})
        for _ in range(5):
            [say(room, "x" * 20_000) for _ in range(4)]
            assert catch_up.missed_events(shard, room.room_id, PEER, 0, 0).pdus
            compact_room(shard, room.room_id)
        return [len(body) for _, body in PINNED.under(shard, room.prefix)]

    assert await rig.local.on_shard(0, talk) == [0] * 3
