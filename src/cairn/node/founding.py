"""Creating a cluster's directory."""

import secrets
import shutil
from dataclasses import dataclass, field
from typing import Any

import tomli_w
from msgspec.structs import replace

from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.deployment.certificates import create_authority
from cairn.cluster.deployment.home import Charter, Home, SetupError, write_whole
from cairn.cluster.deployment.key_file import digest_key
from cairn.cluster.deployment.roster_edits import check_roster
from cairn.cluster.deployment.zones import require_survivable, with_zones
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.quantities import parse_size
from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.etcd.binary import find_etcd
from cairn.node.ports import local_node
from cairn.protocol.identifiers import is_server_name
from cairn.protocol.signing import SigningKey

_SETTINGS_HEADING = (
    "# Cairn's settings. docs/settings.md lists them. Restart a node to apply them.\n"
)


@dataclass(frozen=True, slots=True)
class Founding:
    server_name: str
    engine: str
    shard_count: int
    budget_bytes: int | None
    nodes: list[NodeEntry]
    is_local: bool
    is_standby: bool
    zones: dict[str, str] = field(default_factory=dict)
    accepts_zone_risk: bool = False


def found(home: Home, founding: Founding, settings: dict[str, Any]) -> Charter:
    """The charter is written last, so a directory that has one is complete."""
    if home.charter_file.exists():
        raise SetupError(f"{home.path} already holds a cluster.")
    if home.nodes.exists():
        raise SetupError(
            f"{home.path} holds data but no cluster.json. Copy that from another node."
        )
    charter = _charter(home, founding)
    home.path.mkdir(mode=0o700, parents=True, exist_ok=True)
    home.secrets.mkdir(mode=0o700, exist_ok=True)
    create_access_secrets(home, charter.cluster_id, is_first=True)
    if founding.is_standby:
        write_whole(home.pairing_file, f"{secrets.token_hex(32)}\n".encode())
    elif not home.key_file.exists():
        write_whole(
            home.key_file, f"{SigningKey.generate(charter.server_name).to_text()}\n".encode()
        )
    if settings or not home.settings_file.exists():
        write_whole(home.settings_file, (_SETTINGS_HEADING + tomli_w.dumps(settings)).encode())
    if not founding.is_standby:
        charter = replace(charter, key_digest=digest_key(home.parse_key()))
    home.write_charter(charter)
    return charter


def create_access_secrets(home: Home, cluster_id: str, *, is_first: bool = False) -> None:
    """All that lets a machine in. Later ones also void the pairing secrets of earlier moves."""
    create_authority(home, cluster_id, is_first=is_first)
    write_whole(home.admin_secret_file, f"{secrets.token_urlsafe(32)}\n".encode())


def local_nodes(count: int) -> list[NodeEntry]:
    if count > 1:
        find_etcd()
    nodes: list[NodeEntry] = []
    for number in range(1, count + 1):
        nodes.append(local_node(f"node{number}", True, nodes))
    return nodes


def parse_budget(text: str) -> int:
    try:
        return parse_size(text)
    except ValueError as error:
        raise SetupError(f"A budget is a size such as 600GB, which {text!r} is not.") from error


def _charter(home: Home, founding: Founding) -> Charter:
    if not is_server_name(founding.server_name):
        raise SetupError(f"{founding.server_name!r} is not a server name, such as example.org.")
    roster = with_zones(Roster(1, founding.nodes), founding.zones)
    check_roster(roster)
    if not founding.accepts_zone_risk:
        require_survivable(roster)
    count = len(roster.storage())
    budget_bytes = founding.budget_bytes
    if budget_bytes is None:
        existing = next(path for path in (home.path, *home.path.parents) if path.exists())
        # Other machines are taken to have disks like this one's.
        budget_bytes = shutil.disk_usage(existing).free // 2 * (1 if founding.is_local else count)
    check_budget(budget_bytes, count, count > 1)
    return Charter(
        format=NEWEST_LEVEL,
        cluster_id=secrets.token_hex(8),
        server_name=founding.server_name,
        engine=founding.engine,
        shard_count=founding.shard_count,
        has_etcd=count > 1,
        is_local=founding.is_local,
        is_standby=founding.is_standby,
        founders=[node.name for node in roster.storage()],
        budget_bytes=budget_bytes,
        roster=roster,
    )
