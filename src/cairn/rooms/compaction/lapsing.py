"""Old topics, names and custom state whose content format 4 dropped.

Such an event *lapsed* behind the anchor horizon, and only its redacted form was kept. None does any
more, since a late event can make it current again.
"""

from cairn.protocol import names
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room
from cairn.rooms.store.schema import LAPSED, OTHER_STATE


def revive(room: Room, changes: list[StateChange]) -> None:
    """What is current can always be fetched."""
    for change in changes:
        if 0 < change.new <= room.head.horizon and change.key[0] not in names.AUTH_TYPES:
            key = room.events.key(change.new)
            if (body := LAPSED.get(room.shard, key)) is not None:
                OTHER_STATE.put(room.shard, key, body)
