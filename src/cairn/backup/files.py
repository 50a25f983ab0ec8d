"""The files of a backup. Each ends with a checksum, and is encrypted if there is a recovery key."""

import os
from hashlib import blake2b
from pathlib import Path

from nacl.exceptions import CryptoError
from nacl.pwhash import argon2id
from nacl.secret import Aead

from cairn.cluster.deployment.home import SetupError, write_whole
from cairn.storage.files import sync_directory

KEY_VARIABLE = "CAIRN_RECOVERY_KEY"
CHECKSUM_BYTES = 32
SALT_BYTES = argon2id.SALTBYTES
_PASSES, _MEMORY_BYTES = 3, 64 << 20
"""Of Argon2id, as RFC 9106 recommends for little memory. They are part of the format."""


class Damaged(SetupError):
    """A file of a backup is not as it was written."""


def recovery_key() -> bytes | None:
    """From the environment, without the line ending that reading it from a file leaves."""
    key = os.environb.get(KEY_VARIABLE.encode())
    if key is not None and not key.strip():
        raise SetupError(f"{KEY_VARIABLE} is set, but empty. Give it a value, or unset it.")
    return key and key.strip()


def cipher_for(key: bytes, salt: bytes) -> Aead:
    return Aead(argon2id.kdf(Aead.KEY_SIZE, key, salt, _PASSES, _MEMORY_BYTES))


def write_checked(path: Path, content: bytes, cipher: Aead | None) -> None:
    for folder in reversed([each for each in path.parents if not each.exists()]):
        folder.mkdir(mode=0o700, exist_ok=True)
        sync_directory(folder.parent)
    if cipher is not None:
        content = cipher.encrypt(content, _place(path))
    write_whole(path, content + _checksum(path, content))


def read_checked(path: Path, cipher: Aead | None) -> bytes:
    stored = path.read_bytes()
    content = stored[:-CHECKSUM_BYTES]
    if stored[-CHECKSUM_BYTES:] != _checksum(path, content):
        raise Damaged(f"{path} is damaged: it does not match its checksum.")
    try:
        return content if cipher is None else cipher.decrypt(content, _place(path))
    except CryptoError:
        raise Damaged(f"{path} was not written with this recovery key.") from None


def _place(path: Path) -> bytes:
    """Checksum and cipher cover it, so that a file in another's place is noticed."""
    return f"{path.parent.name}/{path.name}\0".encode()


def _checksum(path: Path, content: bytes) -> bytes:
    digest = blake2b(_place(path), digest_size=CHECKSUM_BYTES)
    digest.update(content)
    return digest.digest()
