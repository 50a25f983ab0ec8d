"""The public keys of the servers in a test."""

import asyncio

from sim.matrix.signing import Json, PublicKeys, Signer, decode_base64, is_signed_by
from sim.target import Target
from sim.wire.retry import persist


class Keyring:
    """It asks only the targets that it was given, so no name in a request can make it call out."""

    def __init__(self) -> None:
        self._keys: dict[str, PublicKeys] = {}
        self._targets: dict[str, Target] = {}
        self._fetching = asyncio.Lock()

    def add_target(self, target: Target) -> None:
        self._targets[target.server_name] = target

    def add_signer(self, signer: Signer) -> None:
        known = self._keys.get(signer.server_name, {})
        self._keys[signer.server_name] = {**known, signer.key_id: signer.public_key}

    async def keys(self, server_name: str, key_id: str | None = None) -> PublicKeys:
        """Empty for a server that is no part of this test. An unknown key is asked for again."""

        def is_lacking() -> bool:
            known = self._keys.get(server_name)
            return known is None or (key_id is not None and key_id not in known)

        if is_lacking() and server_name in self._targets:
            async with self._fetching:
                if is_lacking():
                    self._keys[server_name] = await _fetch(self._targets[server_name])
        return self._keys.get(server_name, {})


async def _fetch(target: Target) -> PublicKeys:
    http = target.connect()
    try:
        document = (await persist(lambda: http.request("GET", "/_matrix/key/v2/server"), 30)).ok()
    finally:
        http.close()
    return keys_in(document, target.server_name)


def keys_in(document: Json, server_name: str) -> PublicKeys:
    keys = {name: decode_base64(entry["key"]) for name, entry in document["verify_keys"].items()}
    if not is_signed_by(document, server_name, keys):
        raise ValueError(f"the keys of {server_name} are not signed by it")
    old = document.get("old_verify_keys", {})
    return {name: decode_base64(entry["key"]) for name, entry in old.items()} | keys
