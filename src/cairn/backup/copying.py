"""Copying a running server's blobs into a directory of backups."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar
from weakref import WeakValueDictionary

from humanfriendly import format_size

from cairn.backup.files import Damaged
from cairn.backup.shards import BLOBS_AT_ONCE, Tell, for_each, patiently
from cairn.backup.store import Store
from cairn.cluster import directory
from cairn.cluster.shard.blobs import is_listed, may_recur, shard_of_blob
from cairn.move import source
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.storage.log import single
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.fragment import fingerprint_of

T = TypeVar("T")

TELL_INTERVAL_S = 5.0


class Overtaken(Exception):
    """The server has dropped something that the chosen instant needs."""


class NameReused(Exception):
    """The directory has, or had, other bytes under the name of one of the server's blobs."""


class Copier:
    def __init__(
        self, origin: source.Source, store: Store, branch: str, bytes_per_s: int, tell: Tell
    ) -> None:
        self.branch = branch
        self.files = store.blobs_of(branch)
        self.held: set[str] = set()
        """Blobs that this run has written or checked."""
        self.wanted: set[str] = set()
        """Those, and any that it may be copying."""
        self.lost: set[str] = set()
        """Blobs that a shard lists, and that all nodes together could not read when last asked."""
        self.copied_bytes = 0
        self._access = origin.access
        self._cluster = origin.cluster
        self._bytes_per_s = bytes_per_s
        self._tell = tell
        self._needed_earlier = set(filter(may_recur, store.needed_blobs(branch)))
        self._lanes = asyncio.Semaphore(BLOBS_AT_ONCE)
        self._copying = WeakValueDictionary[str, asyncio.Lock]()
        self._paid_until_s = self._told_at_s = clock.monotonic_s()

    def hold(self, names: set[str]) -> None:
        """For blobs that came into the directory in another way."""
        self.held |= names
        self.wanted |= names

    def want_only(self, names: set[str]) -> None:
        """Call it while nothing is being copied."""
        self.files.forget_audits(self.wanted - names)
        self.held &= names
        self.lost &= names
        self.wanted = names

    async def copy(self, names: set[str]) -> None:
        """Copy all that can be, so that the next round has less to do."""

        self._told_at_s = clock.monotonic_s()

        async def copy_one(name: str) -> None:
            with contextlib.suppress(BlobMissing):
                async with self._copying.setdefault(name, asyncio.Lock()), self._lanes:
                    if not (name in self.held or await self._is_already_copied(name)):
                        await self._fetch(name)
                    self.held.add(name)
                    self.lost.discard(name)
            if clock.monotonic_s() > self._told_at_s + TELL_INTERVAL_S:
                self._told_at_s, left = clock.monotonic_s(), len(names - self.held)
                self._tell(f"Copied {format_size(self.copied_bytes)}. {left} blobs to go.")

        self.wanted |= names
        await for_each(names - self.held, copy_one)
        if names - self.held - self.lost:
            raise Overtaken

    async def _is_already_copied(self, name: str) -> bool:
        try:
            data = await self.files.read_audited(name)
        except (BlobMissing, Damaged):
            if may_recur(name) and name in self._needed_earlier:
                # A new file would make that backup look whole, perhaps with the wrong bytes.
                raise NameReused from None
            return False
        if may_recur(name):
            found = await patiently(lambda: self._access.vault.fingerprints([name]))
            if not found[name]:
                await self._note_missing(name)
                raise BlobMissing(name)
            if found[name] != {fingerprint_of(data)}:
                raise NameReused
        return True

    async def _fetch(self, name: str) -> None:
        pieces: list[bytes] = []
        while not pieces or len(pieces[-1]) == source.PIECE_BYTES:
            offset = len(pieces) * source.PIECE_BYTES
            pieces.append(await self._read(name, offset, source.PIECE_BYTES))
        await self.files.put(name, b"".join(pieces))
        await self.files.audit(name)
        self.copied_bytes += sum(map(len, pieces))

    async def _read(self, name: str, offset: int, length: int) -> bytes:
        """Within the rate."""
        piece = await self._ask_vault(name, lambda: self._access.vault.read(name, offset, length))
        now_s = clock.monotonic_s()
        self._paid_until_s = max(self._paid_until_s, now_s) + len(piece) / self._bytes_per_s
        await asyncio.sleep(self._paid_until_s - now_s)
        return piece

    async def _ask_vault(self, name: str, question: Callable[[], Awaitable[T]]) -> T:
        """With a node down the vault cannot say that a blob is gone, but the blob's shard can."""

        async def ask() -> T:
            try:
                return await question()
            except BlobMissing:
                await self._note_missing(name)
                raise
            except Unavailable:
                if name not in self.lost and await self._is_alive(name):
                    raise
                raise BlobMissing(name) from None

        return await patiently(ask)

    async def _note_missing(self, name: str) -> None:
        """A blob is deleted only after it has left the list, so one that is still there is lost."""
        if await self._cluster.call(is_listed, shard_of_blob(name), name):
            self.lost.add(name)

    async def _is_alive(self, name: str) -> bool:
        index = shard_of_blob(name)
        (rows,) = await self._access.log.read([single(directory.manifest_key(index))])
        is_archived = name in directory.parse_manifest(rows).blobs()
        return is_archived or await self._cluster.call(is_listed, index, name)
