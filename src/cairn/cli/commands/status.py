"""`cairn status`."""

import asyncio
import contextlib
import json
import time
from dataclasses import replace
from http import HTTPStatus
from pathlib import Path
from typing import Any, NoReturn

import click
import msgspec
from humanfriendly import format_size, format_timespan
from humanfriendly.text import pluralize
from rich.console import Console
from rich.table import Table

from cairn.backup.report import backup_status
from cairn.cli import options
from cairn.cli.batches import ADMIN
from cairn.cli.connect import AdminClient, with_access
from cairn.cli.quantities import format_time
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import Health, examine
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.strangers import find_estranged, find_outdated
from cairn.cluster.deployment.zones import storage_by_zone
from cairn.cluster.directory import View
from cairn.cluster.roster import NodeEntry
from cairn.monitoring.disk_room import disk_room_warnings
from cairn.move.cutover import Phase
from cairn.move.pairing import adopt_terms
from cairn.move.state import Standing
from cairn.node.directories import NodeDirectory
from cairn.node.disk import measure_parts
from cairn.node.ports import is_loopback
from cairn.runtime.clock import wall_s
from cairn.runtime.errors import Unavailable

PATIENCE_S = 2.5
SHARDS_PATIENCE_S = 10.0
FRESH_S = 10.0
"""A busy cluster answers with its last survey of the rooms, however old."""
WATCH_REST_S = 1.0
UNKNOWN = "not known just now"


@click.command("status")
@options.directory_option
@options.json_option
@click.option(
    "--watch", is_flag=True, help="Report every second until stopped. As JSON, one report a line."
)
def command(directory: Path, as_json: bool, watch: bool) -> None:
    """Show the cluster's health. Exits with 1 unless it is ready."""
    if watch:
        _watch(directory, as_json)
    status = with_access(directory, _status)
    if as_json:
        options.print_json(status)
    else:
        _show(status)
    raise SystemExit(0 if status["ready"] else 1)


def _watch(directory: Path, as_json: bool) -> NoReturn:
    """Each report connects afresh, and so follows restarts, new nodes and new secrets."""
    while True:
        status = with_access(directory, _status)
        if as_json:
            click.echo(json.dumps(status))
        else:
            click.clear()
            _show(status)
        time.sleep(WATCH_REST_S)


async def _status(access: Access) -> dict[str, Any]:
    health = await examine(access)
    estranged, outdated = await asyncio.gather(
        find_estranged(access, health.down()), find_outdated(access, health.down())
    )
    health = replace(health, estranged=estranged, outdated=outdated)
    if health.view and health.view.arrival:
        with contextlib.suppress(Unavailable):
            await adopt_terms(access)
    charter = access.charter
    nodes = [_node(access.home, health, node) for node in health.roster.nodes]
    # A sealed cluster, or one that is being moved into, holds or forwards requests.
    view = health.view or View()
    is_open = view.is_served() and not (view.seal or Standing.parse(None, view.arrival).is_arriving)
    outlook = await asyncio.to_thread(_outlook, access.home) if is_open else {}
    findings = outlook
    if is_open and outlook.get("is_sound") is None:
        findings = await _ask_shards(access, health, outlook.get("warnings", []))
    budget_bytes = (health.view and health.view.budget_bytes) or charter.budget_bytes
    warnings = findings.get("warnings", []) + _move_notes(health)
    backup = backup_status(health.view or View())
    if backup and not outlook:
        warnings += backup.warnings()
    return {
        "ready": health.is_ready(),
        "healthy": health.is_healthy() and findings.get("is_sound", True),
        "server_name": charter.server_name,
        "engine": charter.engine,
        "can_lose": health.spare_nodes(),
        "zones": [
            {"name": zone, "nodes": names, "can_lose": zone in health.spare_zones()}
            for zone, names in storage_by_zone(health.roster).items()
        ],
        "disk_bytes": sum(node["disk_bytes"] for node in nodes),
        "budget_bytes": budget_bytes,
        "problems": _problems(health, nodes),
        "warnings": warnings + disk_room_warnings(charter, health.reports, budget_bytes),
        "unverified_room_ids": findings.get("unverified_room_ids", []),
        "history": _history(outlook),
        "federation": _federation(outlook) if outlook else None,
        "backup": msgspec.to_builtins(backup),
        "nodes": nodes,
        "placement": _placement(health.view or View()),
    }


