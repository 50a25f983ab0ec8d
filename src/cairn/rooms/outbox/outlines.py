"""The skeletons that a cut keeps for servers that are away, whatever their share has space for.

With them, a server that has missed no more than it fetches in one go finds its whole path, as it
would at a Synapse. They have no text, so a whole copy is served where there is one.
"""

from itertools import islice

from cairn.cluster.shard.level import level_of
from cairn.rooms import pins
from cairn.rooms.model import Entry
from cairn.rooms.outbox import essentials, paths
from cairn.rooms.outbox.copies import firsts_lacked
from cairn.rooms.outbox.debts import DEBTS, RETURNS
from cairn.rooms.store.record import KIND, MESSAGE, PLACED
from cairn.rooms.store.skeletons import FROM_LEVEL, SKELETONS
from cairn.rooms.stored_room import StoredRoom

NEWEST = 32
"""Synapse fetches ten ancestors of an event. It keeps its old extremity if it has missed more."""


def to_outline(room: StoredRoom, cut: int) -> set[int]:
    """For a cut. What is on its way may yet be owed. Pauses."""
    shard, room_id = room.shard, room.room_id
    is_lacked = firsts_lacked(shard, room_id) or paths.lately_lacked(shard, room_id)
    return _needed(room, cut, NEWEST if is_lacked else 0)


def in_use(room: StoredRoom) -> set[int]:
    """Those that the anchor horizon must not pass. Pauses."""
    shard, room_id = room.shard, room.room_id
    has_returned = (first <= room.head.last for _, (first, _) in RETURNS.under(shard, room_id))
    is_away = any(DEBTS.under(shard, room_id)) or any(has_returned)
    needed = _needed(room, room.head.cut, NEWEST if is_away else 0)
    return {number for number in needed if SKELETONS.get(shard, room.events.key(number))}


def _needed(room: StoredRoom, cut: int, newest: int) -> set[int]:
    """The newest messages, and two generations behind each essential event that is owed."""
    if level_of(room.shard) < FROM_LEVEL:
        return set()

    def is_message(number: int) -> bool:
        room.shard.pause()
        record = room.events.record(number)
        return record is not None and record.flags & (KIND | PLACED) == MESSAGE | PLACED

    recent = range(cut, max(room.head.horizon, cut - paths.FEW_EVENTS), -1)
    parents = pins.parents_of(room, set(essentials.to_keep(room, cut)))
    ancestors = (number for number in parents | pins.parents_of(room, parents) if number <= cut)
    return {*islice(filter(is_message, recent), newest), *filter(is_message, ancestors)}


def outline_for(room: StoredRoom, server: str, event_id: str) -> Entry | None:
    """Only for a server that is being caught up, or lately was."""
    shard, room_id = room.shard, room.room_id
    if DEBTS.get(shard, room_id, server) is None and RETURNS.get(shard, room_id, server) is None:
        return None
    record = room.events.find(event_id)
    return room.events.outline(record.number) if record and record.flags & PLACED else None
