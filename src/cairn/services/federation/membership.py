"""Our users' joins, knocks, leaves and invites that need another server's part.

Each event is committed as an intent before it is signed. Each call records the outcome.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from cairn.accounts.memberships import declined_id, membership_in, record_remote
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import NotConnected, Refused, RemoteError, Unreachable
from cairn.federation.inbound import joining, unfinished_joins
from cairn.federation.inbound.join_ancestors import ancestors_of
from cairn.federation.inbound.large_answers import (
    StateAnswer,
    claims_public,
    commonest_signers,
    fetch_state,
    proves_version,
    store_state,
)
from cairn.federation.inbound.left_out import keep_unstored, keyless_beneath
from cairn.federation.inbound.releasing import is_passing
from cairn.federation.inbound.reserving import NoSpace
from cairn.federation.inbound.unverified_report import note_refused_join
from cairn.federation.inbound.verifier import Verifier
from cairn.federation.inbound.witnesses import Provenance
from cairn.federation.outbound import absences
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.protocol.building import finish_event
from cairn.protocol.canonical import JsonObject, decode_json, decode_object
from cairn.protocol.errors import MatrixError, not_found
from cairn.protocol.events import Event, load_event, sign_event
from cairn.protocol.hashes import encode_pdu
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.protocol.names import JOIN_AUTHORISER, MEMBER
from cairn.protocol.signing import signatures_by
from cairn.protocol.versions import ROOM_VERSIONS, Resolution, RoomVersion, room_version
from cairn.rooms.remote.admission import complete_invite, end_failed_invite, prepare_invite
from cairn.rooms.remote.intents import LIFE_MS, end_join, intend_join, intend_knock
from cairn.rooms.remote.sent_declines import intend_decline, unconfirmed_decline
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.shared_work import SharedWork
from cairn.runtime.tasks import Tasks
from cairn.services.federation.lost_invitees import note_lost_invitees
from cairn.services.federation.previews import stripped_state

MAX_SERVERS_TRIED = 10
MAX_HANDSHAKE_BYTES = 1 << 20
TURN_POLL_S = 0.1
LEAVE_PATIENCE_MS = 5000
FRESH_INVITE_MS, FRESH_INVITE_POLL_S = 10_000, 0.5
"""We show an invite once we have signed it, which is before its sender has stored it."""
DELIVERY_PATIENCE_S = 10.0
GAP_PATIENCE_S = 30.0
_TRY_ANOTHER = ("M_UNABLE_TO_AUTHORISE_JOIN", "M_UNABLE_TO_GRANT_JOIN", "M_UNRECOGNIZED")
_GRAPH_FIELDS = ("auth_events", "prev_events", "depth")
JOINING = "The user is joining that room"


class _Unverifiable(RemoteError):
    """The room rests on events whose keys nobody supplies."""


class _Offer(msgspec.Struct):
    event: JsonObject
    room_version: str = "1"


async def join_remote(
    front: Front, user_id: str, room_id: str, via: Sequence[str], content: JsonObject
) -> None:
    """It goes on if the client leaves, and a client that asks again waits for the same join."""
    handshake = Handshake(front, user_id, room_id, {**content, "membership": "join"})
    await front.service(_joins).run(
        (user_id, room_id), lambda: handshake.try_each(via, handshake.join)
    )


async def knock_remote(
    front: Front, user_id: str, room_id: str, via: Sequence[str], content: JsonObject
) -> None:
    handshake = Handshake(front, user_id, room_id, {**content, "membership": "knock"})
    await handshake.try_each(via, handshake.knock_or_leave)


async def invite_remote(
    front: Front, sender: str, room_id: str, invitee: str, content: JsonObject
) -> str:
    """Gives the invite's event ID."""
    content = {**content, "membership": "invite"}
    invitation = await front.cluster.call(prepare_invite, room_id, sender, invitee, content)
    event, version = invitation.event, ROOM_VERSIONS[invitation.version]
    if invitation.is_done:
        return event.event_id
    signer, server = front.service(Signer), server_of(invitee)
    body = {
        "room_version": version.identifier,
        "event": decode_object(signer.pdu(event, version)),
        "invite_room_state": [decode_object(signer.pdu(e, version)) for e in invitation.preview],
    }
    uri = endpoint("v2/invite/{}/{}", room_id, event.event_id)
    try:
        answer = await remote(front).call(
            server, "PUT", uri, JsonObject, body, limit=MAX_HANDSHAKE_BYTES
        )
        signed = _with_signatures_of(server, event, answer.get("event"), version)
        await front.cluster.call(complete_invite, room_id, signed)
    except (MatrixError, Unavailable) as error:
        is_declined = isinstance(error, Refused) and error.remote_status < 500
        may_be_taken = not (is_declined or isinstance(error, NotConnected))
        await front.cluster.call(end_failed_invite, room_id, event.event_id, may_be_taken)
        raise
    return event.event_id


