"""Making the moves that one of our members' rows calls for, for a client or as a retry."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from http import HTTPStatus

from cairn.accounts.joins import prolong_join
from cairn.accounts.memberships import Membership, declined_id, membership_in
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError, Unreachable
from cairn.federation.judge.shard.judging import is_passing
from cairn.federation.send.shard import absences
from cairn.federation.verify.front.reserving import NoSpace
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError, forbidden, not_found
from cairn.protocol.events import Event
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.membership import machine
from cairn.rooms.membership.intents import end_orphaned_joins
from cairn.rooms.membership.machine import Draft, Drafted, Heard, Outcome, Row, Signed, Wish
from cairn.rooms.membership.precedence import is_applied_after
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.shared_work import SharedWork
from cairn.services.membership.front import requests
from cairn.services.membership.front.joins import Join, Unverifiable, send_join
from cairn.services.membership.front.previews import verified_preview
from cairn.services.membership.front.requests import PATIENCE_S, POLL_S, outcome_of
from cairn.services.membership.shard import joining, store
from cairn.services.membership.shard.joining import Lag

_TRY_ANOTHER = ("M_UNABLE_TO_AUTHORISE_JOIN", "M_UNABLE_TO_GRANT_JOIN", "M_UNRECOGNIZED")


async def change_by_handshake(
    front: Front, user_id: str, room_id: str, content: bytes, via: Sequence[str]
) -> str:
    """Join, knock or leave. It goes on if the client leaves.

    Gives the member's event ID, or "" for a leave that only cancelled a join or knock.
    """
    call, kind = front.cluster.call, decode_object(content)["membership"]
    held = await call(membership_in, user_id, room_id) or Membership("", "", "")
    servers = held.servers_besides(front.server_name, *via)
    if not servers and kind != "leave":
        raise not_found("No server is known to be in that room")
    wish = Wish(kind, content, held.event_id, held.membership)
    if not (number := await call(store.make_wish, room_id, user_id, wish, servers)):
        if held.membership != "leave":
            raise forbidden("You are not in this room")
        return held.event_id
    driver = Driver(front, room_id, user_id, number, kind, held)
    wishes = front.service(_wishes)

    async def answer() -> str:
        try:
            event_id = await wishes.run((room_id, number), driver.serve)
        except MatrixError as error:
            is_contradicted = await call(store.end_request, room_id, user_id, number)
            # Clients repeat a request after a 429 or a 5xx, which would undo the leave.
            if is_contradicted and kind != "leave" and is_passing(error):
                reason = "Another request ended this one"
                raise MatrixError(HTTPStatus.CONFLICT, "M_UNKNOWN", reason) from None
            raise
        with suppress(MatrixError):  # The change stands, and the row expires.
            await call(store.end_request, room_id, user_id, number)
        return event_id

    return await wishes.run(driver, answer)  # Shared with nobody, but it outlives the client.


def _wishes(front: Front) -> SharedWork[str]:
    return SharedWork()


def _weight(failure: MatrixError) -> tuple[bool, bool]:
    """One server's 404 must not hide that another may take the request later."""
    return isinstance(failure, Unverifiable), is_passing(failure)


def _is_final(failure: MatrixError) -> bool:
    if isinstance(failure, RemoteError):
        return outcome_of(failure) is Outcome.REFUSED
    return not is_passing(failure)


def _behind(server: str) -> RemoteError:
    reason = f"{server} has yet to take this room's last events from us. Try again soon"
    retry = {"retry_after_ms": int(PATIENCE_S * 1000)}
    return RemoteError(HTTPStatus.TOO_MANY_REQUESTS, "M_LIMIT_EXCEEDED", reason, retry)


class _Silent(Exception):
    """The server has long left another join unanswered, so the other servers are tried first."""


