"""The signing key's way from one cluster to the other.

It is sent ahead, locked by a signature that the old cluster gives out only inside a committed
handover. So a cluster that was not handed the server cannot sign, whatever else goes wrong. A log
keeps old values on disk, so there the key is locked again, by a file that retirement erases.
"""

import asyncio
import contextlib
import logging
import os
from hashlib import blake2b
from pathlib import Path

import msgspec
from nacl.exceptions import CryptoError
from nacl.secret import SecretBox

from cairn.cluster.deployment.home import Home, write_whole
from cairn.move.cutover import Arrival, Handover, Keys, Refused
from cairn.move.pairing import Farewell, derive
from cairn.net.rpc.peers import remote
from cairn.protocol.signing import SigningKey
from cairn.storage.files import sync_directory

logger = logging.getLogger(__name__)

GUARD_RETRY_S = 0.2


def keys_for(home: Home, server_name: str, target: str, rotations: bytes | None) -> Keys:
    return lock_key(home.read_key(), server_name, target, rotations)


def lock_key(content: bytes, server_name: str, target: str, rotations: bytes | None) -> Keys:
    key = SigningKey.from_text(server_name, content.decode())
    # Not JSON, so that no signature made for Matrix can be this one.
    grant = key.sign(f"Cairn hands {server_name} over to {target}".encode()).encode()
    return Keys(_lock(_box_key(grant), content.strip() + b"\n"), grant, rotations)


def lock_for_log(home: Home, locked_key: bytes) -> bytes:
    return _lock(derive(home, b"key"), locked_key)


def unlock(home: Home, arrival: Arrival, handover: Handover) -> bytes:
    """This is also the check of the handover's signature."""
    try:
        locked_key = SecretBox(derive(home, b"key")).decrypt(arrival.locked_key)
        return SecretBox(_box_key(handover.grant)).decrypt(locked_key)
    except CryptoError as error:
        raise Refused("The handover was not made for this cluster.") from error


def install(home: Home, arrival: Arrival) -> bytes | None:
    """Give this machine the server's key, and return it. Any other that it has is set aside."""
    if not arrival.handover or home.farewell_file.exists():
        return None
    if home.key_file.exists() and not home.pairing_file.exists():
        return home.read_key()
    key = unlock(home, arrival, arrival.handover)
    with contextlib.suppress(FileNotFoundError):
        if (found := home.key_file.read_bytes()).split() == key.split():
            return key
        aside = home.secrets / f"stray-{blake2b(found, digest_size=4).hexdigest()}.key"
        write_whole(aside, found)
        logger.warning("%s was not the server's key. It is now %s.", home.key_file, aside.name)
    home.synapse_file.unlink(missing_ok=True)  # Or `cairn move` would still be about Synapse.
    write_whole(home.key_file, key)
    return key


async def guard(home: Home, key: bytes) -> None:
    """Have `Home.read_key` refuse any other key. Serving does not wait for this."""
    while True:
        with contextlib.suppress(OSError):
            return await asyncio.to_thread(home.note_key, key)
        await asyncio.sleep(GUARD_RETRY_S)


def retire(home: Home, farewell: Farewell) -> None:
    if not home.farewell_file.exists():
        write_whole(home.farewell_file, msgspec.json.encode(farewell))
    scratch = home.secrets.glob(f".{home.key_file.name}.*")
    for path in (home.key_file, home.pairing_file, *scratch):
        _erase(path)
    sync_directory(home.secrets)


@remote("move.holds_key")
async def holds_key(home: Home) -> bool:
    return home.key_file.exists()


def _box_key(grant: bytes) -> bytes:
    return blake2b(grant, digest_size=SecretBox.KEY_SIZE).digest()


def _lock(key: bytes, content: bytes) -> bytes:
    """The nonce follows from the content, so that locked keys can be compared."""
    nonce = blake2b(content, digest_size=SecretBox.NONCE_SIZE, key=key).digest()
    return bytes(SecretBox(key).encrypt(content, nonce))


def _erase(path: Path) -> None:
    """Unlinked first, so that no other process reads a key of zeroes."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        path.unlink()
        file.write(bytes(os.fstat(file.fileno()).st_size))
        os.fsync(file.fileno())
