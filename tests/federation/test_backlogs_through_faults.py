"""A server that prunes its queue and pulls what is missing gets a whole backlog through faults."""
# ruff: noqa: F811

import pytest

from cairn.federation.send.front import window
from cairn.federation.send.shard import catch_up
from cairn.rooms.compaction.operations import compact_room
from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    LIVE,
    has_stored,
    miss,
    say_live,
    short_silence,
    try_again,
)
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("is_cut", [False, True])
async def test_a_debt_gets_through_a_queue_that_others_keep_full(rig, peer, short_silence, is_cut):
    room_id, peer.most_queued = await miss(rig.local, peer), 0
    if is_cut:
        await rig.local.call(compact_room, room_id)
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


@pytest.mark.parametrize("pushed", [0, len(LIVE) // 2])
async def test_a_refusal_in_a_burst_changes_no_order(rig, peer, pushed):
    async def refuse_once(transaction):
        if peer.pushed < pushed:
            return None
        del peer.when_sent
        return 503

    peer.when_sent = refuse_once
    peer.is_working.clear()
    peer.start_sender()
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: peer.asked or peer.pushed == len(LIVE))
    peer.is_working.set()
    assert await has_stored(rig, peer, LIVE) == LIVE


@pytest.mark.parametrize("status", [404, 502])
async def test_a_server_that_never_pulls_and_fails_two_questions_gets_all(rig, peer, status):
    await miss(rig.local, peer)
    peer.can_pull = peer.needs_parents = False
    peer.hidden, peer.hidden_status = {"event", "timestamp_to_event"}, status
    peer.start_sender()
    assert await has_stored(rig, peer, BODIES) == BODIES


@pytest.mark.parametrize("gap", ["short", "long", "compacted"])
async def test_a_pull_after_all_our_tries_pays_for_no_other_event(
    rig, peer, monkeypatch, short_silence, try_again, gap
):
    room_id = await miss(rig.local, peer)
    peer.is_working.clear()
    with monkeypatch.context() as patch:
        patch.setattr(window, "RESEND_S", 0)
        peer.start_sender()
        await eventually(lambda: is_caught_up(rig.local))
    if gap == "long":
        monkeypatch.setattr(catch_up, "MAX_SCANNED", 50)
    if gap == "compacted":
        await rig.local.call(compact_room, room_id)
    peer.is_working.set()
    await eventually(lambda: not peer.queue)
    assert sorted(await try_again(peer, BODIES)) == sorted(BODIES)
