"""Telling a shortage of space that will pass from one that will not.

A sender repeats a transaction that got a 429, and never an event that got an error. But a 429 that
never ends would hold up all that sender's rooms, so a shortage that lasts must give errors.
"""

from collections.abc import Iterable

from cairn.rooms.inbox.backlog import Backlog, Hole
from cairn.runtime import clock
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

PATIENCE_S = 600.0
FORGOTTEN_AFTER_S = 6 * 3600.0
"""A sender that still has the transaction repeats it sooner."""
_MEMORY = MemoryClass("shortages in inboxes", 4 * MIB)


class Shortages:
    """Forgetting any of this only makes an origin wait for longer."""

    def __init__(self) -> None:
        self._waits: Cache[tuple[str, str], tuple[float, float]] = Cache(_MEMORY, lambda *_: 400)
        """By room and origin: the first and the last refusal since it had space."""
        self._turned_away: Cache[tuple[str, str], Hole] = Cache(_MEMORY, lambda *_: 400)
        """By room and ID, events that got an error, and the denied hole that each is behind."""

    def note_space(self, room_id: str, origin: str) -> None:
        self._waits.pop((room_id, origin))

    def note_refusal(self, room_id: str, origin: str) -> bool:
        """Whether the origin has been refused for as long as any passing shortage is waited for."""
        now = clock.monotonic_s()
        first, last = self._waits.get((room_id, origin)) or (now, now)
        first = now if now > last + FORGOTTEN_AFTER_S else first
        self._waits[room_id, origin] = first, now
        return now >= first + PATIENCE_S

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
