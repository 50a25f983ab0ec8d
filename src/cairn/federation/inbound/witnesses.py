"""Taking a room's own servers' word for a key that its owner no longer supplies.

Whoever can name a key can sign as its owner. So such a key proves that room's events and nothing
else, and is taken only if an event that it signed is *upheld*: it came from the server through
which we joined, or the servers that stand behind it outrank those that do not have it.
`journal/keys-of-dead-servers.md` says what this trusts.
"""

import asyncio
import logging
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

import msgspec
from msgspec import Raw

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.inbound.room_keys import (
    MAX_WITNESSES,
    ORDINARY,
    OWNER,
    Standing,
    room_keys,
    room_keys_for,
    standing_in,
    take_room_keys,
)
from cairn.federation.key_store import (
    MAX_VALIDITY_MS,
    Keys,
    PublicKey,
    decode_keys,
    read_keys,
    stored_keys,
    valid_key,
)
from cairn.federation.keyring import QUERY_URI, SERVER_KEYS, KeyAnswer, Keyring, key_query
from cairn.federation.outside import remote
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.protocol.parsing import UnverifiedEvent, parse_pdu
from cairn.protocol.signing import encode_base64
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff
from cairn.runtime.cache import Cache
from cairn.runtime.paced_work import PacedWork

logger = logging.getLogger(__name__)

ROOM_FIELD = "coop.kettleworth.room_id"
SERVERS_PER_QUERY = 100
QUERY_TIMEOUT_S = 30.0
"""A witness that lacks one of the keys tries its owner before it answers."""
GRACE_S = 1.0
"""How long the other witnesses are awaited, once each event has a key."""
EVENT_TIMEOUT_S = 3.0
MAX_ANSWER_BYTES = 4 << 20
BETWEEN_SEARCHES = Backoff(1.0, 20.0)

Signed = tuple[str, UnverifiedEvent]
"""A server, and an event that needs its key."""
_Offers = dict[tuple[str, bytes], tuple[int, set[str]]]
"""By ID and key: until when it is valid, and who says so."""


@dataclass(frozen=True, slots=True)
class Provenance:
    """Where some events came from."""

    source: str
    is_trusted: bool = False
    """They are the answer to our join, whose sender we believe about the room's whole state."""
    others: Sequence[str] = ()
    """Servers to ask, for a room that does not know its own yet."""


class _Pdus(msgspec.Struct):
    pdus: list[Raw]


