"""The part of a member's unread count that lies behind the room's newest events."""

from collections import Counter
from collections.abc import Iterable

from cairn.rooms.client import tallies
from cairn.rooms.client.alerts import NOBODY, has_stock_rules
from cairn.rooms.client.mentions import MAX_MENTIONS_KEPT, earlier_mentions, last_mentions
from cairn.rooms.client.news import Unread, Viewer
from cairn.rooms.client.push_rules import rules_of
from cairn.rooms.client.read_marks import ALL_THREADS, MAX_THREADS
from cairn.rooms.client.sight import Sight
from cairn.rooms.client.updates import MAIN_THREAD
from cairn.rooms.client.verdicts import BLOCK_EVENTS, Allowance, Judge

MAX_JUDGED = tallies.MAX_ROWS * tallies.BLOCK_EVENTS
"""A member's own rules reach as far back as the predefined ones."""


class OlderUnread:
    def __init__(
        self, sight: Sight, marks: dict[str, int], unread: Unread, counted: Iterable[int]
    ) -> None:
        """`counted` has the numbers of the events that `unread` has taken account of."""
        self._room, self._viewer = sight.room, sight.viewer
        self._marks, self._unread = marks, unread
        self._knows_threads = len(marks) <= MAX_THREADS
        """A thread whose mark has been forgotten would be unread from its start."""
        self._read_to: dict[int, int] = {}
        self._counted = Counter[int]()
        """By block, a bit for each event."""
        for number in counted:
            self._counted[number // BLOCK_EVENTS] |= 1 << number % BLOCK_EVENTS

    def add(self, allowance: Allowance) -> None:
        room, viewer = self._room, self._viewer
        mentions = last_mentions(room, viewer.user_id)
        if sum(each.position > self._marks[ALL_THREADS] for each in mentions) >= MAX_MENTIONS_KEPT:
            judge = Judge(room, viewer, allowance)
            for block, bits in self._unread_blocks(room.last_number):
                self._add_judged(judge, block, bits & earlier_mentions(room, block, viewer.user_id))
        if has_stock_rules(viewer, room.room_id):
            self._add_tallies()
            return
        rules = rules_of(viewer.user_id, viewer.rules)
        if shared := rules.for_anyone_in(room.room_id, room.member_count("join")):
            judge = Judge(room, Viewer(NOBODY, "", viewer.ignored, shared), allowance)
            for block, bits in self._unread_blocks(MAX_JUDGED):
                self._add_judged(judge, block, bits)
        if self._unread.unjudged and not rules.may_silence_in(room.room_id):
            self._add_tallies()

    def _unread_blocks(self, most: int) -> Iterable[tuple[int, int]]:
        """Newest first, each with the bits of its numbers that are unread."""
        last = self._room.events.last_at_position(self._unread.through)
        read = max(self._last_read(ALL_THREADS), last - most)
        for block in range(last // BLOCK_EVENTS, read // BLOCK_EVENTS - 1, -1):
            yield block, _after(block, read) & ~_after(block, last)
            self._room.shard.pause()

    def _add_judged(self, judge: Judge, block: int, wanted: int) -> None:
        if not (wanted := wanted & ~self._counted[block]):
            return
        verdicts, unread = judge.verdicts(block, wanted), self._unread
        unread.unjudged += (wanted & ~verdicts.judged).bit_count()
        self._counted[block] |= (wanted := wanted & verdicts.judged)
        wanted &= ~verdicts.unspoken.get(self._viewer.user_id, 0)
        for name, thread in list(verdicts.threads.items()):
            if name != MAIN_THREAD and not self._knows_threads:
                continue
            if bits := wanted & _after(block, self._last_read(name)) & thread.notifying:
                highlights = (bits & thread.highlighted).bit_count()
                newest = min(thread.newest, unread.through)
                unread.add_many(name, bits.bit_count(), highlights, newest)

    def _last_read(self, thread: str) -> int:
        """As an event number. What is compacted counts as read."""
        room, mark = self._room, max(self._marks[ALL_THREADS], self._marks.get(thread, 0))
        if mark not in self._read_to:
            self._read_to[mark] = max(room.events.last_at_position(mark), room.head.cut)
        return self._read_to[mark]

    def _add_tallies(self) -> None:
        marks, unread = self._marks, self._unread
        ignored = frozenset(map(tallies.hash_of, self._viewer.ignored))
        for is_threads in (False, True) if self._knows_threads else (False,):
            for thread, row, bits, newest in tallies.unread_bits(
                self._room, is_threads, marks, marks[ALL_THREADS], unread.through, ignored
            ):
                block, offset = divmod(row * tallies.BLOCK_EVENTS, BLOCK_EVENTS)
                if more := (bits & ~(self._counted[block] >> offset)).bit_count():
                    unread.add_many(thread, more, 0, newest)


def _after(block: int, number: int) -> int:
    """The bits of a block's numbers that are greater."""
    first = min(max(number + 1 - block * BLOCK_EVENTS, 0), BLOCK_EVENTS)
    return (1 << BLOCK_EVENTS) - (1 << first)
