"""Ed25519 keys, unpadded base64, and signatures on JSON objects."""

import re
import secrets
from binascii import a2b_base64, b2a_base64
from functools import lru_cache
from typing import Self

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair
from vodozemac import Ed25519PublicKey, Ed25519Signature

from cairn.protocol.canonical import JsonObject, encode_canonical

KEY_PREFIX = "ed25519:"
_KEY_BYTES = 32
_SIGNATURE_BYTES = 64
_KEY_TEXT = re.compile(r"ed25519 (\w+) ([A-Za-z0-9+/]{43})=?", re.ASCII)
_TO_URL_SAFE = bytes.maketrans(b"+/", b"-_")
_FROM_URL_SAFE = bytes.maketrans(b"-_", b"+/")


def encode_base64(data: bytes, *, url_safe: bool = False) -> str:
    text = b2a_base64(data).rstrip(b"=\n")
    return (text.translate(_TO_URL_SAFE) if url_safe else text).decode()


def decode_base64(text: object) -> bytes | None:
    """Decode either alphabet, padded or not. None if the value is not base64."""
    if not isinstance(text, str):
        return None
    try:
        return a2b_base64(text.encode().translate(_FROM_URL_SAFE) + b"==")
    except ValueError:
        return None


def short_key_id(key_id: str) -> str:
    """The second name of a key whose ID is long."""
    return KEY_PREFIX + key_id.removeprefix(KEY_PREFIX)[-8:]


class SigningKey:
    """A server's private key."""

    __slots__ = ("_secret", "key_id", "public_key", "server_name")

    def __init__(self, server_name: str, key_id: str, seed: bytes) -> None:
        self.server_name = server_name
        self.key_id = key_id
        self.public_key, self._secret = crypto_sign_seed_keypair(seed)

    @classmethod
    def generate(cls, server_name: str) -> Self:
        return cls(server_name, KEY_PREFIX + secrets.token_hex(3), secrets.token_bytes(_KEY_BYTES))

    @classmethod
    def from_text(cls, server_name: str, text: str) -> Self:
        """Read `ed25519 VERSION SEED`, the form that other homeservers keep their keys in."""
        match = _KEY_TEXT.fullmatch(text.strip())
        if match is None:
            raise ValueError("A signing key is one line: ed25519, a version and a base64 seed")
        return cls(server_name, KEY_PREFIX + match[1], a2b_base64(match[2] + "="))

    def renamed(self, key_id: str) -> Self:
        return type(self)(self.server_name, key_id, self._secret[:_KEY_BYTES])

    def to_text(self) -> str:
        seed = encode_base64(self._secret[:_KEY_BYTES])
        return f"ed25519 {self.key_id.removeprefix(KEY_PREFIX)} {seed}"

    def sign(self, message: bytes) -> str:
        """The signature in base64. Signing the same bytes again gives the same signature."""
        return encode_base64(crypto_sign(message, self._secret)[:_SIGNATURE_BYTES])


@lru_cache(maxsize=4096)
def _decoded_key(public_key: bytes) -> Ed25519PublicKey:
    return Ed25519PublicKey.from_base64(encode_base64(public_key))


def verify_signature(public_key: bytes, message: bytes, signature: object) -> bool:
    """Whether `signature`, an untrusted base64 value, is this key's signature on `message`.

    Verifiers differ on crafted signatures, which could split a room. This one accepts what
    libsodium does, as Synapse uses that, and takes a quarter less time.
    """
    raw = decode_base64(signature)
    if raw is None or len(raw) != _SIGNATURE_BYTES or len(public_key) != _KEY_BYTES:
        return False
    try:
        # Encoded again, since vodozemac reads only one of the forms of base64.
        parsed = Ed25519Signature.from_base64(encode_base64(raw))
        _decoded_key(public_key).verify_signature(message, parsed)
    except ValueError:
        return False
    return True


def signed_bytes(value: JsonObject) -> bytes:
    """What a signature on this object covers."""
    return encode_canonical({k: v for k, v in value.items() if k not in ("signatures", "unsigned")})


def signatures_by(value: JsonObject, signer: str) -> JsonObject:
    """One signer's Ed25519 signatures on an untrusted object, by key ID."""
    signatures = value.get("signatures")
    theirs = signatures.get(signer) if isinstance(signatures, dict) else None
    if not isinstance(theirs, dict):
        return {}
    return {key_id: text for key_id, text in theirs.items() if key_id.startswith(KEY_PREFIX)}


def with_signature(value: JsonObject, signer: str, key_id: str, signature: str) -> JsonObject:
    signatures = value.get("signatures", {})
    theirs = {**signatures_by(value, signer), key_id: signature}
    return {**value, "signatures": {**signatures, signer: theirs}}


def sign_json(value: JsonObject, key: SigningKey) -> JsonObject:
    """A copy of the object with our signature beside any others."""
    return with_signature(value, key.server_name, key.key_id, key.sign(signed_bytes(value)))


def verify_json(value: JsonObject, signer: str, key_id: str, public_key: bytes) -> bool:
    signature = signatures_by(value, signer).get(key_id)
    return signature is not None and verify_signature(public_key, signed_bytes(value), signature)
