"""The ancestors of an event that would have been extremities, had they all come before it.

The specification tests an event by the extremities' states, and not by its own. The two differ if
the event cites an ancestor of an extremity: resolving that older state can drop a ban.
"""

from bisect import insort
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import reduce
from operator import or_

from cairn.rooms.gaps import latecomers
from cairn.rooms.model import ACCEPTED, Cursor
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links, watching

UNORDERED = 10_000
"""Behind a cut no ancestor moves ahead of its descendants, so this many earlier slots are read."""


class _Marks:
    """Bits that pass from events to their ancestors, as far back as anyone asks.

    A cut frees the links of a message that had no ancestor to come. If `spans_cuts`, its bits pass
    to all that is placed before it, none of which can have been late.
    """

    def __init__(self, room: StoredRoom, spans_cuts: bool) -> None:
        self._room, self._bits = room, defaultdict[int, int](int)
        self._spans_cuts, self._unlinked = spans_cuts, dict[Cursor, int]()
        self._queue, self._queued = list[tuple[Cursor, int]](), set[int]()

    def add(self, numbers: Iterable[int], bits: int) -> None:
        for number in numbers:
            if bits & ~self._bits[number] and number not in self._queued:
                self._queued.add(number)
                insort(self._queue, (self._room.order.cursor_of(number), number))
            self._bits[number] |= bits

    def of(self, number: int) -> int:
        """Pauses."""
        order = self._room.order
        if order.is_behind_cut(low := (own := order.cursor_of(number))):
            low = max(0, int.from_bytes(low[:NUMBER_BYTES]) - UNORDERED).to_bytes(NUMBER_BYTES)
        while self._queue and self._queue[-1][0] >= low:
            cursor, child = self._queue.pop()
            self._queued.remove(child)
            self.add(parents := _parents(self._room, child), self._bits[child])
            if self._spans_cuts and not parents and links.were_not_kept(self._room, child):
                self._unlinked[cursor] = self._bits[child]
        passed = (bits for cursor, bits in self._unlinked.items() if cursor > own)
        return reduce(or_, passed, self._bits[number])


def find(
    room: StoredRoom, cases: Sequence[tuple[int, Collection[int]]], late: Mapping[int, int]
) -> list[set[int]]:
    """For each event and the extremities that it met, those that `late` ancestors add. Pauses.

    `late` ranks each of them, and each case, above its parents. One walk serves all the cases,
    with a bit for each. It goes behind the cut, which must change no verdict.
    """
    leading, reached = defaultdict[int, int](int), dict[int, int]()
    covered, present, bypassed = _Marks(room, True), _Marks(room, False), _Marks(room, True)
    present.add((tip.number for tip in (*room.head.tips, *watching.every(room))), 1)
    for index, (number, tips) in enumerate(cases):
        leading[number] |= 1 << index
        reached[number] = 0
        covered.add(tips, 1 << index)
    queue, found = sorted((late[each], each) for each in reached), [set[int]() for _ in cases]
    while queue:
        if uncovered := reached.pop(number := queue.pop()[1]):
            uncovered &= ~covered.of(number)
        if uncovered and _could_be_extremity(room, number, present):
            covered.add([number], uncovered)
            bypassed.add(_parents(room, number), uncovered)
            while uncovered:
                found[index := uncovered.bit_length() - 1].add(number)
                uncovered ^= 1 << index
        uncovered |= leading.pop(number, 0)
        for parent in _parents(room, number) if uncovered else ():
            if parent in late and late[parent] < late[number]:  # Chosen IDs allow cycles.
                if parent not in reached:
                    insort(queue, (late[parent], parent))
                reached[parent] = reached.get(parent, 0) | uncovered
            elif parent not in late and room.events.kept_record(parent).verdict is ACCEPTED:
                bypassed.add([parent], uncovered)
    # An ancestor that was not late need not be behind an extremity: it may have been overtaken.
    return [
        {n for n in late_ones if not bypassed.of(n) >> i & 1} for i, late_ones in enumerate(found)
    ]


def _parents(room: StoredRoom, number: int) -> list[int]:
    room.shard.pause()
    record = room.events.record(number)
    return [each.number for each in links.parents_of(room, record)] if record else []


def _could_be_extremity(room: StoredRoom, number: int, present: _Marks) -> bool:
    """An event that nothing builds on, and whose sender is now out, must not undo that. Pauses."""
    if (record := room.events.kept_record(number)).verdict is not ACCEPTED:
        return False
    return not latecomers.is_put_out(room, record, room.current) or bool(present.of(number))
