"""Sending transactions. For each bridge, one front sends one at a time."""

import asyncio
import logging
from collections import defaultdict
from contextlib import suppress
from typing import Any

import msgspec
from msgspec import Raw

from cairn.accounts.bridges import Bridge
from cairn.cluster.front import Front, standing
from cairn.federation.errors import Unreachable
from cairn.protocol.errors import MatrixError
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.services.bridges.front.asking import ask
from cairn.services.bridges.front.registry import Bridges
from cairn.services.bridges.shard.queue import (
    STIRRED,
    TIMEOUT_S,
    Kind,
    Transaction,
    next_transaction,
    stop_sending,
)

logger = logging.getLogger(__name__)

RETRY = Backoff(0.25, 8.0)
_KEYS = "org.matrix.msc3202"


@standing
class Senders:
    """Not `Duties`, which would cancel a request that the bridge is in the middle of."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._bridges = front.service(Bridges)
        self._stirred: dict[str, asyncio.Event] = {}
        """For each bridge that this front is sending to."""
        self._seen: set[str] = set()
        """A new front calls `stop_sending` for each, as one of its name may have been sending."""
        self._must_review = asyncio.Event()
        self._feed = front.feeds.open(STIRRED, lambda key, *_: self._stir(key), self._stir)
        front.cluster.on_view.append(self._on_view)
        self._bridges.on_change.append(self._must_review.set)
        self._must_review.set()
        front.tasks.repeat(self._review, 0.0)

    def _on_view(self) -> None:
        if self._bridges.known.listeners:
            self._must_review.set()

    def _stir(self, bridge_id: str) -> None:
        if bridge_id in self._stirred:
            self._stirred[bridge_id].set()

    async def _review(self) -> None:
        await self._must_review.wait()
        self._must_review.clear()
        for bridge_id in {*self._stirred, *self._bridges.known.by_id}:
            is_ours = self._ours(bridge_id) is not None
            if bridge_id in self._stirred and not is_ours:
                self._stir(bridge_id)
            elif bridge_id not in self._stirred and (is_ours or bridge_id not in self._seen):
                self._seen.add(bridge_id)
                self._stirred[bridge_id] = asyncio.Event()
                self._front.tasks.spawn(self._serve(bridge_id))

    def _ours(self, bridge_id: str) -> Bridge | None:
        bridge = self._bridges.known.by_id.get(bridge_id)
        is_in_charge = self._front.is_in_charge(self._front.cluster.shard_of(bridge_id))
        return bridge if bridge and bridge.url and is_in_charge else None

    async def _serve(self, bridge_id: str) -> None:
        front, stirred = self._front, self._stirred[bridge_id]
        taken_id, failure, failures = 0, "", 0
        try:
            while self._ours(bridge_id):
                try:
                    await self._feed.follow([bridge_id])
                    stirred.clear()
                    step = await front.cluster.call(
                        next_transaction, bridge_id, front.name, taken_id, failure
                    )
                except (Unavailable, MatrixError) as error:
                    logger.info("Sending to the bridge %s is delayed: %s", bridge_id, error)
                    step = RETRY.first_s
                if step is None:
                    if self._ours(bridge_id):
                        await stirred.wait()
                elif not isinstance(step, Transaction):
                    await asyncio.sleep(step)
                elif bridge := self._bridges.known.by_id.get(bridge_id):
                    if failure := await _send(front, bridge, step):
                        if not failures:
                            logger.warning("The bridge %s takes nothing: %s", bridge_id, failure)
                        await RETRY.wait(failures := failures + 1)
                    else:
                        taken_id, failures = step.id, 0
            with suppress(Unavailable, MatrixError):
                await front.cluster.call(stop_sending, bridge_id, front.name, taken_id)
        finally:
            del self._stirred[bridge_id]
            self._feed.drop(bridge_id)
            asyncio.get_running_loop().call_later(RETRY.first_s, self._must_review.set)


async def _send(front: Front, bridge: Bridge, transaction: Transaction) -> str:
    """Gives the reason if the bridge has not taken it."""
    path, body = ["transactions", str(transaction.id)], _body(bridge, transaction)
    try:
        status = (await ask(front, bridge, "PUT", path, TIMEOUT_S, body)).status
    except Unreachable as error:
        return error.message
    return "" if status // 100 == 2 else f"It answered {status}"


def _body(bridge: Bridge, transaction: Transaction) -> bytes:
    items = defaultdict[Kind, list[Raw]](list)
    for item in transaction.items:
        items[item.kind].append(Raw(item.json))
    body: dict[str, Any] = {"events": items[Kind.EVENT]}
    for name in bridge.registration.ephemeral_fields:
        body[name] = list(map(Raw, transaction.passing))
    if items[Kind.TO_DEVICE]:
        body["de.sorunome.msc2409.to_device"] = items[Kind.TO_DEVICE]
    if items[Kind.DEVICE_CHANGE]:
        changed = {msgspec.json.decode(each) for each in items[Kind.DEVICE_CHANGE]}
        body[f"{_KEYS}.device_lists"] = {"changed": sorted(changed), "left": []}
    for user_id, device_id, counts, fallbacks in map(msgspec.json.decode, items[Kind.KEY_COUNTS]):
        for name, value in (
            ("device_one_time_keys_count", counts),
            ("device_one_time_key_counts", counts),  # An earlier draft's name, still in use.
            ("device_unused_fallback_key_types", fallbacks),
        ):
            body.setdefault(f"{_KEYS}.{name}", {}).setdefault(user_id, {})[device_id] = value
    return msgspec.json.encode(body)
