"""Stored replies, which make a retried command happen once."""

import struct
from typing import Any

from msgspec import Raw

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.late_calls import in_order
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import RANDOM_ID_BYTES, Operation, job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.net.rpc.connection import pack
from cairn.runtime.clock import monotonic_s

STEADY_FROM_LEVEL = 8
_READING = struct.Struct(">QQ")
"""When a value was written, by its owner's steady clock. Before that level, by the time of day."""
GENERATION_S = 120.0
"""Twice the longest that a caller retries. A reply is kept for one to two generations."""

REPLIES = Table(2, "replies", Retention(Keep.EXPIRES, "Two to four minutes.", (WORKING,)))
_CURRENT = b"generation"
"""A byte that names the generation, and then its age in seconds. Each owner adds the time that it
has seen pass, since clocks on different machines may disagree. A row with no age is new."""


class _Generations:
    def __init__(self, shard: Shard) -> None:
        row = REPLIES.get(shard, _CURRENT) or b"\0"
        self.current = row[:1]
        self.began = monotonic_s() - int.from_bytes(row[1:])
        self._shard = shard

    def note_write(self, digest: bytes) -> None:
        """Kept like a reply. A digest is shorter than a call's ID."""
        host = self._shard.host
        if level_of(self._shard) >= STEADY_FROM_LEVEL:
            date = _READING.pack(*host.steady_clocks.read())
        else:
            date = host.latest_ms()[1].to_bytes(8)
        REPLIES.put(self._shard, self.current + digest, date)

    def is_written_within(self, digest: bytes, seconds: float) -> bool:
        """It is, unless it is known to be older."""
        dates = (REPLIES.get(self._shard, each + digest) for each in (b"\0", b"\1"))
        return seconds > GENERATION_S or any(self._least_age_s(d) <= seconds for d in dates if d)

    def _least_age_s(self, date: bytes) -> float:
        if len(date) == _READING.size:
            return self._shard.host.steady_clocks.least_age_s(_READING.unpack(date))
        return (self._shard.host.latest_ms()[0] - int.from_bytes(date) - 1) / 1000


def run_once(
    shard: Shard, call_id: bytes, operation: Operation[Any, Any], args: tuple[Any, ...]
) -> Raw:
    call_id, origin = call_id[:RANDOM_ID_BYTES], call_id[RANDOM_ID_BYTES:]
    with shard.lock(call_id):
        if operation.is_once and (stored := _stored_reply(shard, call_id)) is not None:
            shard.await_effects()
            return Raw(stored)
        with in_order(shard, operation, args, origin, shard.local(_Generations)):
            shard.call.check_caller()
            writes_before = shard.store.write_count
            reply = pack(operation.function(shard, *args))
            has_written = shard.store.write_count != writes_before
        if operation.is_once and has_written:
            REPLIES.put(shard, shard.local(_Generations).current + call_id, bytes(reply))
        return reply


def _stored_reply(shard: Shard, call_id: bytes) -> bytes | None:
    return REPLIES.get(shard, b"\0" + call_id) or REPLIES.get(shard, b"\1" + call_id)


@job(GENERATION_S / 8, queue=REPLIES)
def expire_replies(shard: Shard) -> None:
    generations = shard.local(_Generations)
    if (age_s := int(monotonic_s() - generations.began)) < GENERATION_S:
        if age_s and REPLIES.scan(shard, b"\0", b"\2", 1):
            REPLIES.put(shard, _CURRENT, generations.current + age_s.to_bytes(4))
        return
    older = bytes([1 - generations.current[0]])
    for key, _ in REPLIES.under(shard, older):
        REPLIES.delete(shard, key)
        shard.pause()
    if REPLIES.scan(shard, generations.current, generations.current + b"\xff" * 32, 1):
        generations.current = older
        REPLIES.put(shard, _CURRENT, older)
    elif REPLIES.get(shard, _CURRENT):  # Empty the table, so that this job sleeps.
        generations.current = b"\0"
        REPLIES.delete(shard, _CURRENT)
    generations.began = monotonic_s()
