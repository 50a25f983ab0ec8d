"""The fragments on one node's disk. All file work runs on threads."""

import asyncio
import errno
import logging
import os
import secrets
import shutil
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from cairn.runtime.cache import Cache, own_size
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.files import sync_directory
from cairn.storage.vault import fragment_format
from cairn.storage.vault.fragment import (
    NAME_PART,
    Bookmark,
    Fragment,
    Stripe,
    checked_part,
    split_name,
)
from cairn.storage.vault.fragment_format import Damaged, file_name
from cairn.storage.vault.listing import Listing
from cairn.storage.vault.usage import VaultUsage

logger = logging.getLogger(__name__)

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

LISTINGS = MemoryClass("listings of fragments", 256 * MIB)
REMEMBERED_ARRIVALS = 1024
"""In each folder."""
_listings_lock = threading.Lock()
"""A cache is not safe to change from several threads."""
MAX_WAITING_BYTES = 256 << 20
TRIAL_WRITE_BYTES = 1 << 20
SCRUB_BYTES_PER_S = 8 << 20
SCRUB_STEP_BYTES = 1 << 20
_LEAST_READ_BYTES = 32 << 10
"""What opening a small file is charged as."""
_PASSING_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""These say nothing about the file."""


class FragmentFiles:
    """A directory for each folder and a file for each fragment."""

    def __init__(
        self, directory: Path, before_erasing: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        self._root = directory
        self._before_erasing = before_erasing
        self._scratch = directory / ".incoming"
        self.usage = VaultUsage(directory, self._scratch)
        self._listings: Cache[str, Listing] = Cache(LISTINGS, own_size)
        """Only fragments that are durable. Guarded by the folder's lock."""
        self._listed_at: dict[str, int | None] = {}
        """By folder, how many changes by other programs its listing takes account of."""
        self._arrivals: dict[str, deque[tuple[int, str]]] = {}
        """By folder, the last blobs that gained a fragment, numbered. Guarded likewise."""
        self._unreadable: dict[tuple[str, Fragment], tuple[int, int]] = {}
        """Files that stay on disk but do not count, with the range that could not be read. A wrong
        owner or mode can be put right, so they are not deleted until they are replaced."""
        self._locks = [threading.Lock() for _ in range(256)]
        self._readers = ThreadPoolExecutor(4, "vault-read")
        self._writers = ThreadPoolExecutor(8, "vault-write")
        self._waiting_bytes = 0
        self._has_failed_to_write = False
        shutil.rmtree(self._scratch, ignore_errors=True)
        self._start_afresh()

    async def store(self, name: str, fragment: Fragment, payload: bytes) -> Fragment:
        if len(payload) != fragment.stripe.fragment_bytes:
            raise ValueError(f"A fragment of {name} has the wrong length")
        if self._waiting_bytes > MAX_WAITING_BYTES:
            raise Unavailable("The disk is too far behind")
        self._waiting_bytes += len(payload)
        try:
            return await _run(self._writers, self._store, name, fragment, payload)
        except Unavailable:
            self._has_failed_to_write = True
            raise
        finally:
            self._waiting_bytes -= len(payload)

    async def fetch(self, name: str, fragment: Fragment, start: int, end: int) -> bytes | None:
        if not 0 <= start <= end <= fragment.stripe.fragment_bytes:
            raise ValueError(f"The range lies outside the fragment of {name}")
        return await _run(self._readers, self._fetch, name, fragment, start, end)

    async def describe(self, names: Sequence[str]) -> list[list[Fragment]]:
        return await _run(self._readers, self._describe, names)

    async def remove(self, names: Sequence[str], below: Stripe | None) -> None:
        if self._before_erasing:
            await self._before_erasing()
        await _run(self._writers, self._remove, names, below)

    async def names(self, folder: str, after: str, most: int) -> list[str]:
        return await _run(self._readers, self._names, checked_part(folder), after, most)

    async def arrivals(
        self, folder: str, since: Bookmark | None
    ) -> tuple[Bookmark, list[str] | None]:
        return await _run(self._readers, self._arrivals_since, checked_part(folder), since)

    async def check_writable(self) -> None:
        if self._has_failed_to_write:
            await _run(self._writers, self._try_writing)
            self._has_failed_to_write = False

    async def loss_mark(self) -> int:
        await _run(self._readers, self._notice_other_changes, list(self._listed_at))
        return self._loss_mark

    async def folders(self) -> set[str]:
        return await _run(self._readers, self._folders)

    async def scrub_folder(self, folder: str, bytes_per_s: float = SCRUB_BYTES_PER_S) -> int | None:
        """Read its fragments at a steady pace. Returns how many were damaged, if it could.

        Those are removed, and the next `mend` of their blobs rebuilds them.
        """
        try:
            return await self._scrub_folder(folder, bytes_per_s)
        except Unavailable as error:
            logger.warning("The fragments in %s could not be checked: %s", folder, error)
            return None

    async def _scrub_folder(self, folder: str, bytes_per_s: float) -> int:
        damaged = 0
        await _run(self._readers, self.usage.of(folder).recount)
        if not NAME_PART.fullmatch(folder):
            return 0  # Another program made it, and it only takes space.
        steps = self._scrub_steps(folder)
        while step := await _run(self._readers, lambda: next(steps, None)):
            charged_bytes, is_damaged = step
            damaged += is_damaged
            await asyncio.sleep(charged_bytes / bytes_per_s)
        return damaged

    def close(self) -> None:
        self._readers.shutdown(wait=False, cancel_futures=True)
        self._writers.shutdown(wait=False, cancel_futures=True)

    def _start_afresh(self) -> None:
        self._scratch.mkdir(parents=True, exist_ok=True)
        sync_directory(self._root)
        sync_directory(self._root.parent)
        with _listings_lock:
            self._listings.clear()
        self._note_loss()

    def _notice_erasure(self) -> None:
        if not self._scratch.exists():
            self._start_afresh()

    def _notice_other_changes(self, folders: list[str]) -> None:
        """A listing would otherwise vouch for files that were removed by hand, until the scrub."""
        self._notice_erasure()
        for folder in folders:
            changes = self.usage.of(folder).other_changes()
            if self._listed_at.get(folder, changes) != changes:
                with suppress(OSError):  # One bad folder must not silence the node.
                    self._list_again(folder, changes)

    def _list_again(self, folder: str, changes: int) -> None:
        with self._lock_of(folder):
            old, new = self._listings.get(folder), Listing(self._root / folder)
            if old is not None and old.has_same_files(new):
                self._listed_at[folder] = changes
                return
            with _listings_lock:
                self._listings.put(folder, new)
            # Look once more, as the other program's last change may hide behind one of ours.
            self._listed_at[folder] = None if old is not None else changes
            self._note_loss()

    def _note_loss(self) -> None:
        self._loss_mark = secrets.randbits(63)

    def _lock_of(self, folder: str) -> threading.Lock:
        return self._locks[hash(folder) % len(self._locks)]

    @contextmanager
    def _listing(self, folder: str) -> Iterator[Listing]:
        with self._lock_of(folder):
            listing = self._listings.get(folder)
            if listing is None:
                self._listed_at.setdefault(folder, self.usage.of(folder).other_changes())
                listing = Listing(self._root / folder)
                with _listings_lock:
                    self._listings.put(folder, listing)
            size = listing.memory_bytes()
            try:
                yield listing
            finally:
                if more := listing.memory_bytes() - size:
                    with _listings_lock:
                        self._listings.charge(folder, more)

    def _store(self, name: str, fragment: Fragment, payload: bytes) -> Fragment:
        folder, leaf = split_name(name)
        self.usage.wait_for_first_count()
        with self._synced(fragment_format.preamble(name, fragment, payload), payload) as incoming:
            return self._install(incoming, folder, leaf, fragment)

    def _try_writing(self) -> None:
        with self._synced(bytes(TRIAL_WRITE_BYTES)):
            pass

    @contextmanager
    def _synced(self, *contents: bytes) -> Iterator[Path]:
        """A durable scratch file, which is removed unless it has been renamed."""
        self._notice_erasure()
        incoming = self._scratch / secrets.token_hex(8)
        try:
            with incoming.open("wb") as file:
                file.writelines(contents)
                file.flush()
                os.fsync(file.fileno())
            yield incoming
        finally:
            incoming.unlink(missing_ok=True)

    def _install(self, incoming: Path, folder: str, leaf: str, fragment: Fragment) -> Fragment:
        directory, name = self._root / folder, f"{folder}/{leaf}"
        if self._unreadable:
            self._drop(
                name, lambda f: f.stripe == fragment.stripe and (name, f) in self._unreadable
            )
        with self._listing(folder) as listing:
            held = listing.held(leaf)
            earlier = next((each for each in held if each.stripe == fragment.stripe), fragment)
            if earlier != fragment:
                return earlier
            if not listing or not directory.exists():
                self.usage.of(folder).make_directory()
                sync_directory(self._root)
            self.usage.of(folder).move_in(incoming, file_name(leaf, fragment))
            sync_directory(directory)
            listing.add(leaf, fragment)
            arrivals = self._arrivals.setdefault(folder, deque(maxlen=REMEMBERED_ARRIVALS))
            arrivals.append((arrivals[-1][0] + 1 if arrivals else 1, name))
        return fragment

    def _fetch(self, name: str, fragment: Fragment, start: int, end: int) -> bytes | None:
        folder, leaf = split_name(name)
        try:
            with open(f"{self._root}/{folder}/{file_name(leaf, fragment)}", "rb", 0) as file:
                return fragment_format.read_range(file.fileno(), name, fragment, start, end)
        except (Damaged, OSError) as error:
            code = error.errno if isinstance(error, OSError) else errno.EIO
            if code in _PASSING_ERRORS:
                raise
            if code == errno.ENOENT and self._has_just_arrived(folder, leaf, fragment):
                return None
            if code in (errno.ENOENT, errno.EIO):
                with suppress(OSError):
                    if self._drop(name, lambda each: each == fragment):
                        logger.warning("A fragment of %s is damaged or gone", name)
                        self._note_loss()
                    return None
            if (name, fragment) not in self._unreadable:
                logger.warning("A fragment of %s cannot be read: %r", name, error)
                self._unreadable[name, fragment] = start, end
                self._note_loss()
            return None

    def _has_just_arrived(self, folder: str, leaf: str, fragment: Fragment) -> bool:
        return (self._root / folder / file_name(leaf, fragment)).exists()

    def _describe(self, names: Sequence[str]) -> list[list[Fragment]]:
        found: list[list[Fragment]] = []
        for folder, group in groupby(map(split_name, names), itemgetter(0)):
            with self._listing(folder) as listing:
                found += [listing.held(leaf) for _, leaf in group]
        if not self._unreadable:
            return found
        pairs = zip(names, found, strict=True)
        return [[each for each in held if self._counts(name, each)] for name, held in pairs]

    def _counts(self, name: str, fragment: Fragment) -> bool:
        failed = self._unreadable.get((name, fragment))
        if failed is not None and self._fetch(name, fragment, *failed) is None:
            return False
        self._unreadable.pop((name, fragment), None)
        return True

    def _remove(self, names: Sequence[str], below: Stripe | None) -> None:
        for name in names:
            self._drop(name, lambda each: below is None or each.stripe < below)

    def _drop(self, name: str, is_unwanted: Callable[[Fragment], bool]) -> bool:
        folder, leaf = split_name(name)
        with self._listing(folder) as listing:
            unwanted = list(filter(is_unwanted, listing.held(leaf)))
            for fragment in unwanted:
                self.usage.of(folder).unlink(file_name(leaf, fragment))
                listing.remove(leaf, fragment)
                self._unreadable.pop((name, fragment), None)
            if unwanted and not listing:
                with suppress(OSError):
                    self.usage.of(folder).remove_directory()
        return bool(unwanted)

    def _names(self, folder: str, after: str, most: int) -> list[str]:
        with self._listing(folder) as listing:
            leaves = listing.leaves_after(after.partition("/")[2], most)
        return [f"{folder}/{leaf}" for leaf in leaves]

    def _arrivals_since(
        self, folder: str, since: Bookmark | None
    ) -> tuple[Bookmark, list[str] | None]:
        self._notice_other_changes([folder])
        with self._lock_of(folder):
            arrivals = list(self._arrivals.get(folder, ()))
        mark, count = self._loss_mark, arrivals[-1][0] if arrivals else 0
        if since is None or since[0] != mark or (new := count - since[1]) > len(arrivals):
            return (mark, count), None
        return (mark, count), [name for _, name in arrivals[len(arrivals) - new :]]

    def _folders(self) -> set[str]:
        on_disk = {entry.name for entry in os.scandir(self._root) if entry.is_dir()}
        return {*on_disk, *(folder for folder, _ in self._listings.items())} - {self._scratch.name}

    def _scrub_steps(self, folder: str) -> Iterator[tuple[int, bool]]:
        """The bytes that each step is charged, and whether it ended at a damaged fragment.

        A step reads many small files, as waking a thread costs more than reading one.
        """
        with self._listing(folder) as listing:
            inventory = listing.inventory()
        charged_bytes = 0
        for leaf, fragment in inventory:
            name, length = f"{folder}/{leaf}", fragment.stripe.fragment_bytes
            for start in range(0, length or 1, SCRUB_STEP_BYTES):
                end = min(start + SCRUB_STEP_BYTES, length)
                if self._fetch(name, fragment, start, end) is None:
                    yield charged_bytes, True
                    charged_bytes = 0
                    break
                charged_bytes += max(end - start, _LEAST_READ_BYTES)
                if charged_bytes >= SCRUB_STEP_BYTES:
                    yield charged_bytes, False
                    charged_bytes = 0
        yield charged_bytes, False


async def _run(
    threads: ThreadPoolExecutor, work: Callable[[*Arguments], T], *arguments: *Arguments
) -> T:
    try:
        return await asyncio.get_running_loop().run_in_executor(threads, work, *arguments)
    except OSError as error:
        raise Unavailable(f"The vault's disk failed: {error}") from error
