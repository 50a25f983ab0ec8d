"""`cairn init`."""

from pathlib import Path

import click

from cairn.cli import options
from cairn.cli.ownership import leaving_to_owner
from cairn.cli.zone_options import ZONE_LIST, accept_option, parse_zones
from cairn.cluster.deployment.home import Home
from cairn.cluster.roster import NodeEntry
from cairn.node.founding import Founding, found, parse_budget
from cairn.node.settings_file import load_settings


@click.command("init")
@options.directory_option
@click.option("--server-name", help="The name in every user's ID. A standby needs none.")
@click.option(
    "--node", "storage", multiple=True, required=True, metavar="[NAME=]HOST", help="A storage node."
)
@click.option("--front", "fronts", multiple=True, metavar="[NAME=]HOST", help="A front-only node.")
@click.option("--zone", "zones", multiple=True, metavar=ZONE_LIST, help="A rack or site.")
@accept_option
@options.engine_option
@options.budget_option
@options.shards_option
@options.port_option
@options.federation_port_option
@options.internal_port_option
@options.standby_option
@options.set_option
def command(
    directory: Path,
    server_name: str | None,
    storage: tuple[str, ...],
    fronts: tuple[str, ...],
    zones: tuple[str, ...],
    accepts_risk: bool,
    engine: str | None,
    budget: str | None,
    shards: int | None,
    port: int,
    federation_port: int,
    internal_port: int,
    standby: bool,
    overrides: tuple[str, ...],
) -> None:
    """Create the directory of a cluster with one node on each machine."""
    if server_name is None and not standby:
        raise click.UsageError("Give --server-name, the name in every user's ID.")
    home = Home(directory)
    nodes = [
        NodeEntry(*options.name_and_host(text), internal_port, port, federation_port, is_storage)
        for texts, is_storage in ((storage, True), (fronts, False))
        for text in texts
    ]
    founding = Founding(
        server_name=server_name or "standby",
        engine=engine or options.DEFAULT_ENGINE,
        shard_count=shards or options.DEFAULT_SHARDS,
        budget_bytes=None if budget is None else parse_budget(budget),
        nodes=nodes,
        is_local=False,
        is_standby=standby,
        zones=parse_zones(zones),
        accepts_zone_risk=accepts_risk,
    )
    with leaving_to_owner(home.path):
        found(home, founding, load_settings(home.settings_file, overrides) if overrides else {})
    click.echo(f"Created {home.path}. It holds the server's keys, so copy it privately.")
    click.echo("Put a copy on each machine, and run there:")
    for node in nodes:
        click.echo(f"  {node.host}: cairn node run --dir {directory} --name {node.name}")
