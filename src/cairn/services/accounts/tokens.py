"""Secrets that name their user, so that any front knows which shard can vouch for one."""

import re
import secrets
from hashlib import sha256

from cairn.protocol.identifiers import localpart_of
from cairn.protocol.signing import decode_base64, encode_base64
from cairn.runtime.clock import now_ms

PREFIX = "cairn1"
MAX_TOKEN_LENGTH = 400
SYNAPSE_PREFIXES = "syt_", "syr_"
MACAROON_PREFIX, MAX_MACAROON_LENGTH = "MD", 1024
_USER_CAVEAT = re.compile(rb"cid user_id = @([!-9;-~]{1,255}):")


def new_token(user_id: str, client_mark: str = "") -> str:
    localpart = encode_base64(localpart_of(user_id).encode(), url_safe=True)
    secret = secrets.token_urlsafe(24) + (f"~{client_mark}" if client_mark else "")
    return f"{PREFIX}.{localpart}.{secret}.{now_ms()}"


def client_mark_in(token: str) -> str:
    """Stands for the OAuth 2.0 client of a refresh token. The stored hash covers it."""
    return token.partition("~")[2].partition(".")[0]


def issued_ms(token: str) -> int:
    """When it claims to have been made. Tokens from before format 5 do not say, and give 0."""
    date = token[:MAX_TOKEN_LENGTH].split(".")[3:]
    return int(date[0]) if date and date[0].isascii() and date[0].isdigit() else 0


def hash_token(token: str) -> bytes:
    """A token has 192 random bits, so a fast hash is enough."""
    return sha256(token.encode(errors="replace")).digest()


def user_named_in(token: str, server_name: str) -> str | None:
    """Whose token this claims to be. Only a hash that the user's shard holds makes it true."""
    localpart = _localpart_in(token)
    return f"@{localpart.decode()}:{server_name}" if localpart and localpart.isascii() else None


def _localpart_in(token: str) -> bytes | None:
    """An imported token has one of Synapse's forms, of which the oldest is a macaroon."""
    if token.startswith(MACAROON_PREFIX):
        caveat = _USER_CAVEAT.search(decode_base64(token[:MAX_MACAROON_LENGTH]) or b"")
        return caveat[1] if caveat else None
    if len(token) > MAX_TOKEN_LENGTH:
        return None
    if token.startswith(SYNAPSE_PREFIXES):
        return decode_base64(token.split("_")[1])
    parts = token.split(".")
    return decode_base64(parts[1]) if len(parts) in (3, 4) and parts[0] == PREFIX else None
