"""Backing up a running server.

Every shard commits to one log, so the heads of a single read are the whole server at one instant.
The server goes on replacing its blobs, and may delete one before it has been copied. Then a later
instant is chosen. Each round copies only what is new since the last, so rounds get shorter.
"""

import asyncio
import contextlib
import math
import shutil
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from humanfriendly import format_size
from msgspec.structs import replace

from cairn.backup.files import Damaged
from cairn.backup.shards import RETRY_S, Tell, add_segment, for_each, patiently, rebuild
from cairn.backup.store import BlobFiles, Point, ShardCopy, Store
from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import Head, Manifest, Tenure, ensemble_key
from cairn.cluster.shard.blobs import catalogue_of, is_listed, may_recur, shard_of_blob
from cairn.move import pairing, source
from cairn.move.cutover import Phase
from cairn.move.inspection import Excerpt
from cairn.move.state import parse_head, read_standing
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import read_keys, single
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.fragment import fingerprint_of

T = TypeVar("T")

MAX_ROUNDS, MAX_IDLE_ROUNDS = 100, 5
"""A round is idle if it is long, and no shorter than the shortest before it."""
LONG_ROUND_S = 10.0
VIEW_INTERVAL_S, PIN_INTERVAL_S, TELL_INTERVAL_S = 0.5, 10.0, 5.0


@dataclass(frozen=True, slots=True)
class Outcome:
    point: Point
    copied_bytes: int
    rounds: int


class _Overtaken(Exception):
    """The server has dropped something that the chosen instant needs."""


class _NameReused(Exception):
    """The directory has, or had, other bytes under the name of one of the server's blobs."""


async def take_backup(
    access: Access, store: Store, bytes_per_s: int, keep: int, tell: Tell
) -> Outcome:
    await patiently(access.catch_up)
    await patiently(lambda: pairing.adopt_terms(access))
    try:
        signing_key = access.home.read_key()
    except FileNotFoundError:
        raise SetupError("This cluster holds no server: it is a standby, or has moved.") from None
    if store.path.is_relative_to(access.home.path):
        raise SetupError("A backup must be outside the cluster's directory, on another disk.")
    with store.writing(access.charter.server_name, signing_key):
        for left in store.path.glob(".scratch-*"):
            shutil.rmtree(left)
        cluster_id = access.charter.cluster_id
        try:
            branch = store.latest_branch(cluster_id)
            outcome = await _Backup(access, store, branch, signing_key, bytes_per_s, tell).run()
        except _NameReused:
            tell("The earlier backups may be of another history. Copying everything afresh.")
            branch = store.latest_branch(cluster_id, is_new=True)
            outcome = await _Backup(access, store, branch, signing_key, bytes_per_s, tell).run()
        store.add(outcome.point)
        store.prune(keep, outcome.point)
    return outcome


