"""Keeping each room's card in its head, which every event rewrites anyway.

So sorting a member's thousand rooms reads one row for each, and no event or state.
"""

from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.rooms.model import Entry, StateChange
from cairn.rooms.registry import open_room, peek_head
from cairn.rooms.room import Room
from cairn.rooms.store.head import Card, save_head
from cairn.runtime.clock import now_ms

ENCRYPTION_KEY = ("m.room.encryption", "")
BUMP_TYPES = frozenset(
    {
        names.CREATE,
        "m.room.message",
        "m.room.encrypted",
        "m.sticker",
        "m.call.invite",
        "m.poll.start",
        "m.beacon_info",
    }
)
"""The events that bring a room to the top of a list."""
MAX_TYPE_LENGTH = 255
_CARD_KEYS = frozenset({names.CREATE_KEY, ENCRYPTION_KEY})


def current_card(shard: Shard, room_id: str) -> Card:
    """It is up to date at the moment of return, even if reading suspended."""
    head = peek_head(shard, room_id)
    if head is not None and head.card is not None and head.target is None:
        return head.card
    room = open_room(shard, room_id)
    return Card() if room is None else card_of(room)


def card_of(room: Room) -> Card:
    head = room.head
    if head.card is None:
        card = Card(head.received_s * 1000, head.received_s * 1000)
        _read_state(room, card)
        head.card = head.card or card
    return head.card


def _read_state(room: Room, card: Card) -> None:
    create = room.state_event(names.CREATE_KEY)
    kind = None if create is None else create.content.get("type")
    card.room_type = kind[:MAX_TYPE_LENGTH] if isinstance(kind, str) else None
    card.is_encrypted = bool(room.state_number(ENCRYPTION_KEY))


def note_state(room: Room, changes: list[StateChange]) -> None:
    for change in changes:
        if change.key in _CARD_KEYS:
            _read_state(room, card_of(room))
            # A slice of a large change has saved the head already, and may be the last to commit.
            save_head(room.shard, room.prefix, room.head)


def note_event(room: Room, entry: Entry) -> None:
    card = room.head.card or card_of(room)
    card.active_ms = now_ms()
    if entry.event.type in BUMP_TYPES:
        card.bumped_ms = card.active_ms
