"""The files of a backup. Each ends with a checksum, and is encrypted if there is a recovery key."""

import errno
import os
from contextlib import suppress
from hashlib import blake2b
from itertools import takewhile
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
_ERRORS_OF_A_FILE = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA, errno.EILSEQ)
"""How disks and file systems report a bad sector or checksum."""


class Damaged(SetupError):
    """A file of a backup is not as it was written, or cannot be read.

    That may pass, so nothing that the file may list is deleted.
    """


def recovery_key() -> bytes | None:
    """From the environment, without the line ending that reading it from a file leaves."""
    key = os.environb.get(KEY_VARIABLE.encode())
    if key is not None and not key.strip():
        raise SetupError(f"{KEY_VARIABLE} is set, but empty. Give it a value, or unset it.")
    return key and key.strip()


def cipher_for(key: bytes, salt: bytes) -> Aead:
    return Aead(argon2id.kdf(Aead.KEY_SIZE, key, salt, _PASSES, _MEMORY_BYTES))


def packed(path: Path, content: bytes, cipher: Aead | None) -> bytes:
    if cipher is not None:
        content = cipher.encrypt(content, _place(path))
    return content + _checksum(path, content)


def write_file(path: Path, stored: bytes) -> None:
    try:
        make_parents(path)
        write_whole(path, stored)
    except OSError as error:
        raise OSError(error.errno, error.strerror, shown(path)) from None


def make_parents(path: Path) -> None:
    for folder in reversed(list(takewhile(lambda each: not each.exists(), path.parents))):
        folder.mkdir(mode=0o700, exist_ok=True)
        sync_directory(folder.parent)


def names_in(folder: Path) -> list[str]:
    """Unlike a glob, it does not take a folder that cannot be read for an empty one."""
    try:
        return os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []
    except OSError as error:
        raise OSError(error.errno, error.strerror, shown(folder)) from None


def shown(path: Path) -> str:
    """As the operator knows it. A backup reaches its files through a descriptor."""
    return os.path.join(os.path.realpath(path.parent), path.name)


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno in _ERRORS_OF_A_FILE:
            raise Damaged(f"{shown(path)} is damaged: {error.strerror}.") from error
        raise OSError(error.errno, error.strerror, shown(path)) from None


def forget_cached(path: Path) -> None:
    """So that the next read meets any bad sector. That read reports what is wrong with the file."""
    with suppress(OSError), path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def unpacked(path: Path, stored: bytes, cipher: Aead | None) -> bytes:
    content = stored[:-CHECKSUM_BYTES]
    if stored[-CHECKSUM_BYTES:] != _checksum(path, content):
        raise Damaged(f"{shown(path)} is damaged: it does not match its checksum.")
    try:
        return content if cipher is None else cipher.decrypt(content, _place(path))
    except CryptoError:
        raise Damaged(f"{shown(path)} was not written with this recovery key.") from None


def _place(path: Path) -> bytes:
    """Checksum and cipher cover it, so that a file in another's place is noticed."""
    return f"{path.parent.name}/{path.name}\0".encode()


def _checksum(path: Path, content: bytes) -> bytes:
    digest = blake2b(_place(path), digest_size=CHECKSUM_BYTES)
    digest.update(content)
    return digest.digest()
