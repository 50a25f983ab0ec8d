"""Tasks that walk other servers' history, run in the test's process against a peer in memory."""

from contextlib import asynccontextmanager
from types import SimpleNamespace

from cairn.cluster.tasks.queue import Task
from cairn.federation.fetch.front import walks
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.registry import require_room
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import say, whole_timeline


class PeerHistory:
    """Every other server of the room gives the same events."""

    room = staticmethod(require_room)

    def __init__(self, local):
        self.local, self.events = local, {}
        self.front = SimpleNamespace(cluster=local.cluster, server_name="cairn.test")

    @classmethod
    @asynccontextmanager
    async def running(cls, directory, monkeypatch):
        async with LocalCluster(directory, shards=1) as local:
            peer = cls(local)
            monkeypatch.setattr(walks, "Source", lambda *_: peer)
            yield peer

    def hold(self, *events):
        self.events |= {event.event_id: event for event in events}

    def compact(self, room):
        """The peer keeps what the room now drops."""
        for _ in range(80):
            say(room, "new")
        self.hold(*(entry.event for entry in whole_timeline(room, limit=500)[0]))
        compact_room(room.shard, room.room_id, 1)

    def expire(self, room):
        self.compact(room)
        expire_anchors(room.shard, room.room_id, 2**62)

    async def history_with_unproven(self, starts, limit):
        found, pending = {}, [self.events[each] for each in starts if each in self.events]
        while pending and len(found) < limit:
            pending.sort(key=lambda event: event.depth)
            if (event := pending.pop()).event_id not in found:
                found[event.event_id] = event
                pending += filter(None, map(self.events.get, event.prev_events))
        return list(found.values()), []

    async def run(self, runner, subject, details=b""):
        await runner(self.front, Task("", subject, details))
