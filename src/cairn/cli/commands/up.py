"""`cairn up`."""

import asyncio
import logging
import shlex
import shutil
import sys
from pathlib import Path

import click
import uvloop
from humanfriendly import format_size

from cairn.cli import options
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import examine
from cairn.cluster.deployment.home import Charter, Home, SetupError, explaining_a_full_disk
from cairn.cluster.front_roles import Role, numbers_with
from cairn.cluster.roster import MAX_STORAGE_NODES
from cairn.cluster.settings import Settings
from cairn.node.directories import NodeDirectory, RunDirectory
from cairn.node.etcd.binary import find_etcd, stored_obstacle
from cairn.node.founding import Founding, found, local_nodes, parse_budget
from cairn.node.launcher import Launcher
from cairn.node.ports import check_ports, open_lanes
from cairn.node.settings import HttpSettings, ProcessSettings
from cairn.node.settings_file import load_settings_apart
from cairn.node.sizing import worker_counts
from cairn.storage.errors import UnknownFormat

POLL_S = 0.1
EXPLAIN_EVERY_S = 20.0


@click.command("up")
@options.directory_option
@click.option("--nodes", type=click.IntRange(1, MAX_STORAGE_NODES), show_default="1")
@options.engine_option
@click.option("--server-name", show_default="localhost", help="The name in every user's ID.")
@options.budget_option
@options.shards_option
@options.port_option
@options.federation_port_option
@options.standby_option
@options.set_option
def command(
    directory: Path,
    nodes: int | None,
    engine: str | None,
    server_name: str | None,
    budget: str | None,
    shards: int | None,
    port: int,
    federation_port: int,
    standby: bool,
    overrides: tuple[str, ...],
) -> None:
    """Run a whole cluster on this machine, creating it if need be."""
    logging.basicConfig(format="%(message)s")
    home = Home(directory)
    settings = Settings(load_settings_apart(home.settings_file, overrides))
    budget_bytes = None if budget is None else parse_budget(budget)
    if pid := RunDirectory(home.path).holder():
        raise SetupError(f"{home.path} is in use by process {pid}.")
    http = settings.of(HttpSettings)
    ports = (http.plain_host, port), (http.tls_host, federation_port)
    check_ports(*ports)
    if home.charter_file.exists():
        charter = home.read_charter()
        _check_unchanged(charter, nodes, engine, server_name, shards)
        if budget_bytes not in (None, charter.budget_bytes):
            click.echo(
                f"The budget stays {format_size(charter.budget_bytes)}: --budget counts only "
                "when a cluster is created. Change it with cairn budget set.",
                err=True,
            )
    else:
        founding = Founding(
            server_name=server_name or "localhost",
            engine=engine or options.DEFAULT_ENGINE,
            shard_count=shards or options.DEFAULT_SHARDS,
            budget_bytes=budget_bytes,
            nodes=local_nodes(nodes or 1),
            is_local=True,
            is_standby=standby,
        )
        charter = found(home, founding, {})
    if charter.has_etcd:
        _check_etcd(home, charter)
    counts = worker_counts(charter, charter.roster.nodes[0], settings.of(ProcessSettings))
    lanes = open_lanes(*ports, len(numbers_with(Role.WRITES, counts.fronts)))
    with explaining_a_full_disk(home.path):
        RunDirectory(home.path).claim()
    welcome = _welcome(charter, directory, f"{http.plain_host}:{port}", federation_port)

    async def run() -> None:
        await Launcher(home, settings, lanes).run(_announce(home, welcome))

    click.echo(f"Starting {charter.server_name} from {home.path}")
    uvloop.run(run())


def _check_etcd(home: Home, charter: Charter) -> None:
    release = find_etcd().release
    for node in charter.roster.storage():
        if obstacle := stored_obstacle(NodeDirectory(home, node.name), release):
            raise SetupError(obstacle)


def _check_unchanged(
    charter: Charter, nodes: int | None, engine: str | None, name: str | None, shards: int | None
) -> None:
    if not charter.is_local:
        raise SetupError("This cluster spans machines. Start each with cairn node run.")
    count = len(charter.roster.storage())
    if nodes not in (None, count, len(charter.founders)):
        raise SetupError(
            f"The cluster has {count} nodes. Change that with cairn node add or remove."
        )
    for option, given, fixed in (
        ("--engine", engine, charter.engine),
        ("--server-name", name, charter.server_name),
        ("--shards", shards, charter.shard_count),
    ):
        if given not in (None, fixed):
            raise SetupError(
                f"The cluster was created with {option} {fixed}. "
                "Leave the option out, or give another --dir for a new cluster."
            )


async def _announce(home: Home, welcome: str) -> None:
    access = Access(home)
    clock = asyncio.get_running_loop().time
    explain_at = clock() + EXPLAIN_EVERY_S
    try:
        while obstacles := (await examine(access)).obstacles():
            if clock() > explain_at:
                explain_at = clock() + EXPLAIN_EVERY_S
                click.echo(f"Still starting. {' '.join(obstacles)}", err=True)
            await asyncio.sleep(POLL_S)
        click.echo(welcome)
    except UnknownFormat:
        pass  # The nodes say so, and stop.
    finally:
        await access.close()


def _welcome(charter: Charter, directory: Path, address: str, federation_port: int) -> str:
    program = "cairn" if shutil.which("cairn") == sys.argv[0] else sys.argv[0]
    if charter.is_standby and not Home(directory).key_file.exists():
        return (
            f"Standing by. Move in with: {program} move start --dir OLD --to {directory}\n"
            f"From Synapse: {program} move check --dir {directory} --from-synapse homeserver.yaml"
        )
    first_account = shlex.join([program, "user", "add", "alice", "--dir", str(directory)])
    return (
        f"Cairn is ready at http://{address}, and with TLS on port {federation_port}.\n"
        f"Make an account with: {first_account}"
    )
