"""The signing key's way from one cluster to the other.

It is sent ahead, locked by a signature that the old cluster gives out only inside a committed
handover. So a cluster that was not handed the server cannot sign, whatever else goes wrong. A log
keeps old values on disk, so there the key is locked again, by a file that retirement erases.
"""

import contextlib
import os
from hashlib import blake2b
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from cairn.cluster.deployment.home import Home, write_whole
from cairn.move.cutover import Arrival, Handover, Keys, Refused
from cairn.move.pairing import Farewell, derive
from cairn.protocol.signing import SigningKey
from cairn.storage.files import sync_directory


def keys_for(home: Home, server_name: str, target: str, rotations: bytes | None) -> Keys:
    return lock_key(home.key_file.read_bytes(), server_name, target, rotations)


def lock_key(content: bytes, server_name: str, target: str, rotations: bytes | None) -> Keys:
    key = SigningKey.from_text(server_name, content.decode())
    # Not JSON, so that no signature made for Matrix can be this one.
    grant = key.sign(f"Cairn hands {server_name} over to {target}".encode()).encode()
    return Keys(bytes(_box(grant).encrypt(content)), grant, rotations)


def lock_for_log(home: Home, locked_key: bytes) -> bytes:
    return bytes(SecretBox(derive(home, b"key")).encrypt(locked_key))


def unlock(home: Home, arrival: Arrival, handover: Handover) -> bytes:
    """This is also the check of the handover's signature."""
    try:
        locked_key = SecretBox(derive(home, b"key")).decrypt(arrival.locked_key)
        return _box(handover.grant).decrypt(locked_key)
    except CryptoError as error:
        raise Refused("The handover was not made for this cluster.") from error


def install(home: Home, arrival: Arrival) -> None:
    if arrival.handover and not home.key_file.exists() and not home.farewell_file.exists():
        write_whole(home.key_file, unlock(home, arrival, arrival.handover))


def retire(home: Home, farewell: Farewell) -> None:
    if not home.farewell_file.exists():
        write_whole(home.farewell_file, msgspec.json.encode(farewell))
    scratch = home.secrets.glob(f".{home.key_file.name}.*")
    for path in (home.key_file, home.pairing_file, *scratch):
        _erase(path)
    sync_directory(home.secrets)


def _box(grant: bytes) -> SecretBox:
    return SecretBox(blake2b(grant, digest_size=SecretBox.KEY_SIZE).digest())


def _erase(path: Path) -> None:
    """Unlinked first, so that no other process reads a key of zeroes."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        path.unlink()
        file.write(bytes(os.fstat(file.fileno()).st_size))
        os.fsync(file.fileno())
