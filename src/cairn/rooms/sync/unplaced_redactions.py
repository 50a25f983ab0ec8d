"""Redactions that lie in history which we have not stored, and so have no place."""

from cairn.protocol.events import Event
from cairn.rooms.model import ACCEPTED, Entry
from cairn.rooms.outbox import undelivered
from cairn.rooms.room import Room
from cairn.rooms.sync import live, missed_redactions
from cairn.rooms.write import redactions


def entry_of(number: int, event: Event) -> Entry:
    """For an accepted outlier, whose body a cut may have taken."""
    return Entry(event, number, ACCEPTED, None, 0, None, None)


def apply(room: Room, number: int, event: Event) -> None:
    """It counts as one that was fetched. Run it inside `Shard.atomically`."""
    entry = entry_of(number, event)
    redactions.on_redaction_accepted(room, entry, event.redacts or "")
    live.publish_late_redaction(room, entry)
    undelivered.follow_redaction(room, entry)
    missed_redactions.note_redaction_in_gap(room, entry)
    room.save_head()
