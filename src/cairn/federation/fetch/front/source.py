"""Asking one server for parts of one room. Whatever it gives is verified before it is used."""

import asyncio
from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import Operation
from cairn.federation.client import Body, endpoint
from cairn.federation.errors import Refused
from cairn.federation.fetch.shard.gaps import (
    Survey,
    add_outliers,
    missing_for,
    name_state,
    unknown_events,
)
from cairn.federation.outside import remote
from cairn.federation.verify.front.large_answers import (
    PAGE_EVENTS,
    StateAnswer,
    fetch_state,
    store_state,
)
from cairn.federation.verify.front.left_out import keep_unstored
from cairn.federation.verify.front.reserving import reserve_for
from cairn.federation.verify.front.verifier import Verifier
from cairn.federation.verify.front.witnesses import Provenance
from cairn.federation.verify.shard.left_out_store import not_yet_kept
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.versions import ROOM_VERSIONS, EventIds
from cairn.rooms.answers import COMPACTED_KEY
from cairn.rooms.model import StateVersion

T = TypeVar("T")

MAX_LISTED_EVENTS = 1000
MAX_LIST_BYTES, MAX_STATE_IDS_BYTES = 32 << 20, 128 << 20
MAX_TEMPLATE_BYTES = 1 << 20
MAX_SINGLE_FETCHES = 50
MAX_AUTH_ROUNDS = 10
SINGLE_FETCHES_AT_ONCE = 3
"""Stock servers queue a fourth request."""
IDS_PER_CALL = 20_000
KEY_PATIENCE_S = 2.0
"""For a key's owner, and again for the room's other servers. The search goes on afterwards."""


class _Events(msgspec.Struct):
    """Each endpoint has its own name for the list."""

    pdus: list[Raw] = []
    events: list[Raw] = []
    auth_chain: list[Raw] = []


class _StateIds(msgspec.Struct):
    pdu_ids: list[str]
    auth_chain_ids: list[str]


class _Dated(msgspec.Struct):
    origin_server_ts: int


class _Draft(msgspec.Struct):
    """Before room version 3, each ID comes first in a pair."""

    prev_events: list[str | tuple[str, Raw]] = []
    auth_events: list[str | tuple[str, Raw]] = []


class _Template(msgspec.Struct):
    event: _Draft


