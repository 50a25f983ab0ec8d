"""The state of a move as a cluster's log keeps it, and how a process keeps up with it."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

import msgspec

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.directory import (
    ARRIVAL_KEY,
    DEPARTURE_KEY,
    SEAL_KEY,
    Head,
    Tenure,
)
from cairn.move.cutover import Arrival, Departure, Phase, Sighting, State, Swap
from cairn.runtime.clock import monotonic_s
from cairn.storage.engine import Row, prefix_end
from cairn.storage.log import Change, Log, Span, read_keys, single

ARRIVING, LEAVING = b"arriving", b"leaving"
"""The values of the seal. They differ, so that a copy's late write cannot land in a later move."""

CALM_POLL_S, HURRIED_POLL_S = 0.1, 0.025
REST_PER_POLL, LONGEST_REST_S = 4, 0.5
HURRY_S = 20.0
"""How long the new cluster stays alert after it is told of a cutover."""

OWED_ROTATION_KEY = b"v/owed-rotation"
TENURES = Span(b"o/", prefix_end(b"o/"))


@dataclass(frozen=True, slots=True)
class Standing:
    """A cluster that was moved into, and is moved out of, has both."""

    departure: Departure | None = None
    arrival: Arrival | None = None

    @classmethod
    def parse(cls, departure: bytes | None, arrival: bytes | None) -> "Standing":
        return cls(
            directory.decode(departure, type=Departure) if departure else None,
            directory.decode(arrival, type=Arrival) if arrival else None,
        )

    @property
    def is_arriving(self) -> bool:
        return self.arrival is not None and self.arrival.handover is None

    @property
    def phase(self) -> Phase | None:
        return self.departure.phase if self.departure else None


async def read_standing(log: Log) -> Standing:
    return Standing.parse(*await read_keys(log, DEPARTURE_KEY, ARRIVAL_KEY))


def parse_head(value: bytes | None) -> Head:
    return directory.decode(value, type=Head) if value else Head()


async def read_sighting(log: Log, shard_count: int) -> Sighting:
    spans = [single(DEPARTURE_KEY), directory.HEAD_SPAN, TENURES, directory.INCARNATION_SPAN]
    departure, stored, tenures, members, expelled = await log.read(
        [*spans, directory.EXPELLED_SPAN]
    )
    by_key = dict(stored)
    heads = [parse_head(by_key.get(directory.head_key(index))) for index in range(shard_count)]
    owners = {directory.decode(value, type=Tenure).incarnation for _, value in tenures}
    return Sighting(
        directory.decode(departure[0][1], type=Departure),
        tuple((head.sequence, head.digest) for head in heads),
        # A worker is in one of those until its lease, and so those of its fronts, has run out.
        is_quiet=not expelled and owners.isdisjoint(value.decode() for _, value in members),
    )


async def carry_out(
    log: Log,
    swap: Swap[State],
    also: Sequence[Row] = (),
    guards: Sequence[tuple[bytes, bytes | None]] = (),
) -> bool:
    """After `Unavailable` the swap may still land, which the cutover allows for."""
    is_departure = isinstance(swap.new, Departure)
    key, seal = (DEPARTURE_KEY, LEAVING) if is_departure else (ARRIVAL_KEY, ARRIVING)
    was_sealed = swap.old is not None and swap.old.is_sealed
    expect = [
        (key, None if swap.old is None else msgspec.msgpack.encode(swap.old)),
        (SEAL_KEY, seal if was_sealed else None),
        *guards,
    ]
    if swap.new.is_sealed and not was_sealed:
        # Ledgers know nothing of seals, and no shard can turn to them under one.
        expect += [(directory.ensemble_key(index), None) for index in range(directory.MAX_SHARDS)]
    put: list[Row] = [(key, msgspec.msgpack.encode(swap.new)), *also]
    if swap.new.is_sealed:
        change = Change(expect, [*put, (SEAL_KEY, seal)])
    else:
        change = Change(expect, put, [(SEAL_KEY, SEAL_KEY + b"\0")])
    return (await log.commit([change]))[0]


async def rest_after_poll(began_s: float) -> None:
    """A slow answer means a busy cluster, on which every process's polls would add to the delay."""
    await asyncio.sleep(min(LONGEST_REST_S, REST_PER_POLL * (monotonic_s() - began_s)))


class Watch:
    """Costs nothing while the cluster's view shows no change, and polls the log in a cutover."""

    def __init__(
        self,
        log: Callable[[], Log],
        cluster: Cluster,
        on_change: Callable[[], Awaitable[None]],
    ) -> None:
        self.standing = Standing()
        self.since = monotonic_s()
        """When this process first saw the present standing."""
        self._log = log
        self._cluster = cluster
        self._has_news = asyncio.Event()
        cluster.on_view.append(self._compare_view)
        self._on_change = on_change
        self._values: list[bytes | None] = [None, None]
        self._is_handled = False
        self._reading = asyncio.Lock()

    @property
    def is_hurried(self) -> bool:
        arrival = self.standing.arrival
        if arrival is not None and arrival.is_sealed:
            return bool(arrival.locked_key) and monotonic_s() < self.since + HURRY_S
        return self.standing.phase in (Phase.READYING, Phase.SEALED)

    async def step(self) -> None:
        began_s = monotonic_s()
        if self.is_hurried or self._differs_from_view():
            await self.refresh()
        elif not self._is_handled:
            await self._handle()
        await (rest_after_poll(began_s) if self.is_hurried else asyncio.sleep(CALM_POLL_S))
        if self._is_handled and not (self.is_hurried or self._differs_from_view()):
            self._has_news.clear()
            await self._has_news.wait()

    def _differs_from_view(self) -> bool:
        view = self._cluster.view
        return [view.departure, view.arrival] != self._values

    def _compare_view(self) -> None:
        if self._differs_from_view():
            self._has_news.set()

    async def refresh(self) -> None:
        async with self._reading:
            values = await read_keys(self._log(), DEPARTURE_KEY, ARRIVAL_KEY)
            if values != self._values:
                self._values, self.standing = values, Standing.parse(*values)
                self.since, self._is_handled = monotonic_s(), False
                self._has_news.set()
            if not self._is_handled:
                await self._handle()

    async def _handle(self) -> None:
        await self._on_change()
        self._is_handled = True
