"""A front's share of outbound federation: it reads every shard's log for the lanes it holds.

Nothing here needs to survive. When the lanes change, the work is dropped and starts again from the
shards' cursors, which repeats at most the last few seconds. Receivers ignore repeats.
"""

import asyncio
import heapq
import logging
import time
from itertools import chain, count

from msgspec import Struct

from cairn.cluster.client import Moved
from cairn.cluster.front import Front, standing
from cairn.federation.outbound.destination import Destination, Dispatch, Parcel
from cairn.protocol.errors import MatrixError
from cairn.rooms.remote.lanes import LANES, lane_of, share_lanes
from cairn.rooms.remote.outbound_log import Pdu, Place, Pulled, acknowledge, pull
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

WATCH_INTERVAL_S = 0.1
ACKNOWLEDGE_INTERVAL_S = 2.0
MAX_BACKLOGS = 10
MAX_LAG_ROWS = 20_000
MAX_IDLE_DESTINATIONS = 20_000
SLICE_COPIES = 2000


class Backlog(Struct):
    """Events that wait for a server which has not been written off."""

    server: str
    events: int
    lag_ms: int


@standing
class Sender:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._shift: _Shift | None = None
        front.tasks.spawn(self._watch_lanes())

    def backlogs(self) -> list[Backlog]:
        """The few servers whose next event is oldest."""
        return self._shift.backlogs() if self._shift else []

    async def _watch_lanes(self) -> None:
        mask, view = 0, None
        try:
            while True:
                if view is not self._front.cluster.view:
                    view = self._front.cluster.view
                    share = share_lanes(tuple(view.fronts())).get(self._front.name, 0)
                    if share != mask:
                        mask = share
                        self._end_shift()
                        self._shift = _Shift(self._front, mask) if mask else None
                await asyncio.sleep(WATCH_INTERVAL_S)
        finally:
            self._end_shift()

    def _end_shift(self) -> None:
        if self._shift:
            self._shift.end()


class _Shift:
    """The time during which a front holds one set of lanes."""

    def __init__(self, front: Front, mask: int) -> None:
        self._front = front
        self._mask = mask
        self._lanes = mask.to_bytes(LANES // 8)
        self._dispatch = dispatch = Dispatch(front)
        self._destinations: dict[str, Destination] = {}
        self._arrivals = count()
        shards = range(front.cluster.shard_count)
        self._read = [0 for _ in shards]
        self._read_earlier = self._read.copy()
        self._acknowledged: list[tuple[int, dict[str, int]]] = [(0, {}) for _ in shards]
        self._acknowledging: set[int] = set()
        for index in shards:
            dispatch.tasks.spawn(self._read_log(index))
        dispatch.tasks.repeat(self._report_progress, ACKNOWLEDGE_INTERVAL_S)
        dispatch.sightings.on_absence = self._on_absence
        for server, retry_at_ms in dispatch.sightings.retry_at_ms.items():
            self._on_absence(server, retry_at_ms)

    def end(self) -> None:
        self._mask = 0
        self._dispatch.tasks.cancel()

    def backlogs(self) -> list[Backlog]:
        now = time.monotonic()
        waiting = (each for each in self._destinations.values() if each.pdus)
        oldest = heapq.nsmallest(MAX_BACKLOGS, waiting, key=lambda each: each.pdus[0].arrival)
        return [
            Backlog(each.server, len(each.pdus), int((now - each.pdus[0].read_at) * 1000))
            for each in oldest
        ]

    def _on_absence(self, server: str, retry_at_ms: int) -> None:
        if self._mask >> lane_of(server) & 1:
            self._destination(server).note_absence(retry_at_ms)

    def _destination(self, server: str) -> Destination:
        destination = self._destinations.get(server)
        if destination is None:
            destination = self._destinations[server] = Destination(self._dispatch, server)
        return destination

    async def _read_log(self, index: int) -> None:
        front, place = self._front, Place()
        while True:
            try:
                pulled = await front.cluster.call(pull, index, front.name, self._lanes, place)
            except Moved:
                return
            except (Unavailable, MatrixError) as error:
                logger.warning("Shard %d's events cannot be sent yet: %s", index, error)
                await asyncio.sleep(1)
                continue
            await self._distribute(index, pulled)
            place = pulled.place
            self._read[index] = place.number

    async def _distribute(self, index: int, pulled: Pulled) -> None:
        work, now = 0, time.monotonic()
        for number, row, servers in pulled.rows:
            json = self._dispatch.sign(row) if isinstance(row, Pdu) else row.json
            parcel = Parcel(index, number, next(self._arrivals), row, json, now)
            for server in servers:
                self._destination(server).add(parcel)
            if (work := work + len(servers) + 50) > SLICE_COPIES:
                work = 0
                await asyncio.sleep(0)
        for edu, servers in pulled.mentions:
            for server in servers:
                self._destination(server).mention(edu)

    async def _report_progress(self) -> None:
        # Reporting the last round's reading keeps the servers that merely linger off the list.
        reached, self._read_earlier = self._read_earlier, self._read.copy()
        behind: list[dict[str, int]] = [{} for _ in reached]
        for destination in self._destinations.values():
            if destination.is_running:
                self._find_debts(destination, reached, behind)
        for index, progress in enumerate(zip(reached, behind, strict=True)):
            if progress != self._acknowledged[index] and index not in self._acknowledging:
                self._acknowledging.add(index)
                self._dispatch.tasks.spawn(self._acknowledge(index, progress))
        if len(self._destinations) > MAX_IDLE_DESTINATIONS:
            self._destinations = {s: d for s, d in self._destinations.items() if d.is_running}

    def _find_debts(
        self, destination: Destination, reached: list[int], behind: list[dict[str, int]]
    ) -> None:
        server = destination.server
        for parcel in chain(destination.pdus, destination.edus):
            index = parcel.shard
            if parcel.number <= behind[index].get(server, reached[index]):
                behind[index][server] = parcel.number - 1
                if parcel.number < reached[index] - MAX_LAG_ROWS:
                    destination.stop_holding_back()

    async def _acknowledge(self, index: int, progress: tuple[int, dict[str, int]]) -> None:
        front = self._front
        try:
            await front.cluster.call(acknowledge, index, front.name, self._lanes, *progress)
            self._acknowledged[index] = progress
        finally:
            self._acknowledging.remove(index)
