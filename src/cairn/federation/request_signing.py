"""The `X-Matrix` authorisation header, in both directions.

https://spec.matrix.org/latest/server-server-api/#request-authentication
"""

import re
from dataclasses import dataclass

import orjson

from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import is_server_name
from cairn.protocol.signing import SigningKey

MAX_HEADER_CHARACTERS = 2048

_PARAMETER = re.compile(r'([A-Za-z]+)\s*=\s*(?:"([^"\\]*(?:\\.[^"\\]*)*)"|([^\s,"]*))')
_ESCAPE = re.compile(r"\\(.)")


@dataclass(slots=True)
class Claim:
    """What a request says about who sent it."""

    origin: str
    destination: str | None
    key_id: str
    signature: str


def unauthorised(message: str) -> MatrixError:
    return MatrixError(401, "M_UNAUTHORIZED", message)


def request_bytes(method: str, uri: str, origin: str, destination: str, content: bytes) -> bytes:
    """What the signature covers. `content` is canonical JSON, or empty, and is not re-encoded."""
    rest = orjson.dumps(
        {"destination": destination, "method": method, "origin": origin, "uri": uri}
    )
    return b'{"content":%b,%b' % (content, rest[1:]) if content else rest


def authorisation(key: SigningKey, method: str, uri: str, destination: str, content: bytes) -> str:
    signature = key.sign(request_bytes(method, uri, key.server_name, destination, content))
    return (
        f'X-Matrix origin="{key.server_name}",destination="{destination}",'
        f'key="{key.key_id}",sig="{signature}"'
    )


def parse_authorisation(header: str | None) -> Claim:
    if header is None or header[:9].lower() != "x-matrix " or len(header) > MAX_HEADER_CHARACTERS:
        raise unauthorised("The request needs an X-Matrix Authorization header")
    values = {name.lower(): quoted or bare for name, quoted, bare in _PARAMETER.findall(header, 9)}
    if "\\" in header:
        values = {name: _ESCAPE.sub(r"\1", value) for name, value in values.items()}
    origin = values.get("origin")
    if not is_server_name(origin) or "key" not in values or "sig" not in values:
        raise unauthorised("The Authorization header needs an origin, a key and a sig")
    return Claim(origin, values.get("destination"), values["key"], values["sig"])