class _Backup:
    def __init__(
        self,
        access: Access,
        store: Store,
        branch: str,
        signing_key: bytes,
        bytes_per_s: int,
        tell: Tell,
    ) -> None:
        self._access = access
        self._store = store
        self._signing_key = signing_key
        self._bytes_per_s = bytes_per_s
        self._tell = tell
        self._branch = branch
        self._files: BlobFiles = store.blobs_of(branch)
        self._needed_earlier = store.needed_blobs(branch)
        self._cluster = Cluster("", access.charter.shard_count, access.dialer)
        self._source = source.Source(access, self._cluster)
        self._indexes = range(access.charter.shard_count)
        self._held: set[str] = set()
        """Blobs that this run has written or checked."""
        self._copied_bytes = 0
        self._paid_until_s = self._told_at_s = clock.monotonic_s()

    async def run(self) -> Outcome:
        tasks = Tasks()
        tasks.repeat(self._refresh_view, VIEW_INTERVAL_S)
        tasks.repeat(self._pin_snapshots, PIN_INTERVAL_S)
        shortest_s, idle_rounds = math.inf, 0
        try:
            for rounds in range(1, MAX_ROUNDS + 1):
                began_s = clock.monotonic_s()
                with contextlib.suppress(_Overtaken):
                    return Outcome(await self._try_an_instant(), self._copied_bytes, rounds)
                if (took_s := clock.monotonic_s() - began_s) > LONG_ROUND_S:
                    idle_rounds, shortest_s = (
                        idle_rounds + (took_s >= shortest_s),
                        min(took_s, shortest_s),
                    )
                if idle_rounds == MAX_IDLE_ROUNDS:
                    break
                await asyncio.sleep(RETRY_S)
        finally:
            tasks.cancel()
        raise SetupError(
            "The server kept dropping data before it was copied. Give a higher --rate, "
            "and run cairn verify in case it has lost some. Earlier backups are unchanged."
        )

    async def _try_an_instant(self) -> Point:
        point, tails = await patiently(self._capture)
        await self._copy(point.blobs())
        copies = []
        for index, (copy, tail) in enumerate(zip(point.shards, tails, strict=True)):
            manifest = await add_segment(self._files, index, copy.manifest, tail, copy.head)
            self._held |= manifest.blobs()
            self._copied_bytes += sum(map(len, tail))
            copies.append(replace(copy, manifest=manifest))
        # An opened shard is in the clear, so it stays off the disk of an encrypted backup.
        scratch = None if self._store.is_encrypted else self._store.path
        point = replace(point, shards=await rebuild(copies, self._files, scratch, self._tell))
        # The owners' catalogues were read just after the instant. These are the exact ones.
        await self._copy(point.blobs())
        return point

    async def _capture(self) -> tuple[Point, list[list[bytes]]]:
        """An instant, and each shard's records that were still in the log."""
        access, count = self._access, len(self._indexes)
        await self._source.keep_records_in_log()
        kinds = directory.head_key, directory.manifest_key, directory.tenure_key, ensemble_key
        keys = [key_of(index) for key_of in kinds for index in self._indexes]
        taken_ms = clock.now_ms()
        rotations, *stored = await read_keys(access.log, directory.ROTATIONS_KEY, *keys)
        heads, manifests, tenures, ensembles = (stored[n * count :][:count] for n in range(4))
        # After the heads, so that they are from before any handover.
        if (await read_standing(access.log)).phase is Phase.HANDED_OVER:
            raise SetupError("The server has moved. Take backups on the new cluster.")
        if any(ensembles):
            raise Unavailable("The newest records are not in the log yet")
        captured = await asyncio.gather(
            *[
                self._capture_shard(index, parse_head(heads[index]), manifests[index])
                for index in self._indexes
            ]
        )
        settings_file = access.home.settings_file
        point = Point(
            data_format=access.charter.format,
            taken_ms=taken_ms,
            cluster_id=self._branch,
            server_name=access.charter.server_name,
            last_epoch=max(
                (directory.decode(t, type=Tenure).epoch for t in tenures if t), default=0
            ),
            shards=[copy for copy, _ in captured],
            signing_key=self._signing_key,
            rotations=rotations,
            settings=settings_file.read_bytes() if settings_file.exists() else b"",
        )
        return point, [tail for _, tail in captured]

    async def _capture_shard(
        self, index: int, head: Head, stored: bytes | None
    ) -> tuple[ShardCopy, list[bytes]]:
        manifest = directory.decode(stored, type=Manifest) if stored else Manifest()
        tail: list[bytes] = []
        while (after := manifest.trimmed + len(tail)) < head.sequence:
            excerpt: Excerpt = await source.read_log.function(self._source, index, after)
            later = excerpt.manifest
            if later.trimmed <= after:
                tail += excerpt.records[: head.sequence - after]
            elif later.trimmed <= head.sequence and later.snapshot == manifest.snapshot:
                manifest, tail = later, []
            else:
                raise _Overtaken
        return ShardCopy(head, manifest, await self._cluster.call(catalogue_of, index)), tail

    async def _copy(self, names: set[str]) -> None:
        """Copy all that can be, so that the next round has less to do."""

        async def copy_one(name: str) -> None:
            with contextlib.suppress(BlobMissing):
                if not await self._is_already_copied(name):
                    await self._fetch(name)
                self._held.add(name)
            if clock.monotonic_s() > self._told_at_s + TELL_INTERVAL_S:
                self._told_at_s, left = clock.monotonic_s(), len(names - self._held)
                self._tell(f"Copied {format_size(self._copied_bytes)}. {left} blobs to go.")

        await for_each(names - self._held, copy_one)
        if not names <= self._held:
            raise _Overtaken

    async def _is_already_copied(self, name: str) -> bool:
        try:
            data = await self._files.read(name)
        except (BlobMissing, Damaged):
            if may_recur(name) and name in self._needed_earlier:
                # A new file would make that backup look whole, perhaps with the wrong bytes.
                raise _NameReused from None
            return False
        if may_recur(name):
            found = await patiently(lambda: self._access.vault.fingerprints([name]))
            if not found[name]:
                raise BlobMissing(name)
            if found[name] != {fingerprint_of(data)}:
                raise _NameReused
        return True

    async def _fetch(self, name: str) -> None:
        pieces: list[bytes] = []
        while not pieces or len(pieces[-1]) == source.PIECE_BYTES:
            offset = len(pieces) * source.PIECE_BYTES
            pieces.append(await self._read(name, offset, source.PIECE_BYTES))
        await self._files.put(name, b"".join(pieces))
        await self._files.audit(name)
        self._copied_bytes += sum(map(len, pieces))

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
            except Unavailable:
                if await self._is_alive(name):
                    raise
                raise BlobMissing(name) from None

        return await patiently(ask)

    async def _is_alive(self, name: str) -> bool:
        index = shard_of_blob(name)
        (rows,) = await self._access.log.read([single(directory.manifest_key(index))])
        is_archived = name in directory.parse_manifest(rows).blobs()
        return is_archived or await self._cluster.call(is_listed, index, name)

    async def _refresh_view(self) -> None:
        await self._access.catch_up()
        (rows,) = await self._access.log.read([directory.VIEW_SPAN])
        self._cluster.adopt(directory.parse_view(rows))

    async def _pin_snapshots(self) -> None:
        for index in self._indexes:
            await source.pin.function(self._source, index)
