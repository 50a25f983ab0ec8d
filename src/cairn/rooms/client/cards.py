"""The few facts by which a client's list of rooms is sorted and filtered."""

import msgspec
from lru import LRU

from cairn.cluster.shard import Shard
from cairn.protocol import names
from cairn.rooms.model import END
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room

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
BUMP_SEARCH = (1, 32)
MAX_CACHED = 4096


class Card(msgspec.Struct, array_like=True, gc=False):
    active_ms: int = 0
    """When the last event arrived."""
    bumped_ms: int = 0
    is_encrypted: bool = False
    room_type: str | None = None


class _Cache:
    def __init__(self, shard: Shard) -> None:
        self.cards: LRU[str, tuple[int, Card]] = LRU(MAX_CACHED)


def current_card(shard: Shard, room_id: str) -> Card:
    """It is up to date at the moment of return, even if reading suspended."""
    if (room := open_room(shard, room_id)) is None:
        return Card()
    cards = shard.local(_Cache).cards
    while (cached := cards.get(room_id)) is None or cached[0] != room.position:
        cards[room_id] = (room.position, card_of(room))
    return cached[1]


def card_of(room: Room) -> Card:
    create = room.state_event(names.CREATE_KEY)
    kind = None if create is None else create.content.get("type")
    is_encrypted = bool(room.state_number(ENCRYPTION_KEY))
    earliest, latest = room.head.received_s * 1000, room.head.received_s * 1000 + 999
    card = Card(earliest, 0, is_encrypted, kind if isinstance(kind, str) else None)
    for limit in BUMP_SEARCH:
        for entry in room.timeline(END, limit, backwards=True).entries:
            # The sender's clock is believed only as far as ours agrees with it.
            card.bumped_ms = min(entry.event.origin_server_ts, latest)
            card.active_ms = max(card.active_ms, card.bumped_ms)
            if entry.event.type in BUMP_TYPES:
                return card
    return card
