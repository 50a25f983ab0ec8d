"""An event's own hash and those that it cites, kept past the cut where senders choose IDs.

Those that it cites are kept for the same events as `links`, and for as long. A cut keeps every
message's own. See `gaps.cited_hashes`.
"""

from hashlib import sha256

import msgspec

from cairn.protocol.events import Event, parent_hashes
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.signing import encode_base64
from cairn.protocol.versions import EventIds
from cairn.rooms.store.schema import HASHES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import provisional, unjudged


class Hashes(msgspec.Struct, array_like=True):
    own: str | None
    """None if it was not kept."""
    cited: dict[bytes, str | None]
    """By each parent's fingerprint. None for a parent that is cited without a hash."""

    def cites(self, fingerprint: bytes, parent: "Hashes") -> bool:
        """Whether the event has that parent, and no hash says otherwise."""
        return fingerprint in self.cited and self.cited[fingerprint] in (None, parent.own)


_decode = msgspec.msgpack.Decoder(Hashes).decode


def of_event(room: StoredRoom, event: Event) -> Hashes:
    own = encode_base64(sha256(reference_bytes(event.pdu(), room.version)).digest())
    return Hashes(own, _by_fingerprint(room, event.prev_events, parent_hashes(event)))


def of_stored(room: StoredRoom, number: int) -> Hashes:
    """As much as is still known."""
    entry = room.entry(number)
    if event := entry.event if entry else unjudged.COPIES.get(room.shard, room.room_id, number):
        return of_event(room, event)
    if (row := HASHES.get(room.shard, room.events.key(number))) is not None:
        return _decode(row)
    if (given := provisional.given_for(room, number)) and given.hashes is not None:
        return Hashes(None, _by_fingerprint(room, given.parents, given.hashes))
    return Hashes(None, {})


def keep(room: StoredRoom, number: int, event: Event, with_cited: bool = True) -> None:
    """Only the first body counts: a compacted stranded message can be judged with another."""
    shard, key = room.shard, room.events.key(number)
    if room.version.event_ids is EventIds.CHOSEN and HASHES.get(shard, key) is None:
        first = unjudged.COPIES.get(shard, room.room_id, number) or event
        hashes = of_event(room, first)
        hashes.cited = hashes.cited if with_cited else {}
        HASHES.put(shard, key, msgspec.msgpack.encode(hashes))


def _by_fingerprint(
    room: StoredRoom, parents: tuple[str, ...], cited: dict[str, str]
) -> dict[bytes, str | None]:
    return {room.events.fingerprint(parent): cited.get(parent) for parent in parents}
