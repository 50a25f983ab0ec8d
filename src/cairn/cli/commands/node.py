"""`cairn node`.

`run` becomes the supervisor, and keeps whatever this module imports. So the other commands import
their large modules themselves.
"""

import itertools
import os
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cairn.cli import options
from cairn.cli.confirming import confirm_side_effect, yes_option
from cairn.cli.connect import with_access
from cairn.cli.progress import show_progress
from cairn.cli.zone_options import ZONE_LIST, accept_option, parse_zones, zone_name
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.reserve_keys import reserve_for_export
from cairn.cluster.roster import NodeEntry
from cairn.cluster.settings import Settings
from cairn.node.directories import NodeDirectory, RunDirectory
from cairn.node.launcher import borrow
from cairn.node.ports import local_node
from cairn.node.set_aside import kept_copies
from cairn.node.settings_file import apply_overrides, load_settings_apart
from cairn.node.start import run_node
from cairn.runtime.errors import Unavailable

if TYPE_CHECKING:
    from cairn.node.consent import Consent

NEW_SECRETS = (
    "That changes the admin secret, Prometheus's token and the signing key. Afterwards, copy "
    "secrets/ and cluster.json from a node to any other machine that runs commands or backups. "
    "If the old disk is not erased, change your TLS key and registration.shared_secret too."
)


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
        tables = load_settings_apart(home.settings_file, overrides)
    run_node(home, name, Settings(tables), loan)


@command.command()
@click.argument("name")
@options.directory_option
@click.option("--force", is_flag=True, help="Even if the cluster could then lose no further node.")
def drain(name: str, directory: Path, force: bool) -> None:
    """Move a node's work and clients to the others, so that it can be stopped with no failover."""
    from cairn.node.drain.operator import drain_node

    with show_progress() as say:
        outcome = with_access(directory, lambda access: drain_node(access, name, force, say))
    click.echo(outcome)


@command.command()
@click.argument("name")
@options.directory_option
def resume(name: str, directory: Path) -> None:
    """Let a drained node take work and clients again."""
    from cairn.node.drain.operator import resume_node

    was_drained = with_access(directory, lambda access: resume_node(access, name))
    click.echo(f"{name} is no longer drained." if was_drained else f"{name} is not drained.")


@command.command()
@click.argument("lists", nargs=-1, metavar=f"[{ZONE_LIST}]...")
@click.option("--clear", is_flag=True, help="Take every node out of its zone.")
@accept_option
@options.directory_option
def zones(lists: tuple[str, ...], clear: bool, accepts_risk: bool, directory: Path) -> None:
    """Say which nodes share a rack or site. Nodes that are not named stay where they are."""
    from cairn.node import changes

    if clear == bool(lists):
        raise click.UsageError("Give either zones with their nodes, such as east=a,b, or --clear.")
    wanted = None if clear else parse_zones(lists)
    with_access(directory, lambda access: changes.set_zones(access, wanted, accepts_risk))
    click.echo("The cluster has no zones." if clear else "cairn status now shows these zones.")


export_option = click.option(
    "--export",
    type=click.Path(path_type=Path, file_okay=False),
    help="Write a directory to start the new machine from.",
)
wait_option = click.option(
    "--wait/--no-wait",
    default=None,
    show_default="wait under cairn up",
    help="Return only when the node has started and caught up.",
)


@command.command()
@click.argument("node", metavar="[[NAME=]HOST]", required=False)
@click.option("--front", is_flag=True, help="Add a node that holds no data.")
@click.option("--zone", help="Its rack or site. A storage node needs one if the others have one.")
@accept_option
@options.directory_option
@options.port_option
@options.federation_port_option
@options.internal_port_option
@export_option
@wait_option
@yes_option
def add(
    node: str | None,
    front: bool,
    zone: str | None,
    accepts_risk: bool,
    directory: Path,
    port: int,
    federation_port: int,
    internal_port: int,
    export: Path | None,
    wait: bool | None,
    yes: bool,
) -> None:
    """Add a node. Under cairn up, give only a name, or nothing."""
    from cairn.node import changes

    charter = Home.around(directory).read_charter()
    _check_export(export)
    named = "" if zone is None else zone_name(zone)
    if charter.is_local:
        names = (f"node{number}" for number in itertools.count(len(charter.roster.nodes) + 1))
        taken = {each.name for each in charter.roster.startable()}
        name = node or next(name for name in names if name not in taken)
        entry = local_node(name, not front, charter.roster.startable())
    elif node:
        name, host = options.name_and_host(node)
        entry = NodeEntry(name, host, internal_port, port, federation_port, not front)
    else:
        raise click.UsageError("Give the new machine's host name.")
    held = charter.roster.find(name)
    if export and held and _is_same(held, entry, charter.is_local):
        click.echo(f"{name} was added earlier, so it is only exported.", err=True)
    else:
        _with_consent(
            directory,
            yes,
            lambda consent, access: changes.add_node(access, entry, named, accepts_risk, consent),
        )
    _welcome(directory, name, export, wait)


