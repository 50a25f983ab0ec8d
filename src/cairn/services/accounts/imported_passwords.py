"""Passwords as Synapse hashes them: bcrypt of the password followed by the server's pepper.

The pepper is stored with each hash, encrypted by the server's first signing key. So it follows the
server through moves and restores, and the shards' data alone still does not reveal it.
"""

from hashlib import blake2b

import bcrypt
from nacl.secret import SecretBox

from cairn.protocol.signing import SigningKey, decode_base64, encode_base64

BCRYPT_BYTES = 72


def imported_hash(bcrypt_hash: str, pepper: str, key: SigningKey) -> str:
    return f"{bcrypt_hash} {encode_base64(_box(key).encrypt(pepper.encode()))}"


def is_imported(password_hash: str) -> bool:
    return password_hash.startswith("$2")


def matches_imported(password_hash: str, password: str, key: SigningKey) -> bool:
    bcrypt_hash, _, locked = password_hash.rpartition(" ")
    pepper = _box(key).decrypt(decode_base64(locked) or b"")
    try:
        return bcrypt.checkpw((password.encode() + pepper)[:BCRYPT_BYTES], bcrypt_hash.encode())
    except ValueError:  # An admin may have spoilt the hash, to disable the password.
        return False


def _box(key: SigningKey) -> SecretBox:
    material = key.to_text().encode()
    return SecretBox(blake2b(material, digest_size=32, person=b"cairn pepper").digest())
