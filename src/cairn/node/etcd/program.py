"""The flags that etcd runs with."""

from collections.abc import Mapping

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances, snapshot_entries
from cairn.cluster.deployment.home import write_whole
from cairn.node.children import Program
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.binary import Etcd, etcd_environment
from cairn.node.ports import bind_address
from cairn.storage.logs.etcd import REQUIRED_FLAGS

QUOTA_FACTOR = 2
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
    etcd: Etcd, access: Access, directory: NodeDirectory, peers: Mapping[str, str], *flags: str
) -> Program:
    """`peers` gives members' names and peer addresses. It matters only on an empty directory."""
    node, charter = access.entry(), access.charter
    options = {
        "name": node.name,
        "data-dir": directory.etcd,
        "listen-client-urls": f"https://{bind_address(charter, node.log_address)}",
        "advertise-client-urls": f"https://{node.log_address}",
        "listen-peer-urls": f"https://{bind_address(charter, node.log_peer_address)}",
        "initial-advertise-peer-urls": f"https://{node.log_peer_address}",
        "initial-cluster": ",".join(f"{name}=https://{at}" for name, at in peers.items()),
        "initial-cluster-token": charter.cluster_id,
        "pre-vote": "true",
        # The supervisors decide which changes of membership are safe.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": _quota_bytes(access, directory),
        "snapshot-count": snapshot_entries(charter),
        # The write-ahead log makes commits durable. Each flush of the database holds them all up.
        "backend-batch-interval": "500ms",
        "max-wals": 0,  # See `upkeep.purge_released_files`.
        "max-snapshots": 2,
        "enable-grpc-gateway": "false",
        "logger": "zap",
        "log-level": "warn",
        **_tls_options(access, directory),
        **_OPTIONS_BY_MINOR_VERSION[etcd.release.minor],
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    command = [etcd.path, *arguments, *REQUIRED_FLAGS, *flags]
    return Program("etcd", command, environment=etcd_environment(), inherits=False)


def _quota_bytes(access: Access, directory: NodeDirectory) -> int:
    """Not what bounds the log, as most releases exempt nested transactions. Writers hold back."""
    database = directory.etcd / "member" / "snap" / "db"
    size = database.stat().st_size if database.exists() else 0
    return QUOTA_FACTOR * max(allowances(access.charter).log, size)


def _tls_options(access: Access, directory: NodeDirectory) -> dict[str, object]:
    own = access.credentials
    options: dict[str, object] = {}
    files = {"trusted-ca-file": own.authority, "cert-file": own.certificate, "key-file": own.key}
    for name, content in files.items():
        path = directory.run.path / f"etcd-{name}.pem"
        write_whole(path, content)
        options[name] = options[f"peer-{name}"] = path
    return {**options, "client-cert-auth": "true", "peer-client-cert-auth": "true"}
