"""Reading a member's write-ahead log (WAL), which is the only part of etcd's data with checksums.

A write-ahead file is a run of frames: an 8-byte length, a protocol buffer (type, running CRC-32C,
data) and padding. The field numbers below are those of etcd's walpb, snappb and raftpb.
"""

import struct
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from cairn.cluster.roster import NodeEntry
from cairn.node.etcd.placeholders import Placeholders

FILE_BYTES = 64_000_000
"""etcd sets this much aside for each write-ahead file."""
_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = range(1, 6)
_HEADER = (_CRC, _METADATA)
_NORMAL_ENTRY, _CONFIGURATION_ENTRY = range(2)
_ADD_VOTER, _REMOVE, _READDRESS, _ADD_LEARNER = range(4)
_LENGTH = struct.Struct("<Q")
_PADDING_SHIFT = 56
_SECTOR_BYTES = 512
_TRAILING_BYTES = 1 << 20
"""How far past the last good frame a file is searched for more."""

_Fields = dict[int, Any]


class DamagedCopy(Exception):
    """The node's copy of the log fails its checksums, or lacks a part."""


@dataclass(slots=True)
class WriteAheadLog:
    member_id: int = 0
    """Zero if there are no files."""
    cluster_id: int = 0
    start: tuple[int, int] = (0, 0)
    """The term and index after which `entries` begin. The term is zero if it is not known."""
    entries: list[tuple[int, bytes]] = field(default_factory=list)
    """The term and request of each entry in the last unbroken run."""
    commit: int = 0
    current_term: int = 0
    snapshots: list[int] = field(default_factory=list)
    changes: dict[int, _Fields] = field(default_factory=dict)
    """Changes of membership, by index."""
    end: int = 0
    """Where the last good frame of the last file ends."""
    is_torn: bool = False
    """Something follows that frame, as after a power cut in the middle of a write."""

    @property
    def last_index(self) -> int:
        return self.start[1] + len(self.entries)

    def term_at(self, index: int) -> int:
        """Past the end, the last term."""
        count = min(index, self.last_index) - self.start[1]
        return self.entries[count - 1][0] if count > 0 else self.start[0]


def files(data: Path) -> list[Path]:
    return sorted((data / "member" / "wal").glob("*.wal"))


def read(data: Path) -> WriteAheadLog:
    """Damage to an earlier file only shortens the run. To the last, it raises `DamagedCopy`."""
    log = WriteAheadLog()
    for path in (paths := files(data)):
        if log.is_torn:
            log.start, log.entries = (0, 0), []
        content = path.read_bytes()
        frames = _read_file(content, log)
        log.is_torn = bool(content[log.end : log.end + _TRAILING_BYTES].strip(b"\0"))
        is_damaged = frames < len(_HEADER) or (log.is_torn and not _is_unfinished(content, log.end))
        if is_damaged and path == paths[-1]:
            raise DamagedCopy(f"{path} fails its checksum at byte {log.end}")
    return log


def membership(
    data: Path, log: WriteAheadLog, nodes: Collection[NodeEntry]
) -> tuple[list[list[int]], list[int]]:
    """The electorates and the placeholders, as `recovery.LogCopy` describes them."""
    snapshot_index, voters, store = _latest_snapshot(data, log)
    electorates, placeholders = [sorted(voters)], Placeholders()
    placeholders.note_snapshot(store, nodes)
    for index, change in sorted(log.changes.items()):
        if index <= snapshot_index:
            continue
        kind = change.get(2, _ADD_VOTER)
        if kind in (_ADD_VOTER, _ADD_LEARNER):
            placeholders.note_addition(change[3], change.get(4, b""))
        if kind == _ADD_VOTER:
            voters.add(change[3])
        elif kind == _REMOVE:
            voters.discard(change[3])
        elif kind == _READDRESS and index <= log.commit:
            placeholders.note_move(change[3])
        electorates = [*([] if index <= log.commit else electorates), sorted(voters)]
    return electorates, placeholders.given_up_by(nodes)


def decode_fields(message: bytes) -> _Fields:
    """A protocol buffer's fields by number. etcd's client library has no classes for these."""
    return dict(_pairs(message))


