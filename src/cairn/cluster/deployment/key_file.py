"""Recognising the signing key by its meaning, however its file was saved."""

from codecs import BOM_UTF8
from hashlib import sha256

from cairn.protocol.signing import SigningKey


def key_line(content: bytes) -> bytes:
    """The key in its one standard spelling. Raises `ValueError` if the file holds no single key."""
    return SigningKey.from_text("", content.decode("utf-8-sig")).to_text().encode() + b"\n"


def digest_key(content: bytes) -> str:
    return sha256(b" ".join(content.split())).hexdigest()[:16]


def digest_to_keep(content: bytes, recorded: str) -> str:
    """What the charter should record, given the file and what it records now.

    Format 5 recorded the digest of the file's bytes without parsing them. A file that it could not
    read never signed anything, so its digest binds the server to no key.
    """
    try:
        line = key_line(content)
    except ValueError:
        return "" if recorded == digest_key(content) else recorded
    fitting = ("", *map(digest_key, (b"", content, BOM_UTF8 + content)))
    return digest_key(line) if recorded in fitting else recorded
