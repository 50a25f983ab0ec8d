"""The digest of a state: SHA-256 over the sorted SHA-256 hashes of its event IDs.

It needs nothing but the IDs, so any server's `/state_ids` can be compared with it.
"""

from array import array
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from hashlib import sha256
from itertools import chain

from cairn.protocol.events import compute_event_id
from cairn.protocol.names import StateKey
from cairn.protocol.signing import encode_base64
from cairn.rooms.model import StateVersion
from cairn.rooms.room import Room

HASH_BYTES = 32
_STRETCH_BITS = 12


def hash_id(event_id: str) -> bytes:
    return sha256(event_id.encode()).digest()


class StateDigest:
    """Takes IDs in any order, in 32 bytes each, and never sorts more than a 256th at once."""

    def __init__(self) -> None:
        self.count = 0
        self._buckets: defaultdict[int, bytearray] = defaultdict(bytearray)

    def add(self, event_id: str) -> None:
        hashed = hash_id(event_id)
        self._buckets[hashed[0]] += hashed
        self.count += 1

    def finish(self, pause: Callable[[], None] = lambda: None) -> str:
        total = sha256()
        for _, bucket in sorted(self._buckets.items()):
            starts = range(0, len(bucket), HASH_BYTES)
            total.update(b"".join(sorted(bucket[at : at + HASH_BYTES] for at in starts)))
            pause()
        return encode_base64(total.digest())


def digest_of(
    room: Room, state: StateVersion, amended: Mapping[StateKey, int] | None = None
) -> tuple[str, int]:
    """A state's digest and size. Each ID is hashed again from the stored body, past all caches."""
    digest, amended = StateDigest(), amended or {}
    with room.shard.in_background():
        stored = (number for key, number in room.state_items(state) if key not in amended)
        for number in in_storage_order(room, chain(stored, amended.values())):
            digest.add(stored_id(room, number))
            room.shard.pause()
        return digest.finish(room.shard.pause), digest.count


def stored_id(room: Room, number: int) -> str:
    event_id, json = room.events.read(number)
    try:
        return compute_event_id(json, room.version)
    except KeyError:  # Format 4 could store an invite in another version's form, with no ID in it.
        return event_id


def in_storage_order(room: Room, numbers: Iterable[int]) -> Iterator[int]:
    """So that each packed block is unpacked once."""
    stretches: defaultdict[int, array[int]] = defaultdict(lambda: array("Q"))
    for number in numbers:
        stretches[number >> _STRETCH_BITS].append(number)
        room.shard.pause()
    for stretch in sorted(stretches):
        yield from sorted(stretches.pop(stretch))
