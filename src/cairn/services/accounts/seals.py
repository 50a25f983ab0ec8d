"""Notes that a client carries from one front to another, and can neither read nor forge."""

from hashlib import blake2b
from typing import TypeVar

import msgspec
from cryptography.fernet import Fernet, InvalidToken

from cairn.cluster.front import Front
from cairn.federation.signer import Signer
from cairn.protocol.signing import encode_base64

T = TypeVar("T")


def _padded(sealed: str) -> str:
    return sealed + "=" * (-len(sealed) % 4)


class Seals:
    def __init__(self, front: Front) -> None:
        self._signer = front.service(Signer)

    @property
    def _fernet(self) -> Fernet:
        """From the key in use, so that a key that was rotated out can forge nothing."""
        secret = self._signer.key.to_text().encode()
        key = blake2b(secret, digest_size=32, person=b"cairn seals").digest()
        return Fernet(encode_base64(key, url_safe=True) + "=")

    def seal(self, purpose: bytes, note: bytes) -> str:
        return self._fernet.encrypt(purpose + b"\0" + note).decode().rstrip("=")

    def open(self, purpose: bytes, sealed: str, lifetime_s: int) -> bytes | None:
        try:
            content = self._fernet.decrypt(_padded(sealed), lifetime_s)
        except (InvalidToken, ValueError):
            return None
        sealed_for, _, note = content.partition(b"\0")
        return note if sealed_for == purpose else None

    def digest(self, purpose: bytes, text: str) -> bytes:
        """One that no client can work out."""
        secret = blake2b(self._signer.key.to_text().encode(), person=b"cairn digests").digest()
        return blake2b(purpose + b"\0" + text.encode(), digest_size=8, key=secret).digest()

    def sealed_at_s(self, sealed: str) -> int:
        """For a note that has just been opened."""
        return self._fernet.extract_timestamp(_padded(sealed))

    def pack(self, purpose: bytes, value: object) -> str:
        return self.seal(purpose, msgspec.msgpack.encode(value))

    def unpack(self, purpose: bytes, sealed: str, kind: type[T], lifetime_s: int) -> T | None:
        note = self.open(purpose, sealed, lifetime_s)
        return None if note is None else msgspec.msgpack.decode(note, type=kind)
