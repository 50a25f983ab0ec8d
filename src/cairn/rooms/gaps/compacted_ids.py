"""The whole IDs and senders of compacted messages, which a bulk redaction needs and anchors lack.

They lie in space that nothing else wants, and the oldest go as soon as something does. So each
room has them from some event up to its cut. See `journal/ids-of-compacted-messages.md`.
"""

import struct
from collections import defaultdict

import msgspec

from cairn.cluster.sealed import SealedTable
from cairn.cluster.sealed.rewriting import limits_of, seal
from cairn.cluster.shard.budget_classes import BudgetClass
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Retention
from cairn.rooms.store.schema import PREFIX_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.storage.engine import prefix_end

FROM_LEVEL = 8
PAGE_MESSAGES = 256

IDS_CLASS = BudgetClass("compacted IDs", is_in_vault=True)
COMPACTED_IDS = SealedTable(
    2640,
    "IDs of compacted messages",
    Retention(Keep.EXPIRES, "Until anything else needs the space.", (IDS_CLASS,)),
    is_expiring=True,
    group_bytes=PREFIX_BYTES,
)
"""A `Page` for each range of a room's events. The next row's key ends the range."""
KEY = struct.Struct(f">{PREFIX_BYTES}sQI")
"""The room's prefix, the number at which the range starts, and the second of that arrival."""

Page = dict[str, dict[int, bytes]]
"""By sender, and by how far the event's number lies past the range's start."""

_decode = msgspec.msgpack.Decoder(Page).decode


class Listing:
    """Of the messages that one cut drops, in order. Every step may pause."""

    def __init__(self, room: StoredRoom) -> None:
        self._room, self._is_kept = room, level_of(room.shard) >= FROM_LEVEL
        self._first, self._count = room.head.cut + 1, 0
        self._page = defaultdict[str, dict[int, bytes]](dict)
        beyond = room.events.key(self._first), prefix_end(room.prefix)
        if COMPACTED_IDS.scan(room.shard, *beyond, 1):  # A cut that failed had other ranges.
            COMPACTED_IDS.drop(room.shard, *beyond)

    def add(self, number: int, sender: str, event_id: bytes) -> None:
        if self._count == PAGE_MESSAGES:
            self.save()
            self._first, self._count = number, 0
            self._page.clear()
        self._page[sender][number - self._first] = event_id
        self._count += 1

    def save(self) -> None:
        """A large cut writes faster than the shard's upkeep would pack, so it packs as it goes."""
        room, tree = self._room, COMPACTED_IDS.tree(self._room.shard)
        if self._is_kept and (self._count or self._first == 1):
            record = room.events.record(self._first)
            key = KEY.pack(room.prefix, self._first, record.received_s if record else 0)
            tree.put(key, msgspec.msgpack.encode(self._page))
            if tree.hot_bytes > limits_of(room.shard).hot_bytes:
                seal(tree)


def sent_before(room: StoredRoom, user_id: str, before: int) -> tuple[int, dict[int, str]]:
    """The start of the last range before that number, or 0, and the user's IDs there by number."""
    for key, row in COMPACTED_IDS.scan(room.shard, room.prefix, room.events.key(before), 1, True):
        first, sent = KEY.unpack(key)[1], _decode(row).get(user_id, {})
        return first, {first + n: each.decode() for n, each in sent.items() if first + n < before}
    return 0, {}


def is_whole(room: StoredRoom) -> bool:
    """Whether they go back to the room's first event."""
    return bool(COMPACTED_IDS.scan(room.shard, room.prefix, room.events.key(2), 1))
