"""Which rooms a walk through a space has given, so that any front can go on with it.

They are too many for a token. The user's shard keeps them in memory, under the token's mark.
"""

from hashlib import blake2b

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

DIGEST_BYTES = 8
GIVEN = MemoryClass("rooms given by walks", 8 * MIB)


def digest_of(room_id: str) -> bytes:
    return blake2b(room_id.encode(), digest_size=DIGEST_BYTES).digest()


def mark_of(given: set[bytes]) -> str:
    return blake2b(b"".join(sorted(given)), digest_size=16).hexdigest()


async def note_walk(front: Front, user_id: str, given: set[bytes]) -> str:
    await front.cluster.call(note_given, user_id, mark := mark_of(given), b"".join(given))
    return mark


async def recall_walk(front: Front, user_id: str, mark: str) -> set[bytes]:
    """Empty if the shard has forgotten."""
    digests = await front.cluster.call(read_given, user_id, mark)
    return {digests[at : at + DIGEST_BYTES] for at in range(0, len(digests), DIGEST_BYTES)}


def _given(shard: Shard) -> Cache[tuple[str, str], bytes]:
    return Cache(GIVEN, lambda key, digests: 300 + len(key[0]) + len(digests))


@operation("rooms.note_given")
def note_given(shard: Shard, user_id: str, mark: str, digests: bytes) -> None:
    shard.local(_given)[user_id, mark] = digests


@operation("rooms.read_given")
def read_given(shard: Shard, user_id: str, mark: str) -> bytes:
    return shard.local(_given).get((user_id, mark)) or b""
