"""The writing half of a change stream: a shard's events in order. No reader and no trimming.

It ran at 35309ab7 as `rooms/changes.py`, with either function last among the indexers of
`event_added`. See `../sleeping-jobs.md`.
"""

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Batch, Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.model import Entry
from cairn.rooms.room import Room

CHANGES = Table(252, "changes", Retention(Keep.QUEUE, "Until every reader has it.", (WORKING,)))


def row_for_each_event(room: Room, entry: Entry) -> None:
    CHANGES.put(room.shard, entry.position.to_bytes(8), room.prefix + entry.number.to_bytes(5))


class _Commit:
    def __init__(self, shard: Shard) -> None:
        self.batch: Batch | None = None
        self.key = b""
        self.last_numbers: dict[bytes, int] = {}

    def row(self) -> bytes:
        return msgspec.msgpack.encode(self.last_numbers)


def row_for_each_commit(room: Room, entry: Entry) -> None:
    shard = room.shard
    commit = shard.local(_Commit)
    if commit.batch is not shard.batch:
        commit.batch, commit.last_numbers = shard.batch, {}
        commit.key = CHANGES.prefix + entry.position.to_bytes(8)
    commit.last_numbers[room.prefix] = entry.number
    shard.store.refresh(commit.key, commit.row)
