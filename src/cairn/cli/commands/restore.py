"""`cairn restore`."""

import logging
from datetime import UTC, datetime
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from cairn.backup.blob_files import BlobFiles
from cairn.backup.carrying import Carrying, carry_credentials
from cairn.backup.files import KEY_VARIABLE, recovery_key
from cairn.backup.fitting import loss_on_restore
from cairn.backup.growing import open_backup
from cairn.backup.leaving_out_ids import LEFT_OUT, with_ids_that_fit
from cairn.backup.points import Point
from cairn.backup.restoring import (
    check_backup,
    finish_if_restored,
    has_served,
    require_known_format,
    restore_backup,
)
from cairn.backup.shards import Tell, patiently
from cairn.backup.store import Store
from cairn.cli import options
from cairn.cli.backup_directory import local_directory
from cairn.cli.confirming import confirm_side_effect, yes_option
from cairn.cli.ownership import leaving_to_owner
from cairn.cli.progress import show_progress
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.deployment.health import examine
from cairn.cluster.deployment.home import Home, SetupError, explaining_a_full_disk, write_whole
from cairn.cluster.roster import MAX_STORAGE_NODES
from cairn.node.directories import RunDirectory
from cairn.node.founding import Founding, found, local_nodes, parse_budget
from cairn.node.launcher import run_with_storage
from cairn.runtime.errors import Unavailable

UNFINISHED = "restoring"
"""A file with the backup's name, until the command has ended well."""
PASSWORDS = (
    "Passwords that were changed since {} backup are back to the old ones, and accounts that were "
    "closed are open again. Admin rights that were removed are back, and newer suspensions and "
    "locks are undone. Repeat those changes, and tell your members. With cairn backup --follow, "
    "the newest backup has them all."
)
FOLLOWED = (
    "This continuous backup has every sign-out, password and key that was confirmed until {}. "
    "If the old server ran on after that, repeat the later changes of passwords, accounts and "
    "admin rights. Start cairn backup --follow on the new cluster first: with backup.required, "
    "such changes and new accounts get an error until it is up to date."
)
CARRIED = (
    "Accounts, passwords, rights, devices and keys are those of the newer backup {}. To undo "
    "changes to those too, restore into a new --dir with --old-credentials before you start this."
)
ENDED = "Every session has ended. Members sign in again, and keep their encryption keys."
KEPT = "The backup's sessions are valid, even those that were signed out since."
REGISTRATION = (
    "Registration is closed, so that nobody takes the name of an account that is newer than the "
    "backup. Create those with cairn user add, and then run cairn user reopen-registration."
)


@click.command("restore")
@click.option(
    "--from",
    "origin",
    required=True,
    callback=local_directory,
    metavar="DIR",
    help="A directory that cairn backup made.",
)
@click.option("--at", metavar="BACKUP", help="A backup's name or date.  [default: the newest]")
@click.option("--dry-run", is_flag=True, help="Only check that the backup is whole.")
@click.option(
    "--keep-sessions",
    is_flag=True,
    help="Keep the backup's access tokens valid, even those that were revoked since.",
)
@click.option(
    "--old-credentials",
    is_flag=True,
    help="With --at, also take back the accounts, passwords, rights and keys of that time.",
)
@click.option(
    "--credentials-from",
    metavar="BACKUP",
    help="With --at, take those from this newer backup.  [default: the newest]",
)
@click.option("--nodes", type=click.IntRange(1, MAX_STORAGE_NODES), show_default="1")
@options.engine_option
@options.budget_option
@options.directory_option
@options.json_option
@yes_option
def command(
    origin: Path,
    at: str | None,
    dry_run: bool,
    keep_sessions: bool,
    old_credentials: bool,
    credentials_from: str | None,
    nodes: int | None,
    engine: str | None,
    budget: str | None,
    directory: Path,
    as_json: bool,
    yes: bool,
) -> None:
    """Restore a backup into a new directory, or into a cluster made with --standby.

    Stop the old server for good first: two that run under one name sign conflicting events.
    An encrypted backup needs CAIRN_RECOVERY_KEY.
    """
    if old_credentials and credentials_from:
        raise click.UsageError("Give only one of --old-credentials and --credentials-from.")
    logging.basicConfig(format="%(message)s")
    store, home = Store(origin, recovery_key()), Home(directory)
    with store.reading(), leaving_to_owner(home.path):
        if recovery_key() and not store.is_encrypted:
            raise SetupError(
                f"{KEY_VARIABLE} is set, but the backups in {store.path} are not encrypted. "
                "If you made them without it, unset it."
            )
        require_known_format(store, at)
        point, files = uvloop.run(open_backup(store, at))
        budget_bytes = None if budget is None else parse_budget(budget)
        if not dry_run and home.charter_file.exists() and not _was_interrupted(home, point):
            _check_empty(home, nodes, engine)
        with show_progress() as tell:
            uvloop.run(check_backup(point, files, None, tell))
            carrying = Carrying(point, None, [])
            if not (dry_run or old_credentials):
                reading = carry_credentials(store, at, credentials_from, point, files, tell)
                carrying = uvloop.run(reading)
        point = carrying.point
        reach = f" It runs until {_instant_of(point)}." if point.extended_ms else ""
        summary = f"Backup {point.name} of {point.server_name} is whole.{reach}"
        if not dry_run:
            if not home.charter_file.exists():
                with explaining_a_full_disk(home.path):
                    _create(home, point, nodes or 1, engine or options.DEFAULT_ENGINE, budget_bytes)
            charter = home.read_charter()
            charter = replace(charter, budget_bytes=budget_bytes or charter.budget_bytes)
            point = uvloop.run(with_ids_that_fit(point, files, charter))
            if point != carrying.point:
                carrying = Carrying(point, carrying.source, [*carrying.warnings, LEFT_OUT])
            remedy = "Run this again with a larger --budget"
            confirm_side_effect(yes, lambda: loss_on_restore(point, charter), remedy)
            with show_progress() as tell, explaining_a_full_disk(home.path):
                filling = _fill(home, carrying, files, budget_bytes, keep_sessions, tell)
                next_step = uvloop.run(filling)
            summary = f"Restored backup {point.name}.{reach} {next_step}"
        kept = store.point_names()
    warnings = [] if dry_run else _advice(carrying, kept[-1], keep_sessions)
    warnings += point.warnings() + store.warnings()
    if as_json:
        facts = {
            "backup": point.name,
            "taken_ms": point.instant_ms,
            "kept": kept,
            "warnings": warnings,
        }
        options.print_json({**facts, "server_name": point.server_name, "restored": not dry_run})
    else:
        click.echo("\n".join([summary, *warnings]))


