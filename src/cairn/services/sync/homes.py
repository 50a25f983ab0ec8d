"""Passing a roaming device's `/sync` on to the front that holds its session.

Behind a proxy each request may reach another front. Every front would then come to follow every
room, and build every session. So a token names the front that issued it, and others pass the next
request there. This only saves work: any front can answer, and does if the named one does not.

A front for writes holds no sessions while its node has a front for polls. It passes on every sync.

The pages that fill a sync's gaps go the same way, since only that front has them at hand.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace

from xxhash import xxh32_intdigest

from cairn.cluster.front import Front
from cairn.cluster.front_roles import Role, fronts_with, number_of, role_of
from cairn.cluster.roster import NodeEntry
from cairn.cluster.site import Site
from cairn.net.rpc.connection import pack
from cairn.net.rpc.peers import Dialer, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.randomness import chance
from cairn.services.sync.paging import PageRequest, read_page
from cairn.services.sync.read_ahead import ReadAhead
from cairn.services.sync.reply import next_batch_in
from cairn.services.sync.sessions import SyncRequest, Syncs, mark_of
from cairn.services.sync_tokens import ISSUER, PREFIX, parse_token

LAST_PORT, MAX_HOSTS = 99, 22
"""A node's fronts listen downwards from its last internal port, above those for long-polls."""
SETTLED_AFTER = 2
"""A device that comes here this often in a row is not roaming, and gets a session here."""
IN_A_ROW_S = 10.0
"""An idle device keeps its token, so only the time shows that it was elsewhere between."""
ADOPTED_SHARE = 0.002
"""So that a front which is new, or has restarted, gains its share of the roaming devices."""
GUESTS = MemoryClass("roaming devices", 32 * MIB)
REFRESH_INTERVAL_S = 0.5


def host_address(node: NodeEntry, index: int) -> str | None:
    return node.address(LAST_PORT - index) if index < MAX_HOSTS else None


class Host:
    """The front that holds the session."""

    def __init__(
        self, front: Front, is_serving: Callable[[], bool], takes_guest: Callable[[], bool]
    ) -> None:
        self.front = front
        self.is_serving, self._takes_guest = is_serving, takes_guest
        self.polls: dict[bytes, asyncio.Task[object] | None] = {}

    def check_serving(self) -> None:
        if not self.is_serving() or self.front.service(Site).is_stopping.is_set():
            raise Unavailable("This front is not serving")

    def check_guest(self) -> None:
        if not self._takes_guest():
            raise Unavailable("This node is being drained")

    async def answer(self, ticket: bytes, poll: Callable[[], Awaitable[bytes]]) -> bytes:
        """Until it is abandoned."""
        self.check_serving()
        self.polls[ticket] = asyncio.current_task()
        try:
            return await poll()
        except asyncio.CancelledError:
            raise Unavailable("The client has left") from None
        finally:
            del self.polls[ticket]


@remote("sync.page_here")
async def page_here(host: Host, request: PageRequest) -> bytes:
    host.check_serving()
    host.check_guest()
    return await read_page(host.front, request)


@remote("sync.sync_here")
async def sync_here(host: Host, ticket: bytes, request: SyncRequest) -> bytes:
    host.check_guest()
    return await host.answer(ticket, lambda: host.front.service(Syncs).sync(request))


@remote("sync.sync_for_own_node")
async def sync_for_own_node(host: Host, ticket: bytes, request: SyncRequest) -> bytes:
    """Also in a drain. The caller lets its clients go, and would else build all their sessions."""
    return await host.answer(ticket, lambda: host.front.service(Syncs).sync(request))


@remote("sync.abandon")
async def abandon(host: Host, ticket: bytes) -> None:
    if poll := host.polls.get(ticket):
        poll.cancel()


@remote("sync.dismiss_here")
async def dismiss_here(host: Host, user_id: str, device_id: str) -> None:
    host.front.service(Syncs).dismiss(user_id, device_id)


async def pass_on(
    dialer: Dialer, address: str, request: SyncRequest, *, is_own_node: bool = False
) -> bytes:
    sync = sync_for_own_node if is_own_node else sync_here
    with ticket_for(dialer, address) as ticket:
        return await dialer.call(address, sync, ticket, request)


@contextmanager
def ticket_for(dialer: Dialer, address: str) -> Iterator[bytes]:
    """Names a poll that is passed on, and abandons it there if it is cancelled here."""
    ticket = os.urandom(12)
    try:
        yield ticket
    except asyncio.CancelledError:
        if connection := dialer.connections.get(address):
            connection.notify(abandon.name, pack((ticket,)))
        raise


def time_left_s(timeout_s: float, began: float) -> float:
    """A long-poll stays one, as a sync without a timeout costs more."""
    return timeout_s and max(timeout_s - (monotonic_s() - began), 0.001)


def _with_time_left(request: SyncRequest, began: float) -> SyncRequest:
    return replace(request, timeout_s=time_left_s(request.timeout_s, began))


