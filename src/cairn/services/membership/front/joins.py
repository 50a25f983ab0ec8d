"""Sending a join for the first time, and storing the room from its answer."""

import asyncio
from collections.abc import Collection, Sequence
from http import HTTPStatus

from cairn.cluster.front import Front
from cairn.cluster.scratch import NeverFits
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError, Unreachable
from cairn.federation.verify.front import large_answers
from cairn.federation.verify.front.large_answers import StateAnswer
from cairn.federation.verify.front.left_out import keep_unstored, keyless_beneath
from cairn.federation.verify.front.reserving import NoSpace
from cairn.federation.verify.front.verifier import KeysUnavailable, Verifier
from cairn.federation.verify.front.witnesses import Provenance
from cairn.federation.verify.shard.unverified_report import note_refused_join
from cairn.protocol.canonical import decode_json
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import JOIN_AUTHORISER
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.compaction.growth import MEMBER_BYTES, floor_bytes, packed_size
from cairn.rooms.membership.intents import RENEWAL_MS, end_join, renew_join
from cairn.rooms.membership.machine import Heard, Outcome, Signed
from cairn.runtime.tasks import Tasks
from cairn.services.accounts.allowance import Allowances
from cairn.services.membership.front.join_ancestors import ancestors_of
from cairn.services.membership.front.lost_invitees import note_lost_invitees
from cairn.services.membership.front.requests import (
    POLL_S,
    outcome_of,
    signed_pdu,
    with_signatures_of,
)
from cairn.services.membership.shard import joining, store
from cairn.services.membership.shard.admission import is_member

GAP_PATIENCE_S = 30.0
LOCKED_WAITS_S = 60.0
"""For keys, in all, while the join has the room's lock. Those that came serve its next try."""


class Unverifiable(RemoteError):
    """The room rests on events whose keys nobody supplies."""


async def send_join(front: Front, server: str, join: Signed, omit_members: bool) -> StateAnswer:
    event, query = join.event, {"omit_members": "true" if omit_members else "false"}
    uri = endpoint("v2/send_join/{}/{}", event.room_id, event.event_id, query=query)
    pdu = signed_pdu(front, event, join.version)
    return await large_answers.fetch_state(front, server, "PUT", uri, pdu)


