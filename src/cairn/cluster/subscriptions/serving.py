"""The calls that a worker answers for its followers, with no operation on any shard."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec import Raw

from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.audience import current_beat, end_lease, grant_lease
from cairn.cluster.subscriptions.hints import HINTS, HintInbox, Parcel
from cairn.net.rpc.connection import NOTHING, Connection, Handler, pack
from cairn.runtime.batcher import gatherer
from cairn.runtime.clock import elapsed_s

RENEW, FLUSH, GIVE_BACK = "renew", "flush", "give back"
FRONT_LEASE_S = 1.5

_decode_parcels = msgspec.msgpack.Decoder(list[Parcel]).decode


def subscription_handlers(
    lease_end: Callable[[], float], shard_at: Callable[[int], Shard | None]
) -> dict[str, Handler]:
    """`lease_end` is the worker's own, which no front's outlasts."""

    def renew(front: Connection, number: int, body: Raw) -> None:
        seconds = max(0.0, min(FRONT_LEASE_S, lease_end() - elapsed_s()))
        grant_lease(front, seconds)
        front.reply(number, pack((seconds, gatherer(asyncio.get_running_loop()).beat_s())))

    def flush(front: Connection, number: int, body: Raw) -> None:
        current_beat().queue_all()
        renew(front, number, body)

    def give_back(front: Connection, number: int, body: Raw) -> None:
        end_lease(front)
        front.reply(number, NOTHING)

    def take_hints(sender: Connection, number: int, body: Raw) -> None:
        for index, name, items in _decode_parcels(body):
            if (shard := shard_at(index)) is not None:
                shard.local(HintInbox).add(name, items)

    return {RENEW: renew, FLUSH: flush, GIVE_BACK: give_back, HINTS: take_hints}
