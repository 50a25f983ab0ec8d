"""What a scripted server asks of a target: signed reads, transactions and joins."""

import asyncio
import itertools
import time
from collections.abc import Callable, Sequence
from urllib.parse import quote, urlencode

from sim.matrix.events import ROOM_VERSIONS, Event
from sim.matrix.signing import Json, Signer, canonical
from sim.remote.room import Room
from sim.target import Target
from sim.wire.client import Response
from sim.wire.retry import persist

MAX_PDUS = 50
MAX_EDUS = 100
_JOIN_FIELDS = ("type", "room_id", "sender", "state_key", "content")
_GRAPH_FIELDS = ("prev_events", "auth_events", "depth")


class Link:
    """From one scripted server to one target. Requests are retried for `patience_seconds`."""

    def __init__(
        self, signer: Signer, target: Target, room_for: Callable[[str, int], Room], first: int = 0
    ) -> None:
        self.signer = signer
        self.target = target
        self.patience_seconds = 60.0
        self.on_retry: Callable[[str], None] | None = None
        self.round_trip_seconds = 0.0
        self._travelled_seconds = self._arrives_at = 0.0
        self._room_for = room_for
        self._http = target.connect(first)
        self._transaction_ids = itertools.count(time.time_ns() // 1000)
        self._sending = asyncio.Lock()

    @property
    def travelled_seconds(self) -> float:
        """The time that its requests and their answers have been on the way, until now."""
        return self._travelled_seconds - max(0.0, self._arrives_at - time.monotonic())

    async def request(self, method: str, path: str, body: Json | None = None) -> Response:
        """A signed request. `path` follows `/_matrix/federation`, and is already encoded."""
        path = f"/_matrix/federation{path}"
        content = b"" if body is None else canonical(body)
        header = self.signer.authorization(method, path, self.target.server_name, content)
        return await persist(
            lambda: self._exchange(method, path, content, header),
            self.patience_seconds,
            self.on_retry,
        )

    async def _exchange(self, method: str, path: str, content: bytes, header: str) -> Response:
        await self._travel()
        response = await self._http.request(method, path, content, header)
        await self._travel()
        return response

    async def _travel(self) -> None:
        if one_way := self.round_trip_seconds / 2:
            self._travelled_seconds += one_way
            self._arrives_at = time.monotonic() + one_way
            await asyncio.sleep(one_way)

    async def read(
        self, endpoint: str, *arguments: str, **query: str | int | list[str]
    ) -> Response:
        """A signed GET of a v1 endpoint, such as `read("state_ids", room_id, event_id=...)`."""
        path = "/".join(["/v1", endpoint, *(quote(part, safe="") for part in arguments)])
        return await self.request("GET", f"{path}?{urlencode(query, True)}" if query else path)

    async def get_missing_events(
        self, room_id: str, earliest: Sequence[str], latest: Sequence[str], limit: int = 10
    ) -> Response:
        body = {"earliest_events": earliest, "latest_events": latest, "limit": limit}
        return await self.request("POST", f"/v1/get_missing_events/{quote(room_id, safe='')}", body)

    async def send(self, events: Sequence[Event], edus: Sequence[Json] = ()) -> dict[str, str]:
        """Send one transaction, after any that is under way. Returns the errors by event ID."""
        transaction = {
            "origin": self.signer.server_name,
            "origin_server_ts": time.time_ns() // 1_000_000,
            "pdus": [event.fragment for event in events],
            "edus": edus,
        }
        async with self._sending:
            path = f"/v1/send/{next(self._transaction_ids)}"
            results = (await self.request("PUT", path, transaction)).ok()["pdus"]
        return {name: result["error"] for name, result in results.items() if "error" in result}

    async def send_all(self, events: Sequence[Event]) -> dict[str, str]:
        """Send any number of events in order, in full transactions."""
        errors: dict[str, str] = {}
        for start in range(0, len(events), MAX_PDUS):
            errors |= await self.send(events[start : start + MAX_PDUS])
        return errors

    async def join(self, room_id: str, user_id: str, *, omit_members: bool = False) -> Room:
        """Join by handshake. With `omit_members`, the room can't tell its own past state."""
        versions = [str(version) for version in ROOM_VERSIONS]
        offer = (await self.read("make_join", room_id, user_id, ver=versions)).ok()
        room = self._room_for(room_id, int(offer["room_version"]))
        fields = {name: offer["event"][name] for name in (*_JOIN_FIELDS, *_GRAPH_FIELDS)}
        fields["origin_server_ts"] = time.time_ns() // 1_000_000
        join = Event.sign(fields, room.version, self.signer)
        path = f"/v2/send_join/{quote(room_id, safe='')}/{quote(join.id, safe='')}"
        path += "?omit_members=true" if omit_members else ""
        reply = (await self.request("PUT", path, join.pdu)).ok()
        room.enter(
            Event.parse(reply["event"], room.version) if reply.get("event") else join,
            [Event.parse(pdu, room.version) for pdu in reply["state"]],
            [Event.parse(pdu, room.version) for pdu in reply["auth_chain"]],
            partial=reply.get("members_omitted", False),
        )
        return room

    def close(self) -> None:
        self._http.close()
