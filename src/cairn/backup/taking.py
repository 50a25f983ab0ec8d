"""Backing up a running server.

Every shard commits to one log, so the heads of a single read are the whole server at one instant.
The server goes on replacing its blobs, and may delete one before it has been copied. Then a later
instant is chosen. Each round copies only what is new since the last, so rounds get shorter.
"""

import asyncio
import contextlib
import math
import shutil
from collections.abc import AsyncIterator
from dataclasses import dataclass

from msgspec.structs import replace

from cairn.backup.copying import Copier, NameReused, Overtaken
from cairn.backup.points import Point, ShardCopy
from cairn.backup.presence import Presence
from cairn.backup.shards import RETRY_S, Tell, add_segment, patiently, rebuild
from cairn.backup.store import Store
from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import Head, Manifest, Tenure, ensemble_key
from cairn.cluster.levels import parse_level
from cairn.cluster.shard.blobs import catalogue_of, folder_of
from cairn.move import pairing, source
from cairn.move.cutover import Phase
from cairn.move.inspection import Excerpt
from cairn.move.state import parse_head, read_standing
from cairn.protocol.errors import MatrixError
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import read_keys, single

MAX_ROUNDS, MAX_IDLE_ROUNDS = 100, 5
"""A round is idle if it is long, and no shorter than the shortest before it."""
LONG_ROUND_S = 10.0
VIEW_INTERVAL_S, PIN_INTERVAL_S = 0.5, 10.0
ANOTHER_HISTORY = "The earlier backups may be of another history. Copying everything afresh."


@dataclass(frozen=True, slots=True)
class Outcome:
    point: Point
    copied_bytes: int
    rounds: int


async def take_backup(
    access: Access, store: Store, bytes_per_s: int, keep: int, tell: Tell
) -> Outcome:
    async with backing_up(access, store) as origin:

        async def attempt(is_new: bool) -> Outcome:
            branch = store.latest_branch(access.charter.cluster_id, is_new=is_new)
            copier = Copier(origin, store, branch, bytes_per_s, tell)
            for earlier in store.sound_points()[-1:]:  # With a node down, the vault cannot say so.
                copier.lost.update(earlier.lost if earlier.cluster_id == branch else ())
            return await _Backup(origin, store, copier, tell).run()

        await drop_leftovers(origin, store)
        try:
            outcome = await attempt(is_new=False)
        except NameReused:
            tell(ANOTHER_HISTORY)
            outcome = await attempt(is_new=True)
        store.require_in_place()
        _require_present(store, outcome.point)
        store.add(outcome.point)
        store.require_in_place()
        store.prune(keep, outcome.point)
    return outcome


def _require_present(store: Store, point: Point) -> None:
    needed = {f"blobs/{point.cluster_id}/{name}" for name in point.saved_blobs()}
    folders = {path.rpartition("/")[0] for path in needed}
    if gone := Presence(store.root).missing(list(folders), needed):
        raise SetupError(
            f"{store.path / min(gone)} was deleted while the backup ran. Run it again."
        )


async def drop_leftovers(origin: source.Source, store: Store) -> None:
    """Delete what unfinished runs copied and the server has dropped since. It may fill the disk."""
    access, leftovers = origin.access, dict[str, set[str]]()
    own = store.latest_branch(access.charter.cluster_id)
    for branch, name in await asyncio.to_thread(store.unneeded_blobs):
        if branch == own:
            leftovers.setdefault(name.partition("/")[0], set()).add(name)
        else:
            await asyncio.to_thread(store.delete_blob, branch, name)

    async def sweep(index: int) -> None:
        with contextlib.suppress(Unavailable, MatrixError):  # What it needs is then unknown.
            if names := leftovers.get(folder_of(index)):
                listed = await origin.cluster.call(catalogue_of, index)
                (rows,) = await access.log.read([single(directory.manifest_key(index))])
                for name in names.difference(listed, directory.parse_manifest(rows).blobs()):
                    await asyncio.to_thread(store.delete_blob, own, name)

    await asyncio.gather(*map(sweep, range(origin.cluster.shard_count)))