@command.command()
@click.argument("names", nargs=-1, required=True)
@options.directory_option
@accept_option
@yes_option
def remove(names: tuple[str, ...], directory: Path, accepts_risk: bool, yes: bool) -> None:
    """Move nodes' data to the others, then drop them. They may be dead."""
    from cairn.node import changes

    async def change(consent: "Consent", access: Access) -> None:
        with show_progress() as progress:
            await changes.remove_nodes(access, list(names), progress, accepts_risk, consent)

    _with_consent(directory, yes, change)
    click.echo(f"Removed {', '.join(names)}. The cluster no longer needs the data there.")
    for left in (NodeDirectory(Home.around(directory), name) for name in names):
        if os.path.exists(left.log) or kept_copies(left):
            click.echo(
                f"{left.path} is left for you to delete. If that node was declared lost beside a "
                "second bad disk, it may have the only copy of acknowledged writes."
            )
    see_off(directory)


@command.command()
@click.argument("name")
@click.option("--host", help="The new machine's host name, if it differs.")
@options.directory_option
@export_option
@wait_option
@yes_option
def replace(
    name: str, host: str | None, directory: Path, export: Path | None, wait: bool | None, yes: bool
) -> None:
    """Put a new node in the place of a dead one."""
    from cairn.node import changes

    _check_export(export)
    if host and Home.around(directory).read_charter().is_local:
        raise click.UsageError("Under cairn up, every node is on this machine: leave --host out.")
    _with_consent(
        directory, yes, lambda consent, access: changes.replace_node(access, name, host, consent)
    )
    is_revoking = Home.around(directory).read_charter().roster.revocation is not None
    _welcome(directory, name, export, wait)
    if is_revoking and wait:
        see_off(directory)
    elif is_revoking:
        click.echo(f"The old machine has access until cairn status says ready. {NEW_SECRETS}")


@command.command()
@click.argument("names", nargs=-1, required=True)
@options.directory_option
def lost(names: tuple[str, ...], directory: Path) -> None:
    """Stop waiting for nodes that are gone for good. Use it when status asks for them."""
    from cairn.node import changes

    with show_progress() as progress:
        with_access(directory, lambda access: changes.give_up_on(access, list(names), progress))
    click.echo(f"The cluster is serving. Now replace or remove: {', '.join(names)}")


def _with_consent(
    directory: Path, yes: bool, change: Callable[["Consent", Access], Awaitable[None]]
) -> None:
    """A change that would cost history is not made. It is tried again if the operator agrees."""
    from cairn.node.consent import Consent, CostsHistory, CostUnknown

    consent = Consent(is_blanket=yes)
    while True:
        try:
            return with_access(directory, partial(change, consent))
        except CostsHistory as loss:
            confirm_side_effect(yes, partial(str, loss), "Raise it first with cairn budget set")
            consent = Consent(loss.terms)
        except CostUnknown as error:
            raise SetupError(
                f"The cluster did not answer ({error}), so it is unknown whether this costs "
                "history. See cairn status, or go on regardless with --yes."
            ) from error


def _is_same(held: NodeEntry, wanted: NodeEntry, is_local: bool) -> bool:
    """Under cairn up, each run picks other ports."""
    return held.is_storage == wanted.is_storage if is_local else held == wanted


def _check_export(export: Path | None) -> None:
    from cairn.node import changes

    if export and any(export.glob("*")) and not (export / changes.UNFINISHED_EXPORT).exists():
        raise SetupError(f"{export} is not empty. Give --export a new directory.")


def _welcome(directory: Path, name: str, export: Path | None, wait: bool | None) -> None:
    from cairn.node import changes, revocation

    home = Home.around(directory)
    if export:
        if not home.nodes.exists():  # No node keeps its admin secret fresh.
            with_access(directory, revocation.fetch_admin_secret)
        reserve = b""
        with suppress(Unavailable):  # If a removal leaves the node out, it says so.
            reserve = with_access(directory, lambda access: reserve_for_export(access, name))
        changes.export_home(home, export, name, reserve)
    elif not home.read_charter().is_local:
        with suppress(Unavailable):  # If a removal leaves the node out, it says so.
            with_access(directory, revocation.draw_for_copy)
    is_launched = RunDirectory(home.path).holder() is not None
    if not is_launched:
        click.echo(f"Copy {export or f'{home.path}, without nodes/,'} privately to the machine.")
        click.echo(f"There, run: cairn node run --dir COPY --name {name}")
    if is_launched if wait is None else wait:
        with show_progress() as progress:
            with_access(directory, lambda access: changes.wait_until_joined(access, name, progress))
        click.echo(f"{name} has joined.")


def see_off(directory: Path) -> None:
    from cairn.node import changes

    home = Home.around(directory)
    nodes = home.read_charter().roster.startable()
    if home.nodes.exists() and not any((home.nodes / node.name).is_dir() for node in nodes):
        said = ["This machine is being shut out. cairn status on another shows when that is done."]
    else:
        with show_progress() as progress:
            said = with_access(directory, partial(changes.wait_until_revoked, progress=progress))
    click.echo(" ".join([*said, NEW_SECRETS]))


def _own_name(home: Home, directory: Path, given: str | None) -> str:
    nodes = home.read_charter().roster.startable()
    path = Path(os.path.abspath(directory))
    if wanted := given or (path.name if path.resolve() != home.path else None):
        found = [node.name for node in nodes if node.name == wanted]
    else:
        host = socket.gethostname()
        found = [n.name for n in nodes if host in (n.name, n.host) or len(nodes) == 1]
    if len(found) != 1:
        names = ", ".join(node.name for node in nodes)
        if given:
            raise SetupError(f"{given} was removed, or never added. The cluster has: {names}.")
        raise SetupError(f"Say which node this is with --name. The cluster has: {names}.")
    return found[0]