class Source:
    """A refusal gives nothing. A passing fault raises `RemoteError`."""

    def __init__(
        self,
        front: Front,
        server: str,
        room_id: str,
        survey: Survey,
        provenance: Provenance | None = None,
    ) -> None:
        self.lacking: dict[StateVersion, list[str]] = {}
        """The events that each state which was named has had to do without."""
        self.lacking_at: dict[str, list[str]] = {}
        """The same by the event that was asked about, since states can differ in those alone."""
        self._front = front
        self.server = server
        self._room_id = room_id
        self._survey = survey
        self._version = ROOM_VERSIONS[survey.version]
        self._verifier = Verifier(front, provenance, KEY_PATIENCE_S)
        self._unstored: list[Raw] = []
        self._single_fetches = asyncio.Semaphore(SINGLE_FETCHES_AT_ONCE)

    @property
    def is_missing_keys(self) -> bool:
        return bool(self._verifier.keyless_servers)

    @property
    def may_yet_find_keys(self) -> bool:
        return self._verifier.may_yet_find_keys

    async def missing_events(self, latest: Sequence[str], limit: int) -> list[Event]:
        body = {
            "earliest_events": self._survey.extremities,
            "latest_events": latest,
            "limit": limit,
            "min_depth": self._survey.min_depth,
        }
        uri = endpoint("v1/get_missing_events/{}", self._room_id)
        return await self._sound(await self._list("POST", uri, body))

    async def history(self, start: Sequence[str], limit: int) -> list[Event]:
        return (await self.history_with_unproven(start, limit))[0]

    async def history_with_unproven(
        self, start: Sequence[str], limit: int
    ) -> tuple[list[Event], list[Event]]:
        """The sound events, and what those say whose signatures cannot be verified."""
        uri = endpoint("v1/backfill/{}", self._room_id, query={"v": start, "limit": limit})
        bodies = (await self._list("GET", uri, None))[:MAX_LISTED_EVENTS]
        await reserve_for(self._front, self._room_id, bodies)
        found = await self._verifier.examine(bodies, self._room_id, self._version)
        sound = [event for event in found if isinstance(event, Event)]
        claims = [event.claim for event in found if isinstance(event, UnverifiedEvent)]
        for body, outcome in zip(bodies, found, strict=True):
            # A wrong signature may be that of a replaced key. The ID still proves the parents.
            if outcome is None and self._version.event_ids is not EventIds.CHOSEN:
                with suppress(MatrixError):
                    claims.append(parse_pdu(body, self._version).claim)
        proven = {event.event_id for event in sound}
        return sound, [e for e in claims if e.room_id == self._room_id and e.event_id not in proven]

    async def events(self, event_ids: Sequence[str]) -> list[Event]:
        bodies = await asyncio.gather(*map(self._body, event_ids))
        found = await self._sound([body for body in bodies if body is not None])
        return [event for event in found if event.event_id in event_ids]

    async def cited_for(self, user_id: str) -> tuple[list[str], list[str]]:
        """The parents and auth events that it would give a member event of this user of ours."""
        query = {"ver": [self._survey.version]}
        uri = endpoint("v1/make_join/{}/{}", self._room_id, user_id, query=query)
        template = await self._ask("GET", uri, _Template, None, MAX_TEMPLATE_BYTES)
        if template is None:  # Some join rules refuse even a member.
            uri = endpoint("v1/make_leave/{}/{}", self._room_id, user_id)
            template = await self._ask("GET", uri, _Template, None, MAX_TEMPLATE_BYTES)
        draft = template.event if template else _Draft()
        parents, auth_events = (
            [each if isinstance(each, str) else each[0] for each in cited]
            for cited in (draft.prev_events, draft.auth_events)
        )
        return parents, auth_events

    async def store_auth_events(self, events: list[Event], but_for: Collection[str] = ()) -> None:
        """Store what these events cite and the room lacks."""
        missing = await self._front.cluster.call(missing_for, self._room_id, events)
        lacking = set(missing.auth_events).difference(but_for)
        for event in events:
            if cited := [event_id for event_id in event.auth_events if event_id in lacking]:
                await self.store_auth_chain(event.event_id, cited)
                lacking.difference_update(cited)

    async def has_had(self, event_id: str) -> bool | None:
        """None if it says that it can no longer tell."""
        if await self._body(event_id) is not None:
            return True
        uri = endpoint("v1/state_ids/{}", self._room_id, query={"event_id": event_id})
        try:
            await remote(self._front).call(self.server, "GET", uri, Raw, limit=MAX_STATE_IDS_BYTES)
        except Refused as refusal:
            if refusal.remote_status != 404:
                raise
            return None if COMPACTED_KEY in refusal.body else False
        return True

    async def has_nothing_from(self, date_ms: int) -> bool:
        """Whether its timeline begins later, as Synapse's does after a purge."""
        uri = endpoint("v1/timestamp_to_event/{}", self._room_id, query={"ts": 0, "dir": "f"})
        oldest = await self._ask("GET", uri, _Dated, None, MAX_TEMPLATE_BYTES)
        return oldest is not None and oldest.origin_server_ts > date_ms

    async def store_auth_chain(self, event_id: str, missing: Sequence[str]) -> None:
        """Store the auth events that an event lacks, and theirs."""
        if len(missing) <= SINGLE_FETCHES_AT_ONCE:
            await self.store_outliers(await self.events(missing), rounds=1)
        if await self._unknown(missing):
            uri = endpoint("v1/event_auth/{}/{}", self._room_id, event_id)
            chain = await self._sound(await self._list("GET", uri, None))
            await self.store_outliers(chain)

    async def store_outliers(self, events: list[Event], rounds: int = MAX_AUTH_ROUNDS) -> None:
        """Store events, fetching singly whatever they cite that is neither here nor stored."""
        call, room_id = self._front.cluster.call, self._room_id
        for rounds_left in reversed(range(rounds)):
            events = sorted(events, key=lambda event: event.depth)
            waiting: set[str] = set()
            for start in range(0, len(events), PAGE_EVENTS):
                waiting.update(
                    await call(
                        add_outliers, room_id, self.server, events[start : start + PAGE_EVENTS]
                    )
                )
            events = [event for event in events if event.event_id in waiting][:MAX_LISTED_EVENTS]
            if not events or not rounds_left:
                return
            cited = (await call(missing_for, room_id, events)).auth_events
            fetched = await self.events(cited[:MAX_SINGLE_FETCHES])
            if cited and not fetched:
                return
            events += fetched

    async def state_after(self, event_id: str) -> StateVersion | None:
        """The state after an event, on this server's word."""
        own_part = await self._own_part(event_id)
        return None if own_part is None else await self._state_with(event_id, own_part)

    async def state_before(self, event_id: str) -> StateVersion | None:
        return await self._state_with(event_id, [])

    async def settings_before(self, event_id: str, types: Collection[str]) -> list[Event]:
        """The state events of these types, from an answer to which no visibility applies."""
        found, marks = [], [msgspec.json.encode(each) for each in types]
        answer = await self._whole_state(event_id)
        for count, body in enumerate(answer.pdus if answer else (), 1):
            if any(mark in bytes(body) for mark in marks):
                found.append(body)
            if not count % PAGE_EVENTS:
                await asyncio.sleep(0)
        return await self._sound(found[:MAX_LISTED_EVENTS])

    async def keep_left_out(self) -> None:
        """Call this before a state that this server gave is taken."""
        unstored, self._unstored = [(body, False) for body in self._unstored], []
        await keep_unstored(
            self._front, self._room_id, self._version, unstored, self._verifier, self.server
        )

    async def _state_with(self, event_id: str, own_part: list[Event]) -> StateVersion | None:
        uri = endpoint("v1/state_ids/{}", self._room_id, query={"event_id": event_id})
        ids = await self._ask("GET", uri, _StateIds, None, MAX_STATE_IDS_BYTES)
        if ids is None or not await self._store_state(event_id, ids.pdu_ids + ids.auth_chain_ids):
            return None
        await self.store_outliers(own_part)
        state = [*ids.pdu_ids, *(event.event_id for event in own_part)]
        unsound = set(await self._unknown(state))
        if any(event.event_id in unsound for event in own_part):
            return None
        sound = [event_id for event_id in state if event_id not in unsound]
        named = await self._front.cluster.call(name_state, self._room_id, self.server, sound)
        self.lacking[named] = [*unsound.union(self.lacking.get(named, ()))]
        self.lacking_at[event_id] = [*unsound]
        return named

    async def _own_part(self, event_id: str) -> list[Event] | None:
        """The event itself, if it is a state event. None if that cannot be found out."""
        if (body := await self._body(event_id)) is None:
            return None
        if self._version.event_ids is not EventIds.CHOSEN:
            # The ID proves whether it has a state key, even if its sender's keys are gone.
            try:
                is_genuine = parse_pdu(body, self._version).event_id == event_id
            except MatrixError:
                return None
            if is_genuine and "state_key" not in msgspec.json.decode(body):
                return []
        found = [event for event in await self._sound([body]) if event.event_id == event_id]
        return [event for event in found if event.state_key is not None] if found else None

    async def _store_state(self, event_id: str, needed: list[str]) -> bool:
        """False if the server withholds some of it: a partial state is a wrong one."""
        unknown = list(dict.fromkeys(await self._in_parts(not_yet_kept, needed)))
        if len(unknown) > max(MAX_SINGLE_FETCHES, len(needed) // 10):
            return await self._store_whole_state(event_id)
        for start in range(0, len(unknown), MAX_LISTED_EVENTS):
            part = unknown[start : start + MAX_LISTED_EVENTS]
            bodies = await asyncio.gather(*map(self._body, part))
            if None in bodies:
                return await self._store_whole_state(event_id)
            await self.store_outliers(await self._sound([body for body in bodies if body]))
            unstored = set(await self._unknown(part))
            self._unstored += [b for i, b in zip(part, bodies, strict=True) if b and i in unstored]
        return True

    async def _store_whole_state(self, event_id: str) -> bool:
        async def store(events: list[Event], state: list[str]) -> list[str]:
            return await self._front.cluster.call(add_outliers, self._room_id, self.server, events)

        if (answer := await self._whole_state(event_id)) is None:
            return False
        unstored = await store_state(
            self._front, answer, self._room_id, self._version, self._verifier, store
        )
        self._unstored += [body for body, _ in unstored]
        return True

    async def _whole_state(self, event_id: str) -> StateAnswer | None:
        uri = endpoint("v1/state/{}", self._room_id, query={"event_id": event_id})
        try:
            return await fetch_state(self._front, self.server, "GET", uri, None)
        except Refused as refusal:
            if not _says_no(refusal):
                raise
            return None

    async def _unknown(self, event_ids: Sequence[str]) -> list[str]:
        return await self._in_parts(unknown_events, event_ids)

    async def _in_parts(
        self, sift: Operation[..., list[str]], event_ids: Sequence[str]
    ) -> list[str]:
        left = []
        for start in range(0, len(event_ids), IDS_PER_CALL):
            part = list(event_ids[start : start + IDS_PER_CALL])
            left += await self._front.cluster.call(sift, self._room_id, part)
        return left

    async def _body(self, event_id: str) -> Raw | None:
        async with self._single_fetches:
            found = await self._list("GET", endpoint("v1/event/{}", event_id), None)
        return found[0] if found else None

    async def _sound(self, sources: list[Raw]) -> list[Event]:
        await reserve_for(self._front, self._room_id, sources)
        events = await self._verifier.sound_events(sources, self._room_id, self._version)
        return [event for event in events if event is not None]

    async def _list(self, method: str, uri: str, body: Body) -> list[Raw]:
        answer = await self._ask(method, uri, _Events, body, MAX_LIST_BYTES)
        return (answer.pdus or answer.events or answer.auth_chain) if answer else []

    async def _ask(self, method: str, uri: str, kind: type[T], body: Body, limit: int) -> T | None:
        try:
            return await remote(self._front).call(self.server, method, uri, kind, body, limit=limit)
        except Refused as refusal:
            if not _says_no(refusal):
                raise
            return None


def _says_no(refusal: Refused) -> bool:
    """A 401 says that it could not fetch our key, and nothing of what it has."""
    return not refusal.is_passing and refusal.remote_status != 401
