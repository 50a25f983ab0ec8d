"""Servers that are being caught up, and would take their debts faster than we send them.

Our own slowness must cost them nothing. So a cut stops short of what such a server is owed, and the
copies that it is owed do not give way. Each sender names those of its lanes, and its word stands
until it or its successor gives another.
"""

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.outbox.debts import DEBTS, replay_start
from cairn.rooms.outbox.lanes import lane_of

FROM_LEVEL = 8
"""From which the shard's next owner knows them before any sender has spoken."""

SERVERS = Records(
    2870, "servers kept waiting", list[str], Retention(Keep.FLOOR, "One row a shard.")
)


class KeptWaiting:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._servers = set(SERVERS.get(shard) or ())

    def note(self, lanes: int, servers: list[str]) -> None:
        """They replace all that were known in these lanes."""
        named = {each for each in self._servers if not lanes >> lane_of(each) & 1}
        named.update(each for each in servers if lanes >> lane_of(each) & 1)
        if named != self._servers:
            self._servers = named
            if level_of(self._shard) >= FROM_LEVEL:
                SERVERS.put(self._shard, value=sorted(named))

    def firsts(self, room_id: str) -> list[int]:
        """The numbers from which they are yet to be replayed a room."""
        debts = DEBTS.under(self._shard, room_id) if self._servers else ()
        owed = self._servers.intersection([parts_of(key, str)[0] for key, _ in debts])
        return [start for server in owed if (start := replay_start(self._shard, room_id, server))]


def firsts_awaited(shard: Shard, room_id: str) -> list[int]:
    return shard.local(KeptWaiting).firsts(room_id)
