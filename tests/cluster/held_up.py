"""Ways to hold a call up on its way, and in its shard."""

import asyncio

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from tests.cluster import ledger

GATES: list[asyncio.Event] = []


@operation("test.put_note_after_a_read")
def put_note_after_a_read(shard: Shard, name: str, note: bytes) -> None:
    """The first to come is held up, as by a slow read of the vault."""
    if GATES:
        shard.wait(GATES.pop().wait())
    ledger.put_note(shard, name, note)


class CutLink:
    """Holds what is written to a connection, its end included, as a network may."""

    def __init__(self, connection):
        self.held, self._real, connection._transport = [], connection._transport, self
        self.write = self.held.append

    def __getattr__(self, name):
        return getattr(self._real, name)

    def abort(self):
        pass

    async def heal(self):
        self._real.write(b"".join(self.held))
        await asyncio.sleep(0.3)  # Nothing is to happen, so there is no condition to wait for.
        self._real.abort()
