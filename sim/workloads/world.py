"""Kettleworth at any scale: who is in which room, as a pure function of scale and seed.

The world is cut into cells. A cell's rooms take all their traffic from the cell's own servers and
members, so one process can keep a room's graph without asking another. Who listens is drawn from
the whole world.
"""

import enum
import itertools
import math
import random
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, replace

MEAN_FAN_OUT = 20
ONLINE_ONE_IN = 5
MAX_SPEAKERS = 8
"""With the target itself, that keeps a room's tips within the ten parents an event may cite."""

_PRIVATE_SHARE = 0.5
_ENCRYPTED_SHARE = 0.9
_ALWAYS_PUBLIC = 3
_OWN_SENDERS = 4
_ROOMS_FOR_THE_ROOMLESS = 3
_DISTANCES = ((0.35, 0.25), (0.45, 1.25), (0.20, 3.0))
"""The share of servers on our continent, an ocean away and beyond, and their round trips."""
_DISTANCE_SPREAD = 0.3


class Health(enum.Enum):
    HEALTHY = enum.auto()
    SLOW = enum.auto()
    REFUSING = enum.auto()
    HANGING = enum.auto()


_AILING_SHARES = {Health.SLOW: 0.03, Health.REFUSING: 0.02, Health.HANGING: 0.02}