class Witnesses:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._keyring = front.service(Keyring)
        self._keys: Cache[tuple[str, str], Keys] = Cache(SERVER_KEYS)
        self._searches = PacedWork(BETWEEN_SEARCHES)

    def cached(self, room_id: str, server: str, key_id: str, valid_at_ms: int) -> bytes | None:
        return valid_key(self._keys.get((room_id, server)), key_id, valid_at_ms)

    async def load(self, room_id: str, servers: Collection[str]) -> None:
        """Bring in the keys that the room has taken already."""
        found = await self._front.cluster.call(room_keys, room_id, list(servers))
        for server, keys in found.items():
            self._keys[room_id, server] = keys

    async def find(
        self,
        room_id: str,
        samples: Sequence[Signed],
        provenance: Provenance,
        patience_s: float | None,
    ) -> bool:
        """Look for the keys of these events. False if the search is unfinished, or is resting."""

        async def search(part: Sequence[Signed]) -> bool | None:
            key = room_id, provenance.is_trusted, frozenset(server for server, _ in part)
            return await self._searches.run(
                key, lambda: self._search(room_id, part, provenance), patience_s
            )

        parts = range(0, len(samples), SERVERS_PER_QUERY)
        outcomes = [search(samples[start : start + SERVERS_PER_QUERY]) for start in parts]
        return None not in await asyncio.gather(*outcomes)

    async def is_upheld(self, event: UnverifiedEvent, provenance: Provenance) -> bool:
        """Whether the room's servers stand behind an event for which nobody has the key."""
        if provenance.is_trusted:
            return True
        standing = await self._front.cluster.call(standing_in, event.room_id, provenance.source)
        owner, backers = server_of(event.claim.sender), {provenance.source}
        return standing is not None and await self._weigh(event, owner, backers, standing)

    async def testify(
        self, room_id: str, origin: str, servers: Collection[str]
    ) -> dict[str, dict[str, tuple[str, int]]]:
        """Our own answer as a witness: the keys with which we verify this room's events."""
        call, asked = self._front.cluster.call, list(islice(servers, SERVERS_PER_QUERY))
        taken = await call(room_keys_for, room_id, origin, asked)
        stored = await asyncio.gather(*(call(stored_keys, server) for server in asked))
        return {
            server: {name: (encode_base64(k.key), k.valid_until_ms) for name, k in known.items()}
            for server, keys in zip(asked, stored, strict=True)
            if (known := keys | taken.get(server, {}))
        }

    async def _search(
        self, room_id: str, samples: Sequence[Signed], provenance: Provenance
    ) -> bool:
        asker = "" if provenance.is_trusted else provenance.source
        standing = await self._front.cluster.call(standing_in, room_id, asker)
        if standing is None:
            return False
        named = [provenance.source, *standing.witnesses, *provenance.others]
        useless = {"", self._front.server_name, *filter(self._keyring.is_silent, named[1:])}
        if len(owners := {server for server, _ in samples}) == 1:
            useless |= owners
        witnesses = [server for server in dict.fromkeys(named) if server not in useless]
        offers = await self._collect(room_id, witnesses[: 1 + MAX_WITNESSES], samples)

        async def take(server: str, event: UnverifiedEvent, offered: _Offers) -> bool:
            for (key_id, key), (until_ms, vouchers) in offered.items():
                backers = (vouchers | {provenance.source}) - {""}
                if provenance.is_trusted or await self._weigh(event, server, backers, standing):
                    await self._take(server, event, key_id, PublicKey(key, until_ms))
                    return True
            return False

        taking = [take(*sample, offered) for sample, offered in zip(samples, offers, strict=True)]
        return all(await asyncio.gather(*taking))

    async def _collect(
        self, room_id: str, witnesses: list[str], samples: Sequence[Signed]
    ) -> list[_Offers]:
        """For each event, the keys that fit its signature."""
        offers: list[_Offers] = [{} for _ in samples]
        asking = {asyncio.create_task(self._ask(w, room_id, samples)): w for w in witnesses}
        deadline_s = None
        try:
            while asking and (deadline_s is None or clock.monotonic_s() < deadline_s):
                timeout_s = deadline_s and deadline_s - clock.monotonic_s()
                done, _ = await asyncio.wait(
                    asking, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    _note_offers(asking.pop(task), task.result(), samples, offers)
                if deadline_s is None and all(offers):
                    deadline_s = clock.monotonic_s() + GRACE_S
        finally:
            for task in asking:
                task.cancel()
        return offers

    async def _ask(
        self, witness: str, room_id: str, samples: Sequence[Signed]
    ) -> list[tuple[str, Keys]]:
        """TLS says who answers, so its signature on each document would add nothing."""
        needs: dict[str, tuple[set[str], int]] = {}
        for server, event in samples:
            key_ids, at_ms = needs.get(server, (set(), 0))
            key_ids |= {key_id for signer, key_id in event.needs if signer == server}
            needs[server] = key_ids, max(at_ms, min(event.key_valid_at_ms, clock.now_ms()))
        try:
            answer = await remote(self._front).call(
                witness,
                "POST",
                QUERY_URI,
                KeyAnswer,
                key_query(needs) | {ROOM_FIELD: room_id},
                timeout_s=QUERY_TIMEOUT_S,
                limit=MAX_ANSWER_BYTES,
            )
        except RemoteError as error:
            logger.info("%s gave no keys for %s: %s", witness, room_id, error.message)
            return []
        found = [(s, decode_keys(keys)) for s, keys in answer.room_keys.items() if s in needs]
        for document in answer.server_keys[: 4 * len(samples)]:
            if isinstance(name := document.get("server_name"), str) and name in needs:
                found.append((name, read_keys(document, name, clock.now_ms())))
        return found

    async def _weigh(
        self,
        event: UnverifiedEvent,
        owner: str,
        backers: set[str],
        standing: Standing,
    ) -> bool:
        asked = {*standing.witnesses, owner} - backers - {self._front.server_name}
        if self._keyring.is_silent(owner):
            asked.discard(owner)
        holds = await asyncio.gather(*(self._holds(server, event) for server in asked))
        verdicts = dict(zip(asked, holds, strict=True)) | dict.fromkeys(backers, True)
        return outweighs(verdicts, owner, standing.ranks)

    async def _holds(self, server: str, event: UnverifiedEvent) -> bool | None:
        """None if it does not say."""
        uri = endpoint("v1/event/{}", event.event_id)
        try:
            answer = await remote(self._front).call(
                server, "GET", uri, _Pdus, timeout_s=EVENT_TIMEOUT_S, limit=MAX_ANSWER_BYTES
            )
            return any(parse_pdu(pdu, event.version).is_copy_of(event) for pdu in answer.pdus[:1])
        except Refused as refusal:
            return None if refusal.is_passing else False
        except MatrixError:
            return None

    async def _take(self, server: str, event: UnverifiedEvent, key_id: str, key: PublicKey) -> None:
        # A server that answers, and has dropped the key, signs nothing new with it.
        ahead_ms = MAX_VALIDITY_MS if self._keyring.is_silent(server) else 0
        keys = {key_id: PublicKey(key.key, min(key.valid_until_ms, clock.now_ms() + ahead_ms))}
        await self._front.cluster.call(take_room_keys, event.room_id, server, keys)
        await self.load(event.room_id, [server])


def outweighs(verdicts: Mapping[str, bool | None], owner: str, ranks: Mapping[str, float]) -> bool:
    """The signer's own yes settles it. Otherwise the higher rank wins, and then the majority."""
    if verdicts.get(owner):
        return True

    def weight(side: bool) -> tuple[float, int]:
        servers = [server for server, verdict in verdicts.items() if verdict is side]
        of_side = (ranks.get(server, OWNER if server == owner else ORDINARY) for server in servers)
        return max(of_side, default=ORDINARY), len(servers)

    return weight(True) > weight(False)


def _note_offers(
    witness: str, found: list[tuple[str, Keys]], samples: Sequence[Signed], offers: list[_Offers]
) -> None:
    for (server, event), offered in zip(samples, offers, strict=True):
        for key_id, key in (
            item for name, keys in found if name == server for item in keys.items()
        ):
            is_valid = key.valid_until_ms >= event.key_valid_at_ms
            if is_valid and event.is_signed_with(server, key_id, key.key):
                until_ms, vouchers = offered.get((key_id, key.key), (0, set()))
                offered[key_id, key.key] = max(until_ms, key.valid_until_ms), vouchers | {witness}
