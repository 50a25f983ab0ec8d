"""Giving a room's shard some steps of its history, and whatever it finds that it lacks for them."""

from collections.abc import Iterable

from cairn.importing.shard.model import (
    CurrentChange,
    Delta,
    EventCopy,
    Lack,
    Placement,
    StateChanges,
    Step,
)
from cairn.importing.shard.phase import leave_out
from cairn.importing.shard.rooms import (
    copy_outliers,
    copy_state,
    copy_steps,
    lacking_events,
    room_cursor,
)
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import ROWS_PER_PAGE
from cairn.importing.synapse.events import SourceEvent, read_events
from cairn.importing.synapse.states import deltas_behind, read_deltas, read_difference
from cairn.importing.writer import in_batches

_BACKFILLED = """e.room_id = %(room)s AND e.stream_ordering < 0 AND NOT e.outlier
AND e.stream_ordering >= %(first)s
AND (e.topological_ordering, e.stream_ordering) > (%(depth)s::bigint, %(stream)s::bigint)
AND e.topological_ordering <= %(deepest)s ORDER BY e.topological_ordering, e.stream_ordering
LIMIT %(limit)s"""


def groups_of(steps: Iterable[Step]) -> set[int]:
    return {step.copy.group for step in steps if isinstance(step, Placement) and step.copy.group}


class RoomFeed:
    def __init__(self, copier: Copier, room_id: str, version: str) -> None:
        self.room = room_id, version
        self._copier = copier
        self._writer = copier.writer
        self._arrived_ms = 0

    async def placeable(self, events: list[SourceEvent]) -> list[EventCopy]:
        """The others, which are damaged or have no state, are noted as left out."""
        if unfit := [each.event_id for each in events if not (each.copy and each.copy.group)]:
            await self._writer.write(leave_out, self.room[0], unfit)
        return [each.copy for each in events if each.copy and each.copy.group]

    async def send(self, steps: list[Step], deltas: dict[int, Delta], arrived_ms: int) -> None:
        """`arrived_ms` dates the outliers that the steps bring with them."""
        self._arrived_ms = arrived_ms
        for batch in in_batches(steps):
            changes = (c for step in batch if isinstance(step, CurrentChange) for c in step.changes)
            await self._supply_named(list(changes))
            while batch:
                needed = deltas_behind(deltas, groups_of(batch))
                if (
                    lack := await self._writer.write(copy_steps, *self.room, batch, needed)
                ) is None:
                    break
                batch = batch[lack.steps_done :]
                await (self._supply_group(lack) if lack.group else self.supply(lack.event_ids))

    async def send_with_history(
        self, steps: list[Step], deltas: dict[int, Delta], arrived_ms: int, deepest: int, first: int
    ) -> int:
        """Like `send`, with the backfilled events up to a depth merged in among the live ones.

        Those below the position `first` were fetched during the copy, and come late. Gives the
        number that were merged in.
        """
        database, room_id, count = self._copier.database, self.room[0], 0
        depth, stream = (await self._writer.cluster.call(room_cursor, room_id)).backfilled
        while page := await self._read(
            _BACKFILLED,
            room=room_id,
            depth=depth,
            stream=stream,
            deepest=deepest,
            first=first,
            limit=ROWS_PER_PAGE,
        ):
            depth, stream, count = page[-1].depth, page[-1].stream, count + len(page)
            merged, steps = _merge(await self.placeable(page), steps, arrived_ms)
            await self.send(merged, await read_deltas(database, groups_of(merged)), arrived_ms)
        await self.send(steps, deltas, arrived_ms)
        return count

    async def supply(self, event_ids: list[str]) -> None:
        """Store these events as outliers, each after its auth chain."""
        stack, tried = _pages_of(event_ids), set[tuple[str, ...]]()
        while stack:
            page, room_id = stack[-1], self.room[0]
            found = await self._read("e.event_id = ANY(%(ids)s) ORDER BY e.depth", ids=list(page))
            copies = [each.copy for each in found if each.copy and each.room_id == room_id]
            if absent := set(page) - {copy.event.event_id for copy in copies}:
                await self._writer.write(leave_out, room_id, sorted(absent))
            lacking = await self._writer.write(copy_outliers, *self.room, self._arrived_ms, copies)
            if not lacking:
                tried.discard(stack.pop())
                continue
            tried.add(page)
            for cited in _pages_of(lacking):
                if cited in tried:  # Where senders choose IDs, events can cite each other.
                    await self._writer.write(leave_out, room_id, list(cited))
                else:
                    stack.append(cited)

    async def _supply_named(self, changes: StateChanges) -> None:
        if named := [event_id for _, event_id in changes if event_id]:
            await self.supply(await self._writer.cluster.call(lacking_events, *self.room, named))

    async def _supply_group(self, lack: Lack) -> None:
        state, last = lack.known_state, StateChanges()
        async for changes in read_difference(self._copier.database, lack.known_group, lack.group):
            if last:
                state = await self._writer.write(copy_state, *self.room, state, last, 0)
            await self._supply_named(last := changes)
        await self._writer.write(copy_state, *self.room, state, last, lack.group)

    async def _read(self, condition: str, **values: object) -> list[SourceEvent]:
        copier = self._copier
        return await read_events(copier.database, copier.config.server_name, condition, **values)


def _merge(
    history: list[EventCopy], steps: list[Step], arrived_ms: int
) -> tuple[list[Step], list[Step]]:
    """Put each event before the first live one that is deeper. Also gives the steps left over."""
    merged, taken = list[Step](), 0
    live = (step.copy for step in steps if isinstance(step, Placement))
    following = next(live, None)
    for copy in history:
        while following and following.event.depth <= copy.event.depth:
            following = next(live, None)
        while taken < len(steps) and (not following or steps[taken].stream < following.stream):
            merged.append(steps[taken])
            taken += 1
        # Its own time of arrival is later, and would be taken for that of all that follows.
        copy.received_ms = following.received_ms if following else arrived_ms
        merged.append(Placement(following.stream if following else 0, copy))
    return merged, steps[taken:]


def _pages_of(event_ids: list[str]) -> list[tuple[str, ...]]:
    starts = range(0, len(event_ids), ROWS_PER_PAGE)
    return [tuple(event_ids[start : start + ROWS_PER_PAGE]) for start in starts]