def _instant_of(point: Point) -> str:
    return f"{datetime.fromtimestamp(point.instant_ms // 1000, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _advice(carrying: Carrying, newest: str, keep_sessions: bool) -> list[str]:
    source = carrying.source or carrying.point
    is_followed = source.series and source.name == newest
    which = "that newer" if carrying.source else "the"
    return [
        *([CARRIED.format(source.name)] if carrying.source else []),
        FOLLOWED.format(_instant_of(source)) if is_followed else PASSWORDS.format(which),
        KEPT if keep_sessions else ENDED,
        REGISTRATION,
        *carrying.warnings,
    ]


def _was_interrupted(home: Home, point: Point) -> bool:
    """If it was at the very end, the directory already looks like a server's."""
    note = home.path / UNFINISHED
    return home.key_file.exists() and note.exists() and note.read_text() == point.name


def _check_empty(home: Home, nodes: int | None, engine: str | None) -> None:
    charter = home.read_charter()
    if not charter.is_standby or home.key_file.exists() or home.farewell_file.exists():
        raise SetupError(
            f"{home.path} is not empty: it holds data of {charter.server_name}. "
            "Restore into a new --dir, or a cluster made with --standby."
        )
    count = len(charter.roster.storage())
    if nodes not in (None, count) or engine not in (None, charter.engine):
        raise SetupError(
            f"{home.path} was created with --nodes {count} --engine {charter.engine}. "
            "Leave those options out, or give another --dir."
        )


def _create(home: Home, point: Point, nodes: int, engine: str, budget_bytes: int | None) -> None:
    founding = Founding(
        server_name=point.server_name,
        engine=engine,
        shard_count=len(point.shards),
        budget_bytes=budget_bytes,
        nodes=local_nodes(nodes),
        is_local=True,
        is_standby=True,
    )
    # First, or a second attempt would take the empty file that `found` leaves for the operator's.
    if point.settings and not home.settings_file.exists():
        home.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_whole(home.settings_file, point.settings)
    found(home, founding, {})


async def _fill(
    home: Home,
    carrying: Carrying,
    files: BlobFiles,
    budget_bytes: int | None,
    keep_sessions: bool,
    tell: Tell,
) -> str:
    """Gives what the operator does next."""
    point = carrying.point
    note = home.path / UNFINISHED
    is_stopped = home.read_charter().is_local and not RunDirectory(home.path).holder()

    async def work() -> None:
        access = Access(home)
        try:
            if budget_bytes is not None:
                charter = access.charter
                check_budget(budget_bytes, len(charter.roster.storage()), charter.has_etcd)
            if note.exists() and await finish_if_restored(access, point):
                if await has_served(access):
                    offer = _offer_settings(home, point)
                    note.unlink()
                    raise SetupError(
                        f"Nothing was restored now. An earlier run restored {point.name} here, "
                        f"and the server has run since. {offer}"
                        "To go back to the backup, restore into a new --dir."
                    )
                click.echo("The interrupted attempt had copied everything.", err=True)
            else:
                write_whole(note, point.name.encode())
                await restore_backup(access, point, files, tell, budget_bytes, keep_sessions)
            if not is_stopped:
                tell("Waiting for the shards to open")
                await _await_service(access)
        finally:
            await access.close()

    await (run_with_storage(home, work) if is_stopped else work())
    offer = _offer_settings(home, point)
    note.unlink(missing_ok=True)
    step = f"Start it with: cairn up --dir {home.path}" if is_stopped else "The cluster is serving."
    return offer + step


def _offer_settings(home: Home, point: Point) -> str:
    if not point.settings or point.settings == _settings_of(home):
        return ""
    write_whole(saved := home.path / "cairn.toml.from-backup", point.settings)
    return f"It has its own settings. The backup's are in {saved}. "


def _settings_of(home: Home) -> bytes:
    return home.settings_file.read_bytes() if home.settings_file.exists() else b""


async def _await_service(access: Access) -> None:
    async def check() -> None:
        health = await examine(access)
        if obstacles := health.obstacles():
            raise Unavailable(f"the data is restored, but not yet served. {' '.join(obstacles)}")
        if health.view is None or health.view.seal is not None:
            raise Unavailable("the data is restored, but the cluster is still sealed")

    await patiently(check)
