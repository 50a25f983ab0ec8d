"""Finding what fetched history was stored without, when the event before it turns up.

Scrollback passes over state events whose keys are missing. One that has been replaced since is in
no state that we took, so nothing else would tell readers of it.
"""

from collections.abc import Sequence

from cairn.rooms.gaps import latecomers
from cairn.rooms.model import REJECTED, StateVersion
from cairn.rooms.past.amended_states import RESTORED, Restored, note_restored
from cairn.rooms.store.record import DISPLACED, Record
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.unverified.late_auth import PASSED_OVER


def is_all_it_lacks(room: StoredRoom, word: StateVersion, parent: Record) -> bool:
    """Whether a parent's state is the word for it, plus events that were passed over. Pauses.

    The word must allow each. They can then be added to it whatever was said of older history.
    """
    if next(PASSED_OVER.under(room.shard, room.room_id), None) is None:
        return False
    for number in sorted(new for _, new in room.state_difference(word, parent.after).values()):
        if not number or PASSED_OVER.get(room.shard, room.room_id, room.event_id(number)) is None:
            return False
        if not latecomers.allows(room, event := room.event(number), word):
            return False
        word = room.history.derive(word, {event.key: number})
        room.shard.pause()
    return True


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
