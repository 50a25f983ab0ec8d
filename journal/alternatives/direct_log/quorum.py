"""The direct log as workers see it: a `Log` that sends heads and records to a quorum of ledgers.

Each record is one instance of Paxos, and the shard's epoch is the ballot. An owner has one record
in flight, so an entry proves that the one before it was committed. A new owner fences a majority,
takes the entry with the greatest epoch and sequence, and commits it again under its own epoch.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec
from cairn.cluster.connection import pack
from cairn.cluster.direct.ledger import APPEND, Entry, fence, tail
from cairn.cluster.directory import Manifest, Tenure
from cairn.cluster.rpc import Dialer
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.storage.engine import Row
from cairn.storage.errors import Unavailable
from cairn.storage.log import Change, Log, Span
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S

T = TypeVar("T")

_TENURE, _HEAD, _RECORD, _MANIFEST = b"o/", b"h/", b"r/", b"m/"
_decode_votes = msgspec.msgpack.Decoder(list[bool]).decode


def _shard_in(key: bytes) -> int:
    return int(key[2:5])


class QuorumLog:
    def __init__(self, etcd: Log, dialer: Dialer, ledgers: Callable[[], list[str]]) -> None:
        """`ledgers` gives every storage node's address, the nearest first."""
        self._etcd = etcd
        self._dialer = dialer
        self._ledgers = ledgers
        self._claimed: dict[int, int] = {}
        """The epochs that this process has asked for, and not yet recovered."""
        self._tops: dict[int, Entry] = {}
        """The last entry that this process committed."""
        self._trimmed: dict[int, int] = {}

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        key, value = changes[0].put[0] if changes[0].put else (b"", b"")
        if key.startswith(_HEAD):
            return await self._append(list(map(self._entry_of, changes)))
        if key.startswith(_TENURE):
            shard, tenure = _shard_in(key), directory.decode(value, type=Tenure)
            self._claimed.pop(shard, None)
            self._tops.pop(shard, None)
            if tenure.incarnation:
                self._claimed[shard] = tenure.epoch
        outcomes = await self._etcd.commit(changes)
        if key.startswith(_MANIFEST) and outcomes[0]:
            self._trimmed[_shard_in(key)] = directory.decode(value, type=Manifest).trimmed
        return outcomes

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        """Records come first, so that the manifest explains any that were trimmed."""
        found: dict[int, list[Row]] = {}
        for at, span in enumerate(spans):
            if span.start.startswith(_RECORD):
                found[at] = await self._records(span)
            elif span.start.startswith(_HEAD):
                top = self._tops.get(_shard_in(span.start))
                found[at] = [(span.start, top.head)] if top and top.sequence else []
        rest = [span for at, span in enumerate(spans) if at not in found]
        others = iter(await self._etcd.read(rest) if rest else ())
        return [found[at] if at in found else next(others) for at in range(len(spans))]

    def is_crowded(self) -> bool:
        return self._etcd.is_crowded()

    async def close(self) -> None:
        await self._etcd.close()

    def _entry_of(self, change: Change) -> Entry:
        (_, head), (key, record) = change.put
        shard, epoch = _shard_in(key), directory.decode(head, type=directory.Head).epoch
        trimmed = self._trimmed.get(shard, 0)
        return Entry(shard, epoch, directory.sequence_of(key), head, record, trimmed)

    async def _append(self, entries: list[Entry]) -> list[bool]:
        """False means that a ledger knows a later epoch. The entry may still be recovered."""
        body = pack(entries)

        async def connect_and_send(address: str) -> msgspec.Raw:
            return await (await self._dialer.connect(address)).call(APPEND, body)

        def send(address: str) -> Awaitable[msgspec.Raw]:
            known = self._dialer.connections.get(address)
            is_open = known is not None and known.is_open
            return known.call(APPEND, body) if known and is_open else connect_and_send(address)

        votes = map(_decode_votes, await self._majority(send))
        outcomes = list(map(all, zip(*votes, strict=True)))
        for entry, is_committed in zip(entries, outcomes, strict=True):
            if is_committed:
                self._tops[entry.shard] = entry
        return outcomes

    async def _recover(self, shard: int, epoch: int) -> None:
        (tenures,) = await self._etcd.read([Span(key := directory.tenure_key(shard), key + b"\0")])
        if tenures and directory.decode(tenures[0][1], type=Tenure).epoch == epoch:
            tops = await self._majority(lambda at: self._dialer.call(at, fence, shard, epoch))
            if None not in tops:
                top = max(filter(None, tops), key=Entry.rank)
                await self._append([replace(top, epoch=epoch, head=top.head or b"\0")])
        if self._claimed.get(shard) == epoch:
            del self._claimed[shard]

    async def _records(self, span: Span) -> list[Row]:
        shard, first = _shard_in(span.start), directory.sequence_of(span.start)
        if shard in self._claimed:
            await self._recover(shard, self._claimed[shard])
        own = self._tops.get(shard)
        if own is not None and first > own.sequence:
            return []

        def ask(address: str) -> Awaitable[tuple[Entry, list[Entry]]]:
            return self._dialer.call(address, tail, shard, first, span.limit + 1)

        # The nearest ledger is enough for entries that its next one, of the same epoch, proves.
        held = {entry.sequence: entry for entry in (await ask(self._ledgers()[0]))[1]}
        if own is not None:
            held[own.sequence], held[own.sequence + 1] = own, own
        last = first - 1
        while last + 1 in held and last + 2 in held and last - first + 1 < span.limit:
            if held[last + 1].epoch != held[last + 2].epoch:
                break
            last += 1
        wanted = min(first + span.limit - 1, own.sequence) if own else first
        if last < wanted:
            held, last = await self._agreed(ask, own)
        rows: list[Row] = []
        while (at := first + len(rows)) <= last and at in held and len(rows) < span.limit:
            rows.append((directory.record_key(shard, at), held[at].record))
        return rows

    async def _agreed(
        self, ask: Callable[[str], Awaitable[tuple[Entry, list[Entry]]]], own: Entry | None
    ) -> tuple[dict[int, Entry], int]:
        """The entries that a majority holds, and the last that is known to be committed."""
        answers = await self._majority(ask)
        entries = sorted((entry for _, held in answers for entry in held), key=Entry.rank)
        ranks = {top.rank() for top, _ in answers}
        last = own.sequence if own else max(ranks)[1] - (len(ranks) > 1)
        return {entry.sequence: entry for entry in entries}, last

    async def _majority(self, ask: Callable[[str], Awaitable[T]]) -> list[T]:
        """The first answers that make one. The other calls run on."""
        addresses = self._ledgers()
        needed, failures = len(addresses) // 2 + 1, 0
        answers: list[T] = []
        settled = asyncio.Event()

        def note(call: asyncio.Future[T]) -> None:
            nonlocal failures
            if call.cancelled() or call.exception() is not None:
                failures += 1
            else:
                answers.append(call.result())
            if len(answers) >= needed or failures > len(addresses) - needed:
                settled.set()

        for address in addresses:
            asyncio.ensure_future(ask(address)).add_done_callback(note)
        timer = asyncio.get_running_loop().call_later(ANSWER_TIMEOUT_S, settled.set)
        await settled.wait()
        timer.cancel()
        if len(answers) < needed:
            raise Unavailable("No majority of ledgers answered")
        return list(answers)