def _read_file(content: bytes, log: WriteAheadLog) -> int:
    """Add a file's frames to `log`, up to the first that is torn or damaged. Gives their number."""
    log.end = running_crc = 0
    for number in count():
        start, end, padding = _frame_at(content, log.end)
        try:
            record = decode_fields(content[start:end]) if end <= len(content) else {}
        except DecodeError:
            break
        kind, crc, payload = record.get(1), record.get(2, 0), record.get(3, b"")
        if not (isinstance(crc, int) and isinstance(payload, bytes)):
            break
        if kind not in (_HEADER[number : number + 1] or (_ENTRY, _STATE, _SNAPSHOT)):
            break
        if kind != _CRC and crc != google_crc32c.extend(running_crc, payload):
            break
        if not _take(log, kind, decode_fields(payload)):
            break
        running_crc, log.end = crc, end + padding
    return number


def _frame_at(content: bytes, offset: int) -> tuple[int, int, int]:
    """Where the frame's record starts and ends, and the padding after it."""
    start = offset + _LENGTH.size
    length = _LENGTH.unpack_from(content, offset)[0] if start <= len(content) else 0
    size = length & ((1 << _PADDING_SHIFT) - 1)
    return start, start + size, -size % _LENGTH.size


def _is_unfinished(content: bytes, offset: int) -> bool:
    """Whether a sector of the frame was never written. etcd tells a tear from damage likewise."""
    start, end, _ = _frame_at(content, offset)
    if end == start:
        return True
    if end - start > FILE_BYTES:
        return False
    sectors = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return any(not content[max(at, start) : at + _SECTOR_BYTES].strip(b"\0") for at in sectors)


def _take(log: WriteAheadLog, kind: object, fields: _Fields) -> bool:
    """The checksum leaves out a record's type, so this refuses fields that do not fit the type."""
    if kind == _METADATA:
        log.member_id, log.cluster_id = fields[1], fields[2]
    elif kind == _STATE:
        if fields[1] < max(log.current_term, 1) or 4 in fields:
            return False
        log.current_term, log.commit = fields[1], max(log.commit, fields[3])
    elif kind == _SNAPSHOT:
        index, term = fields.get(1, 0), fields.get(2, 0)
        log.snapshots.append(index)
        log.commit = max(log.commit, index)
        if index > log.last_index or (index > log.start[1] and log.term_at(index) != term):
            _drop_after(log, index)  # The leader sent it, in place of all entries.
            log.start, log.entries = (term, index), []
    elif kind == _ENTRY:
        form, term, index = fields[1], fields[2], fields[3]
        if form not in (_NORMAL_ENTRY, _CONFIGURATION_ENTRY) or not term:
            return False
        if index <= log.last_index:  # A new leader has replaced the tail.
            _drop_after(log, index - 1)
        if index != log.last_index + 1:
            log.start, log.entries = (0, index - 1), []
        log.entries.append((term, fields.get(4, b"") if form == _NORMAL_ENTRY else b""))
        if form == _CONFIGURATION_ENTRY:
            log.changes[index] = decode_fields(fields[4])
    return True


def _drop_after(log: WriteAheadLog, index: int) -> None:
    log.changes = {at: each for at, each in log.changes.items() if at <= index}
    del log.entries[max(0, index - log.start[1]) :]


def _latest_snapshot(data: Path, log: WriteAheadLog) -> tuple[int, set[int], bytes]:
    """The index, the voters and the list of members in the snapshot that etcd would start from."""
    for path in sorted((data / "member" / "snap").glob("*.snap"), reverse=True):
        try:
            wrapper = decode_fields(path.read_bytes())
            if wrapper[1] != google_crc32c.value(wrapper[2]):
                continue
        except (DecodeError, KeyError, TypeError, FileNotFoundError):
            continue
        snapshot = decode_fields(wrapper[2])
        metadata = decode_fields(snapshot[2])
        if metadata[2] in log.snapshots:
            voters = {value for number, value in _pairs(metadata[1]) if number == 1}
            return metadata[2], voters, snapshot.get(1, b"")
    if log.start[1]:
        raise DamagedCopy(f"{data} has no readable list of the log's members")
    return 0, set(), b""


def _pairs(message: bytes) -> list[tuple[int, Any]]:
    fields: Any = UnknownFieldSet(Empty.FromString(message))
    return [(each.field_number, each.data) for each in fields]
