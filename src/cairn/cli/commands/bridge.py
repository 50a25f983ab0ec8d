"""`cairn bridge`."""

from pathlib import Path
from urllib.parse import quote, urlsplit

import click

from cairn.cli import options
from cairn.cli.batches import ADMIN
from cairn.cli.connect import AdminClient
from cairn.node.ports import is_loopback
from cairn.services.accounts.bridge_files import read_registration


@click.group("bridge")
def command() -> None:
    """Manage bridges and other application services."""


@command.command()
@click.argument("file", type=click.Path(path_type=Path))
@options.directory_option
@options.json_option
def add(file: Path, directory: Path, as_json: bool) -> None:
    """Add the bridge whose registration is FILE, or replace the one with its id."""
    client = AdminClient(directory)
    fields, new = read_registration(file, client.charter.server_name)
    reply = client.persist("POST", f"{ADMIN}/bridges", fields)
    if as_json:
        options.print_json(reply)
        return
    click.echo(f"{'Replaced' if reply['replaced'] else 'Added'} the bridge {new.id}, as {new.bot}.")
    if reply["members"]:
        click.echo(
            "Warning: people sign in to these accounts, whose names the bridge reserves: "
            f"{', '.join(reply['members'])}. It can act as them, and takes them for its own."
        )
    is_spread = not all(is_loopback(node.host) for node in client.charter.roster.nodes)
    if is_spread and is_loopback(urlsplit(new.url).hostname or ""):
        click.echo(
            f"Warning: any node may send to {new.url}, which only one machine can reach. "
            "Give the file a url that all of them reach, and add it again."
        )


@command.command("list")
@options.directory_option
@options.json_option
def list_bridges(directory: Path, as_json: bool) -> None:
    """Show each bridge, and what waits for it."""
    reply = AdminClient(directory).persist("GET", f"{ADMIN}/bridges")
    if as_json:
        options.print_json(reply)
        return
    for each in reply["bridges"]:
        queue = each["queue"]
        click.echo(f"{each['id']}: {each['bot']}, at {each['url'] or 'no url'}")
        if each["url"]:
            share = queue["waiting_bytes"] / max(1, queue["limit_bytes"])
            click.echo(f"  {queue['waiting']:,} events wait, in {share:.0%} of its queue")
        if queue["failure"]:
            click.echo(f"  The last attempt failed: {queue['failure']}")
        if queue["dropped"]:
            click.echo(f"  {queue['dropped']:,} were dropped while the queue was full")
    if not reply["bridges"]:
        click.echo("No bridge is registered.")


@command.command()
@click.argument("bridge_id", metavar="ID")
@options.directory_option
def remove(bridge_id: str, directory: Path) -> None:
    """End the bridge's token, and drop what waits for it. Its users and rooms stay."""
    AdminClient(directory).call("DELETE", f"{ADMIN}/bridges/{quote(bridge_id, safe='')}")
    click.echo(f"Removed the bridge {bridge_id}.")
