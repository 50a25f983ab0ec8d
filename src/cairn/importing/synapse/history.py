"""Copying all rooms' events together, in the order of Synapse's stream.

Its tables are then read in the order in which they were written, and the budget governor sees
history arrive as it once did, so it compacts the oldest.
"""

import asyncio
import os
from bisect import bisect_right
from collections import defaultdict
from collections.abc import AsyncIterator, Container
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from cairn.cluster.deployment.home import SetupError
from cairn.importing.shard.model import Debt, Delta, Placement, Step
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import stretches
from cairn.importing.synapse.debts import DebtCopy
from cairn.importing.synapse.events import SourceEvent, read_events, read_versions
from cairn.importing.synapse.room_feed import RoomFeed
from cairn.importing.synapse.states import PARTIAL_JOINS, read_current_changes, read_deltas
from cairn.importing.writer import several_at_once
from cairn.runtime.clock import now_ms

WINDOW_EVENTS = 2000
EVENTS_PER_READER = 50_000
"""Fewer do not repay the start of a process."""
MOST_READERS = 8
"""Each has a connection to Synapse's database."""
END_OF_STREAM = 2**62
WHOLE_STREAM = -END_OF_STREAM, END_OF_STREAM


@dataclass(slots=True)
class _RoomPart:
    events: list[SourceEvent] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    """All but those that place the events."""
    backfilled: int = 0
    """How many older events were copied among them."""


@dataclass(frozen=True, slots=True)
class _Window:
    through: int
    rooms: dict[str, _RoomPart]
    versions: dict[str, str]
    becoming_current: set[str]
    deltas: dict[int, Delta]
    arrived_ms: int
    """The time of its first event."""


@dataclass(frozen=True, slots=True)
class HistoryPlan:
    first: int
    last: int
    """The lowest and the highest position to copy."""
    backfilled_to: dict[str, int] = field(default_factory=dict)
    """For rooms with backfilled events that may be still to copy: the greatest depth."""
    debts: list[tuple[str, Debt]] = field(default_factory=list)


class Share(NamedTuple):
    """One reader's part of the rooms."""

    number: int
    of: int

    def has(self, column: str) -> str:
        """SQL for whether the room ID in a column is in it."""
        return f"abs(mod(hashtext({column}), {self.of})) = {self.number}"


ALL_ROOMS = Share(0, 1)


