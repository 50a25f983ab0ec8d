"""Checking the signatures of other servers' events, with whatever keys that takes."""

import asyncio
from collections.abc import Iterable
from typing import Any

from cairn.cluster.front import Front
from cairn.federation.keyring import Keyring
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.redaction import redact
from cairn.protocol.signing import signatures_by, verify_json
from cairn.protocol.versions import RoomVersion

SLICE_EVENTS = 32


class KeysUnavailable(MatrixError):
    """The event may well be sound, but a server that signed it cannot be asked for its key."""

    def __init__(self) -> None:
        super().__init__(503, "M_UNKNOWN", "The keys that signed the event could not be fetched")


class Verifier:
    """For one piece of work. It does not ask again for keys that it could not get."""

    def __init__(self, front: Front) -> None:
        self._server_name = front.server_name
        self._keyring = front.service(Keyring)
        self._settled: dict[tuple[str, tuple[str, ...]], bool] = {}

    @property
    def is_missing_keys(self) -> bool:
        """Whether some event may have been left out only because a server is away."""
        return not all(self._settled.values())

    def lacks(self, event: UnverifiedEvent) -> dict[str, list[str]]:
        """The key IDs of each signer for whom no usable key is at hand."""
        lacking: dict[str, list[str]] = {}
        covered = set()
        for server, key_id in event.needs:
            if self._keyring.cached(server, key_id, event.key_valid_at_ms):
                covered.add(server)
            else:
                lacking.setdefault(server, []).append(key_id)
        return {server: ids for server, ids in lacking.items() if server not in covered}

    async def fetch_keys(self, events: Iterable[UnverifiedEvent]) -> None:
        wanted: dict[tuple[str, tuple[str, ...]], int] = {}
        for event in events:
            for server, key_ids in self.lacks(event).items():
                need = (server, tuple(key_ids))
                wanted[need] = max(wanted.get(need, 0), event.key_valid_at_ms)
        await self.find(wanted)

    async def find(self, wanted: dict[tuple[str, tuple[str, ...]], int]) -> None:
        async def find_one(need: tuple[str, tuple[str, ...]]) -> None:
            self._settled[need] = await self._keyring.find(*need, wanted[need])

        await asyncio.gather(*[find_one(need) for need in wanted if self._settled.get(need, True)])

    def verify(self, unverified: UnverifiedEvent, version: RoomVersion) -> Event:
        """With the keys at hand. Raises a 403 for a forgery, and otherwise `KeysUnavailable`."""
        cached, valid_at_ms = self._keyring.cached, unverified.key_valid_at_ms
        try:
            event = unverified.verify(lambda server, key_id: cached(server, key_id, valid_at_ms))
        except MatrixError:
            lacking = self.lacks(unverified).items()
            if not all(self._settled.get((server, tuple(ids))) for server, ids in lacking):
                raise KeysUnavailable from None
            raise
        if event.membership == "invite" and server_of(event.sender) == self._server_name:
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
        parsed = []
        for count, source in enumerate(sources, 1):
            parsed.append(_parse(source, room_id, version))
            if count % (SLICE_EVENTS * 4) == 0:
                await asyncio.sleep(0)
        await self.fetch_keys(filter(None, parsed))
        events: list[Event | None] = []
        for count, unverified in enumerate(parsed, 1):
            try:
                events.append(self.verify(unverified, version) if unverified else None)
            except MatrixError:
                events.append(None)
            if count % SLICE_EVENTS == 0:
                await asyncio.sleep(0)
        return events

    def _require_own_signature(self, event: Event, version: RoomVersion) -> None:
        """A third-party invite needs no signature from its sender. But we sign what is stored
        in our name whenever we serve it, so we must never store what we did not make.
        """
        pdu, name = redact(event.pdu(), version), self._server_name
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
