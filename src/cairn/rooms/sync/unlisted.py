"""State that does not fit one reply comes in the next ones, and is never left out.

A cursor in the token walks the trunk's changes. Each key comes at the change that gave it the value
which it has at the end of the reply. A change after the walk began comes in the usual way.
"""

from bisect import bisect_right
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from cairn.cluster.shard.eras import Eras
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.history.cursors import last_imported_before
from cairn.rooms.model import EMPTY_STATE, StateVersion
from cairn.rooms.room import Room
from cairn.rooms.store.record import Record
from cairn.rooms.views.news import Unlisted

PAGE_CHANGES, PAGE_BYTES = 5000, 4 << 20


class Former(msgspec.Struct, array_like=True, frozen=True):
    """Where a device last had a shard's rooms, though its token has gone on or been reset."""

    position: int
    era: int
    imported: str = ""
    """Stands in for no position: the rooms' part of Synapse's token."""


class Held(NamedTuple):
    """What is known of a device's state of a room, if its token does not name that."""

    version: StateVersion = EMPTY_STATE
    """It has had every change up to this one."""
    may_be_lost: bool = False
    """It may have any key from a future that was rolled back, so no version counts."""
    is_exact: bool = False
    """It has that version and no later change."""


def walk(
    room: Room, state: StateVersion, owed: Unlisted
) -> Iterator[tuple[Unlisted, StateKey | None, int]]:
    """For each change: what is owed from it on, and any key to send, with its value. Pauses."""
    done = owed.done
    for version, numbers in room.history.changes(owed.after, min(owed.last, state)):
        for index in range(done, len(numbers) // 2):
            old, new = numbers[2 * index : 2 * index + 2]
            key = room.graph.node(new or old).key if new or old else None
            is_wanted = key is not None and (owed.with_members or key[0] != MEMBER)
            if key and not (is_wanted and room.state_number(key, state) == new):
                key = None
            yield replace(owed, after=version - 1, done=index), key, new
            room.shard.pause()
        done = 0


def is_lost(room: Room, former: Former | None) -> bool:
    return former is not None and not room.shard.local(Eras).has(former.era, former.position)


def held_at(room: Room, former: Former | None) -> Held:
    """Pauses."""
    if former is None:
        return Held()
    if former.imported and not former.position:
        number = last_imported_before(room, former.imported)
        return Held(room.current if number is None else room.events.current_at(number) or 0)
    if is_lost(room, former):
        return Held(may_be_lost=True)
    # A device has nothing of a room that came later.
    return Held(version_by(room, former.position) or room.current)


def version_by(room: Room, position: int) -> StateVersion:
    """What was current at a position, or past the anchor horizon a version before that. Pauses."""
    exact = room.state_at(position)
    return _last_version_by(room, position) if exact is None else exact


def _last_version_by(room: Room, position: int) -> StateVersion:
    """That of the last state event up to a position. Those keep their records for good."""

    def next_record(number: int) -> Record | None:
        room.shard.pause()
        found = next(room.graph.nodes(number - 1), None)
        return room.events.record(found[0]) if found else None

    def at(number: int) -> int:
        return record.position if (record := next_record(number)) else position + 1

    number = bisect_right(range(1, room.last_number + 1), position, key=at)
    return record.current if number and (record := next_record(number)) else EMPTY_STATE
