"""The ancestors of an event that would have been extremities, had they all come before it.

The specification tests an event by the extremities' states, and not by its own. The two differ if
the event cites an ancestor of an extremity: resolving that older state can drop a ban.
"""

from bisect import insort
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Sequence

from cairn.rooms.gaps import latecomers
from cairn.rooms.model import ACCEPTED, Cursor
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links


class _Walk:
    """Goes back through the graph as far as the cut, each event before its parents."""

    def __init__(self, room: StoredRoom, start: Iterable[int]) -> None:
        self.room, self.seen, self.queue = room, set[int](), list[tuple[Cursor, int]]()
        self._add(start)

    def _add(self, numbers: Iterable[int]) -> None:
        for number in set(numbers) - self.seen:
            self.seen.add(number)
            if not self.room.order.is_behind_cut(cursor := self.room.order.cursor_of(number)):
                insort(self.queue, (cursor, number))

    def step(self) -> tuple[int, list[int]]:
        """The next event and its parents. Pauses."""
        self.room.shard.pause()
        record = self.room.events.record(number := self.queue.pop()[1])
        parents = [each.number for each in links.parents_of(self.room, record)] if record else []
        self._add(parents)
        return number, parents

    def reaches(self, number: int) -> bool:
        """Pauses."""
        cursor = self.room.order.cursor_of(number)
        while number not in self.seen and self.queue and self.queue[-1][0] > cursor:
            self.step()
        return number in self.seen


def find(
    room: StoredRoom, cases: Sequence[tuple[int, Collection[int]]], late: Container[int]
) -> list[set[int]]:
    """For each event and the extremities that it met, those that `late` ancestors add. Pauses.

    One walk serves all the cases, with a bit for each.
    """
    leading, covering = defaultdict[int, int](int), defaultdict[int, int](int)
    for index, (number, tips) in enumerate(cases):
        leading[number] |= 1 << index
        for tip in tips:
            covering[tip] |= 1 << index
    walk = _Walk(room, [*leading, *covering])
    present = _Walk(room, (tip.number for tip in room.head.tips))
    reached, covered = defaultdict[int, int](int), defaultdict[int, int](int)
    found = [set[int]() for _ in cases]
    while walk.queue and (leading or reached):
        number, parents = walk.step()
        behind_tip = covered.pop(number, 0) | covering.pop(number, 0)
        uncovered = reached.pop(number, 0) & ~behind_tip
        if uncovered and _could_be_extremity(room, number, present):
            behind_tip |= uncovered
            while uncovered:
                found[index := uncovered.bit_length() - 1].add(number)
                uncovered ^= 1 << index
        uncovered |= leading.pop(number, 0)
        for parent in parents:
            covered[parent] |= behind_tip
            if uncovered and parent in late:
                reached[parent] |= uncovered
    return found


def _could_be_extremity(room: StoredRoom, number: int, present: _Walk) -> bool:
    """An event that nothing builds on, and whose sender is now out, must not undo that. Pauses."""
    if (record := room.events.kept_record(number)).verdict is not ACCEPTED:
        return False
    return not latecomers.is_put_out(room, record, room.current) or present.reaches(number)
