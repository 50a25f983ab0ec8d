"""Secrets that name their user, so that any front knows which shard can vouch for one."""

import secrets
from hashlib import sha256

from cairn.protocol.identifiers import localpart_of
from cairn.protocol.signing import decode_base64, encode_base64
from cairn.runtime.clock import now_ms

PREFIX = "cairn1"
MAX_TOKEN_LENGTH = 400


def new_token(user_id: str) -> str:
    localpart = encode_base64(localpart_of(user_id).encode(), url_safe=True)
    return f"{PREFIX}.{localpart}.{secrets.token_urlsafe(24)}.{now_ms()}"


def issued_ms(token: str) -> int:
    """When it claims to have been made. Tokens from before format 5 do not say, and give 0."""
    date = token[:MAX_TOKEN_LENGTH].split(".")[3:]
    return int(date[0]) if date and date[0].isascii() and date[0].isdigit() else 0


def hash_token(token: str) -> bytes:
    """A token has 192 random bits, so a fast hash is enough."""
    return sha256(token.encode(errors="replace")).digest()


def user_named_in(token: str, server_name: str) -> str | None:
    """Whose token this claims to be."""
    parts = token.split(".") if len(token) <= MAX_TOKEN_LENGTH else []
    if len(parts) not in (3, 4) or parts[0] != PREFIX:
        return None
    localpart = decode_base64(parts[1])
    return f"@{localpart.decode()}:{server_name}" if localpart and localpart.isascii() else None
