"""`cairn dashboard`."""

from pathlib import Path

import click

from cairn.cli import options
from cairn.cli.connect import AdminClient
from cairn.cluster.deployment.home import Home, SetupError


@click.command("dashboard")
@click.option("--token", is_flag=True, help="Print only the token, which Prometheus needs too.")
@options.directory_option
def command(token: bool, directory: Path) -> None:
    """Print a link to the dashboard. It holds a token that can watch, and change nothing."""
    home = Home.around(directory)
    if not (secret := home.watcher_secret()):
        raise SetupError(f"{home.admin_secret_file} is empty. Write a long random line to it.")
    if token:
        click.echo(secret)
    else:
        host, port = AdminClient(directory).address()
        click.echo(f"http://{host}:{port}/_cairn/dashboard#{secret}")