def _problems(health: Health, nodes: list[dict[str, Any]]) -> list[str]:
    silent = [
        node["name"] for node in nodes if node["pid"] and node["name"] not in health.estranged
    ]
    if any(health.reports.values()) or not silent:
        return health.problems(running_here=silent)
    return [
        f"No node answers, though these run on this machine: {', '.join(silent)}. "
        "They may be starting, paused, short of processor time, "
        "or of another release than this command."
    ]


def _placement(view: View) -> list[dict[str, Any]]:
    nodes = {name: worker.node for name, worker in view.workers.items()}
    return [
        {"shard": index, "owner": nodes.get(seat.owner), "standby": nodes.get(seat.standby)}
        for index, seat in enumerate(view.plan)
    ]


def _outlook(home: Home) -> dict[str, Any]:
    """Empty if no node on this machine answers in time."""
    try:
        status, reply = AdminClient(home.path).request("GET", f"{ADMIN}/outlook", None, PATIENCE_S)
    except SetupError:
        return {}
    return dict(reply) if status == HTTPStatus.OK else {}


async def _ask_shards(access: Access, health: Health, warnings: list[str]) -> dict[str, Any]:
    """The part of the outlook that decides "healthy", for when no front here gives it."""
    # This imports the code for rooms, which would slow down every `cairn status`.
    from cairn.monitoring.flaws import find_flaws_within

    cluster = Cluster("", access.charter.shard_count, access.dialer)
    cluster.adopt(health.view or View())
    if flaws := await find_flaws_within(cluster, SHARDS_PATIENCE_S):
        return {
            "is_sound": flaws.is_sound,
            "unverified_room_ids": flaws.unverified.room_ids,
            "warnings": warnings + flaws.describe(),
        }
    silence = "A shard did not answer in time, so it is unknown whether its rooms are sound."
    return {"is_sound": False, "warnings": [*warnings, silence]}


def _move_notes(health: Health) -> list[str]:
    view = health.view or View()
    standing = Standing.parse(view.departure, view.arrival)
    if standing.phase is Phase.HANDED_OVER:
        return ["The server has moved. This cluster only forwards requests to the new one."]
    if standing.is_arriving or (health.view and health.is_standby and not standing.arrival):
        return ["This cluster is a standby. It serves once a move into it is cut over."]
    is_moving = standing.phase not in (None, Phase.ABORTED)
    return ["A move is under way. See cairn move status."] if is_moving else []


def _history(outlook: dict[str, Any]) -> dict[str, Any] | None:
    if (survey := outlook.get("survey")) is None:
        return None
    budget = survey["budget"]
    return {
        "as_of_ms": survey["time_ms"],
        "complete_since_ms": outlook["complete_since_ms"],
        "rooms_cut_on_purpose": budget.get("rooms_cut_on_purpose", 0),
        "damaged_rooms": survey["damaged"]["count"],
        "restore": survey["restore"],
        "unverified_rooms": survey["unverified"]["room_count"],
        "floor_bytes": budget["floor_bytes"],
        "days_until_full": budget["days_until_full"],
    }


def _federation(outlook: dict[str, Any]) -> dict[str, Any]:
    survey = outlook["survey"]
    return {
        "lag_ms": outlook["lag_ms"],
        "lagging": outlook["lagging"],
        "absent_servers": survey["contents"]["absent_servers"] if survey else None,
    }


def _node(home: Home, health: Health, node: NodeEntry) -> dict[str, Any]:
    report, directory = health.reports[node.name], NodeDirectory(home, node.name)
    is_left_here = not report and directory.path.exists()
    disk = measure_parts(directory.path) if is_left_here else health.disk_of(node.name)
    host = node.address().rpartition(":")[0]
    plain_host = host if is_loopback(host) else "127.0.0.1"
    return {
        "name": node.name,
        "up": report is not None,
        "pid": report.pid if report else directory.run.holder(),
        "dir": report.directory if report else str(directory.path),
        "role": node.role,
        "release": report.release if report else None,
        "zone": health.roster.zones.get(node.name),
        "drain": (report and report.drain_state) or None,
        "host": node.host,
        "port": node.port,
        "federation_port": node.federation_port,
        "client_url": f"http://{plain_host}:{node.port}",
        "federation_url": f"https://{host}:{node.federation_port}",
        "poll_url": f"http://{plain_host}:{node.poll_ports[0]}",
        "tls_poll_url": f"https://{host}:{node.poll_ports[1]}",
        "log": report.log_state if report else "down",
        "shards": health.shards_on(node.name),
        "disk_bytes": sum(disk.values()),
        "disk": disk,
        "scrub_age_ms": report.scrub_age_ms if report else None,
    }


