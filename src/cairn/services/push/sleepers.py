"""Letting pushers sleep through a room's news that can neither notify them nor lower their badge.

A front judges each chunk once for each group of a room's pushers with equal rules. That only
decides who wakes: what is pushed is up to each pusher's own round, so in doubt a group is woken.
"""

import logging
import sys
from collections import defaultdict
from typing import NamedTuple

from cairn.rooms.notifications.alerts import NOBODY, has_stock_rules, level_by_rules
from cairn.rooms.views.news import Unread, Viewer
from cairn.rooms.views.push_rules import HIGHLIGHT, SILENT, rules_of
from cairn.rooms.views.updates import ANYWHERE, Chunk, Line
from cairn.services.sync.counting import MOST_SEARCHED_BYTES
from cairn.services.sync.hub import Hub
from cairn.services.sync.tail import Tail
from cairn.services.sync.watcher import Watcher

logger = logging.getLogger(__name__)

MAX_GROUPS = 64
"""Of one room, as all are judged without a pause. A pusher with yet other rules stays awake."""
STOCK, MENTIONS_ONLY = "stock", ""


class Group(NamedTuple):
    rules: str
    """`STOCK`, `MENTIONS_ONLY`, or the JSON of `Rules.for_anyone_in`."""
    has_unread: bool


class Screen:
    """The pushers that sleep on one tail."""

    def __init__(self, tail: Tail) -> None:
        self._tail = tail
        self.era, self.through = tail.lineage.current, tail.position
        """Up to here, nothing has concerned those who still sleep."""
        self._groups: dict[Group, set[Sleeper]] = defaultdict(set)
        self._by_user: dict[str, dict[Sleeper, Group]] = defaultdict(dict)

    def add(self, sleeper: "Sleeper", group: Group) -> bool:
        is_cheap = group.rules in (STOCK, MENTIONS_ONLY)
        if not (is_cheap or group in self._groups or len(self._groups) < MAX_GROUPS):
            return False
        self._groups[group].add(sleeper)
        self._by_user[sleeper.reader.user_id][sleeper] = group
        self._tail.screen = self
        return True

    def remove(self, sleeper: "Sleeper") -> None:
        user_id = sleeper.reader.user_id
        group = self._by_user[user_id].pop(sleeper)
        self._groups[group].remove(sleeper)
        if not self._by_user[user_id]:
            del self._by_user[user_id]
        if not self._groups[group]:
            del self._groups[group]
        if not self._groups:
            self._tail.screen = None

    def __call__(self, chunk: Chunk | None) -> None:
        for sleeper in self._concerned(chunk):
            sleeper.rouse()
        self.through = self._tail.position

    def _concerned(self, chunk: Chunk | None) -> set["Sleeper"]:
        if chunk is None or chunk.start or chunk.cut:
            return set().union(*self._groups.values())
        lines = [line for line in chunk.lines if isinstance(line, Line)]
        named = {*chunk.movers, *(receipt.user_id for receipt in chunk.receipts)}
        for line in lines:
            named.update((line.sender, *line.alert.mentions))
        woken = {sleeper for user_id in named for sleeper in self._by_user.get(user_id, ())}
        may_lower = any(line.redacts for line in lines) or any(
            stale.is_redacted or stale.position == ANYWHERE for stale in chunk.stale
        )
        notified = self._notified(lines) if lines else ()
        for group, sleepers in self._groups.items():
            if group.rules in notified or (may_lower and group.has_unread):
                woken |= sleepers
        return woken

    def _notified(self, lines: list[Line]) -> set[str]:
        """The rules by which one of these may notify a member whom it does not name."""
        loudest = max(line.alert.level for line in lines)
        notified = {STOCK} if loudest != SILENT else set()
        if loudest == HIGHLIGHT:
            notified.add(MENTIONS_ONLY)
        size, left = sum(len(line.json) for line in lines), MOST_SEARCHED_BYTES
        for rules in {group.rules for group in self._groups} - {STOCK, MENTIONS_ONLY}:
            left -= size
            if left < 0 or self._notifies(Viewer(NOBODY, rules=rules.encode()), lines):
                notified.add(rules)
        return notified

    def _notifies(self, viewer: Viewer, lines: list[Line]) -> bool:
        room_id = self._tail.room_id
        try:
            return any(level_by_rules(viewer, room_id, line) != SILENT for line in lines)
        except Exception:  # The feed that is calling serves every room.
            logger.exception("The latest events of %s could not be judged", room_id)
            return True


class Sleeper(Watcher):
    """A pusher's watcher. Once anything wakes it, it is an ordinary one in all of its rooms."""

    __slots__ = ("_asleep", "_grouped_by", "_passed", "_rules")

    def __init__(self, hub: Hub, user_id: str) -> None:
        self._asleep: dict[Tail, tuple[Screen, int]] = {}
        """With the position at which it fell asleep."""
        self._passed: dict[str, tuple[int, int]] = {}
        """By room, the era and position through which it last slept."""
        self._grouped_by = b""
        self._rules: dict[str, str] = {}
        """By room, its `Group.rules` while the user's rules are `_grouped_by`."""
        super().__init__(hub, user_id, "")

    def sleep(self, viewer: Viewer, counts: dict[str, Unread]) -> None:
        """In each room of which it has dealt with everything, by the preferences of `viewer`."""
        reader = self.reader
        is_current = reader.is_ready() and viewer.rules == reader.rules
        has_news = self._news or self.moved or self.changed
        if has_news or not is_current or viewer.ignored != reader.ignored:
            return
        self._passed.clear()  # The round that has just ended took the token past them.
        known = self._rules if self._grouped_by == viewer.rules else {}
        self._grouped_by, self._rules = viewer.rules, {}
        for room_id, tail in reader.tails.items():
            rules = known[room_id] if room_id in known else _shared_rules(viewer, room_id)
            if rules != STOCK or viewer.rules:
                self._rules[room_id] = rules
            if self not in tail.waiting or tail.hole or not tail.is_followed:
                continue
            screen = tail.screen if isinstance(tail.screen, Screen) else Screen(tail)
            unread = counts.get(room_id)
            if screen.add(self, Group(rules, bool(unread and (unread.counts or unread.unjudged)))):
                self._asleep[tail] = screen, tail.position
                tail.waiting.remove(self)
                tail.waiting_for_events.discard(self)

    def rouse(self) -> None:
        asleep, self._asleep = self._asleep, {}
        for tail, (screen, position) in asleep.items():
            screen.remove(self)
            if self.reader.tails.get(tail.room_id) is tail:
                if screen.through > position:
                    self._passed[tail.room_id] = screen.era, screen.through
                self.watch(tail, position)

    def passed_in(self, room_id: str) -> int:
        """Nothing, if a rollback has made other events of those positions."""
        if room_id not in self._passed or (tail := self.reader.tails.get(room_id)) is None:
            return 0
        era, position = self._passed[room_id]
        return position if tail.lineage.has(era, position) else 0

    def wake(self, has_events: bool = True) -> None:
        """At once, as the rules may have changed, and the next chunk must meet the new ones."""
        self.rouse()
        super().wake(has_events)

    def close(self) -> None:
        self.rouse()
        super().close()


def _shared_rules(viewer: Viewer, room_id: str) -> str:
    if has_stock_rules(viewer, room_id):
        return STOCK
    return sys.intern(rules_of(viewer.user_id, viewer.rules).for_anyone_in(room_id, None).decode())
