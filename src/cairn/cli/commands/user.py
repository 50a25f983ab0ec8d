"""`cairn user`."""

import secrets
import sys
from pathlib import Path

import click

from cairn.cli import options
from cairn.cli.batches import ADMIN
from cairn.cli.connect import AdminClient


@click.group("user")
def command() -> None:
    """Manage accounts."""


@command.command()
@click.argument("name")
@click.option("--password", help="Without it, one is asked for, read from a pipe, or made up.")
@click.option("--admin", is_flag=True, help="Let the account use the admin API.")
@options.directory_option
@options.json_option
def add(name: str, password: str | None, admin: bool, directory: Path, as_json: bool) -> None:
    """Create the account NAME."""
    client = AdminClient(directory)
    user_id = name if name.startswith("@") else f"@{name}:{client.charter.server_name}"
    password = password or _read_password()
    made_up = {} if password else {"password": secrets.token_urlsafe(15)}
    account = {"user_id": user_id, "password": password, "admin": admin, **made_up}
    try:
        client.call("POST", f"{ADMIN}/users", account)
    except click.ClickException as refusal:
        raise click.ClickException(f"{user_id}: {refusal.message}") from refusal
    if as_json:
        options.print_json({"user_id": user_id, **made_up})
    else:
        ending = f", with the password {made_up['password']}" if made_up else ""
        click.echo(f"Created {user_id}{ending}")


@command.command("reopen-registration")
@options.directory_option
def reopen_registration(directory: Path) -> None:
    """Let people register again after a restore. First create the accounts that it lost."""
    AdminClient(directory).persist("POST", f"{ADMIN}/registration/reopen", {})
    click.echo("Registration follows the settings again.")


def _read_password() -> str:
    if sys.stdin.isatty():
        return str(click.prompt("Password", hide_input=True, confirmation_prompt=True))
    try:
        return sys.stdin.buffer.readline().decode("utf-8-sig").rstrip("\r\n")
    except UnicodeDecodeError as error:
        raise click.ClickException("The password is not UTF-8. Save it as that.") from error
