"""Lists everything that Cairn sends or stores under a name or a number. See scripts/pin-schema."""

from pathlib import Path
from pkgutil import resolve_name, walk_packages

import cairn
from cairn.cluster.shard.budget_classes import CLASSES
from cairn.cluster.shard.migrating import MIGRATIONS
from cairn.cluster.shard.tables import TABLES
from cairn.cluster.subscriptions.hints import _KINDS as HINTS
from cairn.cluster.subscriptions.topics import TOPICS
from cairn.cluster.tasks.runner import _RUNNERS as TASKS
from cairn.net.rpc.signature import CALLS
from tests.schema.shapes import shape_of

FOLDER = Path(__file__).parents[2] / "schema"
CURRENT = FOLDER / "current.txt"

VALUES = {
    "auth graph node": "rooms.store.auth_graph:Node",
    "backup increment": "backup.store:Increment",
    "backup label": "backup.store:_Label",
    "backup parity": "backup.parity:_Sheet",
    "backup report": "backup.report:Report",
    "backup point": "backup.store:Point",
    "bridge watch": "federation.send.shard.bridges:Watch",
    "charter": "cluster.deployment.home:Charter",
    "checkpoint": "rooms.store.checkpoints:Checkpoint",
    "ledger entry": "storage.ledger:Entry",
    "log absences": "cluster.deployment.reports:Absences",
    "log ballot": "node.elector:Ballot",
    "log endorsement": "cluster.deployment.endorsements:Endorsement",
    "log ensemble": "cluster.commit.ensembles:Ensemble",
    "log entitlement": "cluster.budget.terms:Entitlement",
    "log generation": "node.etcd.copy_files:Generation",
    "log head": "cluster.directory:Head",
    "log import": "importing.progress:ImportProgress",
    "log key rotation": "federation.own_keys:Rotation",
    "log manifest": "cluster.directory:Manifest",
    "log move arrival": "move.state:Arrival",
    "log move departure": "move.state:Departure",
    "log move invitation": "move.pairing:Invitation",
    "log move partner": "move.partner:Known",
    "log move terms": "move.pairing:Terms",
    "log overdue nodes": "cluster.deployment.overdue_nodes:Overdue",
    "log removal": "node.etcd.warden:Removal",
    "log reserve key": "cluster.deployment.reserve_keys:Reserve",
    "log roster": "cluster.roster:Roster",
    "log tenure": "cluster.directory:Tenure",
    "redaction claim": "rooms.write.redactions:Claim",
    "relation bundle": "rooms.relations:Bundle",
    "relation child": "rooms.relations:Child",
    "room gist": "rooms.views.gists:_Row",
    "room head": "rooms.store.head:Head",
    "room tally": "rooms.notifications.tallies:_Row",
    "sealed block": "cluster.sealed.blocks:_Stored",
    "sealed drop": "cluster.sealed.manifest:Drop",
    "sealed event pack": "rooms.packs.codec:Pack",
    "sealed index": "cluster.sealed.index:Index",
    "sealed part": "cluster.sealed.manifest:Part",
    "sync token": "services.sync_tokens:Token",
}
"""Stored structs that are not the rows of a `Records` table, and where each is defined."""

VERSIONS = {
    "backup": "backup.store:FORMAT_VERSION",
    "embedded log": "storage.logs.embedded:FORMAT_VERSION",
    "event pack": "rooms.packs.form:FORMAT_VERSION",
    "fragment": "storage.vault.fragment_format:FORMAT_VERSION",
    "ledger": "storage.ledger_files:FORMAT_VERSION",
    "record": "cluster.commit.records:FORMAT_VERSION",
    "room head": "rooms.store.head:FORMAT",
    "sealed block": "cluster.sealed.blocks:FORMAT_VERSION",
    "sealed index": "cluster.sealed.index:FORMAT_VERSION",
    "wire": "net.rpc.connection:WIRE_VERSION",
}


def entries():
    """Each entry's shape, by its kind and name."""
    found = {f"value {name}": shape_of(resolve_name(f"cairn.{at}")) for name, at in VALUES.items()}
    for name, call in CALLS.items():
        arguments = shape_of(call.decode_arguments.__self__.type)
        found[f"call {name}"] = f"{arguments} -> {shape_of(call.decode_result.__self__.type)}"
        if getattr(call, "is_postable", False):
            found[f"message {name}"] = arguments
    for number, table in TABLES.items():
        rows = "raw" if table.row_type is None else shape_of(table.row_type)
        found[f"table {number:05} {table.name}"] = rows
    for kind, declared in (("hint", HINTS), ("topic", TOPICS)):
        for name, each in declared.items():
            found[f"{kind} {name}"] = shape_of(each.decode.__self__.type)
    found |= {f"version {name}": str(resolve_name(f"cairn.{at}")) for name, at in VERSIONS.items()}
    found |= {f"budget-class {name}": "none" for name in CLASSES}
    found |= {f"errand {name}": "raw" for name in TASKS}
    return found | {f"migration {number:03}": "none" for number in MIGRATIONS}


def parse(text):
    return dict(line.split(": ", 1) for line in text.splitlines())


if __name__ == "__main__":
    for module in walk_packages(cairn.__path__, "cairn."):  # Supervisors have calls too.
        resolve_name(f"{module.name}:")
    for key, shape in sorted(entries().items()):
        print(f"{key}: {shape}")
