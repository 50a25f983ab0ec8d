"""Finding what fetched history was stored without, when the event before it turns up.

Scrollback passes over state events whose keys are missing. One that has been replaced since is in
no state that we took, so nothing else would tell readers of it.
"""

from collections.abc import Sequence

from cairn.rooms.model import REJECTED
from cairn.rooms.past.amended_states import RESTORED, Restored, note_restored
from cairn.rooms.store.record import DISPLACED, Record
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom


def note_passed_over(room: StoredRoom, parent: Record, children: Sequence[int]) -> None:
    """A child with no other parent should have had just the state after this one. Pauses."""
    for number in children if parent.verdict is not REJECTED else ():
        child, entry = room.events.record(number), room.entry(number)
        if child is None or child.is_stranded or entry is None or entry.cursor is None:
            continue
        if not child.flags & DISPLACED or len(entry.event.prev_events) > 1:
            continue
        slot = int.from_bytes(entry.cursor[:NUMBER_BYTES])
        for held, true in room.state_difference(child.before, parent.after).values():
            is_newer = true and (not held or room.event(held).depth < room.event(true).depth)
            if is_newer and RESTORED.get(room.shard, room.room_id, true) is None:
                note_restored(room, true, Restored("", 0, slot=slot))
            room.shard.pause()
