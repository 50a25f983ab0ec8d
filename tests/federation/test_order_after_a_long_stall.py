"""A Synapse is stuck until our events have stepped aside. Its full queue then keeps the newest."""
# ruff: noqa: F811

import pytest

from cairn.federation.send.front import window
from cairn.federation.send.shard import refusals
from cairn.federation.send.shard.pulls import MAX_OFFERS, answer_pull, order_pulls
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox.debts import OFFERS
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
from tests.rigs.waiting import eventually


@pytest.fixture
def stall(rig, peer, monkeypatch, short_silence):
    async def until_all_has_stepped_aside():
        peer.most_queued = 0
        peer.is_working.clear()
        with monkeypatch.context() as patch:
            patch.setattr(window, "RESEND_S", 0)
            patch.setattr(window, "TRIES", 2)
            front = peer.start_sender()
            await eventually(lambda: is_trimmed(rig))
            await eventually(lambda: is_caught_up(rig.local))
        return front

    return until_all_has_stepped_aside


@pytest.mark.parametrize(("count", "others"), [(12, 0), (40, 0), (14, 1), (4, 12)])
async def test_a_backlog_keeps_its_order(rig, peer, stall, try_again, count, others):
    await miss(rig.local, peer, bodies := BODIES[:count], others)
    await stall()
    peer.is_working.set()
    assert await try_again(peer, bodies) == bodies


async def test_so_it_does_if_the_stall_ends_in_the_next_window(rig, peer, short_silence, try_again):
    await miss(rig.local, peer, bodies := BODIES[:12])
    peer.most_queued = 0
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: len(peer.queue) >= len(bodies))
    peer.is_working.set()
    assert await try_again(peer, bodies) == bodies


@pytest.mark.parametrize("fault", [None, "a dead sender", "a cut", "lost answers"])
async def test_live_events_keep_their_order(rig, peer, stall, try_again, fault):
    await say_live(rig.local, peer, bodies := BODIES[:30])
    front = await stall()
    if fault == "a dead sender":
        front.stop()
        await rig.local.reopen(0)
        peer.start_sender()
    elif fault == "a cut":
        await rig.local.call(compact_room, next(iter(peer.queue.values()))["room_id"])
    elif fault:
        peer.lost_answers = {1, 2}
    peer.is_working.set()
    assert await try_again(peer, bodies) == bodies
    assert await rig.local.on_shard(0, lambda shard: list(OFFERS.under(shard))) == []


async def test_its_first_pull_after_the_stall_brings_the_next_try(rig, peer, stall, monkeypatch):
    """However far off that was. The room is quiet, and nothing else prompts it."""
    monkeypatch.setattr(refusals, "FIRST_REST_MS", refusals.LONGEST_REST_MS)
    await say_live(rig.local, peer, bodies := BODIES[:60])
    await stall()
    peer.is_working.set()
    await eventually(lambda: peer.bodies() == bodies)


async def test_pulls_pass_over_what_the_server_has_and_what_it_never_takes(rig):
    async def pull(tip):
        reading = await rig.local.call(answer_pull, room_id, PEER, [ids[tip]], ids[-1:], 10, 0)
        return [ids.index(event.event_id) for event in reading.events]

    entries = await uncut(rig.local, BODIES[:50])
    room_id, ids = entries[0].event.room_id, [each.event.event_id for each in entries]
    assert await pull(0) == list(range(39, 49))
    await rig.local.call(order_pulls, room_id, PEER, entries[1].number)
    assert await pull(0) == list(range(1, 11))
    for first in 19, 29, 39:
        for _ in range(MAX_OFFERS):
            assert await pull(18) == list(range(first, first + 10))
