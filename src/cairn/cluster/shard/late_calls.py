"""Keeps a command that a slow link has delayed from undoing what its sender has written since.

Its withdrawal may be far behind it. But the sender has then written through another front. So when
a sender's commands change connection, that front is first made to answer, which it does behind any
withdrawal. The sender's later commands wait meanwhile, and nobody else's do.
"""

from weakref import ref

from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import NOTHING, Connection
from cairn.net.rpc.peers import ROLL_CALL
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

ROUTES = MemoryClass("connections of recent writers", 8 * MIB)


class _Routes:
    def __init__(self, shard: Shard) -> None:
        self.last: Cache[bytes, ref[Connection]] = Cache(ROUTES, lambda *_: 200)


def hear_withdrawals(shard: Shard, sender: bytes) -> None:
    """Call it before any write. It raises `Abandoned` if this call turns out to be withdrawn."""
    if (caller := shard.call.caller) is None:
        return
    routes = shard.local(_Routes).last
    with shard.lock((ROLL_CALL, sender)):
        if (last := routes.get(sender)) is not None and last() is not caller:
            shard.wait(caller.call(ROLL_CALL, NOTHING))
        routes[sender] = ref(caller)
