"""`cairn node`."""

import os
import socket
from pathlib import Path

import click

from cairn.cli import options
from cairn.cluster.home import Home, SetupError
from cairn.cluster.settings import Settings
from cairn.node.launcher import borrow
from cairn.node.settings_file import apply_overrides, load_settings
from cairn.node.start import run_node


@click.group("node")
def command() -> None:
    """Run a node, or change which nodes the cluster has."""


@command.command()
@options.directory_option
@click.option("--name", help="Which node this is, unless --dir or the host's name tells.")
@options.set_option
def run(directory: Path, name: str | None, overrides: tuple[str, ...]) -> None:
    """Run one node in the foreground. SIGTERM drains it first, and SIGINT does not."""
    home = Home.around(directory)
    name = _own_name(home, directory, name)
    if loan := borrow(home):
        os.chdir(loan.terms.working_directory)
        tables = loan.terms.settings
        tables = apply_overrides(tables, overrides) if overrides else tables
    else:
        tables = load_settings(home.settings_file, overrides)
    run_node(home, name, Settings(tables), loan)


def _own_name(home: Home, directory: Path, given: str | None) -> str:
    nodes = home.read_charter().roster.nodes
    path = Path(os.path.abspath(directory))
    if wanted := given or (path.name if path.resolve() != home.path else None):
        found = [node.name for node in nodes if node.name == wanted]
    else:
        host = socket.gethostname()
        found = [n.name for n in nodes if host in (n.name, n.host) or len(nodes) == 1]
    if len(found) != 1:
        names = ", ".join(node.name for node in nodes)
        raise SetupError(f"Say which node this is with --name. The cluster has: {names}.")
    return found[0]
