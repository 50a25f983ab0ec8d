"""Which rooms pay when messages and the floor outgrow their space. Pure.

Each member has the same weight, divided among their rooms. A room's *share* is its weight's part
of the space that old floors and exempt rooms leave. Its *growth* is what it has gained and no cut
can take: all floor since our join, and messages under age. Growth beyond its share is its
*overdraft*. No rule depends on how fast a floor has grown.
"""

import copy
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from math import inf, isclose

from cairn.rooms.compaction.surveying import Ages
from cairn.services.budget.policy import EXCUSED_UP_TO, Cut, Gauge

MIN_CUT_BYTES = 16_000
"""Below this much JSON, a cut's checkpoint and pinned events cost more than it frees."""
SAFE_STEP = 0.2
DESERTED = 0.05
"""The weight of all the rooms that no member is in, together."""
PROTECTED = 0.5
"""Of its share. No other room's growth takes a room below this."""
RUNAWAY = 1.5
"""Of its share. Rooms that have grown by less have only outgrown the budget together."""
TOLERATED, TOLERATED_FLOOR = 0.25, 0.5
"""Of the other rooms' shares: all overdrafts once space has run out, and new floor at any time."""
FREEZE_AT = 0.25
"""Of what the classes leave unused, in which overdrafts lie so that no other room pays for them."""
THAW_AT = 0.5
"""Of what would freeze a room."""
LENT_TO_ONE = 2 / 3
"""Of what can be excused: the most that the floor of one room, or of one member's rooms, takes."""
LEAST_LENDABLE = 0.05
"""Of the space, so that classes which are full for a moment freeze no room with a small debt."""
WARNING_GROWTH = 0.25
"""Of what floors have grown by. The operator is warned if so much more would freeze a room."""
SPARED_UP_TO = 0.5
"""Of what can be excused and floods leave: the messages whose cuts wait for a verdict."""

_Step = tuple[str, int, int]
"""A room, the time before which its events go, and the bytes that this adds to its cut."""


@dataclass(frozen=True, slots=True)
class _Room:
    """In bytes on disk."""

    room_id: str
    is_frozen: bool
    weight: float
    size: float
    messages: float
    growth: float
    floor_growth: float
    steps: list[tuple[int, float]]
    """Each time at which a cut may end, with all that it frees."""

    @property
    def cuttable(self) -> float:
        return self.steps[-1][1] if self.steps else 0

    def grown_by(self, floor: float) -> "_Room":
        if not floor:
            return self
        return replace(self, growth=self.growth + floor, floor_growth=self.floor_growth + floor)


