"""What a frozen room refuses. Leaving and moderating go on."""

from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import forbidden, retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.store.frozen import is_frozen
from cairn.rooms.stored_room import StoredRoom

FROZEN = "This room has grown too much for this server's disk budget, and is frozen here for now"
SMALL_BYTES = 2048
RETRY_AFTER_MS = 5000
_PINS = "m.room.pinned_events"


def is_frozen_out(room: StoredRoom, event: Event) -> bool:
    if not is_frozen(room.shard, room.room_id):
        return False
    if len(event.json) > SMALL_BYTES:
        return True
    if event.membership in ("leave", "ban") and event.state_key:
        is_removal = room.membership(event.state_key) in ("join", "invite", "knock")
        # Its parents would not be fetched.
        return not is_removal or bool(room.events.unknown_among(event.prev_events))
    is_own = server_of(event.sender) == room.shard.server_name
    if is_own and event.type == _PINS and event.state_key == "":
        pinned = room.state_event((_PINS, ""))
        return pinned is None or _pin_count(event) >= _pin_count(pinned)
    return not (is_own and event.redacts is not None and event.state_key is None)


def _pin_count(event: Event) -> int:
    return len(pinned) if isinstance(pinned := event.content.get("pinned"), list) else 0


def refuse_if_frozen(room: StoredRoom, event: Event) -> None:
    """A change of membership gets a 403, as its retries would hold up the member's other rooms."""
    if is_frozen_out(room, event):
        raise forbidden(FROZEN) if event.membership else retry_later(FROZEN, RETRY_AFTER_MS)


def refuse_fetching(shard: Shard, room_id: str) -> None:
    """A gap or a join would bring in all that the freeze has kept out."""
    if is_frozen(shard, room_id):
        raise forbidden(FROZEN)
