"""A scripted remote server: its identity, its port, and how it answers."""

import asyncio
import itertools
import time
import zlib
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from urllib.parse import parse_qs, unquote

import orjson
from lru import LRU

from sim.matrix.events import Event, countersign, is_authentic, is_intact, server_of
from sim.matrix.signing import Json, Signer, encode_base64, parse_authorization, request_is_signed
from sim.remote import hosting
from sim.remote.history import ROOM_READS, Read
from sim.remote.holdings import Holdings
from sim.remote.keyring import Keyring
from sim.remote.room import Room, UnknownHistoryError
from sim.wire.client import Response
from sim.wire.server import Request

_KEY_LIFETIME_MS = 24 * 3600 * 1000
_REMEMBERED_TRANSACTIONS = 256
_REMEMBERED_ITEMS = 100_000
_NOT_FOUND = Response(404, b'{"errcode":"M_NOT_FOUND","error":"Not found"}')
_UNRECOGNIZED = Response(404, b'{"errcode":"M_UNRECOGNIZED","error":"Not scripted"}')
_UNAUTHORIZED = Response(401, b'{"errcode":"M_UNAUTHORIZED","error":"Bad signature"}')
_RECEIVED = Response(200, b'{"pdus":{}}')


@dataclass(slots=True)
class Commons:
    """What the scripted servers of one federation share."""

    verify_every: int
    """Signatures are checked on one request in this many."""
    keyring: Keyring = field(default_factory=Keyring)
    rooms: dict[str, Room] = field(default_factory=dict)
    faults: deque[str] = field(default_factory=lambda: deque(maxlen=1000))
    """What other servers did wrong: bad signatures and hashes, reused transaction IDs."""
    requests: Counter[str] = field(default_factory=Counter)
    """Requests received, by endpoint."""
    verified_pdus: int = 0
    turn: "itertools.count[int]" = field(default_factory=itertools.count)


