"""Keeping a device's unread counts up to date from tails, once a shard has given it a start."""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from operator import attrgetter

from msgspec import json
from xxhash import xxh32_intdigest

from cairn.cluster.client import Cluster
from cairn.protocol.errors import MatrixError
from cairn.rooms.notifications.alerts import has_stock_rules, level_in_line
from cairn.rooms.notifications.verdicts import BLOCK_EVENTS, EVENTS_IN_A_BURST, EVENTS_PER_S
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import OLDER_THREADS, News, Unread, View, Viewer
from cairn.rooms.views.push_rules import SILENT
from cairn.rooms.views.updates import MAIN_THREAD, Line, Receipt
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.sync.excerpts import Excerpt, position_of
from cairn.services.sync.tail import Tail

MOST_SEARCHED_BYTES = 64 << 10
PATIENCE_S = 1.0
NEAR_END_ROUNDS = 32
"""A count that so many more rounds would finish is asked for with no backoff."""
RECOUNT = Backoff(1.0, 60.0)
FINISHING_S = 15.0
"""How long a sync that must be up to date waits for counts that are being judged."""

_READER = attrgetter("user_id")


class Told:
    """The counts that a device was last given, to notice one that changes with no other news."""

    def __init__(self, user_id: str) -> None:
        self._user_id = user_id
        self._totals: dict[str, tuple[int, int]] = {}
        self._doubted: set[str] = set()

    def forget(self) -> None:
        self._totals.clear()

    def doubt(self, room_ids: set[str]) -> None:
        """These have been counted by other rules, so send any not known to be as it was."""
        self._doubted = room_ids

    def must_tell(self, news: News, unread: Unread | None) -> bool:
        """The device may have had its counts from another front, so its own receipt is enough."""
        if unread is None:
            return False
        was = self._totals.get(news.room_id)
        now = self._totals[news.room_id] = unread.totals()
        if news.receipts and self._user_id in map(_READER, news.receipts):
            return True
        if news.room_id in self._doubted:
            return now != was
        return was is not None and (now[0] < was[0] or now[1] < was[1])


class Unfinished:
    """Says when to ask again for counts of which a shard has judged only a part."""

    def __init__(self, wake: Callable[[], None]) -> None:
        self.room_ids: set[str] = set()
        self._wake = wake
        self._is_timed = self._is_due = False
        self._unjudged = self._idle_rounds = 0

    def review(self, counts: dict[str, Unread], is_read: Callable[[str], bool]) -> None:
        self.room_ids = {room for room, count in counts.items() if count.unjudged and is_read(room)}
        if self.room_ids and not self._is_timed:
            unjudged = sum(counts[room_id].unjudged for room_id in self.room_ids)
            is_gaining = abs(unjudged - self._unjudged) >= min(
                unjudged / NEAR_END_ROUNDS, BLOCK_EVENTS
            )
            self._idle_rounds = 0 if is_gaining else self._idle_rounds + 1
            self._unjudged, self._is_timed = unjudged, True
            asyncio.get_running_loop().call_later(
                RECOUNT.delay_s(self._idle_rounds + 1), self._ring
            )

    def take_due(self) -> set[str]:
        if not self._is_due:
            return set()
        self._is_timed = self._is_due = False
        return self.room_ids

    def _ring(self) -> None:
        self._is_due = True
        self._wake()


def mark_of_preferences(viewer: Viewer) -> int:
    return xxh32_intdigest(viewer.rules + json.encode(sorted(viewer.ignored)))


async def count_rooms(
    cluster: Cluster, viewer: Viewer, room_ids: list[str]
) -> tuple[dict[str, Unread], bool]:
    """Without the rooms of a shard that does not answer soon, and whether every shard has."""
    counts: dict[str, Unread] = {}

    async def ask(shard: int, rooms: list[str]) -> bool:
        with suppress(TimeoutError, Unavailable, MatrixError):
            async with asyncio.timeout(PATIENCE_S):
                counts.update(await cluster.call(count_unread, shard, viewer, rooms))
                return True
        return False

    answered = await asyncio.gather(*[ask(*each) for each in cluster.by_shard(room_ids).items()])
    return counts, all(answered)


async def finish_counts(
    cluster: Cluster, shard: int, viewer: Viewer, counts: dict[str, Unread], deadline: float
) -> None:
    """Ask again for one shard's unfinished counts, while they can still be done in time."""
    with suppress(TimeoutError, Unavailable, MatrixError):
        async with asyncio.timeout(deadline - monotonic_s()):
            while (
                0
                < (left := _unjudged(counts))
                <= EVENTS_IN_A_BURST + EVENTS_PER_S * (deadline - monotonic_s())
            ):
                room_ids = [room_id for room_id, count in counts.items() if count.unjudged]
                if not (newer := await cluster.call(count_unread, shard, viewer, room_ids)):
                    return
                counts |= newer
                if _unjudged(counts) > max(left - BLOCK_EVENTS, 0):
                    await asyncio.sleep(BLOCK_EVENTS / EVENTS_PER_S)


def _unjudged(counts: dict[str, Unread]) -> int:
    return sum(count.unjudged for count in counts.values())


