"""A Synapse with a full queue is stuck until a window has stepped aside. It then keeps only the
newest event of the next window, and the first comes later. In the control its queue has room.
"""
# ruff: noqa: F811

from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import BODIES, miss, short_silence, try_again  # noqa: F401
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("full-queue-reorders")
async def test_a_long_stall_reorders(rig, peer, short_silence, try_again):
    await miss(rig.local, peer, bodies := BODIES[:12])
    peer.most_queued = 100 if CONTROL else 0
    peer.is_working.clear()
    peer.start_sender()
    await eventually(lambda: len(peer.queue) >= len(bodies))
    peer.is_working.set()
    stored = await try_again(peer, bodies)
    verdict(bodies, stored, stored == bodies)
