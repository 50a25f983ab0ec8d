"""Lists the emptied messages and redactions that scrollback stored before level 7."""

from collections.abc import Iterator

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.federation.judge.shard import emptied, hidden_redactions
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room
from cairn.rooms.store.schema import PLACES


@migration(151, level=7)
def list_emptied_history(shard: Shard, progress: Progress) -> None:
    mend_each_room(shard, progress, lambda head: head.gap_depth, _list_emptied)


def _list_emptied(room: Room) -> None:
    """Redactions come first, as a message is asked for as soon as it is listed."""
    for entry in filter(None, map(room.entry, _fetched(room))):
        hidden_redactions.note(room, entry)
    emptied.note(room, _fetched(room))


def _fetched(room: Room) -> Iterator[int]:
    for key, _ in PLACES.under(room.shard, room.prefix, room.events.key(room.head.cut + 1)):
        yield int.from_bytes(key[-8:])
        room.shard.pause()