class Join:
    """It is listed among the room's joins under way until it ends."""

    def __init__(self, front: Front, signed: Signed, servers: Sequence[str]) -> None:
        self._front, self._call = front, front.cluster.call
        self._signed, self._servers = signed, servers
        self._event, self._server = signed.event, signed.server
        self._room_id, self._version = signed.event.room_id, ROOM_VERSIONS[signed.version]

    async def run(self, needs_invite: bool) -> bool:
        """False if the answer came too late to be stored."""
        room_id, event, answer, has_lock = self._room_id, self._event, None, False

        async def renew() -> None:
            await asyncio.sleep(RENEWAL_MS / 1000)
            version, front = self._signed.version, self._front.name
            await self._call(renew_join, room_id, event.event_id, version, has_lock, front)

        renewal = Tasks()
        renewal.repeat(renew, 0)
        try:
            is_resident = await self._call(is_member, room_id, event.sender) is not None
            answer = await send_join(self._front, self._server, self._signed, is_resident)
            # Other servers decide how long keys take, so the lock is not held for that.
            join = await self._countersigned(answer)
            verifier = None if is_resident else await self._fetch_keys(join, answer)
            has_lock = await self._call(store.take_answer, room_id, event.sender, event.event_id)
            if not has_lock:
                return False
            await (self._import(join, answer, verifier) if verifier else self._add(join))
        except MatrixError as error:
            if error.status == HTTPStatus.FORBIDDEN or isinstance(error, NeverFits):
                needs_invite = False  # The refusal is final, so no retry is worth keeping it for.
            elif answer is not None:
                is_public = await large_answers.claims_public(answer)
                needs_invite = not is_public and JOIN_AUTHORISER not in event.content
            unstorable = Outcome.UNSTORABLE_BY_INVITE if needs_invite else Outcome.UNSTORABLE
            is_taken = answer is not None or not isinstance(error, RemoteError)
            if outcome := unstorable if is_taken else outcome_of(error):
                await self._call(
                    store.observe, room_id, event.sender, Heard(event.event_id, outcome)
                )
            raise
        finally:
            renewal.cancel()
            await self._call(end_join, room_id, event.event_id)
        return True

    async def _countersigned(self, answer: StateAnswer) -> Event:
        authoriser = self._event.content.get(JOIN_AUTHORISER)
        if authoriser is None:
            return self._event
        try:
            returned = decode_json(answer.event)
            join = with_signatures_of(server_of(authoriser), self._event, returned, self._version)
            pdu = signed_pdu(self._front, join, self._signed.version)
            await Verifier(self._front).one(pdu, self._version)
        except MatrixError as error:
            reason = f"The join is not authorised: {error.message}"
            raise Unreachable(self._server, reason) from None
        return join

    async def _fetch_keys(self, join: Event, answer: StateAnswer) -> Verifier:
        front, server, room_id, version = self._front, self._server, self._room_id, self._version
        if answer.members_omitted:
            raise Unreachable(server, "It left the members out, though all were asked for")
        others = [*self._servers[:2], *large_answers.commonest_signers(answer)]
        verifier = Verifier(front, Provenance(server, join=join, others=others))
        # A room's version is fixed by its first import, so a wrong one would bar every later join.
        if not await large_answers.proves_version(answer, room_id, version, verifier):
            await self._blame_keys(verifier.keyless_servers)
            raise Unreachable(server, "Its state has no create event of the version that it named")
        await large_answers.fetch_keys(answer, room_id, version, verifier)
        return verifier

    async def _import(self, join: Event, answer: StateAnswer, verifier: Verifier) -> None:
        front, server, room_id, version = self._front, self._server, self._room_id, self._version
        name = version.identifier

        async def keep(events: list[Event], state: list[str]) -> list[str]:
            await note_lost_invitees(front, events, version)
            return await self._call(
                joining.import_events, room_id, name, join.event_id, events, state
            )

        verifier.limit_waits(LOCKED_WAITS_S)
        await self._pay_for(answer)
        unstored = []
        try:
            await self._call(joining.begin_import, room_id, name, join.event_id)
            unstored = await large_answers.store_state(
                front, answer, room_id, version, verifier, keep
            )
            await keep_unstored(front, room_id, version, unstored, verifier, server)
            ancestors = await ancestors_of(front, server, join, version)
            await self._call(store.store_join, room_id, join, ancestors)
        except NoSpace:
            raise
        except KeysUnavailable:
            raise Unreachable(server, "The keys that signed its state came too slowly") from None
        except MatrixError as error:
            if error.status == HTTPStatus.FORBIDDEN:
                await self._blame_keys(await keyless_beneath(join, unstored, version, verifier))
            raise Unreachable(
                server, f"Its state of the room is unsound: {error.message}"
            ) from None

    async def _pay_for(self, answer: StateAnswer) -> None:
        """An estimate, less what an earlier stay has left here."""
        events = answer.state + answer.auth_chain
        size = packed_size(sum(map(len, events)), len(events)) + MEMBER_BYTES * len(answer.state)
        if (size := size - await self._call(floor_bytes, self._room_id)) > 0:
            allowances = self._front.service(Allowances)
            await allowances.spend_on_join(self._event.sender, self._room_id, size)

    async def _blame_keys(self, servers: Collection[str]) -> None:
        if servers:
            reason = await self._call(note_refused_join, self._room_id, sorted(servers))
            raise Unverifiable(HTTPStatus.BAD_GATEWAY, "M_UNKNOWN", reason)

    async def _add(self, join: Event) -> None:
        if await self._call(store.store_join, self._room_id, join, None):
            return
        for _ in range(int(GAP_PATIENCE_S / POLL_S)):
            await asyncio.sleep(POLL_S)
            if await self._call(is_member, self._room_id, join.sender):
                stored = Heard(join.event_id, Outcome.STORED)
                await self._call(store.observe, self._room_id, join.sender, stored)
                return
        raise Unreachable(self._server, "The events before the join have not arrived yet")
