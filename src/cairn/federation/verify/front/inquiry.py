"""Asking other servers whether they hold an event that only a third party's key would prove."""

import asyncio
from collections import defaultdict
from contextlib import suppress

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.federation.verify.shard.room_keys import standing_join
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion
from cairn.runtime import clock

TIMEOUT_S = 3.0
MAX_ANSWER_BYTES = 1 << 20
REQUESTS_PER_SERVER = 3
"""Stock servers queue a fourth request."""
MAX_REQUESTS = 256
JOIN_PATIENCE_S, JOIN_POLL_S = 8.0, 0.25
"""For our join to reach a server, which shows us nothing until then."""
HANDOVER_TIMEOUT_S = 10.0
MAX_HANDOVERS = 16
MAX_WELCOME_BYTES, MAX_WELCOME_EVENTS = 8 << 20, 10_000


class _Pdus(msgspec.Struct):
    pdus: list[Raw] = []
    event: Raw = Raw()
    """In an offer to join."""


class _Welcome(msgspec.Struct):
    state: list[Raw] = []
    auth_chain: list[Raw] = []


class Inquiry:
    """About one room, for one piece of work.

    `control_id` names an event that any server in the room shows us, once it knows that we are in
    it too. That is awaited if `join` is given, which is ours and under way.
    """

    def __init__(
        self, front: Front, room_id: str, control_id: str, join: Event | None = None
    ) -> None:
        self._front = front
        self._room_id = room_id
        self._control_id = control_id
        self._join = join
        self._handovers: dict[str, asyncio.Task[set[bytes]]] = {}
        self._probes: dict[str, asyncio.Task[bool | None]] = {}
        self._turns: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(REQUESTS_PER_SERVER)
        )
        self._slots = asyncio.Semaphore(MAX_REQUESTS)
        self._unreachable: set[str] = set()
        self._outsiders: set[str] = set()

    def is_outsider(self, server: str) -> bool:
        """Whether it has answered that it is not in the room. Silence and faults say nothing."""
        return server in self._outsiders

    async def is_resident(self, server: str) -> bool:
        """Whether it answers as one that is in the room, and has its whole state."""
        return await self._probe(server) is not None

    async def backs(self, server: str, event: UnverifiedEvent, signer: str) -> bool | None:
        """Whether it has verified `signer`'s signature on the event. None if it cannot know.

        Whoever gave us the event can keep our join from that server, which then shows us nothing.
        So such a server is handed the join, and backs only what it shows after that. Holding an
        event does not back one of several signatures, as one good one is all that a server checks.
        """
        if (is_open := await self._probe(server)) is None:
            return None
        if sum(name == signer for name, _ in event.needs) > 1:
            return False
        if is_open:
            return await self._holds(server, event)
        if server not in self._handovers:
            if len(self._handovers) >= MAX_HANDOVERS:
                return False
            handover = self._hand_join_to(server, event.version)
            self._handovers[server] = self._front.tasks.spawn(handover)
        shown = await asyncio.shield(self._handovers[server])
        return event.copy_id in shown or bool(await self._holds(server, event))

    async def denies(self, server: str, event: UnverifiedEvent) -> bool:
        """Whether it shows us the room, and does not have the event as it was given to us."""
        return bool(await self._probe(server)) and await self._holds(server, event) is False

    async def shows(self, server: str, event: UnverifiedEvent) -> bool:
        """Whether it shows us the room, and the event as it was given to us."""
        return bool(await self._probe(server) and await self._holds(server, event))

    async def _probe(self, server: str) -> bool | None:
        if server not in self._probes:
            self._probes[server] = self._front.tasks.spawn(self._shows_room(server))
        return await asyncio.shield(self._probes[server])

    async def _shows_room(self, server: str) -> bool | None:
        """None if it is away, or is not in the room, as after it was set up again from nothing."""
        user_id, query = f"@cairn:{self._front.server_name}", {"ver": list(ROOM_VERSIONS)}
        # Only this endpoint tells an outsider whether a server is in a room. It stores nothing.
        offer = await self._get(
            server, endpoint("v1/make_join/{}/{}", self._room_id, user_id, query=query)
        )
        if isinstance(offer, Refused) and _lacks_room(offer):
            self._outsiders.add(server)
        if offer is None or not _knows_room(offer):
            return None
        deadline_s = clock.monotonic_s() + (JOIN_PATIENCE_S if self._join else 0)
        uri = endpoint("v1/event/{}", self._control_id)
        while not isinstance(await self._get(server, uri), _Pdus):
            if clock.monotonic_s() >= deadline_s:
                return False
            await asyncio.sleep(JOIN_POLL_S)
        return True

    async def _hand_join_to(self, server: str, version: RoomVersion) -> set[bytes]:
        """The `copy_id` of each event in its answer, which leaves most members out."""
        join = self._join or await self._front.cluster.call(standing_join, self._room_id)
        shown: set[bytes] = set()
        if join is None:
            return shown
        query, body = {"omit_members": "true"}, self._front.service(Signer).pdu(join, version)
        uri = endpoint("v2/send_join/{}/{}", self._room_id, join.event_id, query=query)
        try:
            welcome = await remote(self._front).call(
                server,
                "PUT",
                uri,
                _Welcome,
                body,
                timeout_s=HANDOVER_TIMEOUT_S,
                limit=MAX_WELCOME_BYTES,
            )
        except MatrixError:
            return shown
        for pdu in (welcome.state + welcome.auth_chain)[:MAX_WELCOME_EVENTS]:
            with suppress(MatrixError):
                shown.add(parse_pdu(pdu, version).copy_id)
            await asyncio.sleep(0)
        return shown

    async def _holds(self, server: str, event: UnverifiedEvent) -> bool | None:
        answer = await self._get(server, endpoint("v1/event/{}", event.event_id))
        if not isinstance(answer, _Pdus):
            return None if answer is None or answer.is_passing else False
        try:
            return any(parse_pdu(pdu, event.version).is_copy_of(event) for pdu in answer.pdus[:1])
        except MatrixError:
            return None

    async def _get(self, server: str, uri: str) -> _Pdus | Refused | None:
        """One that gives no answer is not asked again, so it delays the work only once."""
        async with self._turns[server], self._slots:
            if server in self._unreachable:
                return None
            try:
                return await remote(self._front).call(
                    server, "GET", uri, _Pdus, timeout_s=TIMEOUT_S, limit=MAX_ANSWER_BYTES
                )
            except Refused as refusal:
                return refusal
            except MatrixError:
                self._unreachable.add(server)
                return None


def _lacks_room(refusal: Refused) -> bool:
    """A proxy's own 404, while the server behind it restarts, has no such code."""
    return refusal.remote_status == 404 and refusal.body.get("errcode") == "M_NOT_FOUND"


def _knows_room(offer: _Pdus | Refused) -> bool:
    """A dead server's address may now have a web server, which gives one answer to everything."""
    if isinstance(offer, _Pdus):
        return bool(offer.event)
    errcode = offer.body.get("errcode", "M_UNRECOGNIZED")
    return offer.remote_status in (400, 403) and errcode != "M_UNRECOGNIZED"