class Homes:
    """The front that the request has reached."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._syncs = front.service(Syncs)
        self._addresses: dict[int, str] = {}
        """Of the other live fronts, by their marks."""
        self._alike: list[str] = []
        self._pollers: list[str] = []
        """The addresses of this node's fronts for polls, if this is one for writes."""
        self._guests: Cache[tuple[str, str], tuple[int, float, int]] = Cache(GUESTS)
        """The hash of the last token passed on to a device, when, and how many in a row."""
        self._refresh()
        front.tasks.repeat(self._follow_view, REFRESH_INTERVAL_S)

    async def sync(self, request: SyncRequest) -> bytes:
        if not self._pollers and (request.since is None or self._syncs.continues(request)):
            return await self._syncs.sync(request)
        issuer = self._issuer_of(request.since) if request.since else None
        device, began = (request.user_id, request.device_id), monotonic_s()
        dialer, poller = self._front.cluster.dialer, self.poller_for(device, issuer)
        if issuer and issuer != poller:
            last_token, replied_at, streak = self._guests.get(device, (0, 0.0, 0))
            if last_token != hash(request.since) or began > replied_at + IN_A_ROW_S:
                streak = 0
            if streak < SETTLED_AFTER and chance.random() > ADOPTED_SHARE:
                with suppress(Unavailable):
                    reply = await pass_on(dialer, issuer, request)
                    self._guests[device] = (hash(next_batch_in(reply)), monotonic_s(), streak + 1)
                    return reply
        if poller:
            with suppress(Unavailable):
                rest = _with_time_left(request, began)
                return await pass_on(dialer, poller, rest, is_own_node=True)
        return await self._syncs.sync(_with_time_left(request, began))

    def poller_for(self, device: tuple[str, str], issuer: str | None = None) -> str | None:
        """Where on this node its session belongs, if not here."""
        if issuer in (pollers := self._pollers):
            return issuer
        number = xxh32_intdigest("".join(device).encode())
        return pollers[number % len(pollers)] if pollers else None

    def dismiss(self, request: SyncRequest) -> None:
        """Have it answered now, at whichever front it waits."""
        device, connections = (
            (request.user_id, request.device_id),
            self._front.cluster.dialer.connections,
        )
        self._syncs.dismiss(*device)
        with suppress(MatrixError):  # The request itself reports a bad token.
            issuer = self._issuer_of(request.since) if request.since else None
            for address in {issuer, self.poller_for(device, issuer)}:
                if home := connections.get(address or ""):
                    home.notify(dismiss_here.name, pack(device))

    async def page(self, request: PageRequest) -> bytes:
        """A page of `/messages`."""
        front, walk = self._front, request.walk
        if walk.backwards and walk.stop and walk.stop.startswith(PREFIX):
            is_here = front.service(ReadAhead).gaps_of(request.user_id, request.device_id, walk)
            if not is_here and (address := self._issuer_of(walk.stop)):
                with suppress(Unavailable):
                    return await front.cluster.dialer.call(address, page_here, request)
        return await read_page(front, request)

    def _issuer_of(self, token: str) -> str | None:
        """Its address, if it is another front and alive."""
        streams = parse_token(token, self._front.cluster.shard_count).streams
        return self._addresses.get(streams.get(ISSUER, 0))

    def alike(self) -> list[str]:
        """The addresses of other live fronts for the same ports. A link ends with its front."""
        return self._alike

    def on_other_nodes(self) -> list[str]:
        """The addresses of the live fronts there."""
        fronts, node = self._front.cluster.view.fronts(), self._front.name.partition("/")[0]
        return self._addresses_of(name for name in fronts if name.partition("/")[0] != node)

    async def _follow_view(self) -> None:
        """A front that has lost the cluster may still answer pings, but it has no news to give."""
        earlier = set(self._addresses.values())
        self._refresh()
        for address in earlier.difference(self._addresses.values()):
            self._front.cluster.dialer.hang_up(address)

    def _refresh(self) -> None:
        roster, self._addresses = self._front.service(Site).access.charter.roster, {}
        nodes = {node.name: node for node in roster.nodes}
        front, fronts = self._front, self._front.cluster.view.fronts()
        for name in fronts:
            node = name.partition("/")[0]
            is_other = name != front.name and node in nodes
            if is_other and (address := host_address(nodes[node], number_of(name))):
                self._addresses[mark_of(name)] = address
        role = Role.WRITES if front.role is Role.ALL else front.role
        self._alike = self._addresses_of(fronts_with(role, fronts))
        if front.role is Role.WRITES:
            here = front.name.partition("/")[0] + "/"
            self._pollers = self._addresses_of(
                name
                for name in fronts
                if name.startswith(here) and role_of(number_of(name)) is Role.POLLS
            )

    def _addresses_of(self, fronts: Iterable[str]) -> list[str]:
        return [self._addresses[mark] for mark in map(mark_of, fronts) if mark in self._addresses]
