"""A ledger's files, and an index of the records in them that are still wanted.

A file is a version byte, its complement, and then frames: a 4-byte length, a CRC-32C and a
MessagePack list of entries. Reading stops at the first frame that is damaged, as the last one is
after a power cut. A reused file may go on with old frames, which `ensembles.successors` ignores.
"""

import logging
import os
import struct
import threading
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import google_crc32c
import msgspec
from msgspec import Raw
from xxhash import xxh3_64_intdigest

from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
FILE_BYTES = 4 << 20
_HEADER = struct.Struct(">II")


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    shard: int
    epoch: int
    sequence: int
    digest: int
    record: bytes


decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode
_decode_entry = msgspec.msgpack.Decoder(Entry).decode
_split_entries = msgspec.msgpack.Decoder(list[Raw]).decode


class _Place(msgspec.Struct, frozen=True, gc=False):
    offset: int
    size: int
    checksum: int
    """A frame mixes many shards, so one entry is checked without reading the others."""
    record_bytes: int


_Places = dict[tuple[int, int], _Place]
"""By epoch and sequence number."""


@dataclass(slots=True)
class _File:
    number: int
    size: int = 0
    live: dict[int, _Places] = field(default_factory=dict)
    """By shard. None of them is empty."""


class LedgerFiles:
    """One thread at a time may `write`, `forget` or `retire_oldest`. Any may read meanwhile."""

    def __init__(self, directory: Path, on_damage: Callable[[], None]) -> None:
        """`on_damage` is called before it forgets a record that it can no longer read."""
        self.live_bytes = 0
        self._directory = directory
        self._on_damage = on_damage
        self._files: deque[_File] = deque()
        """Only the last is written to. A record is indexed once it is synced."""
        self._lock = threading.RLock()
        """Of the index. A file stays as it is for as long as the index names it."""
        self._spare: Path | None = None
        self._open: tuple[int, int] | None = None
        directory.mkdir(parents=True, exist_ok=True)
        names = (path.stem for path in directory.glob("*.ledger"))
        for number in sorted(int(name) for name in names if name.isdecimal()):
            try:
                data = self._path(number).read_bytes()
            except OSError as error:  # As with a damaged frame, the new boot vouches for nothing.
                logger.warning("A file of the ledger cannot be read: %s", error)
                data = b""
            self._files.append(_File(number, len(data)))
            for body, end in _frames_in(data):
                self._index(body, end)
        self._start_file()
        self._first_own = self._files[-1].number

    @property
    def is_empty(self) -> bool:
        with self._lock:
            return len(self._files) == 1 and not self._files[0].size

    def write(self, body: bytes) -> None:
        """Return once this list of entries is on disk, or raise `OSError`."""
        file = self._files[-1]
        frame = _HEADER.pack(len(body), google_crc32c.value(body)) + body
        try:
            if self._open is None or self._open[0] != file.number:
                self._open = file.number, self._create(file.number)
                frame = bytes([FORMAT_VERSION, 255 - FORMAT_VERSION]) + frame
                for directory in (self._directory, self._directory.parent):
                    sync_directory(directory)
            file.size += len(frame)
            while frame:
                frame = frame[os.write(self._open[1], frame) :]
        except OSError:
            self._start_file()  # Nothing behind a torn frame could be read.
            raise
        self._index(body, file.size)
        if file.size > FILE_BYTES:
            self._start_file()

    def read(self, shard: int, epoch: int, after: int) -> list[Entry]:
        entries: list[Entry] = []
        with self._lock:
            for file in self._files:
                keys = [k for k in file.live.get(shard, ()) if k[0] == epoch and k[1] > after]
                entries += self._read(file, [(shard, key) for key in keys])
        return entries

    def written(self, shard: int, epoch: int) -> set[int]:
        """The records' numbers, in its own files: what earlier ones show may never have synced."""
        with self._lock:
            own = [
                file.live.get(shard, ()) for file in self._files if file.number >= self._first_own
            ]
            return {key[1] for places in own for key in places if key[0] == epoch}

    def forget(self, heads: Mapping[int, int]) -> None:
        """Each shard's records through this number."""
        with self._lock:
            for file in self._files:
                for shard, places in list(file.live.items()):
                    head = heads.get(shard, 0)
                    for key in [key for key in places if key[1] <= head]:
                        self._drop(file, shard, key)
            if self._files[-1].size and not self._files[-1].live:
                self._start_file()

    def retire_oldest(self) -> bool:
        """Remove the oldest file if it is due. Raises `OSError` if its records cannot be kept."""
        with self._lock:
            oldest = self._files[0]
            if len(self._files) == 1 or (oldest.live and not self._is_wasteful()):
                return False
            entries = self._read(oldest, _keys_of(oldest))
        # A quiet shard's few records would keep a whole file, so they are written again.
        if entries:
            self.write(msgspec.msgpack.encode(entries))
        with self._lock:
            for shard, key in _keys_of(oldest):
                self._drop(oldest, shard, key)
            self._files.popleft()
        self._remove(oldest.number, is_busy=oldest.size > FILE_BYTES)
        return True

    def close(self) -> None:
        opened, self._open = self._open, None
        if opened is not None:
            os.close(opened[1])

    def _is_wasteful(self) -> bool:
        return sum(file.size for file in self._files) > 2 * (self.live_bytes + FILE_BYTES)

    def _start_file(self) -> None:
        with self._lock:
            self._files.append(_File(self._files[-1].number + 1 if self._files else 0))

    def _index(self, body: bytes, end: int) -> None:
        """For a frame that ends at this offset of the last file."""
        encoded = _split_entries(body)
        offset = end - sum(map(len, encoded))
        with self._lock:
            live = self._files[-1].live
            for each in encoded:
                entry, size = _decode_entry(each), len(each)
                places = live.setdefault(entry.shard, {})
                if (key := (entry.epoch, entry.sequence)) not in places:
                    checksum = xxh3_64_intdigest(memoryview(each))
                    places[key] = _Place(offset, size, checksum, len(entry.record))
                    self.live_bytes += len(entry.record)
                offset += size

    def _drop(self, file: _File, shard: int, key: tuple[int, int]) -> None:
        self.live_bytes -= file.live[shard].pop(key).record_bytes
        if not file.live[shard]:
            del file.live[shard]

    def _read(self, file: _File, keys: list[tuple[int, tuple[int, int]]]) -> list[Entry]:
        if not keys:
            return []
        entries, unread = [], set(keys)
        with suppress(OSError), self._path(file.number).open("rb", buffering=0) as opened:
            for shard, key in keys:
                place = file.live[shard][key]
                data = os.pread(opened.fileno(), place.size, place.offset)
                if xxh3_64_intdigest(data) == place.checksum:
                    entries.append(_decode_entry(data))
                    unread.remove((shard, key))
        if unread:
            logger.warning("%s has lost %d records", self._path(file.number), len(unread))
            self._on_damage()
            for shard, key in unread:
                self._drop(file, shard, key)
        return entries

    def _create(self, number: int) -> int:
        self.close()
        spare, self._spare = self._spare, None
        if spare is not None:
            spare.rename(self._path(number))
        return os.open(self._path(number), os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)

    def _remove(self, number: int, is_busy: bool) -> None:
        """A busy ledger writes over a full file, as that syncs no size and allocates no block."""
        path = self._path(number)
        if self._spare is not None:
            self._spare.unlink(missing_ok=True)
        self._spare = path if is_busy and path.exists() else None
        if self._spare is None:
            path.unlink(missing_ok=True)

    def _path(self, number: int) -> Path:
        return self._directory / f"{number}.ledger"


def _keys_of(file: _File) -> list[tuple[int, tuple[int, int]]]:
    return [(shard, key) for shard, places in file.live.items() for key in places]


def check_format(directory: Path) -> None:
    """Raise `UnknownFormat` if a ledger could not be opened here."""
    for path in directory.glob("*.ledger"):
        with suppress(OSError), path.open("rb") as file:
            _check_version(file.read(2))


def _check_version(data: bytes) -> None:
    if sum(data[:2]) == 255 and data[0] > FORMAT_VERSION:
        raise UnknownFormat("A ledger", data[0], FORMAT_VERSION)


def _frames_in(data: bytes) -> Iterator[tuple[bytes, int]]:
    """Each one's list of entries, and the offset at which it ends."""
    _check_version(data)
    at = 2
    while at + _HEADER.size < len(data):
        size, checksum = _HEADER.unpack_from(data, at)
        at += _HEADER.size + size
        body = data[at - size : at]
        if not body or len(body) < size or google_crc32c.value(body) != checksum:
            return
        yield body, at
