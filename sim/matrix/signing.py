"""Canonical JSON, signed objects and signed requests."""

import binascii
import hashlib
import re
from collections.abc import Mapping
from typing import Any

import nacl.bindings
import nacl.exceptions
import orjson

Json = dict[str, Any]
PublicKeys = Mapping[str, bytes]
"""One server's Ed25519 public keys, by key ID."""

_HEADER_FIELD = re.compile(r'(\w+)=(?:"([^"]*)"|([^,\s]*))')


def canonical(value: Any) -> bytes:
    return orjson.dumps(value, option=orjson.OPT_SORT_KEYS)


def encode_base64(data: bytes) -> str:
    return binascii.b2a_base64(data, newline=False).rstrip(b"=").decode()


def decode_base64(text: str) -> bytes:
    return binascii.a2b_base64(text + "==")


def signed_bytes(value: Json) -> bytes:
    """The part of an object that its signatures cover."""
    return canonical({k: v for k, v in value.items() if k not in ("signatures", "unsigned")})


class Signer:
    """A server's name and key. The key follows from the name and `seed`, so any process has it."""

    def __init__(self, server_name: str, seed: int = 0) -> None:
        self.server_name = server_name
        self.key_id = f"ed25519:s{seed}"
        secret = hashlib.sha256(f"{seed} {server_name}".encode()).digest()
        self.public_key, self._secret = nacl.bindings.crypto_sign_seed_keypair(secret)

    def signature(self, message: bytes) -> str:
        return encode_base64(nacl.bindings.crypto_sign(message, self._secret)[:64])

    def signatures(self, message: bytes) -> Json:
        return {self.server_name: {self.key_id: self.signature(message)}}

    def sign(self, value: Json) -> Json:
        """A copy of `value` with our signature added to any others."""
        ours = self.signatures(signed_bytes(value))
        return value | {"signatures": value.get("signatures", {}) | ours}

    def authorization(self, method: str, path: str, destination: str, body: bytes = b"") -> str:
        """The X-Matrix header for a request. `body` must be canonical JSON, or empty."""
        message = _request_bytes(method, path, self.server_name, destination, body)
        return (
            f'X-Matrix origin="{self.server_name}",destination="{destination}",'
            f'key="{self.key_id}",sig="{self.signature(message)}"'
        )


def is_signed_by(value: Json, server_name: str, keys: PublicKeys) -> bool:
    signatures = value.get("signatures", {}).get(server_name, {})
    message = signed_bytes(value)
    return any(_verifies(message, sig, keys.get(key_id)) for key_id, sig in signatures.items())


def parse_authorization(header: str) -> dict[str, str]:
    """The fields of an X-Matrix header."""
    return {name.lower(): quoted or bare for name, quoted, bare in _HEADER_FIELD.findall(header)}


def request_is_signed(
    fields: Mapping[str, str],
    method: str,
    path: str,
    destination: str,
    body: bytes,
    keys: PublicKeys,
) -> bool:
    content = canonical(orjson.loads(body)) if body else b""
    message = _request_bytes(method, path, fields.get("origin", ""), destination, content)
    return _verifies(message, fields.get("sig", ""), keys.get(fields.get("key", "")))


def _request_bytes(method: str, path: str, origin: str, destination: str, body: bytes) -> bytes:
    request: Json = {"method": method, "uri": path, "origin": origin, "destination": destination}
    if body:
        request["content"] = orjson.Fragment(body)
    return canonical(request)


def _verifies(message: bytes, signature: str, key: bytes | None) -> bool:
    if key is None:
        return False
    try:
        return nacl.bindings.crypto_sign_open(decode_base64(signature) + message, key) == message
    except (nacl.exceptions.BadSignatureError, binascii.Error):
        return False
