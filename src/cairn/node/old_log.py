"""Checking a single node's log from before format 6, which has no digest or count of its own.

It is checked once, before it is given those, against all else that can vouch for it: its records'
checksums and numbers, and the engines and the vault, which hold only what the log had committed.
"""

from collections import Counter
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from cairn.cluster import directory
from cairn.cluster.commit.records import decode_record, decode_segment
from cairn.cluster.commit.replica import mark_key, parse_mark
from cairn.cluster.directory import Head, Manifest, Tenure
from cairn.cluster.shard.blobs import epoch_of, folder_of
from cairn.cluster.shard.shard import POSITION_KEY
from cairn.node.directories import NodeDirectory
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.engines import open_engine
from cairn.storage.errors import EngineCorrupt, UnknownFormat
from cairn.storage.logs.embedded import FILE_NAME, DamagedLog
from cairn.storage.vault.fragment_format import Damaged, parse_file_name, read_range

CONSENT_FILE = "accept-loss"
_MISSING_COMMITS = (
    f"Its newest commits are missing. Put back {FILE_NAME}-wal, or restore a backup into a new "
    f"--dir. To go on without those commits, create a file {CONSENT_FILE} there, start the server "
    "and run cairn verify"
)
_UNREADABLE = (ValueError, msgspec.DecodeError, UnknownFormat)


class _Contents:
    """All but the records, of which only numbers are kept."""

    def __init__(self, rows: Iterable[Row]) -> None:
        self.rows: dict[bytes, bytes] = {}
        self.sequences: dict[int, set[int]] = {}
        self.positions: Counter[int] = Counter()
        for key, value in rows:
            if key.startswith(directory.RECORD_SPAN.start):
                index = directory.shard_in(key)
                self.sequences.setdefault(index, set()).add(directory.sequence_of(key))
                self.positions[index] = max(self.positions[index], _position_in(value))
            else:
                self.rows[key] = value

    def of_shard(self, index: int) -> tuple[Head, Manifest, Tenure]:
        def row(key: bytes, default: msgspec.Struct) -> bytes:
            return self.rows.get(key, directory.encode(default))

        return (
            directory.decode(row(directory.head_key(index), Head()), type=Head),
            directory.decode(row(directory.manifest_key(index), Manifest()), type=Manifest),
            directory.decode(row(directory.tenure_key(index), Tenure()), type=Tenure),
        )


def check_old_log(node: NodeDirectory, engine: str, rows: Iterable[Row]) -> None:
    try:
        contents = _Contents(rows)
        shards = [contents.of_shard(index) for index in range(directory.MAX_SHARDS)]
    except _UNREADABLE as error:
        raise DamagedLog(node.log) from error
    for index, (head, manifest, _) in enumerate(shards):
        kept = {each for each in contents.sequences.get(index, ()) if each > manifest.trimmed}
        if not max(kept, default=manifest.trimmed) == manifest.trimmed + len(kept) == head.sequence:
            raise DamagedLog(node.log)
    # In a move, blobs arrive ahead of the commits that list them.
    if directory.SEAL_KEY in contents.rows or (node.log / CONSENT_FILE).exists():
        return
    applied = _applied_by_engines(node, engine)
    for index, (head, manifest, tenure) in enumerate(shards):
        folder = node.vault / folder_of(index)
        if applied[index] > head.sequence or _has_later_blob(
            folder, manifest, tenure.epoch, contents.positions[index]
        ):
            raise DamagedLog(node.log, _MISSING_COMMITS)


def _applied_by_engines(node: NodeDirectory, kind: str) -> Counter[int]:
    applied: Counter[int] = Counter()
    for path in node.engines.glob("[0-9]*"):
        with suppress(EngineCorrupt, Unavailable), closing(open_engine(kind, path, 0)) as engine:
            for index in range(directory.MAX_SHARDS):
                sequence, _ = parse_mark(engine.get(mark_key(index)) or b"")
                applied[index] = max(applied[index], sequence)
    return applied


def _has_later_blob(folder: Path, manifest: Manifest, epoch: int, position: int) -> bool:
    """Whether the vault has a blob of a later owner, or records that go past the log's position."""
    files = {
        f"{folder.name}/{parsed[0]}": path
        for path in folder.glob("*")
        if (parsed := parse_file_name(path.name))
    }
    if any(epoch_of(name) > epoch for name in files):
        return True
    last = max(map(_order_of, manifest.blobs()), default=(0, -1))
    later = [name for name in files if _order_of(name) > last]
    newest_first = [*(each.blob for each in reversed(manifest.segments)), *manifest.snapshot]
    for name in newest_first if later else ():
        position = position or _position_in_blob(name, files.get(name))
    return any(_position_in_blob(name, files[name]) > position for name in later)


def _order_of(blob: str) -> tuple[int, int]:
    return epoch_of(blob), int(blob.rpartition("-")[2])


def _position_in_blob(name: str, path: Path | None) -> int:
    """Zero, unless the blob is a sound segment or the start of a snapshot."""
    if path and (parsed := parse_file_name(path.name)):
        with suppress(Damaged, OSError, *_UNREADABLE), path.open("rb") as file:
            records = [read_range(file.fileno(), name, parsed[1], 0, parsed[1].stripe.size)]
            with suppress(msgspec.DecodeError):
                records = decode_segment(records[0])
            return max(map(_position_in, records), default=0)
    return 0


def _position_in(record: bytes) -> int:
    return int.from_bytes(decode_record(record).get(POSITION_KEY) or b"")
