"""Refusing settings that have the right type and still cannot mean what their writer wanted."""

import ipaddress
import re
import ssl
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

from cairn.protocol.identifiers import is_server_name

Check = Callable[[Any], str | None]
"""Gives the fix, if the value needs one."""

_WORDS_FOR_NO_VALUE = re.compile(
    r"""[\s"'`(<]*(none|null|nil|no|off|false|0|-+1?|n/a|empty|unset|not set|default|disabled?"""
    r"""|true|yes|on|enabled?|self-signed|every address|)[\s"'`)>]*""",
    re.IGNORECASE,
)


def find_mistake(name: str, value: object) -> str | None:
    """`name` is TABLE.KEY, and `value` has been parsed."""
    texts = [value] if isinstance(value, str) else value if isinstance(value, list) else []
    for text in texts:
        if text and isinstance(text, str) and _WORDS_FOR_NO_VALUE.fullmatch(text):
            return f"{text!r} would be taken literally. To go without it, delete the setting"
    if value == "" or name not in CHECKS:
        return None
    return CHECKS[name](value)


def _between(least: float, most: float, advice: str) -> Check:
    return lambda value: None if least <= value <= most else advice


def _listening_address(text: str) -> str | None:
    try:
        ipaddress.ip_address(text)
    except ValueError:
        if ":" in text or not is_server_name(text):
            return "Give an address of this machine with no port, such as 127.0.0.1 or ::1"
    return None


def _web_address(text: str) -> str | None:
    try:
        parts = urlsplit(text)
        is_whole = parts.scheme in ("http", "https") and is_server_name(parts.netloc)
    except ValueError:
        is_whole = False
    if not is_whole or parts.query or parts.fragment or "/_matrix" in parts.path:
        return "Give the address that clients sign in at, such as https://matrix.example.org"
    return None


def _host_and_port(text: str) -> str | None:
    return None if is_server_name(text) else "Give a host and port, such as matrix.example.org:443"


def _authorities(path: str) -> str | None:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(path)
    except OSError as error:
        return f"Name a PEM file of certificates. Loading {path} gave: {error}"
    return None


def _secret(text: str) -> str | None:
    return None if text == text.strip() else "Remove the space at its start or end"


_ANY = float("inf")
_DAY_S = 86_400

CHECKS: dict[str, Check] = {
    "client.base_url": _web_address,
    "failover.timeout": _between(
        1, _DAY_S, "Give from 1s to a day: with less, healthy workers lose their shards"
    ),
    "federation.delegate_to": _host_and_port,
    "federation.extra_ca": _authorities,
    "federation.patience": _between(0.1, _ANY, "Give some time, such as 1 min"),
    "http.plain_host": _listening_address,
    "http.tls_host": _listening_address,
    "media.cache_age": _between(1, _ANY, "Give some time, such as 90 days"),
    "media.cache_share": _between(0, 0.9, "Give a fraction from 0 to 0.9, such as 0.1 for 10%"),
    "media.max_pixels": _between(0, _ANY, "Give a number of pixels, such as 32000000"),
    "media.max_size": _between(1000, _ANY, "Give a size with its unit, such as 50MB"),
    "oidc.client_secret": _secret,
    "processes.drain_timeout": _between(0, _DAY_S, "Give at most a day"),
    "registration.shared_secret": _secret,
    "sessions.refresh_after": _between(1, _ANY, "Give some time, such as 1h"),
    "sync.longest_hold": _between(0, 10, "Give at most 10s, as every message may wait this long"),
}
