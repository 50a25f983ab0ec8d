"""Another server's events lie between ours in a Synapse's full queue. If it held our newest, it
would keep only that one and pull the ten before it, of which only five are ours.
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


async def test_our_events_keep_their_order_among_another_servers(rig, peer, short_silence):
    async def queue_theirs_too(transaction):
        del peer.when_sent
        newest = Event.parse(orjson.loads(transaction.body)["pdus"][-1], 12).id
        ancestors = await rig.local.call(ancestors_of, room_id, PEER, [newest])
        for pdu in sorted(ancestors, key=lambda pdu: pdu.event.depth):
            peer.queue[pdu.event.event_id] = orjson.loads(pdu.event.json)

    room_id = await miss(rig.local, peer, bodies := BODIES[:11], others=1)
    peer.most_queued, peer.when_sent = 0, queue_theirs_too
    peer.start_sender()
    assert await has_stored(rig, peer, bodies) == bodies
