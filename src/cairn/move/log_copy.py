"""One shard's keys in the new cluster's log, kept in step with the old cluster's.

Records keep their numbers and manifests their contents, so that what results is an ordinary shard,
which the ordinary restore path reads. Every write is guarded by the seal that activation lifts.
"""

import asyncio
import contextlib

from cairn.cluster import directory
from cairn.cluster.directory import Head, Manifest
from cairn.move.inspection import Excerpt
from cairn.move.state import ARRIVING, parse_head
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import (
    MAX_COMMIT_BYTES,
    MAX_COMMIT_OPERATIONS,
    Change,
    Log,
    read_keys,
)
from cairn.storage.logs.limits import measure_commit


class GroupCommit:
    """Changes of different shards that arrive during one commit share the next."""

    def __init__(self, log: Log) -> None:
        self.log = log
        self._waiting: dict[asyncio.Future[bool], Change] = {}
        self._committing = asyncio.Lock()

    async def commit(self, change: Change) -> bool:
        """False if it did not apply, or that is not known."""
        self._waiting[outcome := asyncio.get_running_loop().create_future()] = change
        try:
            async with self._committing:
                while not outcome.done():
                    await self._commit_some()
            return bool(outcome.result())
        finally:
            self._waiting.pop(outcome, None)

    async def _commit_some(self) -> None:
        group: dict[asyncio.Future[bool], Change] = {}
        size = operations = 0
        for outcome, change in list(self._waiting.items()):
            size += measure_commit([change])
            operations += len(change.expect) + len(change.put) + len(change.delete)
            if group and (size > MAX_COMMIT_BYTES // 2 or operations > MAX_COMMIT_OPERATIONS):
                break
            group[outcome] = self._waiting.pop(outcome)
        applied = [False] * len(group)
        try:
            with contextlib.suppress(Unavailable):
                applied = await self.log.commit(list(group.values()))
        finally:
            for outcome, has_applied in zip(group, applied, strict=True):
                outcome.set_result(has_applied)


class LogCopy:
    def __init__(self, index: int, group: GroupCommit) -> None:
        self.head = Head()
        self.manifest = Manifest()
        self._index = index
        self._group = group
        self._log = group.log
        self._keys = directory.head_key(index), directory.manifest_key(index)
        self._stored: list[bytes | None] = [None, None]
        self._writing = asyncio.Lock()

    async def load(self) -> None:
        async with self._writing:
            await self._load()

    async def append(self, after: int, excerpt: Excerpt) -> None:
        last = after + len(excerpt.records)
        head = excerpt.head if last == excerpt.head.sequence else Head(sequence=last)
        records = [
            (directory.record_key(self._index, sequence), record)
            for sequence, record in enumerate(excerpt.records, after + 1)
        ]
        async with self._writing:
            if after == self.head.sequence and head != self.head and not self._log.is_crowded():
                await self._commit([(self._keys[0], directory.encode(head)), *records], [])

    def is_older_than(self, manifest: Manifest) -> bool:
        mine = self.manifest
        return (
            manifest != mine
            and manifest.trimmed >= mine.trimmed
            and manifest.snapshot_sequence >= mine.snapshot_sequence
        )

    async def adopt(self, manifest: Manifest) -> None:
        """Call only once every blob of the manifest is in this cluster's vault."""
        async with self._writing:
            if not self.is_older_than(manifest):
                return
            rows = [(self._keys[1], directory.encode(manifest))]
            if manifest.trimmed > self.head.sequence:
                rows.append((self._keys[0], directory.encode(Head(sequence=manifest.trimmed))))
            first, end = (directory.record_key(self._index, n) for n in (0, manifest.trimmed + 1))
            await self._commit(rows, [(first, end)])

    async def clear(self) -> None:
        rows = list(zip(self._keys, map(directory.encode, (Head(), Manifest())), strict=True))
        records = directory.records_after(self._index, 0, 0)
        async with self._writing:
            if (self.head, self.manifest) != (Head(), Manifest()):
                await self._commit(rows, [(records.start, records.end)])

    async def _commit(self, rows: list[Row], deleted: list[tuple[bytes, bytes]]) -> None:
        guards = [*zip(self._keys, self._stored, strict=True), (directory.SEAL_KEY, ARRIVING)]
        change = Change(guards, rows, deleted)
        has_applied = await self._group.commit(change)
        if not (has_applied or await directory.commit_for_certain(self._log, change)):
            await self._load()
            raise Unavailable("Another worker has been copying the shard")
        written = dict(rows)
        self._note([written.get(key, old) for key, old in guards[:2]])

    async def _load(self) -> None:
        self._note(await read_keys(self._log, *self._keys))

    def _note(self, stored: list[bytes | None]) -> None:
        head, manifest = stored
        self.head = parse_head(head)
        if manifest != self._stored[1]:
            self.manifest = directory.decode(manifest, type=Manifest) if manifest else Manifest()
        self._stored = stored
