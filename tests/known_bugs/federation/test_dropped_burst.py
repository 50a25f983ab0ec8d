"""A server drops most of a burst and asks us for no parent, so we never send the rest again.

Synapse does that when the event that it keeps is another server's. In the control it asks us.
"""
# ruff: noqa: F811

from cairn.federation.send.shard import refusals
from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import LIVE, nothing_is_late, say_live  # noqa: F401
from tests.federation.test_own_outages import is_trimmed, rig  # noqa: F401
from tests.federation.test_undelivered import is_caught_up
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually


@known_bug("dropped-burst")
async def test_dropped_burst(rig, peer, monkeypatch, nothing_is_late):
    peer.can_pull, peer.needs_parents = CONTROL, False
    peer.is_working.clear()
    peer.start_sender()
    await say_live(rig.local, peer, LIVE)
    await eventually(lambda: peer.pushed == len(LIVE))
    peer.is_working.set()
    await eventually(lambda: not peer.queue)
    await eventually(lambda: is_trimmed(rig))
    pass_time(monkeypatch, refusals.FIRST_REST_MS / 1000)
    await rig.local.on_shard(0, refusals.try_again)
    await eventually(lambda: is_caught_up(rig.local))
    await eventually(lambda: not peer.queue)
    bug_if(len(set(LIVE) - set(peer.bodies())))
