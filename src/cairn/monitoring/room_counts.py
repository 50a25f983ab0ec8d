"""Counting rooms' writes. Apart from `activity`, so that a supervisor need not import rooms."""

from cairn.monitoring.activity import COUNTS
from cairn.rooms.model import Checkpoint, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.indexing import INDEXERS


def _count_event(room: Room, entry: Entry) -> None:
    COUNTS.events += 1


def _count_checkpoint(room: Room, checkpoint: Checkpoint) -> None:
    COUNTS.checkpoints += 1


INDEXERS.event_added.indexers.append(_count_event)
INDEXERS.cut.indexers.append(_count_checkpoint)
