"""Making sure that a learner was sent no damaged record, before it gets a vote.

Audits leave records out, as they can be large. A learner has the leader's database, so damage to
one of the leader's records would have a majority. Records have checksums and consecutive numbers,
so the leader reads only its own, and asks the others about a page that looks wrong.
"""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from cairn.cluster import directory
from cairn.cluster.commit.records import decode_record
from cairn.cluster.deployment.live_credentials import LiveCredentials
from cairn.cluster.directory import HEAD_SPAN, RECORD_SPAN, Head
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Span
from cairn.storage.logs.corroboration import NOW
from cairn.storage.logs.etcd_requests import rows_of

RECORDS_PER_PAGE = 128


class RecordCheck:
    def __init__(
        self,
        address: str,
        own: Control,
        credentials: LiveCredentials,
        on_damage: Callable[[str], None],
    ) -> None:
        self._address = address
        self._own = own
        self._credentials = credentials
        self._on_damage = on_damage
        self._per_page = RECORDS_PER_PAGE

    async def require_sound(self) -> None:
        start = RECORD_SPAN.start
        while True:
            # Shrunk first, as the read may fail for the size of its records.
            page = Span(start, RECORD_SPAN.end, self._per_page)
            self._per_page = max(1, page.limit // 4)
            reply = await self._own.read_spans([page, HEAD_SPAN], NOW)
            self._per_page = min(4 * page.limit, RECORDS_PER_PAGE)
            records, heads = rows_of(reply.responses)
            is_last = len(records) < page.limit
            if not await asyncio.to_thread(looks_sound, records, heads, is_last):
                await self._require_confirmed(page, reply.header.revision, records)
            if is_last:
                return
            start = max(start, records[-1][0]) + b"\0"

    async def _require_confirmed(self, page: Span, revision: int, records: list[Row]) -> None:
        """A page that another voter has too is no fault of this disk, however it looks."""
        others = set(await self._own.voters()) - {self._address, ""}
        copies = await asyncio.gather(*[self._copy_at(each, page, revision) for each in others])
        if not others or records in copies:
            return
        reason = "a record in its copy of the log is damaged, so its disk may be failing"
        if any(copy is not None for copy in copies):
            self._on_damage(reason)
        raise Unavailable(reason)

    async def _copy_at(self, address: str, page: Span, revision: int) -> list[Row] | None:
        control = Control(address, self._credentials)
        try:
            with contextlib.suppress(Unavailable):
                return rows_of((await control.read_spans([page], revision)).responses)[0]
            return None
        finally:
            await control.close()


def looks_sound(records: Sequence[Row], heads: Sequence[Row], is_last: bool) -> bool:
    """Each record matches its checksum, and a shard's run on in order up to its head."""
    try:
        ends = {directory.shard_in(k): directory.decode(v, type=Head).sequence for k, v in heads}
        for number, (key, value) in enumerate(records, 1):
            decode_record(value)
            shard, sequence = directory.shard_in(key), directory.sequence_of(key)
            if key != directory.record_key(shard, sequence) or sequence > ends.get(shard, -1):
                return False
            expected = directory.record_key(shard, sequence + 1)
            following = records[number][0] if number < len(records) else None
            if following is not None and following <= key:
                return False
            if sequence < ends[shard] and following != expected and (following or is_last):
                return False
    except ValueError:
        return False
    return True
