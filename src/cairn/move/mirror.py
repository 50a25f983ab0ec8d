"""Keeps one shard of the new cluster a verified, durable copy of the old cluster's."""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from cairn.cluster.commit.replica import Replica
from cairn.cluster.directory import SEAL_KEY, Head, Manifest
from cairn.cluster.shard.overlay import Writes
from cairn.move import source, space
from cairn.move.blob_copy import Pipe, Shelf
from cairn.move.claims import FULL
from cairn.move.inspection import Excerpt, catalogue_changes, read_catalogue
from cairn.move.log_copy import GroupCommit, LogCopy
from cairn.move.state import ARRIVING
from cairn.move.verifier import Mismatch, Verifier
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks
from cairn.storage.log import read_key

logger = logging.getLogger(__name__)

FOLLOW_INTERVAL_S = 0.25
ARCHIVE_INTERVAL_S, MOST_LOGGED_RECORDS = 60.0, 4096
"""A busy shard replaces its snapshot and segments every few seconds. The copy has the same records
in its log, so it takes up a manifest only when those are this old, this many, or too large."""
PIN_INTERVAL_S = 5.0
SWEEP_INTERVAL_S, PURGE_INTERVAL_S = 10.0, 1.0
GIVING_WAY = "it goes slower while the old cluster is short of CPU"
MENDING = "the new cluster has lost fragments, which are being rebuilt or copied again"


class Progress(msgspec.Struct, frozen=True):
    held_bytes: int = 0
    lag_s: float | None = None
    """How old the copy is, blobs included. None until it has caught up once."""
    is_verified: bool = False
    mismatches: int = 0
    obstacle: str = ""
    """A lack of space, or why the last try at following the old cluster's log failed."""
    drain_s: float = 0.0
    """How long the rest would take if writes stopped now. That is one more round of copying, which
    is taken to last as long as the last one did, or as the present one has so far."""
    verified_pages: int = 0


def _marks(head: Head, manifest: Manifest) -> tuple[int, ...]:
    """Numbers that only rise in one history of a shard."""
    return head.sequence, manifest.trimmed, manifest.snapshot_sequence


def _is_older(excerpt: Excerpt, held: tuple[int, ...]) -> bool:
    offered = _marks(excerpt.head, excerpt.manifest)
    return any(theirs < ours for theirs, ours in zip(offered, held, strict=True))


