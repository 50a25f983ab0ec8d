"""The figures that take a pass over every shard, and keeping them so that asking stays quick."""

import asyncio
import heapq

from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.restores import Restore, last_restore
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.federation.send.shard.absences import ABSENCES
from cairn.federation.verify.shard.unverified_report import Unverified
from cairn.monitoring.flaws import find_flaws
from cairn.rooms.actions.summaries import name_of
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.repair.operations import DamagedRooms
from cairn.rooms.room import Room
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.services.budget.report import BudgetReport, budget_report

LISTED = 10
PATIENCE_S = 1.5
MIN_REST_S, REST_FACTOR, MAX_REST_S = 2.0, 20, 120.0
"""A survey is reused for this many times as long as it took, which bounds what watching costs."""


class RoomSize(Struct):
    room_id: str
    name: str | None
    members: int
    events: int
    json_bytes: int
    """Before packing and copies."""
    cut: int
    swept: int
    """Of the `cut` events behind the newest checkpoint, how many have been dealt with."""
    compacted_ms: int | None


class Absentee(Struct):
    server: str
    since_ms: int
    retry_at_ms: int


class Share(Struct):
    """Of one shard, or of all."""

    rooms: int
    largest: list[RoomSize]
    last_compacted: list[RoomSize]
    absent_servers: int
    newly_absent: list[Absentee]


class Survey(Struct):
    time_ms: int
    budget: BudgetReport
    contents: Share
    unverified: Unverified
    damaged: DamagedRooms
    restore_warnings: tuple[str, ...]
    parked: tuple[tuple[str, int], ...]
    restore: Restore | None
    """The last from a backup."""

    @property
    def complete_since_ms(self) -> int | None:
        """Nothing has been compacted or lost from this time on. None if nothing ever was."""
        restored_ms = self.restore.restored_ms if self.restore else 0
        return min(max(self.budget.history_since_ms or 0, restored_ms), self.time_ms) or None


@operation("monitoring.survey_shard")
def survey_shard(shard: Shard, index: int) -> Share:
    rooms, absent = [], []
    for room_id in room_ids(shard):
        if (room := open_room(shard, room_id)) is not None:
            rooms.append(_size(room))
        shard.pause()
    for key, absence in ABSENCES.under(shard):
        absent.append(Absentee(parts_of(key, str)[0], absence.since_ms, absence.retry_at_ms))
        shard.pause()
    return _merge([Share(len(rooms), rooms, rooms, len(absent), absent)])


@operation("monitoring.last_restore_of")
def last_restore_of(shard: Shard, index: int) -> Restore | None:
    return last_restore(shard)


def _size(room: Room) -> RoomSize:
    head, checkpoint = room.head, room.checkpoint
    return RoomSize(
        room_id=room.room_id,
        name=None,
        members=room.member_count("join"),
        events=head.last,
        json_bytes=head.message_bytes + head.state_bytes,
        cut=head.cut,
        swept=head.swept,
        compacted_ms=checkpoint.created_ts if checkpoint else None,
    )


def _merge(shares: list[Share]) -> Share:
    rooms = [room for share in shares for room in share.largest]
    compacted = [room for share in shares for room in share.last_compacted if room.compacted_ms]
    absent = [absentee for share in shares for absentee in share.newly_absent]
    return Share(
        rooms=sum(share.rooms for share in shares),
        largest=heapq.nlargest(LISTED, rooms, key=lambda room: room.json_bytes),
        last_compacted=heapq.nlargest(
            LISTED, compacted, key=lambda room: (room.swept < room.cut, room.compacted_ms or 0)
        ),
        absent_servers=sum(share.absent_servers for share in shares),
        newly_absent=heapq.nlargest(LISTED, absent, key=lambda absentee: absentee.since_ms),
    )


class Surveyor:
    """Surveys only when asked, and one at a time."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._latest: Survey | None = None
        self._running: asyncio.Task[None] | None = None
        self._next_at = 0.0

    async def latest(self) -> Survey | None:
        """If the shards are slow or down, the last that was finished. `time_ms` tells its age."""
        if (self._running is None or self._running.done()) and monotonic_s() > self._next_at:
            self._running = self._front.tasks.spawn(self._survey())
        if self._running is not None:
            await asyncio.wait([self._running], timeout=PATIENCE_S)
        return self._latest

    async def _survey(self) -> None:
        began = monotonic_s()
        call_all = self._front.cluster.call_all
        budget, shares, flaws = await asyncio.gather(
            budget_report(self._front), call_all(survey_shard), find_flaws(self._front.cluster)
        )
        contents, call = _merge(shares), self._front.cluster.call
        listed = [*contents.largest, *contents.last_compacted]
        names = await asyncio.gather(*(call(name_of, size.room_id) for size in listed))
        for size, name in zip(listed, names, strict=True):
            size.name = name
        self._latest = Survey(now_ms(), budget, contents, *flaws, await call(last_restore_of, 0))
        rest_s = min(max(MIN_REST_S, REST_FACTOR * (monotonic_s() - began)), MAX_REST_S)
        self._next_at = monotonic_s() + rest_s
