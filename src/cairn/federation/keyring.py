"""Finding public keys: in this front's memory, on a shard, from their server, from a notary.

These keys prove requests and events alike. For keys that count in one room only, see
`front.witnesses`.
"""

import logging
from collections.abc import Collection, Mapping

import msgspec

from cairn.cluster.front import Front
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.key_store import (
    Keys,
    merge_keys,
    note_silence,
    read_keys,
    store_keys,
    stored_keys,
    valid_key,
)
from cairn.federation.lost_keys import LostKeys
from cairn.federation.outside import remote
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.signing import (
    encode_base64,
    sign_json,
    signatures_by,
    verify_json,
)
from cairn.runtime.backoff import Backoff
from cairn.runtime.cache import Cache
from cairn.runtime.clock import now_ms
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.paced_work import PacedWork
from cairn.runtime.places import Places
from cairn.runtime.shared_work import SharedWork

logger = logging.getLogger(__name__)

SERVER_KEYS = MemoryClass("server keys", 24 * MIB)
QUERY_URI = "/_matrix/key/v2/query"
MAX_FETCHES = 256
MAX_DOCUMENT_BYTES = 256 << 10
FETCH_TIMEOUT_S = 10.0
BETWEEN_FETCHES = Backoff(1.0, 20.0)
"""Of one server's keys, while they lack the one that is wanted."""
OWN_VALIDITY_MS = 24 * 3600 * 1000

Need = tuple[Collection[str], int]
"""Key IDs of which any one will do, and the time at which it must be valid."""


class KeyAnswer(msgspec.Struct):
    server_keys: list[JsonObject] = []
    room_keys: dict[str, dict[str, tuple[str, int]]] = msgspec.field(
        default_factory=dict, name="coop.kettleworth.room_keys"
    )
    """Only from Cairn, when asked about a room: each key with the end of its validity."""


def key_query(needs: Mapping[str, Need]) -> JsonObject:
    """Without key IDs, Synapse would answer only from its cache, however stale."""
    return {
        "server_keys": {
            server: {key_id: {"minimum_valid_until_ts": max(valid_at_ms, 0)} for key_id in key_ids}
            for server, (key_ids, valid_at_ms) in needs.items()
        }
    }


