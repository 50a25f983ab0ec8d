"""The grammar of server names and of user, room, alias and event IDs."""

import re
from typing import TypeGuard

MAX_IDENTIFIER_BYTES = 255

_SERVER_NAME = re.compile(r"(\[[0-9A-Fa-f:.]{2,45}\]|[0-9A-Za-z.-]{1,255})(?::([0-9]{1,5}))?")
_USUAL_USER_ID = re.compile(r"@[!-9;-~]{1,100}:[0-9A-Za-z.-]{1,100}(?::[1-5]?[1-9][0-9]{0,3})?")
"""Matches only valid ones, and nearly all of them, in a fifth of the time."""
_NEW_LOCALPART = re.compile(r"[a-z0-9._=/+-]+")
_HASHED_ROOM_ID = re.compile(r"![A-Za-z0-9_-]{43}")


def server_of(identifier: str) -> str:
    """The server name in an ID, or the empty string if it has none."""
    return identifier.partition(":")[2]


def localpart_of(identifier: str) -> str:
    return identifier.partition(":")[0][1:]


def split_server_name(name: str) -> tuple[str, int | None]:
    """The host (an IPv6 literal keeps its brackets) and port. Raises ValueError if malformed."""
    match = _SERVER_NAME.fullmatch(name)
    if match is None or not _has_valid_port(match):
        raise ValueError(f"{name!r} is not a server name")
    return match[1], int(match[2]) if match[2] else None


def is_server_name(value: object) -> TypeGuard[str]:
    match = _SERVER_NAME.fullmatch(value) if isinstance(value, str) else None
    return match is not None and _has_valid_port(match)


def is_user_id(value: object) -> TypeGuard[str]:
    """Whether this can name a user. Old accounts have nearly anything in their localpart."""
    if isinstance(value, str) and _USUAL_USER_ID.fullmatch(value):
        return True
    return _is_identifier(value, "@") and is_server_name(server_of(value))


def is_user_of(user_id: str, server: str) -> bool:
    """For a server whose name is known to be sound."""
    return server_of(user_id) == server and _is_identifier(user_id, "@")


def is_new_localpart(localpart: str) -> bool:
    """Whether an account may be registered with this name today."""
    return _NEW_LOCALPART.fullmatch(localpart) is not None


def is_room_alias(value: object) -> TypeGuard[str]:
    return _is_identifier(value, "#") and is_server_name(server_of(value))


def is_room_id(value: object) -> TypeGuard[str]:
    return _is_identifier(value, "!") and (
        is_server_name(server_of(value)) or _HASHED_ROOM_ID.fullmatch(value) is not None
    )


def is_event_id(value: object) -> TypeGuard[str]:
    return _is_identifier(value, "$")


def fits_identifier(text: str) -> bool:
    return len(text.encode(errors="surrogatepass")) <= MAX_IDENTIFIER_BYTES


def create_event_id(room_id: str) -> str:
    """The create event of a room whose version has hashed room IDs."""
    return "$" + room_id[1:]


def _is_identifier(value: object, sigil: str) -> TypeGuard[str]:
    return (
        isinstance(value, str)
        and value.startswith(sigil)
        and "\0" not in value
        and fits_identifier(value)
    )


def _has_valid_port(server_name: re.Match[str]) -> bool:
    return server_name[2] is None or 0 < int(server_name[2]) < 65536