class Sharing:
    def __init__(
        self,
        rooms: Sequence[Ages],
        weights: Mapping[str, float],
        gauge: Gauge,
        message_bytes: int,
        floor_bytes: int,
        latest_ms: int,
    ) -> None:
        """The rooms' own estimates are scaled to what all their messages and floors take."""
        per_message = message_bytes / max(1, sum(room.packed_bytes for room in rooms))
        per_floor = floor_bytes / max(1, sum(room.floor_bytes for room in rooms))
        deserted = sum(room.room_id not in weights for room in rooms)
        self._gauge, self._rooms = gauge, list[_Room]()
        self._lasting = gauge.lasting() - min(gauge.lent_to_members, gauge.excusable())
        self._capacity = max(0, gauge.room() - self._lasting + message_bytes + floor_bytes)
        fixed = 0.0
        for room in rooms:
            messages, new_floor = room.packed_bytes * per_message, room.floor_growth * per_floor
            steps = [(at_ms, part * messages) for at_ms, part in _steps(room) if at_ms <= latest_ms]
            young = sum(end_ms + 1000 > latest_ms for end_ms in room.ends_ms)
            growth = new_floor + messages * young / max(1, len(room.ends_ms))
            size = messages + room.floor_bytes * per_floor
            fixed += size - growth if room.is_exempt else size - messages - new_floor
            self._rooms.append(
                _Room(
                    room_id=room.room_id,
                    is_frozen=room.is_frozen,
                    weight=weights.get(room.room_id) or DESERTED / deserted,
                    size=size,
                    messages=messages,
                    growth=growth,
                    floor_growth=new_floor,
                    steps=[] if room.is_exempt else steps,
                )
            )
        self._weight = sum(room.weight for room in self._rooms)
        self._shared = max(0, self._capacity - fixed)
        self._offered: list[_Step] | None = None
        self.spared = 0
        """The bytes that `spare` has excused."""

    def due(self) -> Cut:
        """The whole cut that the excess calls for, of which `cut` may take only a part."""
        return _cut_of(self._taken(self._gauge.excess(self.excused())))

    def spare(self, undecided_ms: Mapping[str, int]) -> None:
        """Have cuts stop short of these times, in as many rooms as fit. The smallest go first.

        What they would have freed is excused, so that no other room is cut in their place.
        """
        due = list(self._taken(self._gauge.excess(self.excused())))
        sizes, waits = Counter[str](), Cut()
        for room_id, before_ms, more in due:
            if before_ms > undecided_ms.get(room_id, inf):
                sizes[room_id] += more
        most = SPARED_UP_TO * (self._gauge.excusable() - self.excused())
        for room_id, size in reversed(sizes.most_common()):
            if self.spared + size <= most:
                waits[room_id] = undecided_ms[room_id]
                self.spared += size
        self._offered = [step for step in due if step[1] <= waits.get(step[0], inf)]

    def excused(self) -> int:
        overdrawn = list(filter(self._overdraft, self._rooms))
        unpaid = max(0, sum(map(self._overdraft, overdrawn)) - self._spare_of_peers(overdrawn))
        return int(min(unpaid + self._gauge.lent_to_members, self._gauge.excusable())) + self.spared

    def cut(self) -> Cut:
        """The oldest messages of the rooms with most for their weight. The largest come first."""
        # A large excess is approached by halves, as sizes are estimates and a cut is for good.
        excess = self._gauge.excess(self.excused())
        safe = SAFE_STEP * sum(room.messages for room in self._rooms)
        return _cut_of(self._taken(min(excess, (excess + safe) / 2)))

    def _taken(self, wanted: float) -> Iterator[_Step]:
        """The steps that free about so much."""
        if wanted and self._offered is None:
            self._offered = [offer[1:] for offer in sorted(self._offers())]
        total = 0
        for room_id, before_ms, more in self._offered if wanted and self._offered else ():
            if total and total + more / 2 > wanted:
                return
            total += more
            yield room_id, before_ms, more

    def frozen(self) -> set[str]:
        """The rooms that must take no more events."""
        debtors = list(filter(self._floor_overdraft, self._rooms))
        frozen = self._frozen_together()
        for rooms in _one_members_worth(debtors), *([room] for room in debtors):
            frozen += self._beyond_one_loan(rooms)
        return {room.room_id for room in frozen}

    def nearly_frozen(self) -> set[str]:
        """The rooms that would be frozen if all floors grew further, as they have so far."""
        later = copy.copy(self)
        later._rooms = [room.grown_by(WARNING_GROWTH * room.floor_growth) for room in self._rooms]
        return later.frozen()

    def _beyond_one_loan(self, rooms: list[_Room]) -> Iterator[_Room]:
        """The largest go first. Each leaves less for the rest, so that the sum has a bound."""
        gauge, left = self._gauge, sum(map(self._floor_overdraft, rooms))
        unused = EXCUSED_UP_TO * gauge.idle() - gauge.lent_to_members
        lendable = max(unused, LEAST_LENDABLE * gauge.space)
        for room in sorted(rooms, key=self._floor_overdraft, reverse=True):
            if left <= LENT_TO_ONE * lendable * (THAW_AT if room.is_frozen else 1):
                return
            yield room
            left -= self._floor_overdraft(room)
            lendable -= min(self._floor_overdraft(room), LENT_TO_ONE * lendable)

    def _frozen_together(self) -> list[_Room]:
        """For a flood of young messages, or one in the rooms of many members."""
        overdrawn = [r for r in self._rooms if r.is_frozen and self._overdraft(r)]
        frozen = overdrawn if self._is_last_resort(overdrawn, THAW_AT) else []
        runaways = [room for room in self._rooms if room.growth > RUNAWAY * self._share(room)]
        rising = sorted((r for r in runaways if not r.is_frozen), key=self._overdraft)
        if self._is_last_resort(suspects := overdrawn + rising, 1):
            frozen, tolerated = overdrawn, TOLERATED * self._others_part(suspects)
            stopped, left = (sum(map(self._overdraft, rooms)) for rooms in (frozen, rising))
            # What frozen rooms hold leaves less for the next flood.
            while rising and left * (tolerated + stopped) > tolerated**2:
                frozen.append(room := rising.pop())
                stopped, left = stopped + self._overdraft(room), left - self._overdraft(room)
        return frozen

    def _is_last_resort(self, rooms: list[_Room], strictness: float) -> bool:
        if not (others := self._others_part(rooms) * strictness):
            return False
        new_floor = sum(map(self._floor_overdraft, rooms))
        gauge, overdrafts = self._gauge, sum(map(self._overdraft, rooms))
        payable = sum(room.cuttable for room in rooms) + self._spare_of_peers(rooms)
        short = self._lasting - payable - gauge.room()
        is_full = short > FREEZE_AT * strictness * gauge.idle()
        return new_floor > TOLERATED_FLOOR * others or (is_full and overdrafts > TOLERATED * others)

    def _spare_of_peers(self, overdrawn: list[_Room]) -> float:
        """What can be cut from other rooms that are about as far beyond their shares."""
        if not overdrawn:
            return 0
        worst = max(overdrawn, key=self._overdraft)
        level = max(worst.growth / worst.weight / 2, RUNAWAY * self._shared / self._weight)
        peers = (room for room in self._rooms if not self._overdraft(room))
        return sum(max(0, min(room.cuttable, room.size - level * room.weight)) for room in peers)

    def _others_part(self, rooms: list[_Room]) -> int:
        taken = sum(room.weight for room in rooms) / self._weight if rooms else 0
        return int(self._capacity * (1 - taken))

    def _offers(self) -> Iterator[tuple[float, str, int, int]]:
        """Each step that a cut may take, under a key that sorts the highest level first."""
        new_floor = sum(room.floor_growth for room in self._rooms)
        protected = PROTECTED * max(self._shared - new_floor, self._shared / 2)
        for room in self._rooms:
            least = protected * room.weight / self._weight - room.floor_growth
            for (_, before), (before_ms, after) in pairwise([(0, 0.0), *room.steps]):
                if room.messages - (halfway := (before + after) / 2) > least:
                    level = (room.size - halfway) / room.weight
                    yield -level, room.room_id, before_ms, int(after - before)

    def _share(self, room: _Room) -> float:
        return self._shared * room.weight / self._weight

    def _overdraft(self, room: _Room) -> float:
        return max(0, room.growth - self._share(room))

    def _floor_overdraft(self, room: _Room) -> float:
        return max(0, room.floor_growth - self._share(room))


