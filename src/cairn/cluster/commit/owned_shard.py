"""An owned shard's place in the log and the ledgers, and its batches on their way there."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from cairn.cluster import directory
from cairn.cluster.commit.ledger_links import Crew
from cairn.cluster.commit.recent import RecentRecords
from cairn.cluster.commit.replica import Replica
from cairn.cluster.shard.shard import Batch, Shard
from cairn.storage.ledger import Entry
from cairn.storage.log import Change


@dataclass(slots=True, eq=False)
class OwnedShard:
    """One tenure of a shard on this worker. The invariants hold while the shard is open."""

    shard: Shard
    replica: Replica
    """Has every record through `sequence` applied, and none that is in flight."""
    tenure: bytes
    """This owner's claim, as the log has it. It never changes, and guards each change there."""
    head: bytes | None
    """Names the record at `sequence`. The two change together, and only as a record lands."""
    sequence: int
    """Of the last record that has landed. It rises by one at a time."""
    logged_bytes: int = 0
    """Committed since the archiver last moved records to the vault."""
    is_trim_urgent: bool = False
    may_commit: bool = True
    """Not while an earlier owner's lease may be running. Until then nothing that it does shows."""
    in_flight: deque["Attempt"] = field(default_factory=deque)
    """Numbered from `sequence + 1` without a hole, each built on the head of the one before.

    Only the first may land. None is withdrawn: it lands, or the shard closes.
    """
    recent: RecentRecords = field(init=False)
    """Landed records. With an ensemble, it has all that follow `logged_sequence`."""
    ensemble: bytes | None = None
    """As the log has it. While there is one, the log's head is `logged_head`, and may be behind."""
    crew: Crew | None = None
    """The links behind that ensemble. The two are set and cleared together."""
    aligning: asyncio.Task[None] | None = None
    """The one task that is bringing `crew` into line with the worker's."""
    logged_head: bytes | None = None
    """Names the record at `logged_sequence`. Without an ensemble, neither means anything."""
    logged_sequence: int = 0
    """Never past `sequence`: a record in flight does not count as copied to the log."""
    changing: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Held to change the ensemble, the log's head beside one, or the manifest."""

    def __post_init__(self) -> None:
        self.recent = RecentRecords(self.sequence)

    def unlogged(self) -> list[Entry]:
        """With an ensemble: all that follows the log's head, whether or not it has landed."""
        return [
            *self.recent.entries_after(self.logged_sequence),
            *(a.entry for a in self.in_flight),
        ]


@dataclass(slots=True, eq=False)
class Attempt:
    owned: OwnedShard
    batch: Batch
    entry: Entry
    previous_head: bytes | None
    head: bytes

    def change(self) -> Change:
        owned, index = self.owned, self.owned.shard.index
        return Change(
            expect=[
                (directory.tenure_key(index), owned.tenure),
                (directory.head_key(index), self.previous_head),
                (directory.SEAL_KEY, None),
            ],
            put=[
                (directory.head_key(index), self.head),
                (directory.record_key(index, self.entry.sequence), self.entry.record),
            ],
        )
