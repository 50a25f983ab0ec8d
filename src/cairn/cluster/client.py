"""Calling an operation on whichever worker owns its shard."""

import asyncio
import logging
import math
import os
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import Concatenate, ParamSpec, TypeVar

from msgspec import Raw, Struct, msgpack
from xxhash import xxh3_64_digest

from cairn.cluster.admission_queue import HELD, READS, Stage, Ticket
from cairn.cluster.directory import View
from cairn.cluster.heard_tags import HeardTags
from cairn.cluster.shard import position_tags
from cairn.cluster.shard.eras import LOST_ERA
from cairn.cluster.shard.late_calls import MOMENT, OTHER_TENURE, read_clock
from cairn.cluster.shard.operations import (
    OPERATIONS,
    RANDOM_ID_BYTES,
    SENDER_BYTES,
    Operation,
    shard_of,
)
from cairn.cluster.shard.position_tags import NEW_TAG, ROLLED_BACK, Tag, decode_tag
from cairn.net.rpc.connection import LONGEST_CALL_S, Connection, pack
from cairn.net.rpc.peers import Dialer
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import (
    Abandoned,
    abandoned_if,
    begun_request,
    guarded_sender,
    see_through,
    stop_if_abandoned,
    unwritten_request,
    upstream,
    withdrawable_step,
)
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import elapsed_s, monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance

logger = logging.getLogger(__name__)

P = ParamSpec("P")
R = TypeVar("R")
Sender = Callable[[int, str, Raw], Awaitable[Raw]]

CALL_PATIENCE_S = 50.0
"""Peers wait 60 s for a held request, but back off for long after a refused one."""
RETRY = Backoff(0.02, 0.1)
MOST_HELD_BYTES = 32 << 10
"""A larger call has had its turn at the front, as a large body or as a chunk of a file."""
NEW_OWNER = "new owner"
VIEW_LAG_S = 1.0
"""For this long, a worker's word that its shard has gone to another outweighs the view."""


class Moved(Unavailable):
    """The server is now on another cluster, so there is no point in trying again here."""


class Envelope(Struct, array_like=True, omit_defaults=True, gc=False):
    """A call as it is sent."""

    shard: int
    call_id: bytes
    arguments: Raw
    ticket: Ticket = Ticket()


decode_call = msgpack.Decoder(Envelope).decode


def _new_call_id() -> bytes:
    call_id, sender = os.urandom(RANDOM_ID_BYTES), guarded_sender()
    if sender is None:
        return call_id
    return call_id + xxh3_64_digest(sender.encode() or call_id) + upstream()


def _ticket_before_writing(request: abandoned_if, subject: object) -> Ticket:
    """Only members' requests get one, as a server that is refused backs off for minutes."""
    if not (member := request.sender()).startswith("@"):
        return Ticket()
    stage = Stage.WHOLE if request.has_had_turn else Stage.OPENING
    waited_s = int(request.queued_s + elapsed_s() - request.began_s)
    return Ticket(subject if isinstance(subject, str) else member, stage, waited_s)


def _as_follow_up(body: Raw) -> Raw:
    """A refusal would say that nothing was written, so a write that may have run only waits."""
    if not (call := decode_call(body)).ticket.party:
        return body
    call.ticket = Ticket(call.ticket.party, Stage.FOLLOW_UP)
    return pack(call)


def as_relayed(body: Raw) -> Raw:
    """Another cluster's call, naming the connection by which it came here."""
    call = decode_call(body)
    if len(call.call_id) in (0, RANDOM_ID_BYTES, RANDOM_ID_BYTES + MOMENT.size):
        return body
    call.call_id = call.call_id[: RANDOM_ID_BYTES + SENDER_BYTES] + upstream()
    return pack(call)


