"""Keeping the data of a node that was declared lost, and has come back.

The others went on without hearing it. If one of their disks was old too, it has the only copy of
acknowledged writes, and nothing tells that from writes that were never acknowledged. So before it
erases anything, it always puts its log, ledger and fragments where only the operator deletes them.

The declaration is a row of the log, written before the others go on. A node reads that row before
it erases anything, so it erases nothing while it cannot reach the log.
"""

import asyncio
import contextlib
import logging
import os
import shutil
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.roster import NodeEntry
from cairn.node.directories import NodeDirectory
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.shared_work import SharedWork
from cairn.storage.files import sync_directory
from cairn.storage.log import Change, Log, read_key, single

logger = logging.getLogger(__name__)

DECLARATIONS_KEY = b"n/lost"
FRESH_S = 1.0
"""How long a reading of that row is trusted. Going on without a node takes the others longer."""
_UNFINISHED = ".unfinished"


class Declaration(msgspec.Struct, frozen=True, order=True):
    node: str
    generation: int
    command: str
    """New for each run of `cairn node lost`, and each start that `start.wait` forces."""


class Keeper:
    def __init__(
        self, access: Access, directory: NodeDirectory, entry: NodeEntry | None = None
    ) -> None:
        """A command gives the `entry` of the stopped node that it acts for."""
        self._access = access
        self._directory = directory
        self._entry = entry or access.entry()
        self._known: set[Declaration] = set()
        """Those about this node that it has acted on. Before format 6, those about others too."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._known = _decode(directory.declared_lost.read_bytes())
        self._had_ledger = any(directory.ledger.glob("*"))
        self._asked_at: tuple[float, float] | None = None
        self._heeded_row: bytes | None = None
        self._asking: SharedWork[None] = SharedWork()
        self._heeding = asyncio.Lock()

    def known(self) -> list[Declaration]:
        return list(self._known)

    async def before_erasing(self) -> None:
        """Return once nothing here needs keeping, or raise `Unavailable`."""
        if not self._is_fresh():
            await self._asking.run(None, self.read_declarations)

    async def look_for_declaration(self) -> None:
        """Cheap, and may miss a new declaration. So it permits no erasing."""
        (rows,) = await self._access.log.glance([single(DECLARATIONS_KEY)])
        if rows and rows[0][1] != self._heeded_row:
            await self.before_erasing()

    async def read_declarations(self) -> None:
        began = _now()
        await self.heed(row := await read_key(self._access.log, DECLARATIONS_KEY))
        self._asked_at, self._heeded_row = began, row

    async def heed(self, row: bytes | None) -> None:
        """Set the data aside if the log's row has a new declaration about this node."""
        name, own = self._entry.name, self._entry.generation
        # A successor may have been started on the disk of the node that it replaced.
        about = {each for each in _decode(row) if each.node == name and each.generation <= own}
        async with self._heeding:
            if about <= self._known:
                return
            try:
                if self._had_ledger or self._directory.etcd.exists():
                    kept = await asyncio.to_thread(_set_aside, self._directory)
                    logger.warning("This node was declared lost. Its data is kept in %s", kept)
            except OSError as error:
                raise Unavailable(
                    f"it was declared lost, and its data cannot be set aside: {error}"
                ) from error
            self._known |= about
            with contextlib.suppress(OSError):  # At worst, the data is set aside once more.
                write_whole(self._directory.declared_lost, msgspec.json.encode(self._known))

    def _is_fresh(self) -> bool:
        """By both clocks, as the monotonic one stands still while a machine is suspended."""
        if self._asked_at is None:
            return False
        return all(0 <= b - a < FRESH_S for a, b in zip(self._asked_at, _now(), strict=True))


async def record_declarations(log: Log, declarations: Iterable[Declaration]) -> None:
    """Call before going on without these nodes."""
    row = await read_key(log, DECLARATIONS_KEY)
    change = Change(
        [(DECLARATIONS_KEY, row)], [(DECLARATIONS_KEY, with_declarations(row, declarations))]
    )
    if await log.commit([change]) != [True]:
        raise Unavailable("Another node was declared lost at the same moment")


def with_declarations(row: bytes | None, declarations: Iterable[Declaration]) -> bytes:
    return msgspec.json.encode(sorted({*_decode(row), *declarations}))


def kept_copies(directory: NodeDirectory) -> list[str]:
    with contextlib.suppress(OSError):
        return sorted(str(path) for path in directory.set_aside.glob("[!.]*"))
    return []


def _decode(row: bytes | None) -> set[Declaration]:
    return msgspec.json.decode(row, type=set[Declaration]) if row else set()


def _now() -> tuple[float, float]:
    return clock.monotonic_s(), clock.wall_s()


def _set_aside(directory: NodeDirectory) -> Path:
    """The log's files are written over in place. Fragments never are, so links to them will do."""
    scratch = directory.set_aside / _UNFINISHED
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    try:
        _copy_tree(directory.log, scratch / directory.log.name, may_link=False)
        _copy_tree(directory.vault, scratch / directory.vault.name, may_link=True)
        sync_directory(scratch)
        date = time.strftime("%Y-%m-%dT%H%M%SZ", time.gmtime(clock.wall_s()))
        kept = scratch.rename(directory.set_aside / date)
    except OSError:
        shutil.rmtree(scratch, ignore_errors=True)
        raise
    finally:
        _leave_to_owner(directory)
    sync_directory(directory.set_aside)
    sync_directory(directory.path)
    return kept


def _leave_to_owner(directory: NodeDirectory) -> None:
    """After a command under sudo, the service must be able to set more aside, and to delete it."""
    if os.geteuid() or not (owner := directory.path.stat()).st_uid:
        return
    with contextlib.suppress(PermissionError):  # On a network disk, root may be nobody.
        for _, _, _, folder in os.fwalk(directory.set_aside):
            os.fchown(folder, owner.st_uid, owner.st_gid)


def _copy_tree(source: Path, target: Path, *, may_link: bool) -> None:
    for folder, _, names in os.walk(source):
        (copy := target / Path(folder).relative_to(source)).mkdir()
        for name in names:
            if not name.endswith(".tmp"):  # etcd's next write-ahead file, which is blank.
                _copy_file(Path(folder, name), copy / name, may_link)
        sync_directory(copy)


def _copy_file(source: Path, target: Path, may_link: bool) -> None:
    if may_link:
        with contextlib.suppress(OSError):  # The vault may be on a disk of its own.
            return os.link(source, target)
    try:
        shutil.copyfile(source, target)
        sync_directory(target)  # It syncs a file just as well.
    except OSError as error:
        # A file that has gone, or that cannot be read, is no copy of anything.
        if not isinstance(error, FileNotFoundError) and _is_readable(source):
            raise


def _is_readable(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            while file.read(1 << 20):
                pass
    except OSError:
        return False
    return True