def count_readers(events: int, storage_nodes: int) -> int:
    return max(
        1, min(events // EVENTS_PER_READER, storage_nodes, os.cpu_count() or 1, MOST_READERS)
    )


async def plan_history(copier: Copier, first: int, last: int, owed_from: int) -> HistoryPlan:
    if joining := await copier.database.value(
        f"""SELECT room_id FROM local_current_membership WHERE room_id IN ({PARTIAL_JOINS})
        AND membership = 'join' AND event_stream_ordering <= %(last)s""",
        last=last,
    ):
        raise SetupError(f"Synapse is still joining {joining}. Run this command again.")
    depths: dict[str, int] = {}
    lowest = await copier.database.value("SELECT min(stream_ordering) FROM events")
    for after, through in stretches((lowest or 0) - 1, -1):
        for room_id, depth in await copier.database.rows(
            """SELECT room_id, max(topological_ordering) FROM events WHERE NOT outlier
            AND stream_ordering > %(after)s AND stream_ordering <= %(through)s GROUP BY 1""",
            after=after,
            through=through,
        ):
            depths[room_id] = max(int(depth), depths.get(room_id, -END_OF_STREAM))
    return HistoryPlan(first, last, depths, await DebtCopy(copier, owed_from).steps())


class HistoryCopy:
    def __init__(self, copier: Copier, plan: HistoryPlan, share: Share = ALL_ROOMS) -> None:
        self._copier = copier
        self._database = copier.database
        self._plan = plan
        self._share = share

    async def run(self, after: int) -> AsyncIterator[tuple[int, int]]:
        """Yields each position up to which the share is copied, and how many events that added."""
        window = await self._read(after)
        while window is not None:
            reading = asyncio.create_task(self._read(window.through))
            try:
                await several_at_once(window.rooms, partial(self._write, window))
            except BaseException:
                await asyncio.gather(reading, return_exceptions=True)
                raise
            done, window = window, await reading
            yield done.through, sum(len(it.events) + it.backfilled for it in done.rooms.values())

    async def read_between(self, after: int, through: int) -> _Window:
        """For a copy that follows."""
        return await self._read_between(after, through, now_ms())

    async def write(self, window: _Window, only: Container[str]) -> None:
        """These rooms' parts of it. A room passes over what it has had."""
        room_ids = [each for each in window.rooms if each in only]
        await several_at_once(room_ids, partial(self._write, window))

    async def _read(self, after: int) -> _Window | None:
        if after >= self._plan.last:
            return None
        limit = WINDOW_EVENTS * self._share.of
        [(count, last, arrived_ms)] = await self._database.rows(
            """SELECT count(*), max(stream_ordering), min(received_ts) FROM (
                SELECT * FROM events WHERE stream_ordering > %(after)s
                ORDER BY stream_ordering LIMIT %(limit)s) next""",
            after=after,
            limit=limit,
        )
        through = last if count == limit else END_OF_STREAM
        return await self._read_between(after, min(through, self._plan.last), arrived_ms or 0)

    async def _read_between(self, after: int, through: int, arrived_ms: int) -> _Window:
        database, rooms = self._database, defaultdict[str, _RoomPart](_RoomPart)
        events = await read_events(
            database,
            self._copier.config.server_name,
            f"""e.stream_ordering > %(after)s AND e.stream_ordering <= %(through)s
            AND NOT e.outlier AND {self._share.has("e.room_id")} ORDER BY e.stream_ordering""",
            after=after,
            through=through,
        )
        for event in events:
            rooms[event.room_id].events.append(event)
        changes, becoming_current = await read_current_changes(
            database, after, through, self._share.has("room_id")
        )
        for room_id, steps in changes.items():
            rooms[room_id].steps += steps
        low, high = (bisect_right(self._plan.debts, at, key=_stream_of) for at in (after, through))
        for room_id, debt in self._plan.debts[low:high]:
            rooms[room_id].steps.append(debt)
        groups = {each.copy.group for each in events if each.copy and each.copy.group}
        busiest_first = sorted(rooms.items(), key=lambda item: -len(item[1].events))
        versions = await read_versions(database, list(rooms), self._share.has("room_id"))
        times_ms = (each.copy.received_ms for each in events if each.copy)
        return _Window(
            through,
            {room_id: part for room_id, part in busiest_first if room_id in versions},
            versions,
            becoming_current,
            await read_deltas(database, groups),
            min(arrived_ms, now_ms(), *times_ms),
        )

    async def _write(self, window: _Window, room_id: str) -> None:
        part, feed = (
            window.rooms[room_id],
            RoomFeed(self._copier, room_id, window.versions[room_id]),
        )
        copies = await feed.placeable(part.events)
        placements = (
            Placement(copy.stream, copy, copy.event.event_id in window.becoming_current)
            for copy in copies
        )
        steps = sorted([*part.steps, *placements], key=lambda step: step.stream)
        if not copies or room_id not in self._plan.backfilled_to:
            await feed.send(steps, window.deltas, window.arrived_ms)
            return
        deepest = max(copy.event.depth for copy in copies) - 1
        if deepest >= self._plan.backfilled_to[room_id]:
            deepest = self._plan.backfilled_to.pop(room_id)
        part.backfilled = await feed.send_with_history(
            steps, window.deltas, window.arrived_ms, deepest, self._plan.first
        )


def _stream_of(debt: tuple[str, Debt]) -> int:
    return debt[1].stream
