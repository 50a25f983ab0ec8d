"""A node's ledger: the newest records of the shards that write to it, synced before each reply.

A ledger orders nothing and talks to no other. It draws a new *boot* name whenever it starts, and
takes records only from writers that know the name. So a restart fences every writer, and whoever
reads a ledger can tell whether it may have forgotten something: its disk may be old.

A file is a version byte, its complement, and then frames: a 4-byte length, a CRC-32C and a
MessagePack list of entries. Reading stops at the first frame that is damaged, as the last one is
after a power cut. A reused file may go on with old frames, which `ensembles.successors` ignores.
"""

import asyncio
import logging
import os
import secrets
import struct
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from pathlib import Path

import google_crc32c
import msgspec

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
FILE_BYTES = 4 << 20
SYNC_SPACING_S = 0.012
"""At full load. A sync costs much the same however many writers share it."""
SHORTEST_REST_S = 0.0005
_HEADER = struct.Struct(">II")


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    shard: int
    epoch: int
    sequence: int
    digest: int
    record: bytes


class Receipt(msgspec.Struct, array_like=True, frozen=True):
    fenced: list[int]
    """Shards whose entries were refused, as they have a newer owner."""
    is_crowded: bool
    """Writers should wait, and move their records to the vault."""


class Testimony(msgspec.Struct, array_like=True, frozen=True):
    boot: str
    entries: list[Entry]


_Key = tuple[int, int, int]
_decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode


@dataclass(slots=True)
class _File:
    number: int
    size: int = 0
    live: dict[_Key, Entry] = field(default_factory=dict)


