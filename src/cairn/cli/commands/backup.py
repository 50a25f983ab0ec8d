"""`cairn backup`."""

from pathlib import Path

import click
from humanfriendly import format_size

from cairn.backup import following, report
from cairn.backup.files import KEY_VARIABLE, recovery_key
from cairn.backup.shards import patiently
from cairn.backup.store import Store
from cairn.backup.taking import take_backup
from cairn.cli import options
from cairn.cli.backup_directory import act_as_owner, local_directory
from cairn.cli.connect import with_access
from cairn.cli.progress import show_progress
from cairn.cli.rates import rate_option
from cairn.cluster.deployment.home import Home


@click.command("backup")
@click.option(
    "--to",
    callback=local_directory,
    metavar="DIR",
    help="An empty directory, or one with earlier backups of this server.",
)
@click.option("--keep", type=click.IntRange(1), default=3, help="How many backups DIR keeps.")
@click.option("--follow", is_flag=True, help="Keep DIR within about a second of the server.")
@click.option("--unfollow", is_flag=True, help="Stop expecting a backup that has --follow.")
@rate_option
@options.directory_option
@options.json_option
def command(
    to: Path | None,
    keep: int,
    follow: bool,
    unfollow: bool,
    rate: int,
    directory: Path,
    as_json: bool,
) -> None:
    """Back up the running server, with its signing key. Copies only what DIR lacks.

    The backup is encrypted if CAIRN_RECOVERY_KEY is set.
    """
    if (unfollow and (to or follow)) or (as_json and (follow or unfollow)):
        raise click.UsageError("--unfollow takes only --dir, and --follow does not take --json.")
    if unfollow:
        with_access(directory, lambda at: patiently(lambda: report.unfollow(at.log)))
        click.echo("The server expects no continuous backup.")
        return
    if to is None:
        raise click.UsageError("Missing option '--to'.")
    act_as_owner(to, Home.around(directory).path)
    store = Store(to, key := recovery_key())
    secrecy = "encrypted" if key else f"not encrypted, as {KEY_VARIABLE} is unset"
    with show_progress() as tell:
        try:
            if follow:
                click.echo(f"Backing up to {store.path} until stopped. The backup is {secrecy}.")
                with_access(directory, lambda at: following.follow(at, store, rate, keep, tell))
            done = with_access(directory, lambda at: take_backup(at, store, rate, keep, tell))
        except OSError as error:
            raise click.ClickException(f"{error}. Earlier backups are unchanged.") from error
    size = done.point.archived_bytes() + done.point.catalogued_bytes()
    if as_json:
        options.print_json(
            {
                "backup": done.point.name,
                "taken_ms": done.point.taken_ms,
                "total_bytes": size,
                "copied_bytes": done.copied_bytes,
                "rounds": done.rounds,
                "encrypted": store.is_encrypted,
                "kept": store.point_names(),
                "warnings": done.point.warnings(),
            }
        )
    else:
        click.echo(
            f"Backup {done.point.name} is in {store.path}, and has been checked: "
            f"{format_size(size)}, of which {format_size(min(done.copied_bytes, size))} was new. "
            f"It is {secrecy}."
        )
    for warning in done.point.warnings():
        click.echo(warning, err=True)
