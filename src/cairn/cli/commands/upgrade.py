"""`cairn upgrade`."""

from pathlib import Path

import click

from cairn.cli import options
from cairn.cli.connect import with_access
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.node import upgrade


@click.group("upgrade")
def command() -> None:
    """Follow and finish an upgrade that restarts one node at a time."""


@command.command()
@options.directory_option
@options.json_option
def status(directory: Path, as_json: bool) -> None:
    """Show the cluster's level, each node's release, and what is left to do."""
    releases = with_access(directory, upgrade.survey_releases)
    obstacles = releases.obstacles()
    can_finalize = releases.level < releases.next_level() and not obstacles
    if as_json:
        nodes = [
            {
                "name": name,
                "release": each and each.release,
                "newest_level": each and each.newest_level,
            }
            for name, each in releases.reports.items()
        ]
        options.print_json(
            {
                "level": releases.level,
                "can_finalize": can_finalize,
                "obstacles": obstacles,
                "nodes": nodes,
            }
        )
        return
    click.echo(f"The cluster is at level {releases.level}.")
    for name, report in releases.reports.items():
        runs = f"{report.release}, up to level {report.newest_level}" if report else "down"
        click.echo(f"  {name}: {runs}")
    if can_finalize:
        click.echo("Every node is upgraded. You can still go back, until: cairn upgrade finalize")
    else:
        click.echo("\n".join(obstacles) or "There is nothing to finalize.")


@command.command()
@options.directory_option
def finalize(directory: Path) -> None:
    """Turn on the new release's formats. After that, only a restore goes back to the old one."""
    if with_access(directory, upgrade.finalize):
        click.echo(f"The cluster is now at level {NEWEST_LEVEL}.")
    else:
        click.echo(f"The cluster is already at level {NEWEST_LEVEL}. There is nothing to finalize.")
