"""How far a member's log goes, read from etcd's files, since a stopped member cannot be asked.

A write-ahead file is a run of frames: an 8-byte length, a protocol buffer (type, running CRC-32C,
data) and padding. The field numbers below are those of etcd's walpb, snappb and raftpb.
"""

import os
import struct
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import google_crc32c
from google.protobuf.empty_pb2 import Empty
from google.protobuf.message import DecodeError
from google.protobuf.unknown_fields import UnknownFieldSet

from cairn.cluster.deployment.roster import NodeEntry
from cairn.node.etcd.placeholders import Placeholders
from cairn.node.etcd.recovery import LogCopy, term_after_leap

FILE_BYTES = 64_000_000
"""etcd sets this much aside for each write-ahead file."""
_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = range(1, 6)
_CONFIGURATION_ENTRY = 1
_ADD_VOTER, _REMOVE, _READDRESS, _ADD_LEARNER = range(4)
_LENGTH = struct.Struct("<Q")
_PADDING_SHIFT = 56

_Fields = dict[int, Any]


@dataclass(slots=True)
class _Replay:
    member_id: int = 0
    term: int = 0
    index: int = 0
    state: _Fields = field(default_factory=dict)
    snapshots: list[int] = field(default_factory=list)
    changes: dict[int, _Fields] = field(default_factory=dict)
    """Changes of membership, by index."""
    crc: int = 0
    end: int = 0
    """Where the last good frame of the last file ends."""

    @property
    def commit(self) -> int:
        return int(self.state.get(3, 0))


def read_copy(data: Path, nodes: Collection[NodeEntry] = ()) -> LogCopy | None:
    """None if the directory holds no log that etcd could start from."""
    replay = _replay(data)
    snapshot_index, voters, store = _latest_snapshot(data, replay)
    electorates, placeholders = [sorted(voters)], Placeholders()
    placeholders.note_snapshot(store, nodes)
    for index, change in sorted(replay.changes.items()):
        if index <= snapshot_index:
            continue
        kind = change.get(2, _ADD_VOTER)
        if kind in (_ADD_VOTER, _ADD_LEARNER):
            placeholders.note_addition(change[3], change.get(4, b""))
        if kind == _ADD_VOTER:
            voters.add(change[3])
        elif kind == _REMOVE:
            voters.discard(change[3])
        elif kind == _READDRESS and index <= replay.commit:
            placeholders.note_move(change[3])
        electorates = [*([] if index <= replay.commit else electorates), sorted(voters)]
    if not (replay.member_id and voters):
        return None
    position = replay.term, replay.index
    return LogCopy(replay.member_id, position, electorates, placeholders.given_up_by(nodes))


def is_blank(data: Path) -> bool:
    """Whether etcd made its first file and was stopped before it wrote anything there."""
    paths, replay = files(data), _replay(data)
    if len(paths) != 1 or not replay.member_id or replay.index or replay.state:
        return False
    return not paths[0].read_bytes()[replay.end :].strip(b"\0")


def leap(data: Path, known_term: int, now_ms: int, *, commits_all: bool) -> int:
    """Raise a stopped member's term beyond that of any copy which was not heard. Return it.

    A seed `commits_all`, as a new leader would. `--force-new-cluster` drops what the member does
    not know to be committed, and a follower learns of a commit only after it was acknowledged.
    """
    replay = _replay(data)
    term = term_after_leap(max(replay.state.get(1, 0), replay.term, known_term), now_ms)
    state = _encode({1: term, 2: 0, 3: replay.index if commits_all else replay.commit})
    record = _encode({1: _STATE, 2: google_crc32c.extend(replay.crc, state), 3: state})
    padding = -len(record) % 8
    length = len(record) | ((0x80 | padding) << _PADDING_SHIFT if padding else 0)
    with files(data)[-1].open("r+b") as file:
        file.truncate(replay.end)
        file.seek(replay.end)
        file.write(_LENGTH.pack(length) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())
    return term


def files(data: Path) -> list[Path]:
    return sorted((data / "member" / "wal").glob("*.wal"))


def _replay(data: Path) -> _Replay:
    replay = _Replay()
    for path in files(data):
        for kind, payload in _records(path.read_bytes(), replay):
            _apply(replay, kind, _decode(payload))
    return replay


def _records(content: bytes, replay: _Replay) -> Iterator[tuple[int, bytes]]:
    """Stops at the first frame that is torn or damaged."""
    replay.end = 0
    while (start := replay.end + _LENGTH.size) <= len(content):
        (length,) = _LENGTH.unpack_from(content, replay.end)
        end = start + (length & ((1 << _PADDING_SHIFT) - 1))
        try:
            record = _decode(content[start:end]) if end <= len(content) else {}
        except DecodeError:
            return
        kind, crc, payload = record.get(1), record.get(2, 0), record.get(3, b"")
        if not (isinstance(kind, int) and isinstance(payload, bytes)):
            return
        if kind != _CRC and crc != google_crc32c.extend(replay.crc, payload):
            return
        replay.crc, replay.end = crc, end + ((length >> _PADDING_SHIFT) & 7)
        yield kind, payload


def _apply(replay: _Replay, kind: int, fields: _Fields) -> None:
    if kind == _METADATA:
        replay.member_id = fields[1]
    elif kind == _STATE:
        replay.state = fields
    elif kind == _SNAPSHOT:
        replay.snapshots.append(fields.get(1, 0))
        if fields.get(1, 0) > replay.index:
            replay.index, replay.term = fields[1], fields[2]
    elif kind == _ENTRY:
        if fields[3] <= replay.index:  # A new leader has replaced the tail.
            replay.changes = {i: each for i, each in replay.changes.items() if i < fields[3]}
        replay.term, replay.index = fields[2], fields[3]
        if fields.get(1) == _CONFIGURATION_ENTRY:
            replay.changes[replay.index] = _decode(fields[4])


def _latest_snapshot(data: Path, replay: _Replay) -> tuple[int, set[int], bytes]:
    """The index, the voters and the list of members in the snapshot that etcd would start from."""
    for path in sorted((data / "member" / "snap").glob("*.snap"), reverse=True):
        try:
            wrapper = _decode(path.read_bytes())
            if wrapper[1] != google_crc32c.value(wrapper[2]):
                continue
        except (DecodeError, KeyError, TypeError, FileNotFoundError):
            continue
        snapshot = _decode(wrapper[2])
        metadata = _decode(snapshot[2])
        if metadata[2] in replay.snapshots and metadata[2] <= replay.commit:
            voters = {value for number, value in _pairs(metadata[1]) if number == 1}
            return metadata[2], voters, snapshot.get(1, b"")
    return 0, set(), b""


def _decode(message: bytes) -> _Fields:
    return dict(_pairs(message))


def _pairs(message: bytes) -> list[tuple[int, Any]]:
    fields: Any = UnknownFieldSet(Empty.FromString(message))
    return [(each.field_number, each.data) for each in fields]


def _encode(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        _varint(number << 3) + _varint(value)
        if isinstance(value, int)
        else _varint(number << 3 | 2) + _varint(len(value)) + value
        for number, value in fields.items()
    )


def _varint(value: int) -> bytes:
    low = [value >> shift & 0x7F for shift in range(0, max(value.bit_length(), 1), 7)]
    return bytes([*(each | 0x80 for each in low[:-1]), low[-1]])
