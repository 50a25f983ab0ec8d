"""Short hashes of each server's newest compacted messages, for when their anchors have expired.

`last_heard` cannot tell an expired message from one that its server's later ones have overtaken.
These can, for any message that is dated after all whose hashes have been dropped in their turn.
"""

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.stored_room import StoredRoom

HASH_BYTES = 3
BLOCK_HASHES, MAX_BLOCKS = 64, 8
REDACTED = ""
"""Stands for a server, in the row of the messages whose redactions came without them."""


class Block(Struct, array_like=True):
    newest_ms: int
    hashes: bytes


class Lately(Struct, array_like=True):
    complete_after_ms: int
    """Every message that is dated later is listed."""
    blocks: list[Block] = []

    def add(self, fingerprint: bytes, dated_ms: int) -> None:
        if not self.blocks or len(self.blocks[-1].hashes) >= BLOCK_HASHES * HASH_BYTES:
            self.blocks.append(Block(dated_ms, b""))
        if len(self.blocks) > MAX_BLOCKS:
            self.complete_after_ms = max(self.complete_after_ms, self.blocks.pop(0).newest_ms)
        last = self.blocks[-1]
        last.newest_ms = max(last.newest_ms, dated_ms)
        last.hashes += fingerprint[:HASH_BYTES]

    def lists(self, fingerprint: bytes) -> bool:
        listed = b"".join(block.hashes for block in self.blocks)
        shorts = (listed[at : at + HASH_BYTES] for at in range(0, len(listed), HASH_BYTES))
        return fingerprint[:HASH_BYTES] in shorts

    def lacks(self, fingerprint: bytes, dated_ms: int) -> bool:
        return dated_ms > self.complete_after_ms and not self.lists(fingerprint)


LATELY = Records(
    1304,
    "hashes of compacted messages",
    Lately,
    Retention(Keep.FLOOR, "Up to 1.7 kB for each other server that has had a message compacted."),
)
"""By room and server."""


def is_new(room: StoredRoom, event: Event) -> bool:
    """Whether a message is known to be neither among the compacted ones, nor redacted by them."""
    own = LATELY.get(room.shard, room.room_id, server_of(event.sender))
    redacted = LATELY.get(room.shard, room.room_id, REDACTED)
    facts = room.events.fingerprint(event.event_id), event.origin_server_ts
    return own is not None and own.lacks(*facts) and (redacted is None or redacted.lacks(*facts))


def was_redacted(room: StoredRoom, event: Event) -> bool:
    """Whether it is among the last to be redacted before they came."""
    redacted = LATELY.get(room.shard, room.room_id, REDACTED)
    return redacted is not None and redacted.lists(room.events.fingerprint(event.event_id))


def note_redacted(room: StoredRoom, fingerprint: bytes, latest_ms: int) -> None:
    """For a message that never came, as its redaction expires."""
    row = LATELY.get(room.shard, room.room_id, REDACTED) or Lately(0)
    row.add(fingerprint, latest_ms)
    LATELY.put(room.shard, room.room_id, REDACTED, value=row)