class Mirror:
    def __init__(
        self,
        replica: Replica,
        commits: GroupCommit,
        pipe: Pipe,
        has_lease: Callable[[], bool],
        most_logged_bytes: int,
    ) -> None:
        self._index = replica.index
        self._replica = replica
        self._log = commits.log
        self._pipe = pipe
        self._has_lease = has_lease
        self._copy = LogCopy(replica.index, commits)
        self._shelf = Shelf(replica.index, pipe)
        self._verifier = Verifier(replica)
        self._offered = Manifest()
        self._is_out_of_reach = False
        """The next record is only in the offered manifest's blobs."""
        self._most_logged_bytes = most_logged_bytes
        self._logged_bytes = 0
        """Of records, since a manifest was last taken up."""
        self._staged: set[str] = set()
        self._lingering: set[str] = set()
        """Blobs that were staged in each of the last two excerpts."""
        self._has_applied = asyncio.Event()
        self._catalogue: dict[str, int] = {}
        self._owed: set[str] = set()
        """Listed blobs that may not have been copied."""
        self._lost: set[str] = set()
        """Listed blobs that were copied, and must be copied again."""
        self._catalogued_erasures = -1
        self._applied_at: float | None = None
        self._whole_at: float | None = None
        self._round_s = 0.0
        """From `_whole_at`, when the old cluster was asked, until all that it then had was here."""
        self._mismatches = 0
        self._obstacle = ""
        self._compared_under: str | None = None
        """The old cluster's owner of the shard when the blobs were last compared with its own."""
        self._sweep_due = self._purge_due = self._archive_due = 0.0
        self._swept_at = -ARCHIVE_INTERVAL_S
        self._stepping = asyncio.Lock()
        self._is_loaded = False
        self._tasks = Tasks()
        self._tasks.spawn(self._start())

    def stop(self) -> None:
        self._tasks.cancel()
        self._replica.on_replay = None

    def progress(self) -> Progress:
        sizes, manifest = self._shelf.sizes, self._offered
        held = sum(size for name, size in self._catalogue.items() if name in sizes)
        if self._is_out_of_reach:
            held += sum(sizes.get(name, 0) for name in manifest.blobs())
        else:
            held += manifest.snapshot_bytes + manifest.segment_bytes()
        lag_s = None if self._whole_at is None else monotonic_s() - self._whole_at
        is_sound = self._is_shelf_sound()
        is_verified = self._verifier.start is None and is_sound
        obstacle = self._obstacle or ("" if is_sound or not self._is_loaded else MENDING)
        obstacle = FULL if self._pipe.space.is_full() else obstacle
        obstacle = obstacle or (GIVING_WAY if self._pipe.is_giving_way() and lag_s is None else "")
        drain_s = max(self._round_s, (lag_s or 0.0) - self._round_s)
        pages = self._verifier.first_pages
        return Progress(held, lag_s, is_verified, self._mismatches, obstacle, drain_s, pages)

    def prove(self, sequence: int) -> asyncio.Task[tuple[int, int]]:
        """Make the shard durable here through this record, and return its running digest.

        The work follows what was written since the last step, and not the size of the shard, unless
        a node has come, gone or lost something since the blobs were last looked at.
        """
        return self._tasks.spawn(self._prove(sequence))

    async def _prove(self, sequence: int) -> tuple[int, int]:
        replica, copy = self._replica, self._copy
        if not self._is_loaded:
            raise Unavailable("The copy is being resumed")
        if not copy.head.sequence == replica.sequence == sequence or self._applied_at is None:
            await self._follow()
        await self._copy_owed()
        await self._mend()
        is_whole = (
            (copy.head.sequence, copy.head.digest) == (replica.sequence, replica.digest)
            and self._catalogued_erasures == replica.erasures
            and self._owed <= self._shelf.sizes.keys()
            and self._is_shelf_sound()
        )
        if not is_whole or self._verifier.start is not None:
            raise Unavailable(f"The copy of shard {self._index} is not whole and verified")
        return copy.head.sequence, copy.head.digest

    async def _start(self) -> None:
        await persist(self._copy.load, FOLLOW_INTERVAL_S)
        await persist(self._shelf.take_stock, FOLLOW_INTERVAL_S)
        self._is_loaded = True
        self._replica.on_replay = self._note_blobs
        self._tasks.repeat(self._try_to_follow, 0)
        self._tasks.repeat(self._finish_round, 0)
        self._tasks.repeat(self._tend_archive, 0)
        self._tasks.repeat(self._prefetch, 0)
        self._tasks.repeat(self._pin_if_behind, PIN_INTERVAL_S)
        self._tasks.repeat(self._mend, SWEEP_INTERVAL_S)

    def _is_shelf_sound(self) -> bool:
        """Whether every blob that was copied, and is still needed, was whole at the last look."""
        shelf, archived = self._shelf, self._copy.manifest.blobs()
        self._lost -= {n for n in self._lost if n in shelf.sizes or n not in self._catalogue}
        is_weak = any(name in archived or name in self._catalogue for name in shelf.weak)
        return archived <= shelf.sizes.keys() and not (self._lost or is_weak)

    async def _rest(self) -> None:
        is_paced = self._verifier.start is None or self._pipe.is_giving_way()
        await (self._pipe.next_round() if is_paced else asyncio.sleep(FOLLOW_INTERVAL_S))

    async def _try_to_follow(self) -> None:
        await self._rest()
        try:
            await self._follow()
        except Exception as error:
            self._obstacle = str(error)
            raise
        self._obstacle = ""

    async def _follow(self) -> None:
        async with self._stepping:
            start, pages = self._verifier.start, []
            if start is not None and self._applied_at is not None and not self._is_out_of_reach:
                pages = await self._pipe.peer.call(source.read_digests, self._index, start)
            asked_at = monotonic_s()
            if (fresh := await self._copy_records()) is None:
                return
            if start is not None:
                try:
                    await self._verifier.compare(start, pages, *fresh)
                except Mismatch as error:
                    logger.error("Shard %d is being rebuilt: %s", self._index, error)
                    self._mismatches += 1
                    self._replica.erase()
                await self._replica.take_records(*fresh)
            if self._replica.sequence != self._copy.head.sequence:
                async with self._pipe.space.claiming(row_bytes=self._bytes_to_restore()):
                    await self._replica.catch_up()
            if await self._has_strayed():
                return
            await self._list_blobs()
            self._applied_at = asked_at
            self._has_applied.set()

    async def _has_strayed(self) -> bool:
        """The head's digest is the old cluster's, and the engine's comes from the records here."""
        replica, head = self._replica, self._copy.head
        if (replica.sequence or 0) > head.sequence:
            await self._copy.load()
            if (replica.sequence or 0) > self._copy.head.sequence:
                replica.erase()
            return True
        if replica.sequence == head.sequence and head.digest not in (0, replica.digest):
            await self._start_over("its records are not the old cluster's")
            return True
        return False

    async def _start_over(self, reason: str) -> None:
        """The old cluster has been put back from a copy, and this is the future that it lost.

        Blobs stay, as their names tell them apart. Those that are not needed are swept away.
        """
        logger.warning("Shard %d is being copied again, as %s", self._index, reason)
        self._offered, self._applied_at, self._whole_at = Manifest(), None, None
        await self._copy.clear()
        self._replica.erase()
        self._catalogue, self._owed = {}, set()
        self._mismatches += 1

    async def _check_descent(self, excerpt: Excerpt, held: tuple[int, ...]) -> bool:
        """Whether the excerpt can be a later state of what is held. If not, that is dropped."""
        if self._compared_under is None or excerpt.owner not in ("", self._compared_under):
            if impostors := await self._shelf.find_impostors():
                await self._start_over("its blobs are not the old cluster's")
                await self._shelf.discard(impostors)
                return False
            self._compared_under = excerpt.owner
        if _is_older(excerpt, held):
            await self._start_over("it is ahead of the old cluster's")
            return False
        return True

    def _bytes_to_restore(self) -> int:
        """What the engine must read from the vault. Records in the log were claimed on arrival."""
        manifest, applied = self._copy.manifest, self._replica.sequence or 0
        size = sum(segment.size for segment in manifest.segments if segment.last > applied)
        return size + manifest.snapshot_bytes * (applied < manifest.snapshot_sequence)

    async def _copy_records(self) -> tuple[int, list[bytes]] | None:
        """None unless this log now has all that the old one had when this began.

        Otherwise the last few records that it was given, after the number that they follow.
        """
        goal, peer = None, self._pipe.peer
        while goal is None or self._copy.head.sequence < goal:
            after, held = self._copy.head.sequence, _marks(self._copy.head, self._copy.manifest)
            excerpt = await peer.call(source.read_news, self._index, after, "move")
            if _is_older(excerpt, held):
                excerpt = await peer.call(source.read_log, self._index, after, True)
            if not await self._check_descent(excerpt, held):
                return None
            self._note_offer(after, excerpt)
            if self._is_out_of_reach or self._log.is_crowded():
                return None
            goal, size = goal or excerpt.head.sequence, sum(map(len, excerpt.records))
            async with self._pipe.space.claiming(row_bytes=size):
                await self._copy.append(after, excerpt)
            self._logged_bytes += size
            is_durable = self._copy.head.sequence == after + len(excerpt.records)
            records = excerpt.records if is_durable else []
            if records and self._verifier.start is None:
                await self._replica.take_records(after, records)
        return after, records

    def _note_offer(self, after: int, excerpt: Excerpt) -> None:
        self._offered = excerpt.manifest
        self._is_out_of_reach = after < excerpt.manifest.trimmed and not excerpt.records
        self._lingering = self._staged.intersection(excerpt.staged)
        self._staged = set(excerpt.staged)
        if excerpt.is_late:
            self._pipe.note_lateness()

    async def _list_blobs(self) -> None:
        """Rows that came from a snapshot passed through no record, so they are read here."""
        erasures = self._replica.erasures
        if self._catalogued_erasures != erasures:
            self._catalogue = await read_catalogue(self._replica)
            self._owed, self._catalogued_erasures = set(self._catalogue), erasures

    def _note_blobs(self, writes: Writes) -> None:
        for name, size in catalogue_changes(writes).items():
            if size is None:
                self._catalogue.pop(name, None)
                self._owed.discard(name)
            else:
                self._catalogue[name] = size
                self._owed.add(name)

    async def _finish_round(self) -> None:
        """In a task of its own, so that records go on arriving while blobs do."""
        await self._has_applied.wait()
        self._has_applied.clear()
        await self._copy_owed()

    async def _copy_owed(self) -> None:
        applied_at, names = self._applied_at, set(self._owed)
        lane = self._pipe.bulk_lane if self._shelf.gives_way else self._pipe.needed_lane
        await self._shelf.fetch(names, lane)
        self._owed -= names & self._shelf.sizes.keys()
        if applied_at is not None and applied_at != self._whole_at:
            self._round_s = monotonic_s() - applied_at
        self._whole_at, self._shelf.gives_way = applied_at, applied_at is None

    async def _prefetch(self) -> None:
        """Copy blobs as they are written, so that a large merge is here before it is published."""
        await self._pipe.next_round()
        await self._shelf.fetch(self._lingering, self._pipe.bulk_lane)

    async def _pin_if_behind(self) -> None:
        if self._applied_at is None or self._is_out_of_reach:
            await self._pipe.peer.call(source.pin, self._index)

    async def _tend_archive(self) -> None:
        """Sweeping shares this task, so that it never takes a blob that is about to be adopted."""
        await self._rest()
        if self._pipe.space.is_short_of_space() and monotonic_s() > self._purge_due:
            self._purge_due = monotonic_s() + PURGE_INTERVAL_S
            await self._purge()
        if self._copy.is_older_than(manifest := self._offered) and self._wants_manifest():
            mismatches = self._mismatches
            await self._shelf.fetch(manifest.blobs(), self._pipe.bulk_lane)
            if self._mismatches == mismatches:  # Or it may be of a history that was dropped.
                await self._copy.adopt(manifest)
                self._logged_bytes, self._archive_due = 0, monotonic_s() + ARCHIVE_INTERVAL_S
        await self._shelf.fetch(self._copy.manifest.blobs(), self._pipe.needed_lane)
        if monotonic_s() > self._sweep_due and not self._is_out_of_reach:
            self._sweep_due = monotonic_s() + SWEEP_INTERVAL_S
            unlisted = self._shelf.sizes.keys() - self._catalogue - self._copy.manifest.blobs()
            if unlisted or monotonic_s() > self._swept_at + ARCHIVE_INTERVAL_S:
                self._swept_at = monotonic_s()
                await self._sweep()

    def _wants_manifest(self) -> bool:
        copy = self._copy
        return (
            self._is_out_of_reach
            or monotonic_s() > self._archive_due
            or self._logged_bytes > self._most_logged_bytes
            or copy.head.sequence - copy.manifest.trimmed > MOST_LOGGED_RECORDS
            or self._log.is_crowded()
            or self._pipe.space.is_short_of_space()
            or not self._is_shelf_sound()
        )

    async def _purge(self) -> None:
        """Delete what the old cluster has deleted. Unlike a sweep, it works while full."""
        stored = await self._pipe.vault.names(self._shelf.folder)
        alive = await self._pipe.peer.call(space.read_names, self._index)
        await self._copy.load()
        if await read_key(self._log, SEAL_KEY) == ARRIVING and self._has_lease():
            await self._shelf.discard(stored - alive - self._copy.manifest.blobs())

    async def _sweep(self) -> None:
        """Delete only what the old cluster has dropped for good, and nothing here still names."""
        stored = await self._pipe.vault.names(self._shelf.folder)
        inventory = await self._pipe.peer.call(source.read_inventory, self._index)
        await self._follow()
        async with self._stepping:
            await self._copy.load()
            is_current = (
                await read_key(self._log, SEAL_KEY) == ARRIVING
                and (self._replica.sequence or 0) >= inventory.sequence
                and self._catalogued_erasures == self._replica.erasures
            )
            live = self._catalogue.keys() | self._copy.manifest.blobs()
            awaited = {*inventory.staged, *inventory.archived, *self._offered.blobs()}
        if is_current and self._has_lease():
            await self._shelf.discard(stored - live - awaited)

    async def _mend(self) -> None:
        if lost := await self._shelf.mend() & self._catalogue.keys():
            logger.warning("%d blobs of shard %d are being copied again", len(lost), self._index)
            self._lost |= lost
            self._owed |= lost
