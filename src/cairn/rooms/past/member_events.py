"""Following one user's member events back, by the one that each cites."""

from collections.abc import Iterator

from cairn.rooms.model import Entry
from cairn.rooms.stored_room import StoredRoom

MAX_STEPS = 100


def member_events_from(room: StoredRoom, number: int, after: int = 0) -> Iterator[Entry]:
    """That event, and the newest of those before it. Only numbers above `after` are read."""
    entry = room.entry(number) if number > after else None
    for _ in range(MAX_STEPS):
        if entry is None:
            return
        yield entry
        records = filter(None, map(room.events.find, entry.event.auth_events))
        cited = filter(None, (room.entry(each.number) for each in records if each.number > after))
        key = entry.event.key
        entry = next((each for each in cited if each.event.key == key), None)
