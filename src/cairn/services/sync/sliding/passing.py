"""Passing a sliding sync from a front for writes to one for polls on its node, as `homes` does."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace

from cairn.cluster.front import Front
from cairn.cluster.front_roles import number_of
from cairn.cluster.site import Site
from cairn.net.rpc.connection import pack
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.sync.homes import Homes, Host, host_address, ticket_for, time_left_s
from cairn.services.sync.sliding.connections import SlidingRequest, SlidingSyncs
from cairn.services.sync.sliding.request import Body

Asked = tuple[str, str, str | None, float, Body, str]
"""The fields of a `SlidingRequest` up to `presence`."""


class SlidingHomes:
    """The front that the request has reached."""

    def __init__(self, front: Front) -> None:
        self._dialer = front.cluster.dialer
        self._homes, self._syncs = front.service(Homes), front.service(SlidingSyncs)
        self._address = host_address(front.service(Site).access.entry(), number_of(front.name))
        self.confirmations: dict[bytes, Callable[[], Awaitable[None]]] = {}
        """By ticket. Only this front knows the request's credentials."""

    async def sync(self, request: SlidingRequest) -> bytes:
        device, began = (request.user_id, request.device_id), monotonic_s()
        if self._address and (poller := self._homes.poller_for(device)):
            asked = (*device, request.pos, request.timeout_s, request.body, request.presence)
            with suppress(Unavailable), ticket_for(self._dialer, poller) as ticket:
                self.confirmations[ticket] = request.confirm_sender
                try:
                    return await self._dialer.call(
                        poller, slide_here, ticket, self._address, asked, request.author
                    )
                finally:
                    del self.confirmations[ticket]
            request = replace(request, timeout_s=time_left_s(request.timeout_s, began))
        return await self._syncs.sync(request)

    def dismiss(self, user_id: str, device_id: str) -> None:
        """Have it answered now, wherever it waits."""
        self._syncs.dismiss(*(device := (user_id, device_id)))
        if home := self._dialer.connections.get(self._homes.poller_for(device) or ""):
            home.notify(dismiss_sliding.name, pack(device))


@remote("sync.slide_here")
async def slide_here(host: Host, ticket: bytes, caller: str, asked: Asked, author: str) -> bytes:
    front = host.front
    request = SlidingRequest(
        *asked, lambda: front.cluster.dialer.call(caller, confirm_sender, ticket), author
    )
    return await host.answer(ticket, lambda: front.service(SlidingSyncs).sync(request))


@remote("sync.confirm_sender")
async def confirm_sender(host: Host, ticket: bytes) -> None:
    if (confirm := host.front.service(SlidingHomes).confirmations.get(ticket)) is None:
        raise Unavailable("The client has left")
    await confirm()


@remote("sync.dismiss_sliding")
async def dismiss_sliding(host: Host, user_id: str, device_id: str) -> None:
    host.front.service(SlidingSyncs).dismiss(user_id, device_id)