def _cut_of(steps: Iterable[_Step]) -> Cut:
    freed: Counter[str] = Counter()
    times: Cut = {}
    for room_id, before_ms, more in steps:
        freed[room_id] += more
        times[room_id] = before_ms
    return {room_id: times[room_id] for room_id, _ in freed.most_common()}


def _one_members_worth(rooms: list[_Room]) -> list[_Room]:
    """Those whose floors have grown most for their weight, up to the weight of one member."""
    chosen, spare = [], 1 + DESERTED
    for room in sorted(rooms, key=lambda each: each.floor_growth / each.weight, reverse=True):
        if room.weight <= spare or isclose(room.weight, spare):
            chosen.append(room)
            spare -= room.weight
    return chosen


def _steps(room: Ages) -> Iterator[tuple[int, float]]:
    """Each time at which a cut is worth ending, with the part of the messages that it frees.

    Arrival times are kept to the second, so a cut also takes the start of the next stretch.
    """
    for count, (end_ms, next_ms) in enumerate(pairwise([*sorted(room.ends_ms), inf]), 1):
        stretches = count + 1000 / (next_ms - end_ms + 1000)
        if next_ms > end_ms and room.stretch_bytes * stretches >= MIN_CUT_BYTES:
            yield int(end_ms) + 1000, stretches / len(room.ends_ms)