def _show(status: dict[str, Any]) -> None:
    console = Console(markup=False, highlight=False)
    verdict = "healthy" if status["healthy"] else "degraded" if status["ready"] else "not ready"
    style = "green" if status["healthy"] else "yellow" if status["ready"] else "red"
    console.print(f"{status['server_name']} is {verdict}.", style=f"bold {style}")
    used, budget = status["disk_bytes"], status["budget_bytes"]
    console.print(f"Storage nodes that it can lose: {status['can_lose']}")
    if zones := status["zones"]:
        console.print(f"Zones that it can lose: {_describe_zones(zones)}", soft_wrap=True)
    console.print(f"Disk: {format_size(used)} of {format_size(budget)} ({used / budget:.0%})")
    console.print(f"History: {_describe_history(status['history'])}")
    if (backup := status["backup"]) and backup["has_saved"]:
        lag = format_timespan(round(backup["lag_ms"] / 1000))
        console.print(f"Backup: {lag} behind, in {backup['place']}", soft_wrap=True)
    console.print(f"Federation: {_describe_federation(status['federation'])}\n")
    table = Table("Node", "Role", "Host", "Log", "Shards", "Disk", box=None, pad_edge=False)
    for node in status["nodes"]:
        cells = [str(node[key]) for key in ("name", "role", "host", "log", "shards")]
        cells[1] += f", {node['drain']}" if node["drain"] else ""
        cells[2] += f" in {node['zone']}" if node["zone"] else ""
        table.add_row(*cells, format_size(node["disk_bytes"]), style=None if node["up"] else "red")
    console.print(table)
    if notes := [*status["problems"], *status["warnings"]]:
        console.print("", *notes, sep="\n", soft_wrap=True)


def _describe_zones(zones: list[dict[str, Any]]) -> str:
    needed = [zone["name"] for zone in zones if not zone["can_lose"]]
    if len(needed) == len(zones):
        return "none"
    return f"any one but {' or '.join(needed)}" if needed else "any one"


def _describe_history(history: dict[str, Any] | None) -> str:
    if history is None:
        return UNKNOWN
    text = "complete, as nothing has been compacted"
    if since_ms := history["complete_since_ms"]:
        text = f"complete for the last {_time_since(since_ms)}, since {format_time(since_ms)}"
    counts = {"state is unverified": "unverified_rooms", "damage was found": "damaged_rooms"}
    if flaws := [
        f"{flaw} in {pluralize(history[key], 'room')}"
        for flaw, key in counts.items()
        if history[key]
    ]:
        kept = f"kept since {format_time(since_ms)}" if since_ms else "nothing has been compacted"
        text = f"{kept}, but {' and '.join(flaws)}"
    if singled_out := history["rooms_cut_on_purpose"]:
        text += f", apart from {pluralize(singled_out, 'room')} cut on purpose"
    if restore := history["restore"]:
        text += f"; restored from a backup of {format_time(restore['backup_ms'])}"
    is_old = wall_s() - history["as_of_ms"] / 1000 > FRESH_S
    return f"{text} (as of {_time_since(history['as_of_ms'])} ago)" if is_old else text


def _time_since(time_ms: int) -> str:
    return str(format_timespan(max(0, int(wall_s() - time_ms / 1000)), max_units=1))


def _describe_federation(federation: dict[str, Any] | None) -> str:
    if federation is None:
        return UNKNOWN
    text = "up to date"
    if lag_s := federation["lag_ms"] // 1000:
        text = f"{format_timespan(lag_s)} behind with {federation['lagging'][0]['server']}"
    absent = federation["absent_servers"]
    return f"{text}; unreachable servers: {absent}" if absent else text
