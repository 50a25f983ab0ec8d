"""The `[federation]` table of the settings file."""

import re
from typing import ClassVar

import msgspec
from nacl.bindings import crypto_core_ed25519_is_valid_point

from cairn.cluster.settings import Seconds, Section
from cairn.net.networks import Network, parse_networks
from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.identifiers import split_server_name
from cairn.protocol.signing import decode_base64

_MINUTE, _HOLD = Seconds(60), Seconds(1.5)
_EARLIEST_MS = 10**11
"""1973. Any date of today in seconds is less."""
DEFAULT_NOTARY = "matrix.org"
_RESERVED = (
    *(".test", ".example", ".invalid", ".localhost", ".local", ".onion", ".alt", ".arpa"),
    *(".example.com", ".example.net", ".example.org"),
    *(".internal", ".intranet", ".private", ".corp", ".home", ".lan", ".localdomain"),
)
"""IANA's special-use names, and those that private networks use (RFC 6762, appendix G)."""


class OldKey(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    key: str
    """The public key, in unpadded base64."""
    expired_ts: int

    def __post_init__(self) -> None:
        # The message leaves the value out, as it may be a private key. Fifteen in sixteen bare
        # seeds are no point of the curve.
        is_whole = re.fullmatch(r"[\w+/-]{43}=?", self.key, re.ASCII)
        if not (is_whole and crypto_core_ed25519_is_valid_point(decode_base64(self.key) or b"")):
            raise ValueError(
                "The key is not a public key. Give the public_key that cairn key list --json "
                "shows, and never what cairn key export prints: that is private"
            )
        if not _EARLIEST_MS <= self.expired_ts <= MAX_INTEGER:
            raise ValueError("expired_ts is in milliseconds, such as 1700000000000")


class FederationSettings(Section, frozen=True):
    table: ClassVar[str] = "federation"

    allow_networks: list[str] | str = ""
    """Private networks where other homeservers may be, as a list or separated by commas."""
    extra_ca: str = ""
    """A PEM file of authorities to trust beside the system's."""
    hosts: dict[str, str] = msgspec.field(default_factory=dict)
    """Server name to `host:port`, in place of discovery. The certificate must match the name."""
    old_keys: dict[str, OldKey] = msgspec.field(default_factory=dict)
    """Signing keys that this server once used, by key ID."""
    notaries: list[str] | None = None
    """Servers trusted to vouch for keys that their owner does not supply. See `notaries_of`."""
    patience: Seconds = _MINUTE
    """How long a server may fail before it is written off, and is owed only the rooms' tips."""
    longest_hold: Seconds = _HOLD
    """How long a busy sender may let a transaction fill. An idle one does not wait."""
    delegate_to: str = ""
    """What `/.well-known/matrix/server` answers, if anything."""

    def __post_init__(self) -> None:
        self.allowed_networks()
        for name in (*self.hosts, *self.hosts.values(), *(self.notaries or ())):
            split_server_name(name)
        if not all(re.fullmatch(r"ed25519:\w+", name, re.ASCII) for name in self.old_keys):
            raise ValueError('Each of old_keys is named by its key ID, such as "ed25519:a"')

    def notaries_of(self, server_name: str) -> list[str]:
        """Only a server that is on the public network has one by default."""
        if self.notaries is not None:
            return self.notaries
        host = split_server_name(server_name)[0].lower().rstrip(".")
        is_domain = re.search(r"\.[a-z][a-z0-9-]*$", host)
        return [DEFAULT_NOTARY] if is_domain and not f".{host}".endswith(_RESERVED) else []

    @property
    def takes_keys_from_rooms(self) -> bool:
        """That lets the server through which we join forge state, so it is never the default."""
        return self.notaries == []

    def allowed_networks(self) -> list[Network]:
        return parse_networks(self.allow_networks)
