"""The rooms of a shard: opening them, making them, and finding an event among them."""

from collections.abc import Callable, Iterator
from typing import TypeVar
from weakref import WeakValueDictionary

from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError, not_found
from cairn.protocol.events import Event
from cairn.protocol.versions import RoomVersion
from cairn.rooms.intake import local_events
from cairn.rooms.model import Lookup, Unknown
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import Anchors
from cairn.rooms.store.head import Head, load_head, save_head
from cairn.rooms.store.schema import HEADS, PREFIX_BYTES, ROOM_PREFIXES
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T")

OPEN_ROOMS = MemoryClass("open rooms", 128 * MIB)
ROOM_BYTES = 6000
"""Without its settings and its resolvers, which `rooms.upkeep` keeps in bounds."""
FEW_ROOMS = 16


class OpenRooms:
    """There is never more than one `Room` for a room: one in use outlives its eviction."""

    def __init__(self, shard: Shard) -> None:
        self.recent: Cache[str, Room] = Cache(OPEN_ROOMS, lambda _, __: ROOM_BYTES)
        self.on_open: Callable[[], None] = lambda: None
        self._alive: WeakValueDictionary[bytes, Room] = WeakValueDictionary()
        self._shard = shard

    def by_id(self, room_id: str) -> Room | None:
        if (room := self.recent.get(room_id)) is not None:
            return room
        prefix = ROOM_PREFIXES.get(self._shard, room_id.encode())
        return None if prefix is None else self.by_prefix(prefix)

    def by_prefix(self, prefix: bytes) -> Room:
        room = self._alive.get(prefix)
        if room is None:
            room = self._alive[prefix] = Room(self._shard, prefix, load_head(self._shard, prefix))
        self.recent[room.room_id] = room
        self.on_open()
        return room


def open_room(shard: Shard, room_id: str) -> Room | None:
    """None unless we have been in the room. It waits for a large change of state to end."""
    room = shard.local(OpenRooms).by_id(room_id)
    if room is not None and not room.is_settled:
        with room.writing():
            pass
    return room if room is not None and room.head.tips else None


def peek_head(shard: Shard, room_id: str) -> Head | None:
    """For a glance at many rooms: it opens none, and so evicts none. It never suspends."""
    if (room := shard.local(OpenRooms).recent.get(room_id)) is not None:
        return room.head
    prefix = ROOM_PREFIXES.get(shard, room_id.encode())
    return None if prefix is None else load_head(shard, prefix)


def in_storage_order(shard: Shard, items: list[T], room_id_of: Callable[[T], str]) -> list[T]:
    """For reading many rooms: small ones share blocks, which are then unpacked once. Pauses."""
    if len(items) <= FEW_ROOMS:
        return items
    recent, places = shard.local(OpenRooms).recent, []
    for index, room_id in enumerate(map(room_id_of, items)):
        room = recent.get(room_id)
        prefix = room.prefix if room else ROOM_PREFIXES.get(shard, room_id.encode())
        places.append((prefix or b"", index))
        shard.pause()
    return [items[index] for _, index in sorted(places)]


def require_room(shard: Shard, room_id: str) -> Room:
    if (room := open_room(shard, room_id)) is None:
        raise not_found("This server does not know that room")
    return room


def create_room(shard: Shard, create: Event, version: RoomVersion) -> Room:
    """Start a room with our own create event, from `build_event`. Harmless to repeat."""
    room = room_for_import(shard, create.room_id, version)
    with room.writing():
        local_events.found(room, create)
    return room


def room_for_import(shard: Shard, room_id: str, version: RoomVersion) -> Room:
    """The room, made empty if it is new. `open_room` shows it once `finish_import` has run."""
    rooms = shard.local(OpenRooms)
    room = rooms.by_id(room_id)
    if room is None:
        prefix = (room_count(shard) + 1).to_bytes(PREFIX_BYTES)
        shard.local(Anchors).ensure_key()
        ROOM_PREFIXES.put(shard, room_id.encode(), prefix)
        save_head(
            shard,
            prefix,
            Head(room_id, version.identifier, is_deepest_known=True, has_old_verdicts=False),
        )
        room = rooms.by_prefix(prefix)
    if room.version is not version:
        raise MatrixError(400, "M_INCOMPATIBLE_ROOM_VERSION", "The room has another version")
    return room


def room_count(shard: Shard) -> int:
    """Prefixes are given out in order."""
    last = HEADS.scan(shard, b"", None, 1, reverse=True)
    return int.from_bytes(last[0][0]) if last else 0


def room_ids(shard: Shard, after: str = "") -> Iterator[str]:
    """In order, read lazily. It includes rooms whose first import has not finished."""
    for key, _ in ROOM_PREFIXES.under(shard, start=after.encode() + b"\0"):
        yield key.decode()


def find_event(shard: Shard, event_id: str) -> tuple[Room | None, Lookup]:
    """Look in every room of the shard. The room is None only with `Unknown`."""
    anchors = shard.local(Anchors)
    if (place := anchors.get(event_id)) is not None:
        room_id = shard.local(OpenRooms).by_prefix(place[:PREFIX_BYTES]).room_id
        room = open_room(shard, room_id)
        if room is not None and not isinstance(found := room.lookup(event_id), Unknown):
            return room, found
    return None, Unknown(anchors.have_expired)
