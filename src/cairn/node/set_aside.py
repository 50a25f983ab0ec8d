"""Keeping the data of a node that was declared lost, and has come back.

The others went on without hearing it. If one of their disks was old too, it has the only copy of
acknowledged writes, and nothing tells that from writes that were never acknowledged. So before it
erases anything, it always puts its log, ledger and fragments where only the operator deletes them.

The nodes that go on are a majority, and each stores the declaration first. So a node that has just
heard from half of the nodes knows of any declaration about itself. It also stores those about
others, so a node with a new disk has them again before it joins the log.

One that was only cut off still runs its etcd, which asks nobody before it takes a database from the
others' leader. So etcd's files are held open, as they were when the node last heard.
"""

import asyncio
import contextlib
import logging
import os
import shutil
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.deployment.roster import NodeEntry
from cairn.net.rpc.peers import remote
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.held_files import HeldFiles
from cairn.protocol.errors import MatrixError
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.shared_work import SharedWork
from cairn.storage.files import sync_directory

logger = logging.getLogger(__name__)

FRESH_S = 1.0
"""How long the others' word is trusted. Going on without a node takes them longer."""
ANSWER_TIMEOUT_S = 5.0
_UNFINISHED, _REPLACED = ".unfinished", "etcd-replaced"


class Declaration(msgspec.Struct, frozen=True):
    node: str
    generation: int
    command: str
    """New for each run of `cairn node lost`."""


class Keeper:
    def __init__(
        self, access: Access, directory: NodeDirectory, entry: NodeEntry | None = None
    ) -> None:
        """A command gives the `entry` of the stopped node that it acts for."""
        self._access = access
        self._directory = directory
        self._entry = entry or access.entry()
        self._known: set[Declaration] = set()
        """About other nodes, and those about this one that it has acted on."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            stored = directory.declared_lost.read_bytes()
            self._known = msgspec.json.decode(stored, type=set[Declaration])
        self._had_ledger = any(directory.ledger.glob("*"))
        self._asked_at: tuple[float, float] | None = None
        self._asking: SharedWork[None] = SharedWork()
        self._held = HeldFiles(directory.etcd)
        self.after_setting_aside: Callable[[], Awaitable[None]] | None = None

    def note(self, declarations: list[Declaration]) -> None:
        """Call before going on without these nodes."""
        self._learn({each for each in declarations if each.node != self._entry.name})

    def known(self) -> list[Declaration]:
        return list(self._known)

    async def before_erasing(self) -> None:
        """Return once nothing here needs keeping, or raise `Unavailable`."""
        if not self._is_fresh():
            await self._asking.run(None, self._settle)

    async def hold_log(self, is_running: bool) -> None:
        """Repeat it. The earlier files of etcd are let go only if nothing needs keeping."""
        other = HeldFiles(self._directory.etcd)
        try:
            if is_running:
                await asyncio.to_thread(other.open)
            if self._held:
                await self.before_erasing()
            self._held, other = other, self._held
        finally:
            await asyncio.to_thread(other.close)
        await self.before_erasing()

    async def before_erasing_log(self) -> None:
        """Its successor may need the room."""
        await self.before_erasing()
        self._held.close()

    def _is_fresh(self) -> bool:
        """By both clocks, as the monotonic one stands still while a machine is suspended."""
        if self._asked_at is None:
            return False
        return all(0 <= b - a < FRESH_S for a, b in zip(self._asked_at, _now(), strict=True))

    async def _settle(self) -> None:
        began, name, own = _now(), self._entry.name, self._entry.generation
        self.note(heard := await self._ask())
        # A successor may have been started on the disk of the node that it replaced.
        if new := {d for d in heard if d.node == name and d.generation <= own} - self._known:
            if self._had_ledger or self._directory.etcd.exists():
                try:
                    kept = await asyncio.to_thread(_set_aside, self._directory, self._held)
                except OSError as error:
                    raise Unavailable(
                        f"it was declared lost, and its data cannot be set aside: {error}"
                    ) from error
                logger.warning("This node was declared lost. Its data is kept in %s", kept)
                if self.after_setting_aside:
                    await self.after_setting_aside()
            self._learn(new)
        self._asked_at = began

    async def _ask(self) -> list[Declaration]:
        async def ask(node: NodeEntry) -> list[Declaration]:
            return await self._access.dialer.call(node.address(), known_declarations)

        nodes = self._access.charter.roster.storage()
        others = [node for node in nodes if node.name != self._entry.name]
        needed = len(others) - len(nodes) // 2
        answers: list[list[Declaration]] = []
        asking = [asyncio.create_task(ask(node)) for node in others]
        try:
            for answer in asyncio.as_completed(asking, timeout=ANSWER_TIMEOUT_S):
                with contextlib.suppress(Unavailable, MatrixError, TimeoutError):
                    answers.append(await answer)
                if len(answers) >= needed:
                    break
        finally:
            for task in asking:
                task.cancel()
            await asyncio.gather(*asking, return_exceptions=True)
        if len(answers) < needed:
            raise Unavailable("too few nodes answer")
        return [each for answer in answers for each in answer]

    def _learn(self, declarations: set[Declaration]) -> None:
        if declarations - self._known:
            self._known |= declarations
            try:
                write_whole(self._directory.declared_lost, msgspec.json.encode(self._known))
            except OSError as error:  # A full disk must not keep the cluster down.
                logger.warning("Which nodes were declared lost cannot be stored: %s", error)


@remote("node.known_declarations")
async def known_declarations(keeper: Keeper) -> list[Declaration]:
    return keeper.known()


def kept_copies(directory: NodeDirectory) -> list[str]:
    with contextlib.suppress(OSError):
        return sorted(str(path) for path in directory.set_aside.glob("[!.]*"))
    return []


def _now() -> tuple[float, float]:
    return clock.monotonic_s(), clock.wall_s()


def _set_aside(directory: NodeDirectory, held: HeldFiles) -> Path:
    """The log's files are written over in place. Fragments never are, so links to them will do."""
    scratch = directory.set_aside / _UNFINISHED
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    try:
        _copy_tree(directory.log, scratch / directory.log.name, may_link=False)
        _copy_tree(directory.vault, scratch / directory.vault.name, may_link=True)
        if gone := held.gone():  # Only now, as etcd may be running.
            (replaced := scratch / _REPLACED).mkdir()
            for name, source in gone.items():
                _copy_file(source, replaced / name, may_link=False)
            sync_directory(replaced)
        sync_directory(scratch)
        date = time.strftime("%Y-%m-%dT%H%M%SZ", time.gmtime(clock.wall_s()))
        kept = scratch.rename(directory.set_aside / date)
    except OSError:
        shutil.rmtree(scratch, ignore_errors=True)
        raise
    sync_directory(directory.set_aside)
    sync_directory(directory.path)
    return kept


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
