"""A cut's digest, from the last checkpoint's and what has changed since.

An event's ID is hashed from its stored bytes by the cut that finds it new in the state. Later cuts
carry that hash on. A process that lacks the last cut's hashes takes them from the index of the
current state, and uses them only if they give the last checkpoint's digest.
"""

import asyncio
import logging
from array import array
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from hashlib import sha256

import numpy as np
from numpy.typing import NDArray

from cairn.protocol.signing import encode_base64
from cairn.rooms.compaction.digest import HASH_BYTES, hash_id, in_storage_order, stored_id
from cairn.rooms.model import Checkpoint, StateVersion
from cairn.rooms.room import Room
from cairn.runtime.cache import Cache, own_size
from cairn.runtime.memory import MIB, MemoryClass

logger = logging.getLogger(__name__)

MAX_SORTED_ON_THE_LOOP = 2048
_HASH = np.dtype(f"S{HASH_BYTES}")


@dataclass(frozen=True, slots=True)
class Tally:
    """A state's event numbers and the hashes of their IDs, in the order of the hashes."""

    numbers: NDArray[np.uint64]
    hashes: NDArray[np.bytes_]
    digest: str

    def memory_bytes(self) -> int:
        return 500 + self.numbers.nbytes + self.hashes.nbytes


class _Hashed:
    def __init__(self) -> None:
        self.numbers, self.hashes = array("Q"), bytearray()

    def add(self, number: int, event_id: str) -> None:
        self.numbers.append(number)
        self.hashes += hash_id(event_id)


_NOTHING = Tally(np.empty(0, np.uint64), np.empty(0, _HASH), "")
TALLIES: Cache[int, Tally] = Cache(MemoryClass("tallies of state", 64 * MIB), own_size)
"""The last that was made for each room, which may be of a cut that then failed."""


def digest_at_cut(room: Room, state: StateVersion, previous: Checkpoint | None) -> tuple[str, int]:
    """The same as `digest_of`. It pauses, in the caller's lane."""
    if previous is not None and previous.state == state:
        return previous.state_digest, previous.state_events
    entered: Iterable[int]
    if previous is not None and (base := _base(room, state, previous)) is not None:
        left, entered = room.history.turnover(previous.state, state)
    else:
        base, left, entered = _NOTHING, [], (number for _, number in room.state_items(state))
    tally = _changed(room, base, left, _from_bodies(room, entered))
    TALLIES.put(room.history.owner, tally)
    return tally.digest, len(tally.numbers)


def _base(room: Room, state: StateVersion, previous: Checkpoint) -> Tally | None:
    """None if it is less work to start afresh, or if the last digest cannot be reproduced."""
    if room.history.distance(previous.state, state) > previous.state_events:
        return None
    tally = TALLIES.get(room.history.owner)
    if tally is None or tally.digest != previous.state_digest:
        tally = _from_index(room, previous)
    if tally.digest != previous.state_digest:
        logger.error("%s no longer gives its last digest. Run cairn verify.", room.room_id)
        return None
    return tally


def _from_index(room: Room, checkpoint: Checkpoint) -> Tally:
    """Reads the bodies of only those events that have been replaced since."""
    hashed = _Hashed()
    for number, event_id in room.history.unchanged_since(checkpoint.state):
        hashed.add(number, event_id)
    indexed = _changed(room, _NOTHING, [], hashed)
    # One that was replaced while the index was being read is in both.
    replaced = room.history.replaced_since(checkpoint.state, checkpoint.cut)
    return _changed(room, indexed, replaced, _from_bodies(room, replaced))


def _from_bodies(room: Room, numbers: Iterable[int]) -> _Hashed:
    hashed = _Hashed()
    for number in in_storage_order(room, numbers):
        hashed.add(number, stored_id(room, number))
        room.shard.pause()
    return hashed


def _changed(room: Room, base: Tally, left: list[int], entered: _Hashed) -> Tally:
    work = partial(_merge, base, left, entered)
    if len(base.numbers) + len(entered.numbers) <= MAX_SORTED_ON_THE_LOOP:
        return work()
    return room.shard.wait(asyncio.to_thread(work))


def _merge(base: Tally, left: list[int], entered: _Hashed) -> Tally:
    """Each step lets go of the interpreter's lock. The sort is linear in what is already sorted."""
    stays = np.isin(base.numbers, np.array(left, np.uint64), invert=True)
    numbers = np.concatenate([base.numbers[stays], np.frombuffer(entered.numbers, np.uint64)])
    hashes = np.concatenate([base.hashes[stays], np.frombuffer(entered.hashes, _HASH)])
    order = np.argsort(hashes, kind="stable")
    hashes = hashes[order]
    return Tally(numbers[order], hashes, encode_base64(sha256(hashes.data).digest()))
