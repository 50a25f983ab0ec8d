"""The part of a member's unread count that lies behind the room's newest events."""

from collections import Counter
from collections.abc import Iterable

from cairn.rooms.notifications import tallies
from cairn.rooms.notifications.alerts import has_stock_rules
from cairn.rooms.notifications.mentions import MAX_MENTIONS_KEPT, earlier_mentions, last_mentions
from cairn.rooms.notifications.read_marks import ALL_THREADS, ReadMarks
from cairn.rooms.notifications.verdicts import BLOCK_EVENTS, Allowance, Judge, shared_judge
from cairn.rooms.views.news import Unread
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.updates import MAIN_THREAD


class OlderUnread:
    def __init__(
        self, sight: Sight, marks: ReadMarks, unread: Unread, counted: Iterable[int]
    ) -> None:
        """`counted` has the numbers of the events that `unread` has taken account of."""
        self._room, self._viewer = sight.room, sight.viewer
        self._marks, self._unread = marks, unread
        self._read_to: dict[int, int] = {}
        self._counted = Counter[int]()
        """By block, a bit for each event."""
        for number in counted:
            self._counted[number // BLOCK_EVENTS] |= 1 << number % BLOCK_EVENTS

    def add(self, allowance: Allowance) -> None:
        room, viewer = self._room, self._viewer
        mentions = last_mentions(room, viewer.user_id)
        if sum(each.position > self._marks.everywhere for each in mentions) >= MAX_MENTIONS_KEPT:
            judge = Judge(room, viewer, allowance)
            for block, bits in self._unread_blocks():
                self._add_judged(judge, block, bits & earlier_mentions(room, block, viewer.user_id))
        if has_stock_rules(viewer, room.room_id):
            self._add_tallies()
        elif shared := shared_judge(room, viewer, allowance, self._marks.everywhere):
            for block, bits in self._unread_blocks():
                self._add_judged(shared, block, bits)
                if self._unread.unjudged:
                    self._unread.unjudged += max(
                        block * BLOCK_EVENTS - self._last_read(ALL_THREADS), 0
                    )
                    return

    def _unread_blocks(self) -> Iterable[tuple[int, int]]:
        """Newest first, each with the bits of its numbers that are unread."""
        last = self._room.events.last_at_position(self._unread.through)
        read = self._last_read(ALL_THREADS)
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
            if bits := wanted & _after(block, self._last_read(name)) & thread.notifying:
                highlights = (bits & thread.highlighted).bit_count()
                newest = min(thread.newest, unread.through)
                unread.add_many(name, bits.bit_count(), highlights, newest)

    def _last_read(self, thread: str) -> int:
        """As an event number. What is compacted counts as read."""
        room, mark = self._room, self._marks.of(thread)
        if mark not in self._read_to:
            self._read_to[mark] = max(room.events.last_at_position(mark), room.head.cut)
        return self._read_to[mark]

    def _add_tallies(self) -> None:
        marks, unread = self._marks, self._unread
        ignored = frozenset(map(tallies.hash_of, self._viewer.ignored))
        counted = Counter[int]()
        for block, bits in self._counted.items():
            for offset in range(0, bits.bit_length(), tallies.BLOCK_EVENTS):
                span, place = divmod(block * BLOCK_EVENTS + offset, tallies.SPAN_EVENTS)
                counted[span] |= (bits >> offset) % (1 << tallies.BLOCK_EVENTS) << place
        for is_threads, floor in (False, marks.of(MAIN_THREAD)), (True, marks.in_threads):
            tallies.Tally(self._room, is_threads, marks.of, floor, ignored, counted, unread).add()


def _after(block: int, number: int) -> int:
    """The bits of a block's numbers that are greater."""
    first = min(max(number + 1 - block * BLOCK_EVENTS, 0), BLOCK_EVENTS)
    return (1 << BLOCK_EVENTS) - (1 << first)