class Cluster:
    def __init__(self, node: str, shard_count: int, dialer: Dialer) -> None:
        self.node = node
        self.shard_count = shard_count
        self.dialer = dialer
        self.view = View()
        self.heard_at = 0.0
        """When the view was last renewed."""
        self.on_view: list[Callable[[], None]] = []
        self.demand: Callable[[], list[int]] = list
        """A front's recent requests in each lane of the budget, once it has paced any."""
        self.is_shut_in: Callable[[], bool] = bool
        """Whether a front finds that it reaches no other server."""
        self.tags = tuple(map(self._no_tags, range(shard_count)))
        """By shard. The tuple is replaced when a shard turns out to have been rolled back."""
        self._successor: Sender | None = None
        self._addresses = [""] * shard_count
        self._handed_over: dict[int, tuple[str, str, float]] = {}
        """By shard: who said that it has gone, to whom, and until when that is believed."""
        self._failed_at = -math.inf
        # A front makes short-lived clusters on its dialer, whose views go stale.
        if NEW_TAG not in dialer.handlers:
            dialer.detour_to = self._detour_to
            dialer.handlers |= {NEW_TAG: self._on_tag, ROLLED_BACK: self._on_rollback}
            dialer.handlers[NEW_OWNER] = self._on_new_owner

    def adopt(self, view: View) -> None:
        self._hang_up(self.view.workers.keys() - view.workers.keys())
        self.view, self.heard_at = view, monotonic_s()
        for index, seat in enumerate(view.plan):
            self._addresses[index] = self.address_of(seat.owner)
        self._follow_handovers()
        for callback in self.on_view:
            callback()

    def redirect(self, successor: Sender) -> None:
        """The server has moved: give every call that is open, or is made later, to `successor`."""
        self._successor = successor
        self._hang_up(self.view.workers)

    def _no_tags(self, index: int) -> HeardTags:
        return HeardTags(index, lambda asked: self._judge_tags(index, asked))

    async def _judge_tags(self, index: int, tags: list[Tag]) -> list[int]:
        if self.view.level >= position_tags.FROM_LEVEL:
            return await self.call(position_tags.judge_tags, index, tags)
        verdicts = await self.call(position_tags.are_tags_lost, index, tags)
        return [LOST_ERA if is_lost else position_tags.SOUND for is_lost in verdicts]

    def _on_tag(self, connection: Connection, number: int, body: Raw) -> None:
        index, tag = decode_tag(body)
        self.tags[index].add(connection, tag)

    def _on_new_owner(self, connection: Connection, number: int, body: Raw) -> None:
        index, giver, heir = msgpack.decode(body, type=tuple[int, str, str])
        self._handed_over[index] = giver, heir, monotonic_s() + VIEW_LAG_S
        self._follow_handovers()

    def _follow_handovers(self) -> None:
        plan = self.view.plan
        for index, (giver, heir, until) in list(self._handed_over.items()):
            if monotonic_s() > until:
                del self._handed_over[index]
            elif plan:
                is_behind = plan[index].owner == giver and heir in self.view.workers
                self._addresses[index] = self.address_of(heir if is_behind else plan[index].owner)

    def _on_rollback(self, connection: Connection, number: int, body: Raw) -> None:
        """The shard goes on refusing that connection, so no call that is already sent can run."""
        index = msgpack.decode(body, type=int)
        logger.warning("Shard %d was rolled back, and lacks writes that it once showed", index)
        self.tags = (*self.tags[:index], self._no_tags(index), *self.tags[index + 1 :])
        connection.close()

    def _hang_up(self, workers: Iterable[str]) -> None:
        """A removed worker may still answer pings, but it will never finish the calls it holds."""
        for name in workers:
            self.dialer.hang_up(self.address_of(name))

    def _detour_to(self, address: str) -> str | None:
        """A worker on a third node, if the one at `address` still has its heartbeat."""
        workers = self.view.workers.values()
        if not (nodes := {worker.node for worker in workers if worker.address == address}):
            return None
        others = [worker.address for worker in workers if worker.node not in {*nodes, self.node}]
        return chance.choice(others) if others else None

    def expects_failover(self) -> bool:
        """Whether calls are failing or going unanswered, so that a new view is wanted soon."""
        if monotonic_s() < self._failed_at + 2 * RETRY.longest_s:
            return True
        return any(connection.is_silent for connection in self.dialer.connections.values())

    def address_of(self, worker_name: str) -> str:
        worker = self.view.workers.get(worker_name)
        if worker is None:
            return ""
        return worker.local_address if worker.node == self.node else worker.address

    def shard_of(self, key: str | int) -> int:
        return shard_of(key, self.shard_count)

    def by_shard(self, keys: Iterable[str]) -> dict[int, list[str]]:
        groups: dict[int, list[str]] = {}
        for key in keys:
            groups.setdefault(shard_of(key, self.shard_count), []).append(key)
        return groups

    async def call(self, operation: Operation[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Run an operation, waiting out any failover. The result is committed and up to date."""
        index = shard_of(args[0], self.shard_count)  # type: ignore[arg-type]
        call = Envelope(index, b"", operation.encode_arguments(args, kwargs))
        opening = None
        if policy := HELD.get(operation.name):
            call.ticket = policy.ticket_of(*args, **kwargs)
        elif len(call.arguments) <= MOST_HELD_BYTES and (opening := unwritten_request()):
            call.ticket = _ticket_before_writing(opening, args[0])
        replaces = operation.subject and operation.subject.value
        if replaces and (request := begun_request()):
            reply = await self._send_later_step(request, operation.name, call)
        else:
            call.call_id = _new_call_id() if operation.is_ordered else b""
            reply = await self.send(index, operation.name, pack(call))
        if opening and call.ticket.party:
            opening.has_had_turn = True
        if operation.binds_request:
            see_through()
        return operation.decode_result(reply)

    async def _send_later_step(self, request: abandoned_if, name: str, call: Envelope) -> Raw:
        """If the client leaves, it runs only if nothing newer has replaced the same value."""
        with suppress(Abandoned), withdrawable_step(request):
            call.call_id = _new_call_id()
            return await self.send(call.shard, name, pack(call))
        while True:
            tenure, then_s = await self.call(read_clock, call.shard)
            # Any delay of that reply makes the request seem older, which is the safe side.
            arrival = MOMENT.pack(tenure, then_s - (elapsed_s() - request.began_s))
            call.call_id = os.urandom(RANDOM_ID_BYTES) + arrival
            try:
                return await self.send(call.shard, name, pack(call))
            except MatrixError as refusal:
                if refusal.errcode != OTHER_TENURE:
                    raise

    async def send(self, index: int, name: str, body: Raw) -> Raw:
        """The body holds the call's ID, so a command happens once wherever it is sent."""
        now, failures, tags = elapsed_s(), 0, self.tags[index]
        deadline = now + CALL_PATIENCE_S
        is_once, may_have_run = OPERATIONS[name].is_once, False
        is_awaited, is_read = is_once or name in HELD, name in HELD and HELD[name].kind is READS
        while True:
            try:
                if not (address := self._addresses[index]):
                    raise Unavailable(f"Shard {index} has no owner")
                connection = self.dialer.connections.get(address)
                if connection is None or not connection.is_open:
                    connection = await self.dialer.connect(address)
                    if (now := elapsed_s()) > deadline:
                        raise Unavailable(f"Shard {index} was not reached in time")
                if tags is not self.tags[index]:
                    break  # The arguments may hold positions from the lost future.
                if connection is not tags.connection:
                    tags.switch_to(connection)
                patience_s = deadline - now if is_awaited else LONGEST_CALL_S
                may_have_run = True
                return await connection.call_for_client(name, body, patience_s, is_read)
            except Unavailable as error:
                if isinstance(error, Abandoned):
                    await stop_if_abandoned()
                if may_have_run and name not in HELD:
                    body = _as_follow_up(body)
                if self._successor is not None:
                    return await self._successor(index, name, body)
                self._failed_at = monotonic_s()
                await RETRY.wait(failures := failures + 1)
                # After the rest: a process that was paused in it may have outlived its receipt.
                if (now := elapsed_s()) > deadline:
                    raise
                # A withdrawn command still gets its stored reply, which tells that it has written.
                if not (is_once and may_have_run):
                    await stop_if_abandoned()
        raise Unavailable(f"Shard {index} was rolled back")

    async def call_all(
        self, operation: Operation[Concatenate[int, P], R], /, *args: P.args, **kwargs: P.kwargs
    ) -> list[R]:
        """Run an operation on every shard, passing each its own index first."""
        call: Callable[..., Awaitable[R]] = self.call
        return await asyncio.gather(
            *[call(operation, index, *args, **kwargs) for index in range(self.shard_count)]
        )