class Ledger:
    def __init__(
        self,
        directory: Path,
        crowded_bytes: int,
        rest: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        """Its files take up to about twice `crowded_bytes`, and its memory once.

        `rest` is how it waits for more appends to share a sync.
        """
        self.draw_boot()
        self.is_offered: Callable[[], bool] = lambda: True
        """Otherwise it answers fences, but takes on no writer and leaves its files as they are."""
        self._directory = directory
        self._crowded_bytes = crowded_bytes
        self._least_epochs: dict[int, int] = {}
        self._live_bytes = 0
        self._files: deque[_File] = deque()
        """What is in memory is in these or on its way there. Only the last is written to."""
        self._unwritten: list[Entry] = []
        self._waiting: list[tuple[asyncio.Future[Receipt], list[int]]] = []
        """Each with the shards that were refused as fenced."""
        self._rest = rest
        self._due_at = inf
        """The earliest time at which one of those who wait wants the sync to start."""
        self._writing: asyncio.Task[None] | None = None
        self._synced_at = 0.0
        self._spare: Path | None = None
        self._thread = ThreadPoolExecutor(1, "ledger")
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
            for entry in _entries_in(data):
                self._keep(entry)
        self._start_file()

    @property
    def is_empty(self) -> bool:
        return not any(file.size or file.live for file in self._files) and len(self._files) == 1

    def draw_boot(self) -> None:
        """Fence every writer."""
        self.boot = secrets.token_hex(8)

    def append(
        self, boot: str, entries: list[Entry], hold_s: float = 0.0
    ) -> asyncio.Future[Receipt]:
        """Done once these, and all that came before them, are on disk.

        The writer lets the sync wait `hold_s` for other writers' appends.
        """
        least = self._least_epochs
        fenced = [entry.shard for entry in entries if entry.epoch < least.get(entry.shard, 0)]
        if boot != self.boot:
            return _settled(Unavailable("The ledger has restarted"))
        if self._is_crowded() and not self.is_offered():
            return _settled(Unavailable("The ledger is full, and its node makes no room"))
        if not (entries or self._writing):
            return _settled(Receipt(fenced, self._is_crowded()))
        if fenced:
            entries = [entry for entry in entries if entry.shard not in fenced]
        return self._store(entries, fenced, hold_s)

    def fence(self, shard: int, epoch: int, after: int) -> Testimony:
        """Take no more from this epoch or earlier ones, and give its entries after a number."""
        self._least_epochs[shard] = max(epoch + 1, self._least_epochs.get(shard, 0))
        held = (entry for file in self._files for entry in file.live.values())
        wanted = [e for e in held if (e.shard, e.epoch) == (shard, epoch) and e.sequence > after]
        return Testimony(self.boot, wanted)

    async def release(self, heads: Mapping[int, int]) -> None:
        """Forget each shard's records through this number, which the log or the vault now has."""
        for file in self._files:
            for key in [key for key in file.live if key[2] <= heads.get(key[0], 0)]:
                self._live_bytes -= len(file.live.pop(key).record)
        if self._files[-1].size and not (self._files[-1].live or self._writing):
            self._start_file()
        while len(self._files) > 1 and (not self._files[0].live or self._is_wasteful()):
            oldest = self._files[0]
            # A quiet shard's few records would keep a whole file, so they are written again.
            if entries := list(oldest.live.values()):
                await self._store(entries, [], 0.0)
                self._live_bytes -= sum(len(entry.record) for entry in entries)
            self._files.popleft()
            remove = partial(self._remove, oldest.number, is_busy=oldest.size > FILE_BYTES)
            await asyncio.get_running_loop().run_in_executor(self._thread, remove)

    def _is_crowded(self) -> bool:
        return self._live_bytes > self._crowded_bytes

    def _is_wasteful(self) -> bool:
        return sum(file.size for file in self._files) > 2 * (self._live_bytes + FILE_BYTES)

    def _keep(self, entry: Entry) -> None:
        key, live = (entry.shard, entry.epoch, entry.sequence), self._files[-1].live
        if key not in live:
            live[key] = entry
            self._live_bytes += len(entry.record)

    def _start_file(self) -> None:
        self._files.append(_File(self._files[-1].number + 1 if self._files else 0))

    def _store(
        self, entries: list[Entry], fenced: list[int], hold_s: float
    ) -> asyncio.Future[Receipt]:
        for entry in entries:
            self._keep(entry)
        self._unwritten += entries
        self._due_at = min(self._due_at, monotonic_s() + hold_s)
        synced: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        self._waiting.append((synced, fenced))
        self._writing = self._writing or asyncio.create_task(self._write_all())
        return synced

    async def _write_all(self) -> None:
        loop = asyncio.get_running_loop()
        while self._waiting:
            due_at = max(self._due_at, self._synced_at + load.hold_s(SYNC_SPACING_S))
            if (early_s := due_at - monotonic_s()) > SHORTEST_REST_S:
                await self._rest(min(early_s, SYNC_SPACING_S))
            self._synced_at, self._due_at = monotonic_s(), inf
            waiting, entries, file = self._waiting, self._unwritten, self._files[-1]
            self._waiting, self._unwritten, failure = [], [], None
            body = msgspec.msgpack.encode(entries)
            file.size += len(body)
            if file.size > FILE_BYTES:
                self._start_file()
            try:
                if entries:
                    await loop.run_in_executor(self._thread, self._write, file.number, body)
            except OSError as error:
                failure = Unavailable(f"The ledger cannot be written: {error}")
                logger.warning("%s", failure)
                # As after a restart. Those who wait for the next write rely on this one too.
                self.draw_boot()
                waiting, self._waiting, self._unwritten = waiting + self._waiting, [], []
                self._start_file()
            for synced, fenced in waiting:
                if synced.done():
                    continue
                if failure:
                    synced.set_exception(failure)
                else:
                    synced.set_result(Receipt(fenced, self._is_crowded()))
        self._writing = None

    def _remove(self, number: int, is_busy: bool) -> None:
        """A busy ledger writes over a full file, as that syncs no size and allocates no block."""
        path = self._path(number)
        if self._spare is not None:
            self._spare.unlink(missing_ok=True)
        self._spare = path if is_busy and path.exists() else None
        if self._spare is None:
            path.unlink(missing_ok=True)

    def _write(self, number: int, body: bytes) -> None:
        frame = _HEADER.pack(len(body), google_crc32c.value(body)) + body
        if self._open is None or self._open[0] != number:
            if self._open is not None:
                os.close(self._open[1])
                self._open = None
            spare, self._spare = self._spare, None
            if spare is not None:
                spare.rename(self._path(number))
            flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
            self._open = number, os.open(self._path(number), flags, 0o600)
            frame = bytes([FORMAT_VERSION, 255 - FORMAT_VERSION]) + frame
            for directory in (self._directory, self._directory.parent):
                sync_directory(directory)
        while frame:
            frame = frame[os.write(self._open[1], frame) :]

    def _path(self, number: int) -> Path:
        return self._directory / f"{number}.ledger"


def _settled(outcome: Receipt | Unavailable) -> asyncio.Future[Receipt]:
    future: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
    if isinstance(outcome, Receipt):
        future.set_result(outcome)
    else:
        future.set_exception(outcome)
    return future


def check_format(directory: Path) -> None:
    """Raise `UnknownFormat` if a ledger could not be opened here."""
    for path in directory.glob("*.ledger"):
        with suppress(OSError), path.open("rb") as file:
            _check_version(file.read(2))


def _check_version(data: bytes) -> None:
    if sum(data[:2]) == 255 and data[0] > FORMAT_VERSION:
        raise UnknownFormat("A ledger", data[0], FORMAT_VERSION)


def _entries_in(data: bytes) -> Iterator[Entry]:
    _check_version(data)
    at = 2
    while at + _HEADER.size < len(data):
        size, checksum = _HEADER.unpack_from(data, at)
        at += _HEADER.size + size
        body = data[at - size : at]
        if not body or len(body) < size or google_crc32c.value(body) != checksum:
            return
        yield from _decode_entries(body)
