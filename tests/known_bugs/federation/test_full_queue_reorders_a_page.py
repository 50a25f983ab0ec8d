"""Other senders keep a Synapse's queue full, so of each page it takes the newest event and pulls
the ten before it. The older ones are sent again after those. In the control its queue has room.
"""
# ruff: noqa: F811

from tests.federation.pulling_peer import peer  # noqa: F401
from tests.federation.test_long_catch_up import (  # noqa: F401
    BODIES,
    has_stored,
    miss,
    short_silence,
)
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("full-queue-reorders")
async def test_full_queue_reorders_a_page(rig, peer, short_silence):
    await miss(rig.local, peer)
    peer.most_queued = 100 if CONTROL else 0
    peer.start_sender()
    stored = await has_stored(rig, peer, BODIES)
    verdict(BODIES, stored, stored == BODIES)
