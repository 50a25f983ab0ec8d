"""`cairn status`."""

from pathlib import Path
from typing import Any

import click
from humanfriendly import format_size
from rich.console import Console
from rich.table import Table

from cairn.cli import options
from cairn.cli.connect import with_access
from cairn.cluster.access import Access
from cairn.cluster.health import Health, examine
from cairn.cluster.home import Home
from cairn.cluster.roster import NodeEntry
from cairn.node.directories import NodeDirectory
from cairn.node.disk import measure_parts
from cairn.node.ports import is_loopback


@click.command("status")
@options.directory_option
@options.json_option
def command(directory: Path, as_json: bool) -> None:
    """Show the cluster's health. Exits with 1 unless it is ready."""
    status = with_access(directory, _status)
    if as_json:
        options.print_json(status)
    else:
        _show(status)
    raise SystemExit(0 if status["ready"] else 1)


async def _status(access: Access) -> dict[str, Any]:
    health, charter = await examine(access), access.charter
    nodes = [_node(access.home, health, node) for node in health.roster.nodes]
    obstacles, down = health.obstacles(), health.down()
    advice = [
        f"{name} is down. Start it with cairn node run, or use cairn node replace."
        for name in (down if len(down) < len(nodes) else [])
    ]
    return {
        "ready": not obstacles,
        "healthy": not obstacles and not down,
        "server_name": charter.server_name,
        "engine": charter.engine,
        "can_lose": health.spare_nodes(),
        "disk_bytes": sum(node["disk_bytes"] for node in nodes),
        "budget_bytes": (health.view and health.view.budget_bytes) or charter.budget_bytes,
        "problems": [*obstacles, *advice],
        "nodes": nodes,
    }


def _node(home: Home, health: Health, node: NodeEntry) -> dict[str, Any]:
    report, directory = health.reports[node.name], NodeDirectory(home, node.name)
    disk = report.disk if report else measure_parts(directory.path)
    workers = health.view.workers.values() if health.view and report else []
    host = node.address().rpartition(":")[0]
    return {
        "name": node.name,
        "up": report is not None,
        "pid": report.pid if report else directory.run.holder(),
        "dir": report.directory if report else str(directory.path),
        "role": "leaving" if node.is_leaving else "storage" if node.is_storage else "front",
        "host": node.host,
        "port": node.port,
        "federation_port": node.federation_port,
        "client_url": f"http://{host if is_loopback(host) else '127.0.0.1'}:{node.port}",
        "federation_url": f"https://{host}:{node.federation_port}",
        "log": report.log_state if report else "down",
        "shards": sum(len(worker.serving) for worker in workers if worker.node == node.name),
        "disk_bytes": sum(disk.values()),
        "disk": disk,
    }


def _show(status: dict[str, Any]) -> None:
    console = Console(markup=False, highlight=False)
    verdict = "healthy" if status["healthy"] else "degraded" if status["ready"] else "not ready"
    style = "green" if status["healthy"] else "yellow" if status["ready"] else "red"
    console.print(f"{status['server_name']} is {verdict}.", style=f"bold {style}")
    console.print(f"Storage nodes that it can lose: {status['can_lose']}")
    console.print(
        f"Disk: {format_size(status['disk_bytes'])} of {format_size(status['budget_bytes'])}\n"
    )
    table = Table("Node", "Role", "Host", "Log", "Shards", "Disk", box=None, pad_edge=False)
    for node in status["nodes"]:
        cells = [str(node[key]) for key in ("name", "role", "host", "log", "shards")]
        table.add_row(*cells, format_size(node["disk_bytes"]), style=None if node["up"] else "red")
    console.print(table)
    if status["problems"]:
        console.print("", *status["problems"], sep="\n")