def catch_up_count(unread: Unread, tail: Tail, view: View, viewer: Viewer, known: Excerpt) -> bool:
    """Count what the tail holds past `unread.through`. False if only the shard can.

    That is usually the excerpt which the reader is being sent.
    """
    is_cut = unread.through < tail.cut_at
    if is_cut and tail.has_compacted_after(unread.through):
        return False  # So the shard leaves those out of the timeline too, and says so.
    is_cut &= bool(unread.counts)
    return _count_news(unread, tail, view, viewer, known) and (
        not is_cut or _leave_out_compacted(unread, tail, viewer)
    )


def _leave_out_compacted(unread: Unread, tail: Tail, viewer: Viewer) -> bool:
    """What is unread in a thread is its newest messages, so a cut only caps their number.

    That holds while the same messages notify this reader as anyone. Harmless to repeat.
    """
    if (
        tail.left_by_cut is None
        or unread.unjudged
        or not unread.is_tallied
        or unread.totals()[1]
        or OLDER_THREADS in unread.counts
        or viewer.ignored
        or not has_stock_rules(viewer, tail.room_id)
    ):
        return False
    most = Counter(tail.left_by_cut)
    for line in tail.after(tail.cut_at).lines:
        if isinstance(line, Line) and line.alert.level != SILENT:
            most[line.alert.thread] += 1
    unread.counts = {
        thread: [min(notifications, most[thread]), 0, newest]
        for thread, (notifications, _, newest) in unread.counts.items()
        if most[thread]
    }
    return True


def _count_news(unread: Unread, tail: Tail, view: View, viewer: Viewer, known: Excerpt) -> bool:
    if unread.through >= tail.position:
        return tail.is_followed
    is_same = known.follows <= unread.through < known.first
    if (excerpt := known if is_same else tail.excerpt(unread.through, view, viewer)) is None:
        return False
    if (
        viewer.user_id in excerpt.singled_out
        or excerpt.is_eventful
        or (viewer.ignored and not viewer.ignored.isdisjoint(excerpt.senders))
        or (viewer.rules and not has_stock_rules(viewer, tail.room_id))
    ):
        if _needs_shard(unread, tail, view, viewer) or not _count_one_by_one(unread, tail, viewer):
            return False
        unread.fold_older_threads()
    elif excerpt.notifying:
        unread.add_many(MAIN_THREAD, excerpt.notifying, 0, excerpt.last_notifying)
    unread.through = tail.position
    return True


def _needs_shard(unread: Unread, tail: Tail, view: View, viewer: Viewer) -> bool:
    """Whether the news may bear on a part of the count that is unjudged, or not told by thread."""
    if not (unread.unjudged or OLDER_THREADS in unread.counts):
        return False
    news = tail.after(unread.through)
    lines = [line for line in news.lines if isinstance(line, Line)]
    threads = {receipt.thread_id for receipt in news.receipts if receipt.user_id == viewer.user_id}
    threads |= {line.alert.thread for line in lines if line.sender == viewer.user_id}
    if threads and (unread.unjudged or threads != {MAIN_THREAD}):
        return True
    unlisted = {line.alert.thread for line in lines} - {MAIN_THREAD, *unread.counts}
    return bool(unlisted) and view.timeline.unread_thread_notifications and not unread.unjudged


def _count_one_by_one(unread: Unread, tail: Tail, viewer: Viewer) -> bool:
    news = tail.after(unread.through)
    if _is_long_work(news.lines, tail, viewer):
        return False
    own = [receipt for receipt in news.receipts if receipt.user_id == viewer.user_id]
    for update in sorted([*news.lines, *own], key=position_of) if own else news.lines:
        if isinstance(update, Line):
            if update.redacts and unread.counts:
                return False
            _count(unread, tail, viewer, update)
        elif isinstance(update, Receipt):
            threads = [thread for thread in unread.counts if update.thread_id in ("", thread)]
            if not all(_mark_read(unread, tail, viewer, update, thread) for thread in threads):
                return False
    return True


def _is_long_work(lines: Sequence[object], tail: Tail, viewer: Viewer) -> bool:
    """Then the room's owner counts, as it can pause between events."""
    sizes = (len(line.json) for line in lines if isinstance(line, Line))
    return not has_stock_rules(viewer, tail.room_id) and sum(sizes) > MOST_SEARCHED_BYTES


def _count(unread: Unread, tail: Tail, viewer: Viewer, line: Line) -> None:
    if line.sender == viewer.user_id:
        if line.alert.is_speech:
            unread.counts.pop(line.alert.thread, None)
    elif line.sender not in viewer.ignored:
        unread.add(line.alert, level_in_line(viewer, tail.room_id, line))


def _mark_read(unread: Unread, tail: Tail, viewer: Viewer, receipt: Receipt, thread: str) -> bool:
    """In a busy room a receipt is nearly always a few events behind, so count those again."""
    old = unread.counts.pop(thread)
    if old[2] <= receipt.read_position:
        return True
    if receipt.read_position < tail.covers_from:
        return False
    if _is_long_work(lines := tail.after(receipt.read_position).lines, tail, viewer):
        return False
    for update in lines:
        if update.position > receipt.position:
            break
        if isinstance(update, Line) and update.alert.thread == thread:
            _count(unread, tail, viewer, update)
    # A receipt of another kind may have gone further already.
    unread.counts[thread] = min(old, unread.counts.get(thread, [0, 0, 0]))
    return True