@contextlib.asynccontextmanager
async def backing_up(access: Access, store: Store) -> AsyncIterator[source.Source]:
    """Hold the directory, and keep up with the cluster's nodes and owners."""
    await patiently(access.catch_up)
    await patiently(lambda: pairing.adopt_terms(access))
    signing_key = _read_signing_key(access)
    if store.path.is_relative_to(access.home.path):
        raise SetupError("A backup must be outside the cluster's directory, on another disk.")
    cluster, tasks = Cluster("", access.charter.shard_count, access.dialer), Tasks()

    async def refresh_view() -> None:
        await access.catch_up()
        (rows,) = await access.log.read([directory.VIEW_SPAN])
        cluster.adopt(directory.parse_view(rows))

    with store.writing(access.charter.server_name, signing_key):
        for left in store.path.glob(".scratch-*"):
            shutil.rmtree(left)
        tasks.repeat(refresh_view, VIEW_INTERVAL_S)
        try:
            yield source.Source(access, cluster)
        finally:
            tasks.cancel()


def describe_server(
    access: Access,
    branch: str,
    taken_ms: int,
    shards: list[ShardCopy],
    last_epoch: int,
    rotations: bytes | None,
    level: int,
) -> Point:
    """`level` must have been read no earlier than the shards' heads."""
    return Point(
        data_format=level,
        taken_ms=taken_ms,
        cluster_id=branch,
        server_name=access.charter.server_name,
        last_epoch=last_epoch,
        shards=shards,
        signing_key=_read_signing_key(access),
        rotations=rotations,
        settings=read_settings(access),
    )


def read_settings(access: Access) -> bytes:
    try:
        return access.home.settings_file.read_bytes()
    except FileNotFoundError:
        return b""


def _read_signing_key(access: Access) -> bytes:
    try:
        return access.home.read_key()
    except FileNotFoundError:
        raise SetupError("This cluster holds no server: it is a standby, or has moved.") from None


class _Backup:
    def __init__(self, origin: source.Source, store: Store, copier: Copier, tell: Tell) -> None:
        self._source = origin
        self._access = origin.access
        self._cluster = origin.cluster
        self._store = store
        self._copier = copier
        self._files = copier.files
        self._tell = tell
        self._indexes = range(origin.cluster.shard_count)

    async def run(self) -> Outcome:
        tasks = Tasks()
        tasks.repeat(self._pin_snapshots, PIN_INTERVAL_S)
        shortest_s, idle_rounds = math.inf, 0
        try:
            for rounds in range(1, MAX_ROUNDS + 1):
                began_s = clock.monotonic_s()
                with contextlib.suppress(Overtaken):
                    return Outcome(await self._try_an_instant(), self._copier.copied_bytes, rounds)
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
        await self._copier.copy(point.blobs())
        copies = []
        for index, (copy, tail) in enumerate(zip(point.shards, tails, strict=True)):
            manifest = await add_segment(self._files, index, copy.manifest, tail, copy.head)
            self._copier.hold(manifest.blobs())
            self._copier.copied_bytes += sum(map(len, tail))
            copies.append(replace(copy, manifest=manifest))
        # An opened shard is in the clear, so it stays off the disk of an encrypted backup.
        scratch = None if self._store.is_encrypted else self._store.path
        point = replace(point, shards=await rebuild(copies, self._files, scratch, self._tell))
        # The owners' catalogues were read just after the instant. These are the exact ones.
        await self._copier.copy(point.blobs())
        try:
            return replace(point, lost=sorted(self._copier.lost & point.blobs()))
        except Unavailable as refusal:
            raise SetupError(f"No backup was taken, as {refusal}.") from None

    async def _capture(self) -> tuple[Point, list[list[bytes]]]:
        """An instant, and each shard's records that were still in the log."""
        access, count = self._access, len(self._indexes)
        await self._source.keep_records_in_log()
        kinds = directory.head_key, directory.manifest_key, directory.tenure_key, ensemble_key
        keys = [key_of(index) for key_of in kinds for index in self._indexes]
        taken_ms = clock.now_ms()
        keys = [directory.LEVEL_KEY, directory.ROTATIONS_KEY, *keys]
        stamp, rotations, *stored = await read_keys(access.log, *keys)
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
        epoch = max((directory.decode(t, type=Tenure).epoch for t in tenures if t), default=0)
        shards = [copy for copy, _ in captured]
        point = describe_server(
            access, self._copier.branch, taken_ms, shards, epoch, rotations, parse_level(stamp)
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
                raise Overtaken
        return ShardCopy(head, manifest, await self._cluster.call(catalogue_of, index)), tail

    async def _pin_snapshots(self) -> None:
        for index in self._indexes:
            await source.pin.function(self._source, index)