class RemoteServer:
    """A script may change the public attributes at any time."""

    def __init__(self, signer: Signer, commons: Commons) -> None:
        self.signer = signer
        self.name = signer.server_name
        self.delay_seconds = 0.0
        """Before every answer. A very long delay is a server that hangs."""
        self.refused: set[str] = set()
        """Endpoints that get a 404, by the path segment after the version: `state_ids`, `send`."""
        self.lacks: set[str] = set()
        """Not shown at `/event` or to a join, although the scripted servers share their rooms."""
        self.known_keys: list[Signer] = []
        """Other servers' keys, which it gives to whoever asks it as a notary."""
        self.old_keys: list[Signer] = []
        """Keys of its own that it lists as retired."""
        self.pdus: deque[Json] = deque(maxlen=_REMEMBERED_ITEMS)
        self.edus: deque[Json] = deque(maxlen=_REMEMBERED_ITEMS)
        self.on_pdu: Callable[[Json], None] = self.pdus.append
        self.on_edu: Callable[[Json], None] = self.edus.append
        self.software = "Conduit"
        self.holdings: Holdings | None = None
        """With these it answers as Synapse does, so the target asks it what it has stored."""
        self._commons = commons
        self._transactions: LRU[tuple[str, str], int] = LRU(_REMEMBERED_TRANSACTIONS)

    def pass_for_synapse(self) -> None:
        self.software, self.holdings = "Synapse", Holdings(self._commons.rooms, self._note_pulled)

    def pass_for_unknown(self) -> None:
        """It must be asked like a Synapse, but has no rate limit and fetches nothing."""
        self.software, self.holdings = "Newcomer", Holdings(self._commons.rooms)

    def _note_pulled(self, pdu: Json) -> None:
        self._commons.requests["pulled_elsewhere"] += 1
        self.on_pdu(pdu)

    def user(self, localpart: str) -> str:
        return f"@{localpart}:{self.name}"

    async def wait_for_pdu(
        self, wanted: Callable[[Json], bool], timeout_seconds: float = 30
    ) -> Json:
        """The first PDU, received already or in time, for which `wanted` holds."""
        async with asyncio.timeout(timeout_seconds):
            while (pdu := next(filter(wanted, self.pdus), None)) is None:
                await asyncio.sleep(0.02)
        return pdu

    async def answer(self, request: Request) -> Response:
        if self.delay_seconds:
            await asyncio.sleep(self.delay_seconds)
        path, _, query = request.path.partition("?")
        segments = path.split("/")[4:] or [""]
        endpoint = segments[0]
        self._commons.requests[endpoint] += 1
        if self.holdings and (reply := self.holdings.settle_tie(endpoint, query)):
            return reply
        if endpoint in self.refused:
            return _NOT_FOUND
        if endpoint == "server":
            return _json(_published_keys(self.signer, self.old_keys))
        if endpoint == "version":
            return _json({"server": {"name": self.software, "version": "simulated"}})
        if path == "/_matrix/key/v2/query":
            return _json(self._vouch(orjson.loads(request.body)["server_keys"]))
        thorough = next(self._commons.turn) % self._commons.verify_every == 0
        if thorough and not await self._is_signed(request):
            return _UNAUTHORIZED
        body = orjson.loads(request.body) if request.body else {}
        if endpoint == "send":
            return await self._receive(segments[1], body, thorough)
        if endpoint in ("make_join", "send_join"):
            return await self._admit(endpoint, unquote(segments[1]), unquote(segments[2]), body)
        arguments = [*map(unquote, segments[1:]), ""]
        if self.holdings and self.software == "Synapse" and await self.holdings.is_slowed():
            self._commons.requests["slowed"] += 1
        if self.holdings and (reply := self.holdings.answer(endpoint, arguments, query)):
            self._commons.requests[f"{endpoint}_bytes"] += len(reply.body)
            return reply
        try:
            return self._read(endpoint, arguments, query, body)
        except UnknownHistoryError:
            return _NOT_FOUND

    def _read(self, endpoint: str, arguments: list[str], query: str, body: Json) -> Response:
        if endpoint in ROOM_READS:
            if (room := self._commons.rooms.get(arguments[0])) is None:
                return _NOT_FOUND
            read = Read(room, arguments[1], parse_qs(query), body)
            return _json(self._envelope() | ROOM_READS[endpoint](read))
        match endpoint, arguments[0]:
            case "event", event_id if event_id in self.lacks:
                return _NOT_FOUND
            case "event", event_id:
                return _json(self._envelope() | {"pdus": [self._find(event_id).fragment]})
            case "invite", _:
                invite = countersign(body["event"], int(body["room_version"]), self.signer)
                self.on_pdu(invite)
                return _json({"event": invite})
            case "query", "profile":
                return _json({})
            case "user", "devices":
                return _json({"user_id": arguments[1], "stream_id": 0, "devices": []})
        return _UNRECOGNIZED

    async def _admit(self, endpoint: str, room_id: str, user: str, join: Json) -> Response:
        if (room := self._commons.rooms.get(room_id)) is None:
            return _NOT_FOUND
        if endpoint == "make_join":
            return _json(hosting.offer_join(room, user))
        await self._verify(join)
        reply = hosting.accept_join(room, join, self.lacks)
        self.on_pdu(join)
        return _json(self._envelope() | reply)

    async def _receive(self, transaction_id: str, transaction: Json, thorough: bool) -> Response:
        pdus = transaction.get("pdus", ())
        edus = transaction.get("edus", ())
        if len(pdus) > 50 or len(edus) > 100:
            self._commons.faults.append(f"a transaction of {len(pdus)} PDUs and {len(edus)} EDUs")
        if thorough:
            for pdu in pdus:
                await self._verify(pdu)
        reply = self.holdings.take(pdus) if self.holdings else _RECEIVED
        if self._is_repeat(transaction["origin"], transaction_id, transaction):
            return reply
        for pdu in pdus:
            if (room := self._commons.rooms.get(pdu.get("room_id"))) is not None:
                event = Event.parse(pdu, room.version)
                if event.id not in room.events:
                    room.pushed[event.id] = event
                    room.publish(event)
            self.on_pdu(pdu)
        for edu in edus:
            self.on_edu(edu)
        return reply

    def _is_repeat(self, origin: str, transaction_id: str, transaction: Json) -> bool:
        """A real server would answer a known ID from memory, and so lose whatever was new in it."""
        hashes = [pdu["hashes"] for pdu in transaction.get("pdus", ())]
        digest = zlib.crc32(orjson.dumps([hashes, transaction.get("edus") or ()]))
        earlier = self._transactions.get((origin, transaction_id))
        self._transactions[origin, transaction_id] = digest
        if earlier is not None and earlier != digest:
            self._commons.faults.append(f"{origin} reused transaction ID {transaction_id}")
        return earlier is not None

    async def _is_signed(self, request: Request) -> bool:
        fields = parse_authorization(request.authorization)
        keys = await self._commons.keyring.keys(fields.get("origin", ""), fields.get("key"))
        if request_is_signed(fields, request.method, request.path, self.name, request.body, keys):
            return True
        self._commons.faults.append(f"bad signature on {request.method} {request.path}")
        return False

    async def _verify(self, pdu: Json) -> None:
        room = self._commons.rooms.get(pdu.get("room_id", ""))
        keys = await self._commons.keyring.keys(server_of(pdu["sender"]))
        if room is None or not keys:
            return
        self._commons.verified_pdus += 1
        if not is_authentic(pdu, room.version, keys):
            self._commons.faults.append(f"bad signature on the event {pdu}")
        elif pdu["content"] and not is_intact(pdu) and "state_key" not in pdu:
            self._commons.faults.append(f"bad content hash on the event {pdu}")

    def _find(self, event_id: str) -> Event:
        for room in self._commons.rooms.values():
            if event_id in room.events:
                return room.events[event_id]
        raise UnknownHistoryError(event_id)

    def _envelope(self) -> Json:
        return {"origin": self.name, "origin_server_ts": time.time_ns() // 1_000_000}

    def _vouch(self, wanted: Json) -> Json:
        known = [key for key in self.known_keys if key.key_id in wanted.get(key.server_name, ())]
        documents = [_published_keys(key) for key in known]
        for document in documents:
            document["signatures"] |= self.signer.sign(_unsigned(document))["signatures"]
        return {"server_keys": documents}


def _published_keys(signer: Signer, old: Sequence[Signer] = ()) -> Json:
    now_ms = time.time_ns() // 1_000_000
    return signer.sign(
        {
            "server_name": signer.server_name,
            "verify_keys": {signer.key_id: {"key": encode_base64(signer.public_key)}},
            "old_verify_keys": {
                key.key_id: {"key": encode_base64(key.public_key), "expired_ts": now_ms}
                for key in old
            },
            "valid_until_ts": now_ms + _KEY_LIFETIME_MS,
        }
    )


def _unsigned(document: Json) -> Json:
    return {name: value for name, value in document.items() if name != "signatures"}


def _json(value: Json) -> Response:
    return Response(200, orjson.dumps(value))
