"""Lets a request through, holds it, or sends it to the other cluster, as a move requires.

At a handover, open reads are dropped and asked again of the new cluster. Open writes run to their
end, with their calls relayed under the same IDs, so that each command still happens once. So do
replies that have begun.

A send that a move touches is answered at its deadline, whichever cluster holds it by then.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable
from contextvars import ContextVar
from math import inf
from typing import Self, TypeVar
from weakref import WeakValueDictionary

from msgspec import Raw
from msgspec.structs import replace

from cairn.api.admin.monitoring import HEALTH, READY, readiness
from cairn.api.dispatch import UNAVAILABLE_RETRY_MS, answer_of, dispatch, refusal
from cairn.api.http import Request
from cairn.api.router import Router
from cairn.api.serving import stops_with_its_client
from cairn.api.synapse_proxy import SynapseProxy
from cairn.cluster.client import CALL_PATIENCE_S, Moved
from cairn.cluster.front import Front
from cairn.cluster.subscriptions.topics import follow
from cairn.federation.serve.front.history import Page, Successor
from cairn.federation.signer import Signer
from cairn.move import target, tunnel
from cairn.move.channel import Peer
from cairn.move.cutover import Phase
from cairn.move.state import Standing
from cairn.move.tunnel import Body, Envelope
from cairn.move.usher import Stage, Usher
from cairn.move.waits import Waits
from cairn.net.http.request import PATIENCE_S, WholeAnswer
from cairn.net.http.responses import Answer
from cairn.protocol.errors import MatrixError, retry_later, too_large
from cairn.runtime.abandonment import (
    Abandoned,
    has_left,
    is_abandoned,
    name_sender,
    stop_if_abandoned,
    when_client_leaves,
)
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.reserved import evictable

T = TypeVar("T")

RETRY_S = 0.1
SIGNING_GRACE_S = 10.0
"""After a handover. A write that needs the key later is asked again of the new cluster."""
MAX_FORWARDED_BYTES = 16 << 20
"""For a body that is not an upload. Uploads are streamed."""
_READS = ("GET", "HEAD")
READS_BY_POST = (
    "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync",
    "/_matrix/client/v3/keys/query",
    "/_matrix/client/v3/publicRooms",
    "/_matrix/client/v3/user_directory/search",
    "/_matrix/federation/v1/get_missing_events/",
    "/_matrix/federation/v1/publicRooms",
    "/_matrix/federation/v1/user/keys/query",
    "/_matrix/key/v2/query",
)
_UPLOADS = "/_matrix/media/"
_UNKNOWN_ADDRESS = "0.0.0.0"
_RETRY_LATER, _FAILED = 429, 500
_HEADERS = (
    "authorization",
    "content-type",
    "content-length",
    "user-agent",
    "host",
    "range",
    "cookie",
)

_writer: ContextVar[object] = ContextVar("writer", default=None)
"""Stands for the write or streamed reply that this code runs for. Its task would make a cycle."""


class _Forwarded(Request):
    def __init__(self, front: Front, envelope: Envelope, body: Body) -> None:
        self.front = front
        self.method = envelope.method
        self.path = envelope.path
        self.query_string = envelope.query_string
        query = f"?{self.query_string}" if self.query_string else ""
        self.target = envelope.target or self.path + query
        self.deadline_s = monotonic_s() + PATIENCE_S - envelope.waited_s
        self._envelope = envelope
        self._body = body

    def header(self, name: str) -> str | None:
        return self._envelope.headers.get(name)

    def peer_address(self) -> str:
        return self._envelope.peer_address

    async def gather_body(self, limit: int) -> bytes:
        whole = bytearray()
        async for chunk in self.chunks():
            whole += chunk
            if len(whole) > limit:
                raise too_large(f"The body is larger than {limit} bytes")
        self._body = bytes(whole)
        return self._body

    async def chunks(self, about_bytes: float = inf) -> AsyncIterator[bytes]:
        if not isinstance(self._body, bytes):
            async for chunk in self._body:
                yield chunk
        elif self._body:
            yield self._body


class _OpenReply:
    """A streamed body, which goes on calling shards after its handler has returned."""

    def __init__(self, body: AsyncIterator[bytes], request: object) -> None:
        self._body, self._request = body, request

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> bytes:
        _writer.set(self._request)
        return await anext(self._body)

    async def aclose(self) -> None:
        if close := getattr(self._body, "aclose", None):
            await close()


class Gate:
    def __init__(
        self, front: Front, router: Router, usher: Usher, synapse: SynapseProxy | None = None
    ) -> None:
        self.waits = Waits()
        self._synapse = synapse
        self._front = front
        self._router = router
        self._usher = usher
        self._loop = asyncio.get_running_loop()
        self._reads: set[asyncio.Task[object]] = set()
        self._dropped: set[asyncio.Task[object]] = set()
        self._writes: dict[object, Request] = {}
        self._replies = WeakValueDictionary[object, _OpenReply]()
        self._retired_at = -math.inf
        usher.on_retirement.append(self._let_go)
        usher.arrivals.serve = self._from_old_cluster
        usher.departures.serve = self._from_new_cluster

    async def answer(self, request: Request) -> Answer:
        usher = self._usher
        if usher.stage is Stage.SERVING and (answer := await self._serve(request)):
            return answer
        if request.path == HEALTH:
            return await dispatch(self._router, request)
        _keep_deadline(request)
        while monotonic_s() < request.deadline_s and not is_abandoned():
            if usher.stage is Stage.SERVING:
                answer = await self._serve(request)
            elif usher.stage in (Stage.STANDING_BY, Stage.RETIRED):
                answer = await self._forward(request)
            else:
                answer = None
            if answer:
                return answer
            await usher.changed(RETRY_S)
        return _come_back()

    async def _serve(self, request: Request) -> Answer | None:
        """None if the server moved meanwhile, and the request should follow it."""
        task = asyncio.current_task(self._loop)
        if task is None:
            raise RuntimeError("A request needs a task")
        write, is_timed, status = object(), False, _FAILED
        if _is_read(request):
            self._reads.add(task)
        else:
            self._writes[write] = request
            _writer.set(write)
            if is_timed := _has_transaction_id(request):
                self.waits.begin(request)
        try:
            answer = await dispatch(self._router, request)
            status = answer[0]
        except asyncio.CancelledError:
            if task not in self._dropped or task.uncancel():
                raise
            # A long-poll may have spent its patience being parked.
            request.deadline_s = monotonic_s() + PATIENCE_S
            return None
        finally:
            self._reads.discard(task)
            self._writes.pop(write, None)
            self._dropped.discard(task)
            if is_timed:
                self.waits.end(request, is_put_off=status >= _RETRY_LATER, has_left=has_left())
        if not isinstance(answer[2], bytes):
            body = self._replies[write] = _OpenReply(answer[2], write)
            return answer[0], answer[1], body
        if self._usher.stage is not Stage.RETIRED or _is_upload(request):
            return answer
        is_cut_short = answer[0] == _FAILED and _is_repeatable(request)
        return None if answer[0] == _RETRY_LATER or is_cut_short else answer

    async def _forward(self, request: Request) -> Answer | None:
        """None if it is safe to try again."""
        usher, is_sent = self._usher, False
        try:
            body = await _body_of(request)
            await usher.announce()
            if (peer := usher.peer) is None:
                return await self._to_synapse(request, body)
            address = await peer.reach(request.header("authorization") or "")
            if is_abandoned():  # Connecting may have shown that its sender is a removed machine.
                return None
            if request.path == READY:
                return answer_of(readiness(self._front, is_in_touch=True))
            headers = {name: value for name in _HEADERS if (value := request.header(name))}
            envelope = Envelope(
                request.method,
                request.path,
                request.query_string,
                headers,
                request.peer_address(),
                request.target,
                max(0.0, PATIENCE_S - (request.deadline_s - monotonic_s()) - request.sending_s),
            )
            is_sent = True
            is_read = stops_with_its_client(request)
            return await tunnel.send(peer.dialer, address, envelope, body, is_read)
        except MatrixError as error:
            return refusal(error)
        except Unavailable:
            return _come_back() if is_sent and not _is_repeatable(request) else None

    async def _to_synapse(self, request: Request, body: Body) -> Answer | None:
        if self._synapse is None or not await self._synapse.is_serving():
            return None
        if request.path == READY:
            return await dispatch(self._router, request)
        return await self._synapse.forward(request, body, _is_read(request))

    async def _from_other_cluster(self, request: Request) -> Answer:
        name_sender(lambda: request.sender)
        if not stops_with_its_client(request):
            return await self.answer(request)
        if has_left():
            return _come_back()
        with evictable() as evict, when_client_leaves(evict):
            return await self.answer(request)

    async def _from_new_cluster(self, envelope: Envelope, body: Body) -> Answer:
        """After an abort it is no longer trusted, so all its clients count as one address."""
        view = self._front.cluster.view
        if Standing.parse(view.departure, view.arrival).phase is Phase.ABORTED:
            envelope = replace(envelope, peer_address=_UNKNOWN_ADDRESS)
        return await self._from_other_cluster(_Forwarded(self._front, envelope, body))

    async def _from_old_cluster(self, envelope: Envelope, body: Body) -> Answer:
        """The handover came first, so wait to see it rather than send the request back."""
        request = _Forwarded(self._front, envelope, body)
        while self._usher.stage in (Stage.STARTING, Stage.STANDING_BY):
            if monotonic_s() > request.deadline_s:
                return _come_back()
            await self._usher.changed(RETRY_S)
        return await self._from_other_cluster(request)

    def _let_go(self) -> None:
        self._retired_at = monotonic_s()
        self._front.cluster.redirect(self._relay)
        self._front.service(Successor).read_page = self._read_page
        self._dropped |= self._reads
        for task in self._reads:
            task.cancel()
        for request in self._writes.values():
            _keep_deadline(request)
        self._front.stop_standing_services()
        self._usher.tasks.spawn(self._stop_when_idle())

    async def _stop_when_idle(self) -> None:
        """An open join or invite may still have to sign. An upload need not, and may take hours."""
        while self._writes and monotonic_s() < self._retired_at + SIGNING_GRACE_S:
            await asyncio.sleep(RETRY_S)
        with contextlib.suppress(FileNotFoundError):  # A front that never served has no key.
            self._front.service(Signer).forget_key()
        while self._writes or self._replies:
            await asyncio.sleep(RETRY_S)
        self._front.tasks.cancel()

    def _is_open(self, request: object) -> bool:
        return request in self._writes or request in self._replies

    async def _relay(self, index: int, name: str, body: Raw) -> Raw:
        """Background work stays behind, as the new cluster does its own. So do feeds."""
        return await self._ask_successor(
            lambda peer: peer.call(target.relay, index, name, body), name != follow.name
        )

    async def _read_page(
        self,
        room_id: str,
        version: str,
        numbers: list[int],
        hidden_from: str | None,
        is_cited: bool,
    ) -> Page:
        read = target.read_signed_chain if is_cited else target.read_signed_page
        return await self._ask_successor(
            lambda peer: peer.call(read, room_id, version, numbers, hidden_from)
        )

    async def _ask_successor(self, ask: Callable[[Peer], Awaitable[T]], may_ask: bool = True) -> T:
        deadline = monotonic_s() + CALL_PATIENCE_S
        while self._is_open(_writer.get()) and may_ask and self._usher.peer:
            try:
                await self._usher.announce()
                return await ask(self._usher.peer)
            except Unavailable as error:
                if isinstance(error, Abandoned):
                    await stop_if_abandoned()
                if monotonic_s() > deadline:
                    raise
            await asyncio.sleep(RETRY_S)
        await asyncio.sleep(0)
        raise Moved("The server has moved")


def _come_back() -> WholeAnswer:
    return refusal(retry_later("The server is moving", UNAVAILABLE_RETRY_MS))


def _keep_deadline(request: Request) -> None:
    """Each later call would wait afresh. A write that could act twice if repeated is let finish."""
    if _has_transaction_id(request):
        request.overdue_answer = _come_back


def _is_read(request: Request) -> bool:
    method = request.method
    return method in _READS or (method == "POST" and request.path.startswith(READS_BY_POST))


def _is_upload(request: Request) -> bool:
    return request.method not in _READS and request.path.startswith(_UPLOADS)


def _is_repeatable(request: Request) -> bool:
    return _is_read(request) or _has_transaction_id(request)


def _has_transaction_id(request: Request) -> bool:
    path = request.path
    return request.method == "PUT" and (
        "/send/" in path or "/sendToDevice/" in path or "/redact/" in path
    )


async def _body_of(request: Request) -> Body:
    """Not `body`, which would have this cluster's closed shards confirm the sender."""
    if request.method in _READS:
        return b""
    if _is_upload(request):
        return request.chunks()
    return await request.gather_body(MAX_FORWARDED_BYTES)