async def _can_be_taken_back(join: Event, answer: StateAnswer, version: RoomVersion) -> bool:
    """Only if the member can then join again.

    A leave uses up an invite. Version 1 resolves without dates, so a late leave could beat a retry.
    """
    if version.resolution is Resolution.V1:
        return False
    return JOIN_AUTHORISER in join.content or await claims_public(answer)


def _weight(failure: MatrixError) -> tuple[bool, bool]:
    """One server's 404 must not hide that another may take the request later."""
    return isinstance(failure, _Unverifiable), is_passing(failure)


def _is_behind(server: str) -> RemoteError:
    reason = f"{server} has yet to take this room's last events from us. Try again soon"
    retry = {"retry_after_ms": int(DELIVERY_PATIENCE_S * 1000)}
    return RemoteError(HTTPStatus.TOO_MANY_REQUESTS, "M_LIMIT_EXCEEDED", reason, retry)


def _joins(front: Front) -> SharedWork[None]:
    return SharedWork()


class Handshake:
    def __init__(self, front: Front, user_id: str, room_id: str, content: JsonObject) -> None:
        self._front = front
        self._call = front.cluster.call
        self._user_id = user_id
        self._room_id = room_id
        self._content = {key: value for key, value in content.items() if key != JOIN_AUTHORISER}
        self._kind: str = content["membership"]
        self.servers: list[str] = []
        self._delivered_by_s = 0.0
        self._resent_id = ""
        """The earlier decline that this join has sent again."""
        self.began_from = ""
        """The user's member event before the handshake."""

    async def try_each(self, via: Iterable[str], attempt: Callable[[str], Awaitable[None]]) -> None:
        """A resident's clear refusal is final. Anything else is a reason to try the next."""
        failure = not_found("No server is known that could be asked about that room")
        self.servers = await self._candidates(via)
        for server in self.servers:
            try:
                return await self._once_invited(server, attempt)
            except NoSpace:
                raise
            except Refused as refusal:
                if refusal.remote_status in (400, 403) and refusal.errcode not in _TRY_ANOTHER:
                    raise
                failure = max(refusal, failure, key=_weight)
            except RemoteError as error:
                failure = max(error, failure, key=_weight)
        raise failure

    async def _once_invited(self, server: str, attempt: Callable[[str], Awaitable[None]]) -> None:
        while True:
            try:
                return await attempt(server)
            except Refused as refusal:
                if (
                    refusal.remote_status != HTTPStatus.FORBIDDEN
                    or not await self._is_just_invited()
                ):
                    raise
            await asyncio.sleep(FRESH_INVITE_POLL_S)

    async def _is_just_invited(self) -> bool:
        known = await self._call(membership_in, self._user_id, self._room_id)
        return (
            known is not None
            and (known.membership, known.event_id) == ("invite", self.began_from)
            and not known.room_position
            and abs(now_ms() - known.recorded_ms) < FRESH_INVITE_MS
        )

    async def knock_or_leave(self, server: str) -> None:
        event, version = await self._make(server)
        if await self._is_done_meanwhile():
            return
        intent = self._room_id, event, version.identifier, self.began_from
        if self._kind == "knock":
            await self._call(intend_knock, *intent)
        elif not await self._call(intend_decline, *intent):
            raise Unavailable(JOINING)
        answer = await self._send(server, event, version)
        preview = stripped_state(answer.get("knock_room_state"))
        await self._call(
            record_remote, self._user_id, event, version.identifier, preview, self.began_from
        )

    async def decline_late(self, pending_id: str, server: str) -> None:
        """Tell the room of a decline that ended that invite or knock here, if both still stand."""
        if self.began_from != declined_id(pending_id):
            return
        if await self._resends_decline(server):
            return
        leave, version = await self._make(server)
        if pending_id in leave.auth_events and not await self._is_done_meanwhile():
            intent = self._room_id, leave, version.identifier, pending_id
            if not await self._call(intend_decline, *intent):
                raise Unavailable(JOINING)
            await self._send(server, leave, version)

    async def take_back(self, server: str, join_id: str) -> bool:
        """Leave, unless the membership has changed since that join. False if it must wait."""
        try:
            leave, version = await self._make(server)
            if join_id in leave.auth_events:
                intent = unfinished_joins.intend_taking_back
                if not await self._call(intent, self._room_id, join_id, leave, version.identifier):
                    return False
                await self._send(server, leave, version)
        except Refused as refusal:
            if refusal.remote_status not in (400, 403, 404):
                raise
        return True

    async def _send(self, server: str, event: Event, version: RoomVersion) -> JsonObject:
        template = "v1/send_knock/{}/{}" if self._kind == "knock" else "v2/send_leave/{}/{}"
        uri, body = endpoint(template, self._room_id, event.event_id), self._sign(event, version)
        return await remote(self._front).call(
            server, "PUT", uri, JsonObject, body, limit=MAX_HANDSHAKE_BYTES
        )

    async def join(self, server: str) -> None:
        while True:
            is_member, _, is_busy = await self._status()
            if is_member:
                return
            if not is_busy:
                event, version = await self._make(server)
                if await self._waits_for_delivery(server, event):
                    continue
                has_turn = not await self._overtakes_leave(server, event) and await self._begin(
                    server, event, version
                )
                if has_turn and await self._join_in_turn(server, event, version):
                    return
            await asyncio.sleep(TURN_POLL_S)

    async def _begin(self, server: str, join: Event, version: RoomVersion) -> bool:
        try:
            return await self._call(
                joining.begin_join,
                self._room_id,
                join.event_id,
                version.identifier,
                join.origin_server_ts,
                self._user_id,
            )
        except MatrixError as error:
            if error.errcode != "M_INCOMPATIBLE_ROOM_VERSION":
                raise
            raise Unreachable(server, "It named another version than the room has") from None

    async def _waits_for_delivery(self, server: str, join: Event) -> bool:
        """If so the template is out of date, as the server has taken more events of ours since."""
        has_waited = False
        while await self._call(joining.would_overtake, self._room_id, server, join):
            if not has_waited:
                await self._call(absences.seen, server)
            self._delivered_by_s = self._delivered_by_s or monotonic_s() + DELIVERY_PATIENCE_S
            if monotonic_s() > self._delivered_by_s:
                raise _is_behind(server)
            has_waited = True
            await asyncio.sleep(TURN_POLL_S)
        return has_waited

    async def _overtakes_leave(self, server: str, join: Event) -> bool:
        """A resident may have taken a leave and not yet judged it, and so still see a member.

        When the patience ends, a join that would fail for that reason gets a 429.
        """
        known = await self._call(membership_in, self._user_id, self._room_id)
        if known is None or known.membership != "leave" or not known.room_position:
            return False
        if known.event_id in join.auth_events:
            return False
        if now_ms() < known.recorded_ms + LEAVE_PATIENCE_MS:
            return True
        if await self._call(
            joining.needs_leave_first, self._room_id, server, join, known.recorded_ms
        ):
            await self._call(absences.seen, server)
            raise _is_behind(server)
        return False

    async def _resends_decline(self, server: str) -> bool:
        """If so the template is out of date. A refusal of the leave lets the join go on."""
        sent = await self._call(unconfirmed_decline, self._room_id, self._user_id, self.began_from)
        if sent is None or sent.leave.event_id == self._resent_id:
            return False
        try:
            await self._send(server, sent.leave, ROOM_VERSIONS[sent.version])
        except Refused as refusal:
            if refusal.is_passing:
                raise
        else:
            await self._call(
                record_remote, self._user_id, sent.leave, sent.version, [], sent.pending_id
            )
        self._resent_id = sent.leave.event_id
        return True

    async def _join_in_turn(self, server: str, event: Event, version: RoomVersion) -> bool:
        """False if it must be made anew. The lock keeps a decline from beginning meanwhile."""

        async def renew() -> None:
            await asyncio.sleep(LIFE_MS / 4000)
            await self._call(
                intend_join, self._room_id, event.event_id, version.identifier, self._user_id
            )

        renewal = Tasks()
        renewal.repeat(renew, 0)
        try:
            if await self._is_done_meanwhile():
                return True
            if await self._resends_decline(server):
                return False
            _, is_resident, _ = await self._status()
            query = {"omit_members": "true" if is_resident else "false"}
            uri = endpoint("v2/send_join/{}/{}", self._room_id, event.event_id, query=query)
            answer = await fetch_state(self._front, server, "PUT", uri, self._sign(event, version))
            if not is_resident and await _can_be_taken_back(event, answer, version):
                await self._call(unfinished_joins.note_taken, self._room_id, event, server)
            join = await self._countersigned(server, event, answer, version)
            if is_resident:
                await self._add_join(server, join, version)
            else:
                await self._import(server, join, answer, version)
            return True
        finally:
            renewal.cancel()
            await self._call(end_join, self._room_id, event.event_id)

    async def _countersigned(
        self, server: str, event: Event, answer: StateAnswer, version: RoomVersion
    ) -> Event:
        authoriser = event.content.get(JOIN_AUTHORISER)
        if authoriser is None:
            return event
        try:
            join = _with_signatures_of(
                server_of(authoriser), event, decode_json(answer.event), version
            )
            await Verifier(self._front).one(self._sign(join, version), version)
        except MatrixError as error:
            raise Unreachable(server, f"The join is not authorised: {error.message}") from None
        return join

    async def _import(
        self, server: str, join: Event, answer: StateAnswer, version: RoomVersion
    ) -> None:
        room_id, name = self._room_id, version.identifier

        async def store(events: list[Event], state: list[str]) -> list[str]:
            await note_lost_invitees(self._front, events, version)
            return await self._call(
                joining.import_events, room_id, name, join.event_id, events, state
            )

        if answer.members_omitted:
            raise Unreachable(server, "It left the members out, though all were asked for")
        others = [*self.servers[:2], *commonest_signers(answer)]
        verifier = Verifier(self._front, Provenance(server, join=join, others=others))
        # A room's version is fixed by its first import, so a wrong one would bar every later join.
        if not await proves_version(answer, room_id, version, verifier):
            await self._blame_keys(verifier.keyless_servers)
            raise Unreachable(server, "Its state has no create event of the version that it named")
        unstored = []
        try:
            await self._call(joining.begin_import, room_id, name, join.event_id)
            unstored = await store_state(self._front, answer, room_id, version, verifier, store)
            await keep_unstored(self._front, room_id, version, unstored, verifier, server)
            ancestors = await ancestors_of(self._front, server, join, version)
            await self._call(joining.finish_import, room_id, name, join, ancestors)
        except NoSpace:
            raise
        except MatrixError as error:
            if error.status == HTTPStatus.FORBIDDEN:
                await self._blame_keys(await keyless_beneath(join, unstored, version, verifier))
            raise Unreachable(
                server, f"Its state of the room is unsound: {error.message}"
            ) from None

    async def _blame_keys(self, servers: Collection[str]) -> None:
        if servers:
            reason = await self._call(note_refused_join, self._room_id, sorted(servers))
            raise _Unverifiable(HTTPStatus.BAD_GATEWAY, "M_UNKNOWN", reason)

    async def _add_join(self, server: str, join: Event, version: RoomVersion) -> None:
        if await self._call(joining.add_own_join, self._room_id, version.identifier, join, server):
            return
        for _ in range(int(GAP_PATIENCE_S / TURN_POLL_S)):
            await asyncio.sleep(TURN_POLL_S)
            if (await self._status())[0]:
                return
        raise Unreachable(server, "The events before the join have not arrived yet")

    async def _make(self, server: str) -> tuple[Event, RoomVersion]:
        """Our event, placed in the room's graph where the server says. Nothing else is its word."""
        query = None if self._kind == "leave" else {"ver": list(ROOM_VERSIONS)}
        uri = endpoint(f"v1/make_{self._kind}/{{}}/{{}}", self._room_id, self._user_id, query=query)
        offer = await remote(self._front).call(
            server, "GET", uri, _Offer, limit=MAX_HANDSHAKE_BYTES
        )
        version, content = room_version(offer.room_version), dict(self._content)
        offered = offer.event.get("content")
        authoriser = offered.get(JOIN_AUTHORISER) if isinstance(offered, dict) else None
        if self._kind == "join" and version.restricted_joins and isinstance(authoriser, str):
            # Our own signature would pass for that of an authoriser on this server.
            if self._front.is_local(authoriser):
                raise Unreachable(server, "It named one of our users to authorise the join")
            content[JOIN_AUTHORISER] = authoriser
        pdu = {name: offer.event.get(name) for name in _GRAPH_FIELDS} | {
            "type": MEMBER,
            "room_id": self._room_id,
            "sender": self._user_id,
            "state_key": self._user_id,
            "content": content,
            "origin_server_ts": now_ms(),
        }
        try:
            return finish_event(pdu, version), version
        except MatrixError as error:
            raise Unreachable(server, f"Its template is invalid: {error.message}") from None

    async def _candidates(self, via: Iterable[str]) -> list[str]:
        known = await self._call(membership_in, self._user_id, self._room_id)
        self.began_from = known.event_id if known else ""
        hints = [server_of(known.sender), *_senders_servers(known.shown)] if known else []
        servers = dict.fromkeys([*via, *hints])
        usable = [s for s in servers if is_server_name(s) and s != self._front.server_name]
        return usable[:MAX_SERVERS_TRIED]

    async def _is_done_meanwhile(self) -> bool:
        """Raises if the membership has changed otherwise, as this handshake could undo that.

        Its client may have given up long ago. One that still waits asks again.
        """
        known = await self._call(membership_in, self._user_id, self._room_id)
        if known is None or known.event_id in (self.began_from, self._resent_id):
            return False
        if known.membership != self._kind:
            raise Unavailable("The membership changed during its handshake")
        return True

    async def _status(self) -> tuple[bool, bool, bool]:
        return await self._call(joining.join_status, self._room_id, self._user_id)

    def _sign(self, event: Event, version: RoomVersion) -> bytes:
        return sign_event(event.json, version, self._front.service(Signer).key)


def _senders_servers(shown: bytes) -> list[str]:
    """A knock leaves no other trace of who is in the room."""
    return [server_of(event.get("sender", "")) for event in decode_json(shown or b"[]")]


def _with_signatures_of(server: str, event: Event, returned: Any, version: RoomVersion) -> Event:
    """Our event as we made it, with that server's signatures from the copy that it gave back."""
    theirs = signatures_by(returned, server) if isinstance(returned, dict) else {}
    sound = [
        (k, text) for k, text in theirs.items() if isinstance(text, str) and len(k + text) < 200
    ]
    if not sound:
        raise Unreachable(server, "It did not sign the event")
    pdu = event.pdu() | {"signatures": {server: dict(sound[:1])}}
    return load_event(encode_pdu(pdu, version), event.event_id, version)
