"""`cairn key`."""

from pathlib import Path
from typing import Any
from urllib.parse import quote

import click
from rich.console import Console
from rich.table import Table

from cairn.cli import options
from cairn.cli.batches import ADMIN
from cairn.cli.connect import AdminClient, with_access
from cairn.cli.quantities import format_time
from cairn.cluster.deployment.home import Home
from cairn.federation.own_keys import OwnKey, key_in_use
from cairn.node import changes
from cairn.node.rotation import read_own_keys, rotate_key
from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.signing import encode_base64


@click.group("key")
def command() -> None:
    """See or change the key with which the server signs, or give up on others' keys."""


@command.command("list")
@options.directory_option
@options.json_option
def list_keys(directory: Path, as_json: bool) -> None:
    """Show the keys, oldest first. --json adds their public halves."""
    _report(with_access(directory, read_own_keys), as_json)


@command.command()
@options.directory_option
@options.json_option
def rotate(directory: Path, as_json: bool) -> None:
    """Sign with a new key from now on. What the old keys signed stays verifiable."""
    _report(with_access(directory, rotate_key), as_json)


@command.command()
@options.directory_option
def adopt(directory: Path) -> None:
    """Take the present signing.key, where 0.5.0 recorded one that held several keys.

    Run it on each machine, and only if the server could never sign.
    """
    (home := Home.around(directory)).adopt_key()
    click.echo(f"{home.key_file} is now this server's key.")


@command.command("replace-secrets")
@options.directory_option
def replace_secrets(directory: Path) -> None:
    """Shut out removed machines and leaked copies of secrets/. Stop every node first."""
    with_access(directory, changes.replace_secrets)
    click.echo("The cluster has a new certificate authority and a new admin secret.")
    click.echo("Copy secrets/ privately to every other machine, and start the nodes.")
    click.echo("Then take a signing key that the old secrets cannot get: cairn key rotate")
    if (pairing_file := Home.around(directory).pairing_file).exists():
        click.echo(
            f"{pairing_file.name} is unchanged, but opens no port from now on. "
            "A cluster that the server moved from can no longer forward requests here."
        )


@command.command()
@options.directory_option
def export(directory: Path) -> None:
    """Print the private key in use, in the form that other homeservers read."""
    click.echo(key_in_use(with_access(directory, read_own_keys)).to_text())


@command.command("give-up")
@click.argument("room")
@options.directory_option
def give_up(room: str, directory: Path) -> None:
    """Stop waiting for other servers' keys in ROOM, and lift its precautions.

    The events that could not be verified are forgotten, so the room's state stays without them
    until `cairn key retry`.
    """
    reply = AdminClient(directory).call("DELETE", _unverified_path(room))
    click.echo(f"Unverified state events forgotten: {reply['events']}")


@command.command()
@click.argument("room")
@options.directory_option
def retry(room: str, directory: Path) -> None:
    """Look for other servers' keys in ROOM now, and take up state that a peer has and we lack."""
    AdminClient(directory).call("POST", _unverified_path(room))
    click.echo("It goes on in the background. See cairn status for what stays unverified.")


def _unverified_path(room: str) -> str:
    return f"{ADMIN}/rooms/{quote(room, safe='')}/unverified"


def _report(keys: list[OwnKey], as_json: bool) -> None:
    rows = [_row(own, keys) for own in keys]
    if as_json:
        options.print_json({"keys": rows})
        return
    table = Table("Key", "State", box=None, pad_edge=False)
    for row in rows:
        until = f", valid to {format_time(row['expires_ms'])}" if row["expires_ms"] else ""
        table.add_row(row["key_id"], row["state"] + until)
    Console(markup=False, highlight=False, width=200).print(table)  # An ID must stay whole.


def _row(own: OwnKey, keys: list[OwnKey]) -> dict[str, Any]:
    other_state = "announced" if own.began_ms is None else "old"
    return {
        "key_id": own.key.key_id,
        "public_key": encode_base64(own.key.public_key),
        "state": "in use" if own.key is key_in_use(keys) else other_state,
        "expires_ms": None if own.expires_ms == MAX_INTEGER else own.expires_ms,
    }
