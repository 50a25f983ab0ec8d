"""Asking one server which events it has stored."""

from asyncio import Lock, Semaphore, Task, gather, wait
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import takewhile
from typing import Final, Literal, TypeVar

import msgspec

from cairn.cluster.front import Front
from cairn.federation.client import REQUESTS_AT_ONCE, Body, Query, endpoint
from cairn.federation.errors import Refused, Unreachable, is_passing_status
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.runtime.clock import monotonic_s

NO_ANSWER = 408
MAX_LISTED = 100
"""The most that Synapse's `/backfill` gives."""
LISTED_FOR_A_QUESTION = 16
"""A listing has every server's events. It is asked for if it saves a question for so many."""
MUTE_S = 60.0
"""A server that refuses every question is not asked again for so long."""
BRIEF_S = 5.0
"""The same if its `/version` fails too, and the wait for other software's first answer."""
NOT_IN_ROOM, BANNED = "not in room", "banned from room"
"""Words of Synapse's own 403s. A proxy's may have the same error code."""
STILL_JOINING = "UNABLE_DUE_TO_PARTIAL_STATE"
"""The end of the error code with which Synapse refuses until it has a room's whole state."""
KEEP_WHAT_THEY_TAKE = frozenset(
    ("cairn", "conduit", "conduwuit", "continuwuity", "dendrite", "grapevine", "tuwunel")
)
"""Software that does not descend from Synapse, so that its answers may look like Synapse's."""
HELD: Final = "held"
"""The server has the event, but only questions that also count an outlier say so."""
T = TypeVar("T")
Answer = bool | Literal["held"] | None


class _Hashes(msgspec.Struct, frozen=True, gc=False):
    sha256: str = ""


class _Mark(msgspec.Struct, frozen=True, gc=False):
    """Tells events apart, redacted or not, for far less than deriving their IDs would cost.

    Another server can copy a content hash into its own event, but cannot sign for our member.
    """

    sender: str = ""
    hashes: _Hashes = _Hashes()


class _Listing(msgspec.Struct, gc=False):
    pdus: list[_Mark]


_mark_of = msgspec.json.Decoder(_Mark).decode


def _is_worth_listing(pdus: list[Pdu]) -> bool:
    saved = len(pdus) - 1
    return saved > 0 and pdus[-1].number - pdus[0].number <= LISTED_FOR_A_QUESTION * saved


def for_one_listing(pdus: list[Pdu]) -> list[Pdu]:
    """The first of them that one listing covers, or all if they are better asked about singly."""
    near = list(takewhile(lambda pdu: pdu.number - pdus[0].number < MAX_LISTED, pdus))
    return near if _is_worth_listing(near) else pdus


def _has_events(answer: JsonObject) -> bool:
    return bool(answer.get("pdus") or answer.get("events"))


def _is_about_the_room(answer: JsonObject) -> bool:
    return any(words in str(answer.get("error")) for words in (NOT_IN_ROOM, BANNED))


class _StillJoining(Exception):
    """The server will answer once its join of the room has ended."""


def _check_joined(answer: JsonObject) -> None:
    if str(answer.get("errcode")).endswith(STILL_JOINING):
        raise _StillJoining


