"""The flags that etcd runs with."""

from collections.abc import Mapping
from pathlib import Path

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import snapshot_entries
from cairn.cluster.deployment.certificates import Credentials, issue
from cairn.cluster.deployment.home import write_whole
from cairn.node.children import Program
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.binary import Etcd, etcd_environment
from cairn.node.ports import bind_address
from cairn.storage.logs.etcd import REQUIRED_FLAGS

# Membership is shown by the certificate alone, as source addresses may be translated on the way.
_OPTIONS_BY_MINOR_VERSION = {
    4: {
        "experimental-peer-skip-client-san-verification": "true",
        "experimental-backend-bbolt-freelist-type": "map",
        "enable-v2": "false",
    },
    5: {"experimental-peer-skip-client-san-verification": "true"},
    6: {"peer-skip-client-san-verification": "true"},
}


def etcd_program(
    etcd: Etcd,
    access: Access,
    directory: NodeDirectory,
    peers: Mapping[str, str],
    generation: str,
    *,
    is_founding: bool,
) -> Program:
    """`peers` gives members' names and peer addresses, and `generation` is its name."""
    node, charter = access.entry(), access.charter
    options = {
        "name": node.name,
        "data-dir": directory.etcd,
        "listen-client-urls": f"https://{bind_address(charter, node.log_address)}",
        "advertise-client-urls": f"https://{node.log_address}",
        "listen-peer-urls": f"https://{bind_address(charter, node.log_peer_address)}",
        "initial-advertise-peer-urls": f"https://{node.log_peer_address}",
        "initial-cluster": ",".join(f"{name}=https://{at}" for name, at in peers.items()),
        "initial-cluster-token": f"{charter.cluster_id}-{generation}",
        "initial-cluster-state": "new" if is_founding else "existing",
        "pre-vote": "true",
        # The supervisors decide which changes of membership are safe.
        "strict-reconfig-check": "false",
        # None: writers hold back by themselves, and a replay cannot tell what a quota refused.
        "quota-backend-bytes": -1,
        "snapshot-count": snapshot_entries(charter),
        # The write-ahead log makes commits durable. Each flush of the database holds them all up.
        "backend-batch-interval": "500ms",
        "max-wals": 0,  # See `upkeep.released_files`.
        "max-snapshots": 2,
        "enable-grpc-gateway": "false",
        "logger": "zap",
        "log-level": "warn",
        **_tls_options(access, directory, generation),
        **_OPTIONS_BY_MINOR_VERSION[etcd.release.minor],
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    command = [etcd.path, *arguments, *REQUIRED_FLAGS]
    return Program("etcd", command, environment=etcd_environment(), inherits=False)


def renew_certificate(access: Access, directory: NodeDirectory, generation: str) -> None:
    """etcd reads this file at each handshake, but the keys that it trusts only when it starts."""
    own = _issue(access, generation, _file(directory, "key-file").read_bytes())
    write_whole(_file(directory, "cert-file"), own.certificate)


def _issue(access: Access, generation: str, key: bytes = b"") -> Credentials:
    hosts = access.entry().host, _host_of(generation)
    return issue(access.home, *hosts, roster=access.charter.roster, own_key=key)


def _file(directory: NodeDirectory, option: str) -> Path:
    return directory.run.path / f"etcd-{option}.pem"


def _host_of(generation: str) -> str:
    """A joiner believes the first member that answers, so no other generation's may be heard."""
    return f"g{generation}.cairn.invalid"


def _tls_options(access: Access, directory: NodeDirectory, generation: str) -> dict[str, object]:
    own = _issue(access, generation)
    options: dict[str, object] = {"peer-cert-allowed-hostname": _host_of(generation)}
    files = {"trusted-ca-file": own.authority, "cert-file": own.certificate, "key-file": own.key}
    for name, content in files.items():
        write_whole(path := _file(directory, name), content)
        options[name] = options[f"peer-{name}"] = path
    return {**options, "client-cert-auth": "true", "peer-client-cert-auth": "true"}
