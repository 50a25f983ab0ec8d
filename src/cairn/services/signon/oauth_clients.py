"""OAuth 2.0 clients, which anyone may register.

Nothing is stored: a client's ID is its metadata. It needs no seal, since whoever makes up an ID
could have registered it, and the rules are checked at each use.
https://spec.matrix.org/latest/client-server-api/#client-registration
"""

from dataclasses import dataclass
from typing import Literal
from urllib.parse import SplitResult, urlsplit

import msgspec
from authlib.oauth2.rfc6749 import ClientMixin
from authlib.oauth2.rfc7591 import InvalidClientMetadataError, InvalidRedirectURIError

from cairn.protocol.identifiers import is_server_name
from cairn.protocol.signing import decode_base64, encode_base64

GRANT_TYPES = ("authorization_code", "refresh_token")
MAX_ID_LENGTH, MAX_URI_LENGTH = 3000, 500
_LOOPBACK = ("localhost", "127.0.0.1", "::1")


class ClientMetadata(msgspec.Struct, omit_defaults=True):
    client_uri: str
    redirect_uris: list[str]
    client_name: str | None = None
    application_type: Literal["web", "native"] = "web"


@dataclass(frozen=True)
class Client(ClientMixin):
    client_id: str
    metadata: ClientMetadata

    def get_client_id(self) -> str:
        return self.client_id

    def get_default_redirect_uri(self) -> None:
        return None

    def get_allowed_scope(self, scope: str | None) -> str | None:
        return scope

    def check_redirect_uri(self, redirect_uri: str) -> bool:
        """An app that listens on the loopback address may have any port, by RFC 8252."""
        if (parts := _split(redirect_uri)) and _is_loopback(parts) and parts.port:
            without_port = redirect_uri.replace(parts.netloc, parts.netloc.rpartition(":")[0], 1)
            if without_port in self.metadata.redirect_uris:
                return True
        return redirect_uri in self.metadata.redirect_uris

    def check_endpoint_auth_method(self, method: str, endpoint: str) -> bool:
        return method == "none"

    def check_response_type(self, response_type: str) -> bool:
        return response_type == "code"

    def check_grant_type(self, grant_type: str) -> bool:
        return grant_type in GRANT_TYPES


def register_client(document: bytes) -> Client:
    try:
        metadata = msgspec.json.decode(document, type=ClientMetadata)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise InvalidClientMetadataError("Give JSON with client_uri and redirect_uris") from None
    home = _split(metadata.client_uri)
    if not (home and (home.scheme == "https" or _is_loopback(home))):
        raise InvalidClientMetadataError("client_uri must be an https address")
    uris, is_native = metadata.redirect_uris, metadata.application_type == "native"
    if not (uris and all(_belongs(uri, home.hostname or "", is_native) for uri in uris)):
        raise InvalidRedirectURIError("Each redirect URI must belong to the host of client_uri")
    metadata.client_name = metadata.client_name and metadata.client_name[:100]
    client_id = encode_base64(msgspec.json.encode(metadata), url_safe=True)
    if len(client_id) > MAX_ID_LENGTH:
        raise InvalidClientMetadataError("There are too many redirect URIs")
    return Client(client_id, metadata)


def find_client(client_id: str) -> Client | None:
    try:
        return register_client(decode_base64(client_id) or b"")
    except (InvalidClientMetadataError, InvalidRedirectURIError):
        return None


def _split(uri: str) -> SplitResult | None:
    """None for any address that a browser might read differently."""
    if len(uri) > MAX_URI_LENGTH or not all("!" <= each <= "~" and each != "\\" for each in uri):
        return None
    try:
        parts = urlsplit(uri)
        has_host = is_server_name(parts.netloc) and parts.port != 0
    except ValueError:
        return None
    return parts if has_host or parts.scheme not in ("http", "https") else None


def _is_loopback(parts: SplitResult) -> bool:
    return parts.scheme == "http" and parts.hostname in _LOOPBACK


def _belongs(uri: str, home: str, is_native: bool) -> bool:
    if (parts := _split(uri)) is None or "#" in uri:
        return False
    if _is_loopback(parts):
        return is_native or home in _LOOPBACK
    if parts.scheme == "https":
        return f".{parts.hostname}".endswith(f".{home}")
    domain = ".".join(reversed(parts.scheme.split(".")))
    return is_native and "." in domain and not parts.netloc and f".{domain}".endswith(f".{home}")