class Questions:
    def __init__(self, front: Front, server: str) -> None:
        self.server, self._front = server, front
        self.awaited: Callable[[], AbstractContextManager[None]] = nullcontext
        """Puts the time inside it down to the server."""
        self.on_held: Callable[[list[Pdu]], Awaitable[None]] | None = None
        """Keeps pushed events owed. It is called before any that is `HELD` passes for shown."""
        self.wary_until = 0.0
        """It has dropped an event lately, so few may be outstanding."""
        self.turns = Semaphore(REQUESTS_AT_ONCE * 3 // 4)
        """So that members' joins and claims of keys do not queue behind the questions."""
        self.unhurried = Lock()
        """Rooms in which nothing waits take turns, to stay under the server's rate limit."""
        self.haste = 0
        """It grows with each urgent check, and falls by more with each question in vain."""
        self._identifying = Lock()
        self.is_silent = False
        """Its answers are failing. Until the next poll it is not asked, and shows nothing."""
        self._software: str | None = None
        """Empty if the server will not say."""
        self._is_unlike_synapse = self._has_tried_shortcut = self._keeps_all = False
        self._mute_until, self._has_listed = 0.0, False
        self._refuses_plainly = False
        """Otherwise a mute server may only be down or overloaded."""
        self._has_answered = False
        self._first_inquiry: Task[bool] | None = None

    @property
    def is_mute(self) -> bool:
        """It has lately answered no question, and not because of the room in question."""
        return self._mute_until > 0 and monotonic_s() < self._mute_until

    @property
    def is_trusted(self) -> bool:
        """Its 200 for a transaction counts as delivery, so it is asked nothing.

        A fork of Synapse may have any name, but it answers questions.
        """
        return self._keeps_all or (
            self.is_mute and self._refuses_plainly and self._is_other_software()
        )

    def _is_other_software(self) -> bool:
        return "synapse" not in self._software if self._software else self._is_unlike_synapse

    def note_answer(self, names_events: bool) -> None:
        """Of a transaction with events. Synapse's answer lists them, whatever its proxy hides."""
        self._is_unlike_synapse = not names_events
        if self._software:
            self._judge(self._software)

    def _judge(self, software: str) -> None:
        """A fork of Synapse may have any name, so an unknown one must also answer unlike it."""
        self._software = software.lower()
        self._keeps_all = self._software in KEEP_WHAT_THEY_TAKE or (
            self._is_unlike_synapse and "synapse" not in self._software
        )

    async def identify(self, ask_version: Callable[[], Awaitable[bytes]]) -> None:
        """Try once to learn its software in a cheaper way. If that fails, `are_needed` asks."""
        if self._software is None and not self._has_tried_shortcut:
            self._has_tried_shortcut, answer = True, await ask_version()
            with suppress(ValueError, RecursionError):
                self._note_version(msgspec.json.decode(answer))

    def _note_version(self, answer: object) -> None:
        match answer:
            case {"server": {"name": str(name)}}:
                self._judge(name)

    async def are_needed(self) -> bool:
        """In the specification a 200 comes after processing. Only Synapse is known to differ."""
        async with self._identifying:
            self.is_silent = False
            if self._software is None:
                status, answer = await self._ask(endpoint("v1/version"))
                self.is_silent = status == NO_ANSWER
                self._note_version(answer)
                if self._software is None and not is_passing_status(status):
                    self._software = ""
        return not self.is_trusted

    async def shows(self, pdu: Pdu, *, was_pushed: bool = True) -> bool | None:
        """Whether the event is in the server's timeline, or None if every question is refused."""
        try:
            answer = await self._shows(pdu.event, was_pushed)
        except _StillJoining:
            return False
        if answer == HELD and self.on_held:
            await self.on_held([pdu])
        return None if answer is None else bool(answer)

    async def _shows(self, event: Event, was_pushed: bool) -> Answer:
        await self._await_first_answer(event)
        if was_pushed and self.is_trusted:
            return True
        if self.is_mute or self.is_silent:
            return None if self.is_mute else False
        return await self._inquire(event, was_pushed)

    async def _await_first_answer(self, event: Event) -> None:
        """Other software may let every question hang, or give each a 429, and so be mute.

        It may also be a fork of Synapse that is slow. So the inquiry goes on, and its answer ends
        that.
        """
        is_open = not (self._has_answered or self._keeps_all or self.is_mute)
        if is_open and self._software and self._is_other_software():
            if self._first_inquiry is None or self._first_inquiry.done():
                self._first_inquiry = self._front.tasks.spawn(self._responds(event))
            await wait([inquiry := self._first_inquiry], timeout=BRIEF_S)
            if inquiry.done() and inquiry.result():
                return
            if await self._is_up() and not (self._has_answered or self.is_mute):
                self._note_mute(MUTE_S, is_plain=False)

    async def _responds(self, event: Event) -> bool:
        """With an answer, or with refusals."""
        with suppress(_StillJoining):
            if (answer := await self._inquire(event, was_pushed=True)) is None:
                return True
            if answer is False and self.is_silent:
                return False
        self._has_answered, self._mute_until = True, 0.0
        return True

    def _note_mute(self, for_s: float, *, is_plain: bool) -> None:
        self._mute_until, self._refuses_plainly = monotonic_s() + for_s, is_plain

    async def _inquire(self, event: Event, was_pushed: bool) -> Answer:
        room_id, event_id, date = event.room_id, event.event_id, event.origin_server_ts
        query: Query = {"ts": date, "dir": "b"}
        first_status, dated = await self._ask(
            endpoint("v1/timestamp_to_event/{}", room_id, query=query)
        )
        _check_joined(dated)
        if dated.get("event_id") == event_id or dated.get("origin_server_ts", date) != date:
            return dated.get("event_id") == event_id
        for uri in (
            endpoint("v1/state_ids/{}", room_id, query={"event_id": event_id}),
            endpoint("v1/state/{}", room_id, query={"event_id": event_id}),
        ):
            if (is_known := await self._knows(uri, event_id)) is not None:
                return is_known
        if not was_pushed:  # The other questions count an outlier, which needs a push.
            return None
        uri = endpoint("v1/event_auth/{}/{}", room_id, event_id)
        if (is_known := await self._knows(uri, event_id)) is not None:
            return is_known and HELD
        if await self.holds(event_id):
            return HELD
        for auth_id in event.auth_events:
            if await self.holds(auth_id):  # So no proxy blocks `/event`.
                return False
        for question in self._backfill, self._missing_events:
            status, found = await question(room_id, event_id)
            if _has_events(found):
                return HELD
            for auth_id in event.auth_events if status == 200 else ():
                if _has_events((await question(room_id, auth_id))[1]):  # So it would have given it.
                    return False
        if await self._may_pass(first_status) or await self._may_pass(status):
            self.is_silent = True
            return False
        if not ("event_id" in dated or _is_about_the_room(dated) or _is_about_the_room(found)):
            # Some proxies answer everything with a 404 while the server behind them is down.
            is_up = not self._software or await self._is_up()
            self._note_mute(MUTE_S if is_up else BRIEF_S, is_plain=is_up)
        return None

    async def _backfill(self, room_id: str, event_id: str) -> tuple[int, JsonObject]:
        query: Query = {"v": event_id, "limit": 1}
        return await self._ask(endpoint("v1/backfill/{}", room_id, query=query))

    async def _missing_events(self, room_id: str, event_id: str) -> tuple[int, JsonObject]:
        walk = {"earliest_events": [], "latest_events": [event_id], "limit": 1}
        return await self._ask(endpoint("v1/get_missing_events/{}", room_id), walk)

    async def _may_pass(self, status: int) -> bool:
        """Other software that is up may answer with a 5xx whatever it does not implement."""
        if status >= 500 and self._software and self._is_other_software():
            return not await self._is_up()
        return is_passing_status(status)

    async def _is_up(self) -> bool:
        return (await self._ask(endpoint("v1/version")))[0] == 200

    async def listed(self, pdus: list[Pdu]) -> list[Pdu] | None:
        """Those that `/backfill` gives, or None if it is refused or would save no question.

        Synapse walks back through its timeline only, so all are shown except perhaps the last.
        """
        if pdus:
            await self._await_first_answer(pdus[-1].event)
        if self.is_silent or self.is_mute or self.is_trusted or not _is_worth_listing(pdus):
            return None
        limit = min(max(pdus[-1].number - pdus[0].number + 1, len(pdus)), MAX_LISTED)
        query: Query = {"v": pdus[-1].event.event_id, "limit": limit}
        uri = endpoint("v1/backfill/{}", pdus[0].event.room_id, query=query)
        try:
            listing = await self._call(uri, _Listing)
        except (Refused, Unreachable):
            return None
        given = set(listing.pdus)
        self._has_listed |= bool(given)
        if not self._has_listed:  # Its listings may always be empty.
            return None
        return [pdu for pdu in pdus if _mark_of(pdu.event.json) in given]

    async def unlisted(self, pdus: list[Pdu]) -> list[Pdu]:
        """Those that one listing does not show, of which the last is always one."""
        listed = await self.listed(pdus) or []
        return [pdu for pdu in pdus[:-1] if pdu not in listed] + pdus[-1:]

    async def lacking(self, pdus: list[Pdu], *, was_pushed: bool = True) -> list[Pdu]:
        shown = await gather(*(self.has_judged(pdu.event, was_pushed=was_pushed) for pdu in pdus))
        held = [pdu for pdu, answer in zip(pdus, shown, strict=True) if answer == HELD]
        if held and self.on_held:
            await self.on_held(held)
        return [pdu for pdu, is_shown in zip(pdus, shown, strict=True) if not is_shown]

    async def has_judged(self, event: Event, *, was_pushed: bool = True) -> Answer:
        """Whether the server shows the event or has rejected it, or None if it does not say."""
        try:
            is_shown = await self._shows(event, was_pushed)
        except _StillJoining:
            return None
        if is_shown is not False or self.is_silent:
            return is_shown or None
        return await self.withholds(event)

    async def withholds(self, event: Event) -> bool | None:
        """Whether it has stored the event and hides it, or None until its join has ended.

        Synapse hides a rejected event, and a redaction of an event that it lacks.
        """
        event_id = event.event_id
        uri = endpoint("v1/event_auth/{}/{}", event.room_id, event_id)
        try:
            return await self.holds(event_id) and await self._knows(uri, event_id) is False
        except _StillJoining:
            return None

    async def denies_sharing(self, event: Event) -> bool:
        """Whether the server says that one of us is out of the event's room, or shut out."""
        _, answer = await self._ask(endpoint("v1/event_auth/{}/{}", event.room_id, event.event_id))
        return _is_about_the_room(answer)

    async def holds_auth_of(self, event: Event) -> bool:
        return all([await self.holds(each) for each in event.auth_events])

    async def _knows(self, uri: str, event_id: str) -> bool | None:
        """Synapse's own 404 names the event, and a proxy's does not."""
        status, answer = await self._ask(uri)
        _check_joined(answer)
        return status == 200 if status == 200 or event_id in str(answer.get("error")) else None

    async def holds(self, event_id: str) -> bool:
        """Once we have left the room, Synapse forbids us the events that it has."""
        status, answer = await self._ask(endpoint("v1/event/{}", event_id))
        return status == 200 or NOT_IN_ROOM in str(answer.get("error"))

    async def _ask(self, uri: str, body: Body = None) -> tuple[int, JsonObject]:
        try:
            return 200, await self._call(uri, JsonObject, body)
        except Refused as error:
            return error.remote_status, error.body
        except Unreachable:
            return NO_ANSWER, {}

    async def _call(self, uri: str, shape: type[T], body: Body = None) -> T:
        call, method = remote(self._front).call, "POST" if body else "GET"
        async with self.turns:
            with self.awaited():
                return await call(self.server, method, uri, shape, body)
