"""Keeping in memory the large filters of the shards that a worker owns or stands by for.

A new event is looked for in every run of its shard's anchors, and may meet any filter. So a new
owner that lacked them would read all of them from the vault while its shard waited.
"""

from collections.abc import Hashable
from contextlib import suppress

import msgspec

from cairn.cluster.commit.replica import Replica
from cairn.cluster.sealed.cache import LARGE_FILTER_BYTES, large_filters
from cairn.cluster.sealed.index import decode_index
from cairn.cluster.sealed.manifest import PARTS, Part
from cairn.cluster.sealed.table import SEALED_TABLES
from cairn.cluster.worker import Worker
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Engine, prefix_end
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.pace import Pace, transfer_cost_s

WARMING_INTERVAL_S = 10.0

_decode_part = msgspec.msgpack.Decoder(Part).decode


class FilterWarmer:
    def __init__(self, worker: Worker, engine: Engine) -> None:
        self._filters = large_filters(engine)
        self._worker = worker
        self._pace = Pace()
        self._unlisted: set[Hashable] = set()
        """Filters that no shard listed at the last look. Their parts may have been too new."""

    async def warm(self) -> None:
        filters, memory = self._filters, self._filters.memory
        wanted = {part.blob: part for each in self._replicas() for part in await _large_parts(each)}
        unlisted = {blob for blob, _ in filters.items() if blob not in wanted}
        for blob in unlisted & self._unlisted:
            filters.pop(blob)
        self._unlisted = unlisted
        for part in wanted.values():
            size = part.size - part.index_offset
            if part.blob not in filters and memory.used_bytes + 2 * size <= memory.limit_bytes:
                await self._pace.take_turn(transfer_cost_s(size))
                with suppress(BlobMissing, Unavailable):  # It may have been merged away.
                    if part.blob not in filters:
                        data = await self._worker.vault.read(part.blob, part.index_offset, size)
                        filters.put(part.blob, decode_index(data))

    def _replicas(self) -> list[Replica]:
        """None under a seal, when the vault may not yet hold what the rows name."""
        view, name = self._worker.cluster.view, self._worker.identity.name
        return [
            controller.replica
            for controller, planned in zip(self._worker.controllers, view.plan, strict=False)
            if name in (planned.owner, planned.standby) and not view.seal
        ]


async def _large_parts(replica: Replica) -> list[Part]:
    parts: list[Part] = []
    for table in SEALED_TABLES:
        if table.is_filtered:
            start = PARTS.prefix + table.prefix
            async for page in replica.pages(start, prefix_end(start)):
                parts += (_decode_part(row) for _, row in page)
    return [part for part in parts if part.size - part.index_offset >= LARGE_FILTER_BYTES]