class Driver:
    """It keeps nothing that matters, so any number of them may work on one row."""

    def __init__(
        self,
        front: Front,
        room_id: str,
        user_id: str,
        number: int | None = None,
        kind: str = "",
        held: Membership | None = None,
    ) -> None:
        self._front, self._call = front, front.cluster.call
        self._room_id, self._user_id = room_id, user_id
        self._number, self._kind, self._held = number, kind, held
        self._servers: Sequence[str] = ()
        self._patient_until_s = 0.0
        self._began_s = monotonic_s()
        self._is_granted = self._has_left = self._has_passed_over = False

    async def serve(self) -> str:
        """For the client whose wish has this driver's number."""
        row, _ = await self._look()
        is_leave = self._kind == "leave"
        failure = store.overtaken()
        try:
            try:
                async with asyncio.timeout(PATIENCE_S if is_leave else None):
                    await self._try_each(row)
            except TimeoutError:
                raise store.overtaken() from None
        except MatrixError as error:
            after = await self._observe(machine.GaveUp(self._number or 0, _is_final(error)))
            is_declined = (after.number, after.remedy) == (self._number, machine.Remedy.DECLINE)
            failure, self._is_granted = error, is_declined and self._kind == "leave"
        if is_leave and not self._is_granted:
            self._is_granted = await self._is_out()
        held = await self._call(membership_in, self._user_id, self._room_id)
        is_changed = held is not None and (not self._held or held.event_id != self._held.event_id)
        if not self._is_granted and not (held and held.membership == self._kind and is_changed):
            raise failure
        return held.event_id if held and (is_changed or held.membership == self._kind) else ""

    async def _is_out(self) -> bool:
        """A retry may have taken back a join, which changes nothing on the member's shard."""
        row, _ = await self._look()
        if not row.is_settled or machine.is_contradicted(row, self._number or 0):
            return False
        held = await self._call(membership_in, self._user_id, self._room_id)
        return held is None or held.membership == "leave"

    async def retry(self) -> None:
        """Settle what no client waits for."""
        while True:
            row, _ = await self._look()
            move = machine.next_move(row, None)
            try:
                await self._try_each(row)
                return
            except MatrixError as error:
                kind = move.membership if isinstance(move, Draft) else ""
                refused = machine.NoRemedy(row.turn, kind, error.status == HTTPStatus.FORBIDDEN)
                if not _is_final(error) or await self._observe(refused) == row:
                    raise

    async def _try_each(self, row: Row) -> None:
        """A resident's clear refusal is final. Anything else is a reason to try the next."""
        if machine.next_move(row, self._number) is None:
            return
        failure = not_found("No server is known that could be asked about that room")
        self._servers = row.servers
        # A second join beside an unsettled one is harmless, so a mute server need not hold it up.
        first = [row.signed.server] if row.signed and row.signed.event.membership != "join" else []
        for server in (queue := list(dict.fromkeys([*first, *row.servers]))):
            try:
                while await self._move(server):
                    pass
                return
            except _Silent:
                queue.append(server)
            except NoSpace:
                raise
            except Refused as refusal:
                if refusal.remote_status in (400, 403) and refusal.errcode not in _TRY_ANOTHER:
                    raise
                failure = max(refusal, failure, key=_weight)
            except RemoteError as error:
                failure = max(error, failure, key=_weight)
        raise failure

    async def _move(self, server: str) -> bool:
        """False if there is no more to do."""
        row, joins = await self._look()
        if (move := machine.next_move(row, self._number)) is None:
            return False
        is_join = isinstance(move, Draft) and move.membership == "join"
        if is_join and row.signatures >= machine.MAX_JOINS + len(row.servers):
            raise store.overtaken()
        takes_turns = is_join or any(map(row.has_signed, joins.values()))
        if takes_turns and store.is_held_up(joins, server, self._may_race(row)):
            if self._may_race(row) and list(joins) == [server] and not self._has_passed_over:
                self._has_passed_over = True
                raise _Silent
            await self._call(end_orphaned_joins, self._room_id, self._front.cluster.view.fronts())
            await asyncio.sleep(POLL_S)
            return self._number is not None
        is_behind = isinstance(move, Draft) and await self._may_lack_last_event(server)
        try:
            if isinstance(move, Signed):
                await self._repeat(server, move)
            else:
                await self._begin(server, row, move)
        except Refused as refusal:
            if refusal.remote_status != HTTPStatus.FORBIDDEN:
                raise
            if is_behind and monotonic_s() - self._began_s > PATIENCE_S:
                raise _behind(server) from None
            if not (is_behind or await self._may_be_early()):
                raise
            await asyncio.sleep(5 * POLL_S)
        return True

    def _may_race(self, row: Row) -> bool:
        """Joins take turns at first, as only one answer need bring the whole room."""
        is_awaited = self._number is not None and row.signatures < len(row.servers)
        return is_awaited and monotonic_s() - self._began_s > PATIENCE_S

    async def _may_lack_last_event(self, server: str) -> bool:
        """The member's, such as their leave or invite, if that was made in our copy of the room."""
        held, front = self._held, self._front
        if self._kind == "leave" or not (held and held.room_position):
            return False
        is_ours = front.is_local(held.sender) and held.membership != "ban"
        return is_ours and await self._call(joining.is_unsent, self._room_id, server)

    async def _may_be_early(self) -> bool:
        """Whether a refused request may have overtaken the member's last event.

        We show an invite before its sender has stored it, and a leave before it is delivered.
        """
        held = await self._call(membership_in, self._user_id, self._room_id)
        if held is None:
            return False
        if held.room_position:
            may_lag = (self._kind, held.membership) == ("knock", "leave")
            may_lag &= self._front.is_local(held.sender)
        else:
            may_lag = held.membership == "invite"
        return may_lag and abs(now_ms() - held.recorded_ms) < PATIENCE_S * 1000

    async def _begin(self, server: str, row: Row, move: Draft) -> None:
        kind = move.membership
        if kind == "join" and move.is_remedy:
            await self._call(prolong_join, self._user_id, self._room_id)
        content = decode_object(row.wish.content) if kind == row.wish.membership else {}
        draft: Signed | None = await self._draft(server, content | {"membership": kind})
        if draft and move.is_remedy:
            if not await self._ends_stray(row, draft.event):
                await self._observe(machine.NoRemedy(row.turn, kind))
                return
        elif draft and kind == "join":
            draft = await self._once_caught_up(draft)
        if draft is None or not await self._sign(row, Drafted(row.turn, draft, move.is_remedy)):
            return
        if draft.event.membership != "join":
            await self._send(server, draft)
        elif not await Join(self._front, draft, self._servers).run(row.needs_invite):
            return
        self._is_granted = draft.event.membership == kind

    async def _ends_stray(self, row: Row, remedy: Event) -> bool:
        """A decline also ends an invite that the room has yet to store, by citing what it cites."""
        if not set(row.strays).isdisjoint(remedy.auth_events):
            return True
        older = await self._cited_by_declined(row.strays) if remedy.membership == "leave" else ()
        return bool(older) and set(remedy.auth_events) <= set(older)

    async def _cited_by_declined(self, event_ids: Sequence[str]) -> Sequence[str]:
        """The auth events of the one among these that has ended for the member alone, if any."""
        held = await self._call(membership_in, self._user_id, self._room_id)
        if held and held.place and held.event_id in map(declined_id, event_ids):
            return held.place.auth_events
        return ()

    async def _once_caught_up(self, join: Signed) -> Signed | None:
        """The event to sign, or None to ask again, as the server may lack our last events."""
        lag = await self._call(joining.lag_of, self._room_id, join.server, join.event)
        if lag is Lag.NONE:
            # Delivery may have ended after this template was made.
            has_waited, self._patient_until_s = self._patient_until_s, 0.0
            return None if has_waited else join
        if not self._patient_until_s:
            self._patient_until_s = monotonic_s() + PATIENCE_S
            await self._call(absences.seen, join.server)
        if monotonic_s() < self._patient_until_s:
            await asyncio.sleep(2 * POLL_S)
            return None
        self._patient_until_s = 0.0
        if lag is Lag.UNJUDGED:
            return join
        if lag is Lag.UNJUDGED_AND_BARRING and not self._has_left:
            self._has_left = True
            return await self._draft(join.server, {"membership": "leave"})
        raise _behind(join.server)

    async def _sign(self, row: Row, draft: Drafted) -> bool:
        may_race, name = self._may_race(row), self._front.name
        try:
            return await self._call(store.sign, self._room_id, self._user_id, draft, may_race, name)
        except MatrixError as error:
            if error.errcode != "M_INCOMPATIBLE_ROOM_VERSION":
                raise
            reason = "It named another version than the room has"
            raise Unreachable(draft.signed.server, reason) from None

    async def _repeat(self, server: str, signed: Signed) -> None:
        """Learn a signed event's outcome. A template proves that another server may judge it."""
        event, is_other = signed.event, server != signed.server
        kind = self._kind if is_other and self._kind else event.membership
        try:
            draft: Signed | None = await self._draft(server, {"membership": kind})
        except Refused:
            if is_other:
                raise
            draft = None
        cited = draft.event.auth_events if draft else ()
        if event.event_id in cited and event.membership != "knock":  # A knock needs its answer.
            await self._observe(Heard(event.event_id, Outcome.TAKEN))
            return
        row = await self._observe(Heard(event.event_id, Outcome.REPEATING))
        # The first server may yet take a leave, which would void whatever rests on what it ends.
        ended = {signed.held_id, *row.strays} if event.membership == "leave" else set()
        may_void = is_other and not ended.isdisjoint(cited)
        if (
            may_void
            and draft
            and is_applied_after(draft, event, await self._cited_by_declined(cited))
        ):
            may_void = not await requests.is_public(self._front, server, self._room_id)
        # Unless a client waits, only the server that may have the event can end the doubt.
        is_judge = not is_other or (self._number is not None and not may_void)
        try:
            if row.signed and row.has_signed(event.event_id):
                await self._send(server, row.signed, is_judge)
        except Refused as refusal:
            if may_void:
                reason = "It has yet to settle your leave. Try later, or have someone invite you"
                raise Unreachable(signed.server, reason) from None
            # Synapse answers 500 to an event whose parents it lacks. They may be made up.
            if is_other and is_judge and refusal.remote_status == 500:
                await self._observe(Heard(event.event_id, Outcome.REFUSED))
            elif outcome_of(refusal) is not Outcome.REFUSED or not is_judge:
                raise

    async def _send(self, server: str, signed: Signed, is_judge: bool = True) -> None:
        """A repeated join's answer is out of date, so it counts only as a receipt."""
        event, front, answer = signed.event, self._front, {}
        template = "v1/send_knock/{}/{}" if event.membership == "knock" else "v2/send_leave/{}/{}"
        try:
            if event.membership == "join":
                await send_join(front, server, signed, omit_members=True)
            else:
                uri = endpoint(template, self._room_id, event.event_id)
                pdu = requests.signed_pdu(front, event, signed.version)
                answer = await requests.put(front, server, uri, pdu)
        except MatrixError as error:
            if (outcome := outcome_of(error)) and is_judge:
                await self._observe(Heard(event.event_id, outcome))
            raise
        version, shown = ROOM_VERSIONS[signed.version], answer.get("knock_room_state", [])
        preview = (
            await verified_preview(front, self._room_id, version, server, shown) if shown else []
        )
        await self._observe(Heard(event.event_id, Outcome.TAKEN), preview)

    async def _draft(self, server: str, content: JsonObject) -> Signed:
        return await requests.draft(self._front, server, self._room_id, self._user_id, content)

    async def _look(self) -> tuple[Row, dict[str, str]]:
        return await self._call(store.look, self._room_id, self._user_id)

    async def _observe(
        self, seen: machine.Observation, preview: list[JsonObject] | None = None
    ) -> Row:
        return await self._call(store.observe, self._room_id, self._user_id, seen, preview)
