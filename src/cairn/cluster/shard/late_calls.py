"""Keeps a command that a slow link has delayed from undoing what its sender has written since.

Its withdrawal may be far behind it. But the sender has then written through another front. So when
a sender's commands change connection, that front is first made to answer, which it does behind any
withdrawal. The sender's later commands wait meanwhile, and nobody else's do.
A front that has the request from the other cluster of a move first asks there in turn.
"""

from weakref import ref

from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import ROLL_CALL
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

ROUTES = MemoryClass("connections of recent writers", 8 * MIB)


class _Routes:
    def __init__(self, shard: Shard) -> None:
        self.last: Cache[bytes, tuple[ref[Connection], bytes]] = Cache(ROUTES, lambda *_: 300)


def hear_withdrawals(shard: Shard, sender: bytes, upstream: bytes) -> None:
    """Call it before any write. It raises `Abandoned` if this call turns out to be withdrawn."""
    if (caller := shard.call.caller) is None:
        return
    routes = shard.local(_Routes).last
    with shard.lock((ROLL_CALL, sender)):
        route = ref(caller), upstream
        if routes.get(sender, route) != route:
            shard.wait(caller.call(ROLL_CALL, pack(upstream)))
        routes[sender] = route
