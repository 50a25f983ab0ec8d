"""The settings and the certificate that a node is running with."""

from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509

from cairn.cluster.settings import Settings
from cairn.net.rpc.peers import remote


class Certificate(msgspec.Struct, frozen=True):
    names: list[str]
    is_self_signed: bool
    expires_ms: int

    def covers(self, host: str) -> bool:
        host = host.strip("[]").lower()
        return host in self.names or f"*.{host.partition('.')[2]}" in self.names


class NodeProfile(msgspec.Struct, frozen=True):
    settings: dict[str, dict[str, Any]]
    """As written, with a digest in place of each secret."""
    certificate: Certificate | None
    """None unless the operator gave one that can be read."""


@dataclass(frozen=True, slots=True)
class Configuration:
    settings: Settings
    certificate_file: str


@remote("cluster.node_profile")
async def node_profile(configuration: Configuration) -> NodeProfile:
    tables = {
        table: {key: _digest(value) if "secret" in key else value for key, value in values.items()}
        for table, values in configuration.settings.tables.items()
    }
    return NodeProfile(tables, read_certificate(Path(configuration.certificate_file)))


def read_certificate(path: Path) -> Certificate | None:
    """The first in the file."""
    try:
        leaf = x509.load_pem_x509_certificates(path.read_bytes())[0]
    except (OSError, ValueError):
        return None
    names = [
        str(name.value).lower()
        for extension in leaf.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]
    expires_ms = int(leaf.not_valid_after_utc.timestamp() * 1000)
    return Certificate(names, leaf.issuer == leaf.subject, expires_ms)


def _digest(secret: object) -> str:
    return sha256(str(secret).encode()).hexdigest()[:8]
