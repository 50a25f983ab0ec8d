"""Events that a Synapse acknowledges and does not store hold up nothing, and are not forgotten."""
# ruff: noqa: F811

from functools import wraps

import pytest

from cairn.federation.send.front import window
from cairn.federation.send.shard import refusals
from cairn.federation.send.shard.catch_up import PAGE_EVENTS
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.debts import DEBTS
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    miss,
    say_live,
    short_silence,
    try_again,
)
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up, uncut
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, receive, say

DAY_S = 86_400
NOT_IN_ROOM, BANNED = "Host not in room.", "Server is banned from room"


def set_aside(shard, room_id, numbers):
    debts.list_unshown(shard, room_id, numbers)
    debts.owe(shard, 0, PEER, {room_id: numbers[0]}, was_sent=True)
    refusals.set_aside(shard, PEER, [room_id], [])


def it_leaves(room):
    receive(room, Branch(room).member(f"@bob:{PEER}", "leave"))


def we_leave(room):
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "leave"}, ADA)


def we_come_and_go(room):
    with room.writing():
        for membership in "join", "leave":
            room.send(BEN, "m.room.member", {"membership": membership}, BEN)
    we_leave(room)


def it_shuts_us_out(room):
    with room.writing():
        room.send(ADA, "m.room.power_levels", {"state_default": 0}, "")
    receive(room, Branch(room).event(f"@bob:{PEER}", "m.room.server_acl", {"allow": [PEER]}, ""))


@pytest.mark.parametrize(
    ("change", "reason", "is_owed"),
    [
        (it_leaves, NOT_IN_ROOM, False),
        (it_shuts_us_out, BANNED, False),
        (we_leave, NOT_IN_ROOM, False),
        (we_come_and_go, NOT_IN_ROOM, True),
        (we_leave, "", True),
        (it_leaves, "", True),
        (it_shuts_us_out, "", True),
        (id, NOT_IN_ROOM, True),
        (id, BANNED, True),
    ],
)
async def test_nothing_is_owed_once_both_servers_know_that_they_have_parted(
    rig, peer, short_silence, change, reason, is_owed
):
    [first] = await uncut(rig.local, ["first"])
    room_id, peer.ignored, peer.forbids = first.event.room_id, ["first", "a", None], reason
    peer.has_joined(first.event)
    await say_live(rig.local, peer, ["a"], room_id)
    await rig.local.on_shard(0, lambda shard: change(require_room(shard, room_id)))
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    assert await rig.local.on_shard(0, lambda s: bool(DEBTS.get(s, room_id, PEER))) == is_owed
    assert is_owed or peer.pushed <= 2


async def test_a_server_that_has_yet_to_store_our_join_stays_owed(rig, peer, short_silence):
    def other_auth_events(shard):
        join = require_room(shard, room_id).state_event(("m.room.member", ADA))
        return set(first.event.auth_events) - {join.event_id}

    [first] = await uncut(rig.local, ["first"])
    room_id, peer.ignored, peer.forbids = first.event.room_id, ["first", "a", None], NOT_IN_ROOM
    peer.stored = {each: {"content": {}} for each in await rig.local.on_shard(0, other_auth_events)}
    await say_live(rig.local, peer, ["a"], room_id)
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    assert await rig.local.on_shard(0, lambda shard: DEBTS.get(shard, room_id, PEER))


async def test_a_later_event_that_is_shown_ends_the_tries(rig, peer, monkeypatch, short_silence):
    monkeypatch.setattr(window, "TRIES", 10_000)
    [first] = await uncut(rig.local, ["first"])
    peer.has_joined(first.event)
    peer.can_pull = peer.needs_parents = False
    peer.ignored = ["first", "a"]
    await say_live(rig.local, peer, ["a"], first.event.room_id)
    peer.start_sender()
    await eventually(lambda: peer.asked)
    await say_live(rig.local, peer, BODIES[:40], first.event.room_id)
    await eventually(lambda: peer.bodies() == BODIES[:40])


async def test_live_events_do_not_wait_for_all_that_is_tried_again(
    rig, peer, monkeypatch, short_silence
):
    async def note_place(transaction):
        if b'"live"' in transaction.body:
            places.append(peer.pushed)

    monkeypatch.setattr(window, "TRIES", 10_000)
    monkeypatch.setattr(refusals, "LONGEST_REST_MS", 0)
    entries, places = await uncut(rig.local, BODIES), []
    room_id, peer.ignored, peer.when_sent = entries[0].event.room_id, BODIES, note_place
    peer.has_joined(entries[0].event)
    peer.can_pull = peer.needs_parents = False
    await rig.local.on_shard(0, lambda s: set_aside(s, room_id, [e.number for e in entries]))
    await rig.local.on_shard(0, refusals.try_again)
    await say_live(rig.local, peer, ["live"], room_id)
    peer.start_sender()
    await eventually(lambda: peer.bodies() == ["live"] and peer.pushed > 3 * PAGE_EVENTS)
    await eventually(lambda: is_trimmed(rig))
    assert places[0] < 3 * PAGE_EVENTS


@pytest.mark.parametrize("just_before", [debts.pay, debts.end_replay])
async def test_a_replay_erases_nothing_that_a_second_sender_set_aside(
    rig, peer, monkeypatch, just_before
):
    def cross(shard, *arguments, real=just_before.function):
        monkeypatch.setattr(just_before, "function", real)
        debts.owe(shard, 0, PEER, {room_id: first}, was_sent=True)
        return real(shard, *arguments)

    def debt():
        return rig.local.on_shard(0, lambda shard: DEBTS.get(shard, room_id, PEER))

    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    room_id = await miss(rig.local, peer, BODIES[:40])
    first = await debt()
    monkeypatch.setattr(just_before, "function", wraps(just_before.function)(cross))
    peer.start_sender()
    await eventually(lambda: is_caught_up(rig.local))
    assert await debt() == first


async def test_a_new_event_is_not_given_up_with_an_old_one(rig, monkeypatch):
    def fail_again(shard):
        set_aside(shard, room_id, [number := say(require_room(shard, room_id), "new").number])
        return [number]

    async def owed_after(days):
        pass_time(monkeypatch, days * DAY_S)
        await rig.local.on_shard(0, refusals.try_again)
        return await rig.local.on_shard(
            0, lambda shard: list(dict(debts.essentials_for(shard, room_id, PEER, 0)))
        )

    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    monkeypatch.setattr(refusals.absences, "write_off", lambda *_: None)
    [old] = await uncut(rig.local, ["old"])
    room_id = old.event.room_id
    await rig.local.on_shard(0, lambda shard: set_aside(shard, room_id, [old.number]))
    pass_time(monkeypatch, 29 * DAY_S)
    new = await rig.local.on_shard(0, fail_again)
    assert await owed_after(31) == new
    assert await owed_after(62) == []
    assert await rig.local.on_shard(0, lambda shard: list(DEBTS.under(shard))) == []
