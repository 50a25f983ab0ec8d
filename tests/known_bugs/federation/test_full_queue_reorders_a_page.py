"""Another server's events lie between ours in a Synapse's full queue. It takes the newest event and
pulls the ten before it, of which only five are ours. Our older ones are sent again after those.
In the control its queue has room.
"""
# ruff: noqa: F811

import orjson

from cairn.federation.send.shard.catch_up import ancestors_of
from sim.matrix.events import Event
from tests.federation.pulling_peer import PEER, peer  # noqa: F401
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
    async def queue_theirs_too(transaction):
        del peer.when_sent
        newest = Event.parse(orjson.loads(transaction.body)["pdus"][-1], 12).id
        ancestors = await rig.local.call(ancestors_of, room_id, PEER, [newest])
        for pdu in sorted(ancestors, key=lambda pdu: pdu.event.depth):
            peer.queue[pdu.event.event_id] = orjson.loads(pdu.event.json)

    room_id = await miss(rig.local, peer, bodies := BODIES[:11], others=1)
    peer.most_queued, peer.when_sent = 100 if CONTROL else 0, queue_theirs_too
    peer.start_sender()
    stored = await has_stored(rig, peer, bodies)
    verdict(bodies, stored, stored == bodies)
