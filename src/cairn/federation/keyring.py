"""Finding public keys: in this front's memory, then on a shard, then from their server."""

import asyncio
import logging
import time
from collections.abc import Iterable

import msgspec
from lru import LRU

from cairn.cluster.front import Front
from cairn.cluster.shard.shard import now_ms
from cairn.federation.errors import RemoteError
from cairn.federation.key_store import Keys, PublicKey, read_keys, store_keys, stored_keys
from cairn.federation.outside import remote
from cairn.federation.settings import FederationSettings
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.signing import (
    decode_base64,
    encode_base64,
    sign_json,
    signatures_by,
    verify_json,
)
from cairn.runtime.shared_work import SharedWork

logger = logging.getLogger(__name__)

MAX_CACHED_SERVERS = 50_000
MAX_FETCHES = 256
MAX_DOCUMENT_BYTES = 256 << 10
FETCH_TIMEOUT_S = 10.0
FIRST_REST_S, LONGEST_REST_S = 1.0, 600.0
"""The time between fruitless fetches from one server, which doubles from one to the other."""
OWN_VALIDITY_MS = 24 * 3600 * 1000


class _Attempt(msgspec.Struct, gc=False):
    next_at: float
    rest_s: float
    was_answered: bool


class _Vouched(msgspec.Struct):
    server_keys: list[JsonObject]


class Keyring:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._settings = front.settings.of(FederationSettings)
        self._signer = front.service(Signer)
        self._keys: LRU[str, Keys] = LRU(MAX_CACHED_SERVERS)
        self._attempts: LRU[str, _Attempt] = LRU(MAX_CACHED_SERVERS)
        self._loads = SharedWork[None]()
        self._fetches = SharedWork[None]()
        self._fetch_slots = asyncio.Semaphore(MAX_FETCHES)

    def cached(self, server: str, key_id: str, valid_at_ms: int) -> bytes | None:
        keys = self._own() if server == self._front.server_name else self._keys.get(server)
        found = keys.get(key_id) if keys else None
        return found.key if found and found.valid_until_ms >= valid_at_ms else None

    async def find(self, server: str, key_ids: Iterable[str], valid_at_ms: int) -> bool:
        """Bring one of these keys into the cache if it can be had.

        False means that the server could not be asked, so that the key may yet turn up.
        """

        def is_known() -> bool:
            return any(self.cached(server, key_id, valid_at_ms) for key_id in key_ids)

        if is_known() or server == self._front.server_name:
            return True
        await self._loads.run(server, lambda: self._load(server))
        if is_known():
            return True
        attempt = self._attempts.get(server)
        if attempt and attempt.next_at > time.monotonic():
            return False
        await self._fetches.run(server, lambda: self._fetch(server))
        if is_known():
            self._attempts.pop(server, None)
            return True
        attempt = self._attempts.get(server)
        return attempt is not None and attempt.was_answered

    def published(self) -> JsonObject:
        """This server's signed statement of its own keys."""
        now = now_ms()
        current = {own.key.key_id: own for own in self._signer.all_keys() if own.expires_ms > now}
        document: JsonObject = {
            "server_name": self._front.server_name,
            "valid_until_ts": now + OWN_VALIDITY_MS,
            "verify_keys": {
                key_id: {"key": encode_base64(own.key.public_key)}
                for key_id, own in current.items()
            },
            "old_verify_keys": {
                key_id: {"key": encode_base64(old.key), "expired_ts": old.valid_until_ms}
                for key_id, old in self._own().items()
                if key_id not in current
            },
        }
        # Some servers want a signature by each key that is listed as current.
        for own in current.values():
            document = sign_json(document, own.key)
        return document

    def _own(self) -> Keys:
        return {
            key_id: PublicKey(decode_base64(old.key) or b"", old.expired_ts)
            for key_id, old in self._settings.old_keys.items()
        } | {
            own.key.key_id: PublicKey(own.key.public_key, own.expires_ms)
            for own in self._signer.all_keys()
        }

    async def _load(self, server: str) -> None:
        self._keys[server] = await self._front.cluster.call(stored_keys, server)

    async def _fetch(self, server: str) -> None:
        keys = await self._ask_directly(server)
        for notary in self._settings.notaries:
            if not keys and server not in self._settings.notaries:
                keys = await self._ask_notary(notary, server)
        if keys:
            self._keys[server] = await self._front.cluster.call(store_keys, server, keys)
        last = self._attempts.get(server)
        rest_s = min(last.rest_s * 2, LONGEST_REST_S) if last else FIRST_REST_S
        self._attempts[server] = _Attempt(time.monotonic() + rest_s, rest_s, bool(keys))

    async def _ask_directly(self, server: str) -> Keys:
        try:
            document = await self._get(server, "/_matrix/key/v2/server")
        except RemoteError as error:
            logger.info("The keys of %s could not be fetched: %s", server, error.message)
            return {}
        return read_keys(document, server, now_ms())

    async def _ask_notary(self, notary: str, server: str) -> Keys:
        try:
            answer = await self._get(notary, f"/_matrix/key/v2/query/{server}")
            documents = msgspec.convert(answer, _Vouched).server_keys
        except (RemoteError, msgspec.ValidationError):
            return {}
        keys: Keys = {}
        for document in documents:
            key_ids = signatures_by(document, notary)
            await self.find(notary, key_ids, now_ms())
            for key_id in key_ids:
                key = self.cached(notary, key_id, now_ms())
                if key and verify_json(document, notary, key_id, key):
                    keys |= read_keys(document, server, now_ms())
        return keys

    async def _get(self, server: str, uri: str) -> JsonObject:
        async with self._fetch_slots:
            return await remote(self._front).call(
                server, "GET", uri, JsonObject, timeout_s=FETCH_TIMEOUT_S, limit=MAX_DOCUMENT_BYTES
            )
