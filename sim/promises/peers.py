"""Remote servers that never give back what the cluster should already hold.

A cluster that loses an event would otherwise fetch it again as the parent of the next one, and the
loss would never show.
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Iterable

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.promises.doors import Doors, WrongAnswerError
from sim.promises.record import Recorder, now
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.link import MAX_EDUS, MAX_PDUS
from sim.remote.room import Room
from sim.remote.server import RemoteServer


class GrudgingRoom(Room):
    def __init__(self, room_id: str, version: int) -> None:
        super().__init__(room_id, version)
        self.theirs: set[str] = set()
        """Events that the cluster wrote, showed, or acknowledged when it had all their parents."""

    def acknowledged(self, event: Event) -> None:
        if self.theirs.issuperset(event.parents):
            self.theirs.add(event.id)

    def walk_back(self, start: Iterable[str], stop: Iterable[str], limit: int) -> list[Event]:
        return super().walk_back(start, self.theirs.union(stop), limit)


class Peer:
    """Sends one transaction at a time, and repeats it until it is acknowledged."""

    def __init__(self, server: RemoteServer, doors: Doors, recorder: Recorder) -> None:
        self.server = server
        self.signer = server.signer
        self.resident = server.user("resident")
        self.moderator = server.user("moderator")
        self.received: set[str] = set()
        server.refused = set(HISTORY_ENDPOINTS - {"get_missing_events"})
        self._doors = doors
        self._recorder = recorder
        self._events: deque[tuple[GrudgingRoom, Event, float]] = deque()
        self._edus: deque[Json] = deque()
        self._work = asyncio.Event()
        self._numbers = itertools.count(int(now() * 1000))

    @property
    def backlog(self) -> int:
        """Items that are not yet acknowledged."""
        return len(self._events) + len(self._edus)

    def push(self, room: GrudgingRoom, event: Event) -> None:
        self._events.append((room, event, now()))
        self._work.set()

    def push_edu(self, edu: Json) -> None:
        """It leaves with the next event."""
        self._edus.append(edu)

    async def flush(self) -> None:
        self._work.set()
        while self.backlog:
            await asyncio.sleep(0.05)

    async def keep_sending(self) -> None:
        while await self._work.wait():
            self._work.clear()
            while self.backlog:
                events = list(itertools.islice(self._events, MAX_PDUS))
                edus = list(itertools.islice(self._edus, MAX_EDUS))
                with contextlib.suppress(WrongAnswerError):
                    await self._transact(events, edus)
                for _ in events:
                    self._events.popleft()
                for _ in edus:
                    self._edus.popleft()

    async def _transact(
        self, events: list[tuple[GrudgingRoom, Event, float]], edus: list[Json]
    ) -> None:
        body = {
            "origin": self.server.name,
            "origin_server_ts": int(now() * 1000),
            "pdus": [event.fragment for _, event, _ in events],
            "edus": edus,
        }
        path = f"/send/{next(self._numbers)}"
        answer = await self._doors.peer(self.signer, "PUT", path, body, hasty=True)
        results = answer.json["pdus"]
        for room, event, due in events:
            error = results.get(event.id, {}).get("error")
            self._recorder.note("pushed", room=room.id, id=event.id, error=error, due=due)
            if error is None:
                room.acknowledged(event)
        for edu in edus:
            if edu["edu_type"] == "m.direct_to_device":
                for user, devices in edu["content"]["messages"].items():
                    for content in devices.values():
                        self._recorder.note("device_sent", to=user, **content)