class Keyring:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._settings = front.settings.of(FederationSettings)
        self.notaries = self._settings.notaries_of(front.server_name)
        self._keys: Cache[str, Keys] = Cache(SERVER_KEYS)
        self._silent: Cache[str, bool] = Cache(SERVER_KEYS)
        self._unvouched: Cache[tuple[str, frozenset[str]], bool] = Cache(SERVER_KEYS)
        """Questions to which some notary last gave no answer."""
        self._loads = SharedWork[None]()
        self._fetches = PacedWork(BETWEEN_FETCHES)
        self._notary_queries = PacedWork(BETWEEN_FETCHES)
        self._fetch_slots = Places(MAX_FETCHES, spare=MAX_FETCHES)

    @property
    def _signer(self) -> Signer:
        """A standby has no key until it takes over."""
        return self._front.service(Signer)

    def cached(self, server: str, key_id: str, valid_at_ms: int) -> bytes | None:
        if server != self._front.server_name:
            return valid_key(self._keys.get(server), key_id, valid_at_ms)
        if key_id not in (keys := self._signer.public_keys()):
            keys = self._front.service(LostKeys).find(key_id)
        return valid_key(keys, key_id, valid_at_ms)

    def is_silent(self, server: str) -> bool:
        """Whether the last request for its keys got no answer."""
        return server in self._silent

    @property
    def spares_notaries(self) -> bool:
        """Whether they are the default, which has no say here while a key's owner answers."""
        return bool(self.notaries) and not self._settings.notaries

    async def is_gone(self, server: str) -> bool:
        """Whether it has been away for a day and its keys have run out, or has never answered.

        Keys alone do not tell: we renew them only when we need to.
        """
        return bool(await self._is_long_silent(server)) and not await self._has_valid_key(server)

    async def has_answered_lately(self, server: str) -> bool:
        """Whether its keys are still valid, and it has not been silent for a day."""
        return await self._has_valid_key(server) and not await self._is_long_silent(server)

    async def find(
        self,
        server: str,
        key_ids: Collection[str],
        valid_at_ms: int,
        patience_s: float | None = None,
    ) -> bool:
        """Bring one of these keys into the cache if it can be had.

        False means that the server or a notary could not be asked, so that the key may yet turn up.
        """
        question = server, frozenset(key_ids)  # A notary's answer has only the keys that it names.

        def is_known() -> bool:
            return any(self.cached(server, key_id, valid_at_ms) for key_id in key_ids)

        async def from_owner() -> bool:
            await self._ask_directly(server)
            return is_known()

        async def from_notaries() -> bool:
            have_answered = True
            for notary in self.notaries:
                if not is_known():
                    have_answered &= await self._ask_notary(notary, server, (key_ids, valid_at_ms))
            if have_answered:
                self._unvouched.pop(question)
            else:
                self._unvouched[question] = True
            return is_known()

        if is_known() or server == self._front.server_name:
            return True
        await self._loads.run(server, lambda: self._load(server))
        if is_known():
            return True
        was_asked = await self._fetches.run(server, from_owner, patience_s) is not None
        may_vouch = self.notaries and (self.is_silent(server) or not self.spares_notaries)
        if may_vouch and server not in self.notaries and not is_known():
            outcome = await self._notary_queries.run(question, from_notaries, patience_s)
            was_asked &= outcome is not None and question not in self._unvouched
        return is_known() or (was_asked and not self.is_silent(server))

    def published(self) -> JsonObject:
        """This server's signed statement of its own keys."""
        now = now_ms()
        valid = (own for own in self._signer.all_keys() if own.expires_ms > now)
        current = {key.key_id: key for own in valid for key in own.names}
        known = self._signer.public_keys()
        if any(own.follows_restore for own in self._signer.all_keys()):
            known = known | self._front.service(LostKeys).seen() | known
        document: JsonObject = {
            "server_name": self._front.server_name,
            "valid_until_ts": now + OWN_VALIDITY_MS,
            "verify_keys": {
                key_id: {"key": encode_base64(key.public_key)} for key_id, key in current.items()
            },
            "old_verify_keys": {
                key_id: {"key": encode_base64(old.key), "expired_ts": old.valid_until_ms}
                for key_id, old in known.items()
                if key_id not in current
            },
        }
        # Some servers want a signature by each key that is listed as current.
        for key in current.values():
            document = sign_json(document, key)
        return document

    async def _has_valid_key(self, server: str) -> bool:
        keys = await self._front.cluster.call(stored_keys, server)
        return any(key.valid_until_ms >= now_ms() for key in keys.values())

    async def _is_long_silent(self, server: str) -> bool | None:
        """None if it answers."""

        async def renew() -> bool:
            await self._ask_directly(server)
            return not self.is_silent(server)

        await self._fetches.run(server, renew, None)
        if not self.is_silent(server):
            return None
        return await self._front.cluster.call(note_silence, server)

    async def _load(self, server: str) -> None:
        before = self._keys.get(server)
        stored = await self._front.cluster.call(stored_keys, server)
        # What a fetch has brought meanwhile is newer.
        since = self._keys.get(server)
        self._keys[server] = stored if since is before else merge_keys(stored, since or {})

    async def _ask_directly(self, server: str) -> None:
        try:
            document = await self._ask(server, "GET", "/_matrix/key/v2/server", None)
        except RemoteError as error:
            logger.info("The keys of %s could not be fetched: %s", server, error.message)
            document = {}
        if keys := read_keys(document, server, now_ms()):
            self._silent.pop(server)
            # They count at once. Otherwise a failover here would make their owner seem to be away.
            self._keys[server] = merge_keys(self._keys.get(server) or {}, keys)
            self._keys[server] = await self._front.cluster.call(store_keys, server, keys)
        else:
            self._silent[server] = True

    async def _ask_notary(self, notary: str, server: str, need: Need) -> bool:
        """Whether it has answered, with or without keys."""
        if found := await self.vouched_by(notary, server, need):
            self._keys[server] = await self._front.cluster.call(store_keys, server, found)
        return found is not None

    async def vouched_by(self, notary: str, server: str, need: Need) -> Keys | None:
        """None if it gives no answer. This keyring does not take them."""
        try:
            answer = await self._ask(notary, "POST", QUERY_URI, key_query({server: need}))
            documents = msgspec.convert(answer, KeyAnswer).server_keys
        except (RemoteError, msgspec.ValidationError) as error:
            logger.info("The notary %s gave no keys of %s: %s", notary, server, error)
            return {} if isinstance(error, Refused) and not error.is_passing else None
        found: Keys = {}
        for document in documents:
            if await self._is_signed_by(notary, document):
                keys, known = read_keys(document, server, now_ms()), self._keys.get(server) or {}
                # A copy that has run out still proves earlier events, unless ours is fresher.
                for name in keys.keys() & set(need[0]):
                    is_useful = name not in known or valid_key(keys, name, need[1])
                    if is_useful and not valid_key(found, name, keys[name].valid_until_ms):
                        found[name] = keys[name]
        return None if documents and not found and self.is_silent(notary) else found

    async def _is_signed_by(self, notary: str, document: JsonObject) -> bool:
        key_ids = signatures_by(document, notary)
        await self.find(notary, key_ids, now_ms())
        keys = {key_id: self.cached(notary, key_id, now_ms()) for key_id in key_ids}
        return any(key and verify_json(document, notary, name, key) for name, key in keys.items())

    async def _ask(self, server: str, method: str, uri: str, body: JsonObject | None) -> JsonObject:
        async with self._fetch_slots.take():
            return await remote(self._front).call(
                server,
                method,
                uri,
                JsonObject,
                body,
                timeout_s=FETCH_TIMEOUT_S,
                limit=MAX_DOCUMENT_BYTES,
            )
