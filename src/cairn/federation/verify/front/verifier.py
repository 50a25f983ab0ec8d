"""Checking the signatures of other servers' events, with whatever keys that takes."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager
from operator import attrgetter
from typing import Any

from cairn.cluster.front import Front
from cairn.federation.keyring import Keyring
from cairn.federation.verify.front.witnesses import Provenance, Signed, Witnesses
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.redaction import redact
from cairn.protocol.signing import signatures_by, verify_json
from cairn.protocol.versions import RoomVersion
from cairn.runtime.clock import monotonic_s

SLICE_EVENTS = 32
_VALID_AT = attrgetter("key_valid_at_ms")

_Need = tuple[str, str, tuple[str, ...]]
"""A room, a server, and key IDs of which any one will do."""


class KeysUnavailable(MatrixError):
    """The event may well be sound, but a server that signed it cannot be asked for its key."""

    def __init__(self) -> None:
        super().__init__(503, "M_UNKNOWN", "The keys that signed the event could not be fetched")


class Verifier:
    """For one piece of work. It does not ask again for keys that it could not get.

    Only with a `provenance` does it use keys on the word of a room's servers, so give one only for
    what precedes our join. `patience_s` is for each kind of source of keys.
    """

    def __init__(
        self, front: Front, provenance: Provenance | None = None, patience_s: float | None = None
    ) -> None:
        self._front = front
        self._keyring = front.service(Keyring)
        self._provenance = provenance
        self._patience_s = patience_s
        self._not_found: dict[_Need, bool] = {}
        """Each with whether everyone who could know has answered."""
        self._disputed: set[_Need] = set()
        self._waits_left_s: float | None = None

    def limit_waits(self, total_s: float) -> None:
        """Once it has waited this much longer for keys in all, it raises `KeysUnavailable`."""
        self._waits_left_s = total_s

    @property
    def provenance(self) -> Provenance | None:
        return self._provenance

    @property
    def keyless_servers(self) -> set[str]:
        """Those of which some key was not found."""
        return {server for _, server, _ in self._not_found}

    @property
    def may_yet_find_keys(self) -> bool:
        """Whether someone who could supply a key that was not found has yet to answer."""
        return not all(self._not_found.values())

    def lacks(self, event: UnverifiedEvent) -> dict[str, list[str]]:
        """The key IDs of each server that signed, if no usable key of it is at hand.

        A restore can lose a key of ours, which only `old_keys` brings back. We sign what is stored
        in our name, so where witnesses are heard, an unknown key of ours is a forgery.
        """
        lacking: dict[str, list[str]] = {}
        covered = {self._front.server_name} if self._provenance else set()
        for server, key_id in event.needs:
            if self._keyring.cached(server, key_id, event.key_valid_at_ms) or self._room_key(
                event, server, key_id
            ):
                covered.add(server)
            else:
                lacking.setdefault(server, []).append(key_id)
        return {server: ids for server, ids in lacking.items() if server not in covered}

    def is_hopeless(self, event: UnverifiedEvent) -> bool:
        """Whether everyone who could supply the keys that it lacks has answered."""
        return all(self._not_found.get(need) for need in self._needs(event))

    async def fetch_keys(self, events: Iterable[UnverifiedEvent]) -> None:
        by_room: dict[str, dict[_Need, list[UnverifiedEvent]]] = {}
        for event in events:
            for need in self._needs(event):
                if need not in self._not_found:
                    by_room.setdefault(event.room_id, {}).setdefault(need, []).append(event)
        if by_room:
            async with self._waiting():
                await asyncio.gather(*(self._find(*of_room) for of_room in by_room.items()))

    def verify(self, unverified: UnverifiedEvent, version: RoomVersion) -> Event:
        """With the keys at hand. Raises a 403 for a forgery, and otherwise `KeysUnavailable`."""
        cached, valid_at_ms = self._keyring.cached, unverified.key_valid_at_ms
        try:
            event = unverified.verify(lambda server, key_id: cached(server, key_id, valid_at_ms))
        except MatrixError:
            event = self._verify_with_room_keys(unverified)
        if event.membership == "invite" and server_of(event.sender) == self._front.server_name:
            self._require_own_signature(event, version)
        return event

    async def one(self, source: Any, version: RoomVersion, *, countersigner: str = "") -> Event:
        unverified = parse_pdu(source, version, countersigner=countersigner)
        await self.fetch_keys([unverified])
        return self.verify(unverified, version)

    async def sound_events(
        self, sources: Iterable[Any], room_id: str, version: RoomVersion
    ) -> list[Event | None]:
        """Each event in its place, or None if it is invalid, unproven or of another room."""
        outcomes = await self.examine(sources, room_id, version)
        return [each if isinstance(each, Event) else None for each in outcomes]

    async def examine(
        self, sources: Iterable[Any], room_id: str, version: RoomVersion
    ) -> list[Event | UnverifiedEvent | None]:
        """Like `sound_events`, but one that only lacks a key stays, as an `UnverifiedEvent`."""
        parsed = []
        for count, source in enumerate(sources, 1):
            parsed.append(_parse(source, room_id, version))
            if count % (SLICE_EVENTS * 4) == 0:
                await asyncio.sleep(0)
        await self.fetch_keys(filter(None, parsed))
        outcomes = await self._verify_all(parsed)
        forged = [event for event, o in zip(parsed, outcomes, strict=True) if event and o is None]
        if forged and await self._look_for_replaced_keys(room_id, forged):
            return await self._verify_all(parsed)
        return outcomes

    async def _verify_all(
        self, parsed: Sequence[UnverifiedEvent | None]
    ) -> list[Event | UnverifiedEvent | None]:
        outcomes: list[Event | UnverifiedEvent | None] = []
        for count, event in enumerate(parsed, 1):
            try:
                outcomes.append(event and self.verify(event, event.version))
            except MatrixError:
                outcomes.append(event if event and self.lacks(event) else None)
            if count % SLICE_EVENTS == 0:
                await asyncio.sleep(0)
        return outcomes

    @asynccontextmanager
    async def _waiting(self) -> AsyncIterator[None]:
        began_s, deadline = monotonic_s(), asyncio.timeout(self._waits_left_s)
        try:
            async with deadline:
                yield
        except TimeoutError:
            if not deadline.expired():
                raise
            raise KeysUnavailable from None
        finally:
            if self._waits_left_s is not None:
                self._waits_left_s -= monotonic_s() - began_s

    async def _find(self, room_id: str, wanted: dict[_Need, list[UnverifiedEvent]]) -> None:
        def unmet() -> list[_Need]:
            return [need for need in wanted if need in self._needs(latest[need])]

        async def ask_owner(need: _Need) -> bool:
            """Whether the owner denies the key. One that later leaves the cache was not denied."""
            _, server, key_ids = need
            at_ms = latest[need].key_valid_at_ms
            is_settled = await self._keyring.find(server, key_ids, at_ms, self._patience_s)
            return is_settled and need in self._needs(latest[need])

        latest = {need: max(events, key=_VALID_AT) for need, events in wanted.items()}
        witnesses, provenance = self._front.service(Witnesses), self._provenance
        if provenance:
            await witnesses.load(room_id, {server for _, server, _ in wanted})
        asked = unmet()
        answered = dict(zip(asked, await asyncio.gather(*map(ask_owner, asked)), strict=True))
        is_finished = True
        if provenance and provenance.is_state and unmet():
            samples = [(need[1], self._earliest(need, wanted[need])) for need in unmet()]
            is_finished = await witnesses.find(room_id, samples, provenance, self._patience_s)
        self._not_found |= {need: is_finished and answered.get(need, False) for need in unmet()}

    def _earliest(self, need: _Need, events: list[UnverifiedEvent]) -> UnverifiedEvent:
        """A key that is known to have covered only the earlier events is still worth having."""
        return min((event for event in events if need in self._needs(event)), key=_VALID_AT)

    async def _look_for_replaced_keys(self, room_id: str, forged: list[UnverifiedEvent]) -> bool:
        """A server that was set up again may use its old key's ID. Whether anyone was asked."""
        if not (self._provenance and self._provenance.is_state):
            return False
        samples: list[Signed] = []
        for event in forged:
            for server, key_id in event.needs:
                need = room_id, server, (key_id,)
                if server != self._front.server_name and need not in self._disputed:
                    self._disputed.add(need)
                    samples.append((server, event))
        async with self._waiting():
            await self._front.service(Witnesses).find(room_id, samples, self._provenance, None)
        return bool(samples)

    def _verify_with_room_keys(self, event: UnverifiedEvent) -> Event:
        def key_of(server: str, key_id: str) -> bytes | None:
            key = self._room_key(event, server, key_id)
            is_fit = key is not None and event.is_signed_with(server, key_id, key)
            return key if is_fit else self._keyring.cached(server, key_id, event.key_valid_at_ms)

        try:
            return event.verify(key_of)
        except MatrixError:
            if not self.is_hopeless(event):
                raise KeysUnavailable from None
            raise

    def _room_key(self, event: UnverifiedEvent, server: str, key_id: str) -> bytes | None:
        if self._provenance is None:
            return None
        witnesses = self._front.service(Witnesses)
        return witnesses.cached(event.room_id, server, key_id, event.key_valid_at_ms)

    def _needs(self, event: UnverifiedEvent) -> list[_Need]:
        return [(event.room_id, server, tuple(ids)) for server, ids in self.lacks(event).items()]

    def _require_own_signature(self, event: Event, version: RoomVersion) -> None:
        """A third-party invite needs no signature from its sender. But we sign what is stored
        in our name whenever we serve it, so we must never store what we did not make.
        """
        pdu, name = redact(event.pdu(), version), self._front.server_name
        for key_id in signatures_by(pdu, name):
            key = self._keyring.cached(name, key_id, 0)
            if key and verify_json(pdu, name, key_id, key):
                return
        raise forbidden("The event claims to be ours, and is not")


def _parse(source: Any, room_id: str, version: RoomVersion) -> UnverifiedEvent | None:
    try:
        unverified = parse_pdu(source, version)
    except MatrixError:
        return None
    return unverified if unverified.room_id == room_id else None
