"""A stock Synapse answers about 22 questions a second, so an event must cost far less than one."""
# ruff: noqa: F811

import orjson
import pytest

from cairn.federation.send.front import window
from cairn.rooms.registry import require_room
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    distinct_dates,
    queue_of,
    say_live,
    short_silence,
)
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive, say

THIRD = "c.test"


@pytest.fixture
def timely_polls(peer, monkeypatch):
    """So that the count of questions does not depend on how fast the peer works."""

    async def until_stored(pause_s):
        await eventually(lambda: not peer.queue)

    monkeypatch.setattr(window, "_pause", until_stored)


async def talk(rig, peer, bodies, name="a", other=None):
    """With a message from the server `other` after each of ours."""

    def in_turns(shard):
        room, entries = new_room(shard, name=name), []
        for server in dict.fromkeys([PEER, other or PEER]):
            receive(room, Branch(room).member(f"@bob:{server}"))
        for body in bodies:
            entries.append(say(room, body))
            if other:
                receive(room, Branch(room).say(f"@bob:{other}", "theirs"))
        return entries

    with distinct_dates():
        entries = await rig.local.on_shard(0, in_turns)
    peer.has_joined(entries[0].event)
    return entries


async def delivered(rig, peer):
    peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    return peer.bodies()


async def test_busy_rooms_cost_a_question_for_ten_events(rig, peer, timely_polls):
    for name in "abc":
        await talk(rig, peer, BODIES, name)
    assert sorted(await delivered(rig, peer)) == sorted(BODIES * 3)
    assert peer.asked <= 3 * len(BODIES) // 8


async def test_its_own_events_between_ours_do_not_end_a_window(rig, peer, timely_polls):
    await talk(rig, peer, BODIES[:60], other=PEER)
    peer.most_queued = 0
    assert await delivered(rig, peer) == BODIES[:60]
    assert peer.asked <= 60 // 4


async def test_nor_do_a_third_servers(rig, peer, timely_polls):
    await talk(rig, peer, BODIES[:60], other=THIRD)
    assert await delivered(rig, peer) == BODIES[:60]
    assert peer.asked <= 60 // 4


async def test_what_it_has_fetched_is_pushed_once_and_mends_an_outlier(rig, peer, timely_polls):
    def fetch_all(shard):
        room = require_room(shard, entries[0].event.room_id)
        events = [room.entry(n).event for n in range(entries[0].number, room.last_number + 1)]
        return {event.event_id: orjson.loads(event.json) for event in events}

    entries = await talk(rig, peer, BODIES, other=PEER)
    peer.stored |= await rig.local.on_shard(0, fetch_all)
    outlier = entries[20].event.event_id
    peer.outliers = {outlier: peer.stored.pop(outlier)}
    assert sorted(await delivered(rig, peer)) == sorted(BODIES)
    assert peer.pushed == len(BODIES)
    assert peer.asked <= len(BODIES) // 8


@pytest.mark.parametrize("place", [4, 10, 29])
async def test_a_listing_pays_for_no_outlier(rig, peer, short_silence, place):
    """Inside a window, as its last event, and as the last of all."""
    event = (await talk(rig, peer, BODIES[:30]))[place].event
    peer.outliers, peer.ignored = {event.event_id: orjson.loads(event.json)}, [BODIES[place]]
    peer.can_pull = peer.needs_parents = False

    async def take_its_second_push(transaction):
        pushes.extend(pdu["content"]["body"] for pdu in orjson.loads(transaction.body)["pdus"])
        if pushes.count(BODIES[place]) > 1:
            peer.ignored = ()

    pushes, peer.when_sent = [], take_its_second_push
    assert sorted(await delivered(rig, peer)) == sorted(BODIES[:30])


async def test_a_copy_of_our_hash_in_anothers_event_pays_for_nothing(rig, peer, short_silence):
    def with_a_forgery(uri, body, answer=peer.answer):
        reply = answer(uri, body)
        return {"pdus": [*reply["pdus"], forgery]} if reply.get("pdus") else reply

    event = (await talk(rig, peer, BODIES[:5]))[2].event
    forgery = orjson.loads(event.json) | {"sender": f"@eve:{THIRD}"}
    peer.answer, peer.ignored = with_a_forgery, [BODIES[2]]
    peer.can_pull = peer.needs_parents = False
    peer.start_sender()
    await eventually(lambda: peer.pushed > 5)
    peer.ignored = ()
    await eventually(lambda: sorted(peer.bodies()) == BODIES[:5])


async def test_a_full_window_does_not_wait_for_quiet_rooms_turns(rig, peer):
    [first] = await talk(rig, peer, ["first"])
    front = peer.start_sender()
    await eventually(lambda: is_trimmed(rig))
    async with queue_of(front)._questions.unhurried:
        await say_live(rig.local, peer, BODIES[:1], first.event.room_id)
        await eventually(lambda: len(peer.bodies()) == 2)
        await say_live(rig.local, peer, BODIES[1:], first.event.room_id)
        await eventually(lambda: peer.bodies() == ["first", *BODIES])


@pytest.mark.parametrize("rejected", [BODIES[:30], BODIES[10:11]], ids=["all", "a window's last"])
async def test_no_event_waits_for_the_repeat_of_one_that_was_rejected(rig, peer, rejected):
    await talk(rig, peer, BODIES[:31])
    peer.rejected = rejected
    assert (await delivered(rig, peer), peer.pushed) == (BODIES[:31], 31)