@dataclass(frozen=True, slots=True)
class Census:
    """How many there are of everything. Small worlds keep enough parties for the mean fan-out."""

    rooms: int
    large_rooms: int
    members: int
    servers: int
    cells: int
    crowd: int = 0
    """Servers beyond `servers`, and numbered after them, which all speak in the largest room."""
    devices: int = 1
    """Of each online member."""

    @classmethod
    def at(
        cls, scale: float, rooms: int | None = None, crowd: int = 0, devices: int = 1
    ) -> "Census":
        servers = max(60, round(3000 * scale))
        rooms = rooms or max(12, round(9000 * scale))
        return cls(
            rooms=rooms,
            large_rooms=min(rooms // 40, max(1, round(40 * scale))),
            members=max(300, round(60_000 * scale)),
            servers=servers,
            cells=min(96, servers // 10),
            crowd=crowd,
            devices=devices,
        )

    @property
    def all_servers(self) -> range:
        return range(self.servers + self.crowd)

    @property
    def largest_room(self) -> int:
        """It cannot be the busiest: 2,000 servers and a tenth of all traffic would alone put the
        mean fan-out at 200."""
        return self.rooms // 40

    def cell_of_server(self, server: int) -> int:
        return (server if server < self.servers else self.largest_room) % self.cells

    def devices_of(self, member: int) -> range:
        """A number for each. The first device has the member's own."""
        count = self.devices if is_online(member) else 1
        return range(member, member + count * self.members, self.members)

    def cell_of_member(self, member: int) -> int:
        return member // ONLINE_ONE_IN % self.cells


@dataclass(frozen=True, slots=True)
class RoomPlan:
    number: int
    cell: int
    share: float
    """Of all traffic."""
    private: bool
    encrypted: bool
    large: bool
    members: tuple[int, ...]
    """The first is the cell's steward, who creates its rooms and is always online."""
    speakers: tuple[int, ...]
    listeners: tuple[int, ...]
    """Servers that are in the room and never speak there."""
    crowd: tuple[int, ...] = ()
    """Servers that speak there and nowhere else, outside the room's `share`."""


@dataclass(slots=True)
class _Draft:
    share: float
    private: bool
    appeal: float
    large: bool = False
    online: int = 0
    servers: int = 0


def is_online(member: int) -> bool:
    return member % ONLINE_ONE_IN == 0


def steward_of(cell: int) -> int:
    return cell * ONLINE_ONE_IN


def draw_round_trips(census: Census, seed: int, median_seconds: float) -> list[float]:
    """For each server. Three humps, as continents give."""
    rng = random.Random(f"distances {seed}")
    shares, lengths = zip(*_DISTANCES, strict=True)
    drawn = [
        rng.choices(lengths, shares)[0] * rng.lognormvariate(0, _DISTANCE_SPREAD)
        for _ in census.all_servers
    ]
    unit = median_seconds / statistics.median(drawn)
    return [length * unit for length in drawn]


class _Pool:
    """Parties with Zipf-Mandelbrot popularity: the first are in the most rooms."""

    def __init__(self, parties: Sequence[int]) -> None:
        self.parties = parties
        offset = 1 + len(parties) / 100
        self._weights = [1 / (rank + offset) for rank in range(len(parties))]
        self._cumulative = list(itertools.accumulate(self._weights))

    def draw(self, rng: random.Random, count: int, taken: Sequence[int] = ()) -> list[int]:
        """Up to `count` different parties that are not in `taken`."""
        if 4 * (count + len(taken)) > len(self.parties):
            # Near exhaustion, drawing and rejecting is slow: race exponential clocks instead.
            clocks = zip(map(rng.expovariate, self._weights), self.parties, strict=True)
            return [party for _, party in sorted(clocks) if party not in taken][: max(0, count)]
        chosen: dict[int, None] = {}
        while len(chosen) < count:
            drawn = rng.choices(self.parties, cum_weights=self._cumulative, k=count - len(chosen))
            chosen.update((party, None) for party in drawn if party not in taken)
        return list(chosen)


class World:
    def __init__(self, census: Census, seed: int) -> None:
        self.census = census
        self._rng = random.Random(f"world {seed}")
        self.health = self._draw_health() + [Health.HEALTHY] * census.crowd
        servers = range(census.servers)
        self._healthy = _Pool([s for s in servers if self.health[s] is Health.HEALTHY])
        self._ailing = _Pool([s for s in servers if self.health[s] is not Health.HEALTHY])
        stewards = set(map(steward_of, range(census.cells)))
        members = [member for member in range(census.members) if member not in stewards]
        self._online = _Pool([member for member in members if is_online(member)])
        self._offline = _Pool([member for member in members if not is_online(member)])
        self._cell_servers = self._by_cell(self._healthy, servers=True)
        self._cell_online = self._by_cell(self._online, servers=False)
        self._cell_offline = self._by_cell(self._offline, servers=False)
        self.rooms = [self._populate(*numbered) for numbered in enumerate(self._draft_rooms())]

    def seat_everyone_online(self) -> None:
        """Those in no room join some of the quieter public ones, so the fan-out hardly changes."""
        seated = {member for room in self.rooms for member in room.members}
        public = [room.number for room in self.rooms if not room.private]
        quiet = public[len(public) // 2 :]
        for member in self._online.parties:
            if member not in seated:
                for number in self._rng.sample(quiet, min(len(quiet), _ROOMS_FOR_THE_ROOMLESS)):
                    room = self.rooms[number]
                    self.rooms[number] = replace(room, members=(*room.members, member))

    def _draw_health(self) -> list[Health]:
        """The first servers of every cell are healthy, so that each has some to speak."""
        health = [Health.HEALTHY] * self.census.servers
        candidates = list(range(MAX_SPEAKERS * self.census.cells, self.census.servers))
        self._rng.shuffle(candidates)
        for ailment, share in _AILING_SHARES.items():
            for _ in range(round(share * self.census.servers)):
                health[candidates.pop()] = ailment
        return health

    def _by_cell(self, pool: _Pool, *, servers: bool) -> list[_Pool]:
        cell_of = self.census.cell_of_server if servers else self.census.cell_of_member
        cells: list[list[int]] = [[] for _ in range(self.census.cells)]
        for party in pool.parties:
            cells[cell_of(party)].append(party)
        return [_Pool(parties) for parties in cells]

    def _draft_rooms(self) -> list[_Draft]:
        rng, count = self._rng, self.census.rooms
        harmonic = sum(1 / rank for rank in range(1, count + 1))
        drafts = [
            _Draft(
                share=1 / (rank * harmonic),
                private=rank > _ALWAYS_PUBLIC and rng.random() < _PRIVATE_SHARE,
                appeal=rng.lognormvariate(0, 0.4) / math.sqrt(rank),
            )
            for rank in range(1, count + 1)
        ]
        first, large_rooms = self.census.largest_room, self.census.large_rooms
        stride = max(1, min(count // 320, (count - 1 - first) // max(1, large_rooms - 1)))
        for order in range(large_rooms):
            draft = drafts[first + order * stride]
            draft.large, draft.private = True, False
            draft.servers = round(len(self._healthy.parties) * 2 / 3 / math.sqrt(order + 1))
            draft.online = round(
                max(MEAN_FAN_OUT, self.census.members / 150) / math.sqrt(order + 1)
            )
        for draft in drafts:
            if draft.private:
                draft.online, draft.servers = rng.randint(1, 3), rng.randint(1, 2)
        online = _calibrate(drafts, [d.online for d in drafts], len(self._online.parties))
        servers = _calibrate(
            drafts, [d.servers for d in drafts], len(self._healthy.parties) * 2 // 3
        )
        for draft, *sizes in zip(drafts, online, servers, strict=True):
            draft.online, draft.servers = sizes
        return drafts

    def _populate(self, number: int, draft: _Draft) -> RoomPlan:
        rng, cell = self._rng, number % self.census.cells
        speakers = self._cell_servers[cell].draw(rng, min(draft.servers, MAX_SPEAKERS))
        members = [steward_of(cell)]
        listeners = []
        if draft.private:
            members += self._cell_online[cell].draw(rng, draft.online - 1)
            members += self._cell_offline[cell].draw(rng, rng.randint(1, 3))
        else:
            own = self._cell_offline[cell].draw(rng, _OWN_SENDERS)
            members += own + self._online.draw(rng, draft.online - 1)
            members += self._offline.draw(rng, (ONLINE_ONE_IN - 1) * draft.online - len(own), own)
            listeners += self._healthy.draw(rng, draft.servers - len(speakers), speakers)
            ailing = draft.servers * len(self._ailing.parties) / len(self._healthy.parties)
            listeners += self._ailing.draw(rng, int(ailing + rng.random()))
        crowd = self.census.all_servers[self.census.servers :]
        return RoomPlan(
            number=number,
            cell=cell,
            share=draft.share,
            private=draft.private,
            encrypted=draft.private and rng.random() < _ENCRYPTED_SHARE,
            large=draft.large,
            members=tuple(members),
            speakers=tuple(speakers),
            listeners=tuple(listeners),
            crowd=tuple(crowd) if number == self.census.largest_room else (),
        )


def _calibrate(drafts: Sequence[_Draft], fixed: Sequence[int], most: int) -> list[int]:
    """Sizes, for the rooms without a `fixed` one, that give the mean event its fan-out."""

    def sizes(factor: float) -> list[int]:
        return [
            size or max(1, min(most, round(factor * draft.appeal)))
            for draft, size in zip(drafts, fixed, strict=True)
        ]

    low, high = 0.0, 4096.0
    for _ in range(18):
        middle = (low + high) / 2
        mean = sum(draft.share * size for draft, size in zip(drafts, sizes(middle), strict=True))
        low, high = (middle, high) if mean < MEAN_FAN_OUT else (low, middle)
    return sizes(high)
