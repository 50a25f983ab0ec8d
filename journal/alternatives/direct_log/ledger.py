"""One node's part of the direct log: the records that it has accepted, and its promises.

Everything is held in memory and in append-only files. Nothing is answered before it is synced.
"""

import asyncio
import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from cairn.cluster.connection import Connection, pack
from cairn.cluster.rpc import Server, remote
from msgspec import Raw, Struct
from xxhash import xxh3_64_intdigest

from cairn.storage.files import sync_directory

FILE_BYTES = 16 << 20
APPEND = "direct append"
_FRAME = struct.Struct(">BIQ")
_FORMAT_VERSION = 1


class Entry(Struct, array_like=True, gc=False):
    """With no head, it is only a promise to refuse earlier epochs."""

    shard: int
    epoch: int
    sequence: int = 0
    head: bytes = b""
    record: bytes = b""
    trimmed: int = 0
    """Records up to this one are in the vault."""

    def rank(self) -> tuple[int, int]:
        return self.epoch, self.sequence


@dataclass(slots=True)
class _Book:
    top: Entry
    promised: int = 0
    trimmed: int = 0
    entries: dict[int, Entry] = field(default_factory=dict)


_decode_entries = msgspec.msgpack.Decoder(list[Entry]).decode


class Ledger:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._books: dict[int, _Book] = {}
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._unsynced: list[Entry] = []
        self._waiting: list[tuple[Connection, int, Raw] | asyncio.Future[None]] = []
        self._syncing: asyncio.Task[None] | None = None
        self._reaches: dict[Path, dict[int, int]] = {}
        """For each file, the last record of each shard in it."""
        for path in sorted(directory.iterdir()):
            self._replay(path)
        self._start_file(self._summary())

    def serve(self, server: Server) -> None:
        server.provide(self, fence, tail)
        server.handlers[APPEND] = self._on_append

    def book(self, shard: int) -> _Book:
        if shard not in self._books:
            self._books[shard] = _Book(Entry(shard, 0))
        return self._books[shard]

    def take(self, entry: Entry) -> bool:
        if is_taken := self._accept(entry):
            self._unsynced.append(entry)
        return is_taken

    async def synced(self) -> None:
        done: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._after_sync(done)
        await done

    def _on_append(self, caller: Connection, number: int, body: Raw) -> None:
        self._after_sync((caller, number, pack(list(map(self.take, _decode_entries(body))))))

    def _accept(self, entry: Entry) -> bool:
        book = self.book(entry.shard)
        if entry.epoch < book.promised:
            return False
        book.promised = entry.epoch
        if entry.head:
            book.entries[entry.sequence] = entry
            if entry.rank() > book.top.rank():
                book.top = entry
        if entry.trimmed > book.trimmed:
            book.trimmed = entry.trimmed
            book.entries = {n: kept for n, kept in book.entries.items() if n > entry.trimmed}
        return True

    def _after_sync(self, waiter: tuple[Connection, int, Raw] | asyncio.Future[None]) -> None:
        self._waiting.append(waiter)
        if self._syncing is None:
            self._syncing = asyncio.create_task(self._sync())

    async def _sync(self) -> None:
        """After a failed write `_syncing` stays set, so nothing is ever answered again."""
        loop = asyncio.get_running_loop()
        while self._waiting:
            entries, waiting, self._unsynced, self._waiting = self._unsynced, self._waiting, [], []
            if entries:
                self._note(self._path, entries)
                await loop.run_in_executor(self._thread, self._write, entries)
            for waiter in waiting:
                if isinstance(waiter, tuple):
                    waiter[0].reply(waiter[1], waiter[2])
                elif not waiter.done():
                    waiter.set_result(None)
            if self._size > FILE_BYTES:
                await self._rotate()
        self._syncing = None

    async def _rotate(self) -> None:
        spent = [
            path
            for path, reach in self._reaches.items()
            if all(last <= self.book(shard).trimmed for shard, last in reach.items())
        ]
        os.close(self._descriptor)
        await asyncio.to_thread(self._start_file, self._summary())
        for path in spent:
            del self._reaches[path]
            await asyncio.to_thread(path.unlink)

    def _summary(self) -> list[Entry]:
        """What must outlive the old files: each shard's last record, and then its promise."""
        tops = [book.top for book in self._books.values()]
        promises = [Entry(n, b.promised, trimmed=b.trimmed) for n, b in self._books.items()]
        return tops + promises

    def _start_file(self, summary: list[Entry]) -> None:
        number = max((int(path.name) for path in self._reaches), default=0) + 1
        self._path, self._size = self._directory / f"{number:012d}", 0
        self._reaches[self._path] = {}
        self._descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        os.posix_fallocate(self._descriptor, 0, FILE_BYTES)
        self._write(summary)
        sync_directory(self._directory)

    def _write(self, entries: list[Entry]) -> None:
        data = msgspec.msgpack.encode(entries)
        frame = _FRAME.pack(_FORMAT_VERSION, len(data), xxh3_64_intdigest(data)) + data
        if os.write(self._descriptor, frame) != len(frame):
            raise OSError("The ledger's disk is full")
        os.fdatasync(self._descriptor)
        self._size += len(frame)

    def _note(self, path: Path, entries: list[Entry]) -> None:
        reach = self._reaches[path]
        for entry in entries:
            reach[entry.shard] = max(reach.get(entry.shard, 0), entry.sequence)

    def _replay(self, path: Path) -> None:
        """A torn frame was never answered, and ends its file."""
        data, at, self._reaches[path] = path.read_bytes(), 0, {}
        with suppress(struct.error):
            while True:
                version, size, checksum = _FRAME.unpack_from(data, at)
                body = data[at + _FRAME.size : (at := at + _FRAME.size + size)]
                if version != _FORMAT_VERSION or xxh3_64_intdigest(body) != checksum:
                    return
                self._note(path, entries := _decode_entries(body))
                for entry in entries:
                    book = self.book(entry.shard)
                    promised, book.promised = book.promised, 0
                    self._accept(entry)
                    book.promised = max(promised, entry.epoch)


@remote
async def fence(ledger: Ledger, shard: int, epoch: int) -> Entry | None:
    """Promise to refuse earlier epochs, and give the last entry. None if there is a later epoch."""
    top = ledger.book(shard).top if ledger.take(Entry(shard, epoch)) else None
    await ledger.synced()
    return top


@remote
async def tail(ledger: Ledger, shard: int, first: int, limit: int) -> tuple[Entry, list[Entry]]:
    """The last entry, and those held of a span."""
    book = ledger.book(shard)
    top = msgspec.structs.replace(book.top, record=b"")
    held = [book.entries[n] for n in range(first, first + limit) if n in book.entries]
    await ledger.synced()
    return top, held
