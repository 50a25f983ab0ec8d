"""Following one user's member events back, by the one that each cites."""

from collections.abc import Iterator

from cairn.rooms.model import Entry, Found
from cairn.rooms.stored_room import StoredRoom

MAX_STEPS = 100


def member_events_from(room: StoredRoom, number: int) -> Iterator[Entry]:
    """That event, if the number is not 0, and the newest of those before it."""
    entry = room.entry(number) if number else None
    for _ in range(MAX_STEPS):
        if entry is None:
            return
        yield entry
        found = [
            each for each in map(room.lookup, entry.event.auth_events) if isinstance(each, Found)
        ]
        entry = next(
            (each.entry for each in found if each.entry.event.key == entry.event.key), None
        )
