"""Stored replies, which make a retried command happen once."""

import time
from typing import Any

from msgspec import Raw

from cairn.cluster.shard.operations import Operation, job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.net.rpc.connection import pack

GENERATION_S = 120.0
"""Twice the longest that a caller retries. A reply is kept for one to two generations."""

REPLIES = Table(2, "replies", Retention(Keep.EXPIRES, "Two to four minutes."))
_CURRENT = b"generation"


class _Generations:
    def __init__(self, shard: Shard) -> None:
        self.current = REPLIES.get(shard, _CURRENT) or b"\0"
        self.began = time.monotonic()


def run_once(
    shard: Shard, call_id: bytes, operation: Operation[Any, Any], args: tuple[Any, ...]
) -> Raw:
    with shard.lock(call_id):
        stored = REPLIES.get(shard, b"\0" + call_id) or REPLIES.get(shard, b"\1" + call_id)
        if stored is not None:
            shard.await_effects()
            return Raw(stored)
        writes_before = shard.store.write_count
        reply = pack(operation.function(shard, *args))
        if shard.store.write_count != writes_before:
            REPLIES.put(shard, shard.local(_Generations).current + call_id, bytes(reply))
        return reply


@job(GENERATION_S / 4)
def expire_replies(shard: Shard) -> None:
    generations = shard.local(_Generations)
    if time.monotonic() < generations.began + GENERATION_S:
        return
    older = bytes([1 - generations.current[0]])
    for key, _ in REPLIES.under(shard, older):
        REPLIES.delete(shard, key)
        shard.pause()
    if REPLIES.scan(shard, generations.current, generations.current + b"\xff" * 32, 1):
        REPLIES.put(shard, _CURRENT, older)
        generations.current = older
    generations.began = time.monotonic()
