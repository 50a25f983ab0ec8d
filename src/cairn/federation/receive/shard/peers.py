"""Finding out whether a server is in any room of ours, so that strangers cannot hold it up."""

from cairn.cluster.budget.agreed import cluster_of
from cairn.cluster.shard.budget_classes import STRANGERS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.inbox.quotas import Peers, class_for
from cairn.rooms.store.schema import HEADS, SERVERS
from cairn.runtime import clock

STRANGER_FOR_S = 60.0
PEER_FOR_S = 3600.0
"""A refused Synapse repeats its transaction within this, even if it is not woken."""


def ask_about(shard: Shard, room_id: str, origin: str) -> None:
    """For an origin that has found no space. The answer counts when its event is tried again."""
    peers = shard.local(Peers)
    if class_for(shard, room_id, origin) is STRANGERS and peers.shares_room(origin) is None:
        peers.answers[origin] = False, clock.monotonic_s() + STRANGER_FOR_S
        shard.tasks.spawn(_ask(shard, origin))


async def _ask(shard: Shard, origin: str) -> None:
    if any(await cluster_of(shard).call_all(shares_room, origin)):
        shard.local(Peers).answers[origin] = True, clock.monotonic_s() + PEER_FOR_S


@operation("federation.shares_room")
def shares_room(shard: Shard, index: int, server: str) -> bool:
    names = server.encode(), shard.server_name.encode()
    for prefix, _ in HEADS.under(shard):
        if all(SERVERS.get(shard, prefix + name) for name in names):
            return True
        shard.pause()
    return False
