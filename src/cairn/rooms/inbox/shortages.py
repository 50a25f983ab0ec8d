"""Telling a shortage of space that will pass from one that will not.

A sender repeats a transaction that got a 429, and never an event that got an error. So only what it
has brought on itself gives an error: a share full of events behind a parent that it has denied.
"""

from collections.abc import Iterable

from cairn.rooms.inbox.backlog import Backlog, Hole
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

_MEMORY = MemoryClass("shortages in inboxes", 4 * MIB)


class Shortages:
    """Forgetting any of this only makes an origin wait for longer."""

    def __init__(self) -> None:
        self._turned_away: Cache[tuple[str, str], Hole] = Cache(_MEMORY, lambda *_: 400)
        """By room and ID, events that got an error, and the denied hole that each is behind."""

    def note_turned_away(self, event_id: str, hole: Hole) -> None:
        self._turned_away[hole.room_id, event_id] = hole

    def denied_ancestor(self, backlog: Backlog, origin: str, needs: Iterable[str]) -> Hole | None:
        """An overdue hole that the origin has denied, among `needs` and what those wait for."""
        denied = {hole for hole in backlog.overdue() if hole.is_denied_by(origin)}
        pending = list(seen := set(needs))
        while pending:
            event_id = pending.pop()
            for hole in (
                backlog.holes.get(event_id),
                self._turned_away.get((backlog.room_id, event_id)),
            ):
                if hole in denied:
                    return hole
            if waiter := backlog.waiters.get(event_id):
                pending += [each for each in waiter.lacks if each not in seen]
                seen.update(waiter.lacks)
        return None
