"""A node's ledger: the newest records of the shards that write to it, synced before each reply.

A ledger orders nothing and talks to no other. It draws a new *boot* name whenever it starts, and
takes records only from writers that know the name. So a restart fences every writer, and whoever
reads a ledger can tell whether it may have forgotten something: its disk may be old. For the same
reason it draws a new boot when a write fails, or when it finds a record damaged.

Entries pass the native `Intake`, which holds them until `LedgerFiles` has synced and indexed them.
"""

import asyncio
import logging
import secrets
import threading
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from math import inf
from pathlib import Path
from typing import NoReturn

import msgspec

from cairn.native.ledger import Intake
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from cairn.storage.ledger_files import Entry as Entry
from cairn.storage.ledger_files import LedgerFiles, decode_entries

logger = logging.getLogger(__name__)

SYNC_SPACING_S = 0.012
"""At full load. A sync costs much the same however many writers share it."""
SHORTEST_REST_S = 0.0005


class Receipt(msgspec.Struct, array_like=True, frozen=True):
    fenced: list[int]
    """Shards whose entries were refused, as they have a newer owner."""
    is_crowded: bool
    """Writers should wait, and move their records to the vault."""


class Testimony(msgspec.Struct, array_like=True, frozen=True):
    boot: str
    entries: list[Entry]


class Ledger:
    def __init__(
        self,
        directory: Path,
        crowded_bytes: int,
        rest: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        """Its files take up to about twice `crowded_bytes`.

        `rest` is how it waits for more appends to share a sync.
        """
        self.intake = Intake(_new_boot())
        self.files = LedgerFiles(directory, self.draw_boot)
        self.is_offered: Callable[[], bool] = lambda: True
        """Otherwise it answers fences, but takes on no writer and leaves its files as they are."""
        self._crowded_bytes = crowded_bytes
        self._waiting: list[tuple[asyncio.Future[Receipt], str, list[int]]] = []
        """Each with the boot that took its entries, and the shards that were refused as fenced."""
        self._rest = rest
        self._due_at = inf
        """The earliest time at which one of those who wait wants the sync to start."""
        self._writing: asyncio.Task[None] | None = None
        self._synced_at = 0.0
        self._thread = ThreadPoolExecutor(1, "ledger")
        self._disk = threading.Lock()
        """Held to change the files."""
        self._note_room()

    @property
    def boot(self) -> str:
        return f"{self.intake.boot():016x}"

    @property
    def is_empty(self) -> bool:
        return self.files.is_empty

    def draw_boot(self) -> None:
        """Fence every writer."""
        self.intake.set_boot(_new_boot())

    def append(
        self, boot: str, entries: list[Entry], hold_s: float = 0.0
    ) -> asyncio.Future[Receipt]:
        """Done once these, and all that came before them, are on disk.

        The writer lets the sync wait `hold_s` for other writers' appends.
        """
        synced: asyncio.Future[Receipt] = asyncio.get_running_loop().create_future()
        if self._is_crowded() and not self.is_offered():
            synced.set_exception(Unavailable("The ledger is full, and its node makes no room"))
        elif (fenced := self._take(boot, entries)) is None:
            synced.set_exception(Unavailable("The ledger has restarted"))
        elif entries or self._writing:
            self._due_at = min(self._due_at, monotonic_s() + hold_s)
            self._waiting.append((synced, boot, list(fenced)))
            self._writing = self._writing or asyncio.create_task(self._write_all())
        else:
            synced.set_result(Receipt([], self._is_crowded()))
        return synced

    def fence(self, shard: int, epoch: int, after: int) -> Testimony:
        """Take no more from this epoch or earlier ones, and give its entries after a number."""
        # In this order, as an entry is indexed before it leaves the intake.
        unsynced = decode_entries(self.intake.fence(shard, epoch))
        entries = self.files.read(shard, epoch, after)
        entries += [e for e in unsynced if e.shard == shard and e.epoch == epoch]
        # The boot comes last, as reading may have found damage.
        return Testimony(self.boot, [each for each in entries if each.sequence > after])

    async def release(self, heads: Mapping[int, int]) -> None:
        """Forget each shard's records through this number, which the log or the vault now has."""
        loop = asyncio.get_running_loop()
        await loop.run_in_executor(self._thread, self._forget, heads)
        while await loop.run_in_executor(self._thread, self._retire_oldest):
            pass

    def held_through(self, shard: int, epoch: int, after: int) -> int:
        """The end of the unbroken run of records after this number that it has synced itself."""
        held = self.files.written(shard, epoch)
        return next(last for last in count(after) if last + 1 not in held)

    def plug(self) -> object:
        """For the exchange. The rounds that it brings are synced without the event loop."""
        threading.Thread(target=self._keep_syncing, name="ledger rounds", daemon=True).start()
        return self.intake.plug()

    def sync(self) -> None:
        """Block until all that the intake has taken is on disk, or its boot is no more."""
        with self._disk, suppress(Unavailable):
            if body := self.intake.begin():
                try:
                    self.files.write(body)
                except OSError as error:
                    self._fail(error)
            self._note_room()
            self.intake.finish()

    def _keep_syncing(self) -> None:
        while True:
            self.intake.wait_until_sync_is_due()
            self.sync()

    def _note_room(self) -> None:
        self.intake.set_crowded(self._is_crowded())

    def _take(self, boot: str, entries: list[Entry]) -> bytes | None:
        if boot != self.boot:
            return None
        return self.intake.append(int(boot, 16), msgspec.msgpack.encode(entries))

    def _is_crowded(self) -> bool:
        return self.files.live_bytes > self._crowded_bytes

    async def _write_all(self) -> None:
        loop = asyncio.get_running_loop()
        while self._waiting:
            due_at = max(self._due_at, self._synced_at + load.hold_s(SYNC_SPACING_S))
            if (early_s := due_at - monotonic_s()) > SHORTEST_REST_S:
                await self._rest(min(early_s, SYNC_SPACING_S))
            self._synced_at, self._due_at = monotonic_s(), inf
            waiting, self._waiting = self._waiting, []
            await loop.run_in_executor(self._thread, self.sync)
            boot, is_crowded = self.boot, self._is_crowded()
            for synced, its_boot, fenced in waiting:
                if synced.done():
                    continue
                if its_boot == boot:
                    synced.set_result(Receipt(fenced, is_crowded))
                else:
                    synced.set_exception(Unavailable("The ledger has failed, and started again"))
        self._writing = None

    def _forget(self, heads: Mapping[int, int]) -> None:
        with self._disk:
            self.files.forget(heads)
            self._note_room()

    def _retire_oldest(self) -> bool:
        with self._disk:
            try:
                return self.files.retire_oldest()
            except OSError as error:
                self._fail(error)

    def _fail(self, error: OSError) -> NoReturn:
        """As after a restart."""
        self.intake.abandon(_new_boot())
        logger.warning("The ledger cannot be written: %s", error)
        raise Unavailable(f"The ledger cannot be written: {error}") from error


def _new_boot() -> int:
    return int.from_bytes(secrets.token_bytes(8))
