"""How far a move from Synapse has come, as the cluster's log keeps it."""

from collections.abc import Collection

from msgspec import Struct

from cairn.cluster import directory
from cairn.importing.synapse.losses import MEASURED, Loss
from cairn.storage.log import Change, Log, read_key

IMPORT_KEY = b"v/import"


class LiveStart(Struct):
    """A running Synapse, at the moment from which its changes are queued."""

    first_stream: int
    last_stream: int
    began_ms: int
    triggers: int


class ImportProgress(Struct):
    attempt: str
    """Of the seal under which the copy is made."""
    public_key: bytes
    events: int
    losses: list[Loss]
    owed_from: int
    """The position of the oldest event that another server may be owed."""
    live: LiveStart | None
    accepted: set[str] = set()
    copied_events: int = 0
    stream: int = 0
    """All events up to this position are copied."""
    cursors: dict[str, str] = {}
    """For each other part of the copy, the last subject that is done."""
    stage: str = "accounts"
    is_copied: bool = False
    settings: str = ""
    """The digest of those that the copy follows. Empty if 0.6.0 began it."""
    per_s: float = 0.0
    left_s: float | None = None
    """Of the stage, when the command last said so."""

    def note_losses(self, counted: Collection[str], found: list[Loss]) -> None:
        """Accepting one missing file or damaged room does not accept the next."""
        before = {loss.name: loss.count for loss in self.losses}
        known = {loss.identity() for loss in self.losses}
        for loss in (each for each in found if each.identity() not in known):
            if loss.name in MEASURED and loss.count >= before.get(loss.name, 0):
                self.accepted.discard(loss.name)
        self.losses = [loss for loss in self.losses if loss.name not in counted] + found

    def unaccepted(self) -> list[Loss]:
        return [loss for loss in self.losses if loss.name not in self.accepted]


async def read_import(log: Log) -> ImportProgress | None:
    stored = await read_key(log, IMPORT_KEY)
    return directory.decode(stored, type=ImportProgress) if stored else None


async def save_import(log: Log, progress: ImportProgress) -> None:
    """One that lands late only makes a later run repeat some work."""
    await log.commit([Change(put=[(IMPORT_KEY, directory.encode(progress))])])
