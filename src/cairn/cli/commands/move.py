"""`cairn move`."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

import click
import msgspec
from humanfriendly import format_size, format_timespan
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from cairn.cli import from_synapse, options
from cairn.cli.connect import with_access
from cairn.cli.from_synapse import source_for
from cairn.cli.progress import show_progress
from cairn.cli.rates import rate_option
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, write_whole
from cairn.monitoring.activity import POST_INTERVAL_S
from cairn.monitoring.traffic import find_backlog
from cairn.move import pairing
from cairn.move.cutover import BACKLOG_ADVICE, LONG_SEAL_PATIENCE_S, Phase, Refused
from cairn.move.operator import PATIENCE_S, Operator, activate_here
from cairn.move.state import read_standing
from cairn.move.status import Status
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.retrying import persist

T = TypeVar("T")

PLAIN_PROGRESS_INTERVAL_S = 10.0
LATE_REPLIES_PATIENCE_S = 30.0
_SUMMARIES = {
    "none": "No move is under way.",
    "standing by": "This cluster is standing by. Ask the old cluster for the state of a move.",
    "moved in": "The server has moved into this cluster.",
    "aborted": "The last move was aborted. This cluster is serving.",
}


def _operate(directory: Path, work: Callable[[Operator], Awaitable[T]]) -> T:
    async def run(access: Access) -> T:
        operator = Operator(access)
        try:
            return await work(operator)
        except Refused as refusal:
            raise click.ClickException(str(refusal)) from refusal
        except MatrixError as refusal:
            raise click.ClickException(refusal.message) from refusal
        finally:
            operator.close()

    return with_access(directory, run)


def _synapse_options(function: Callable[..., None]) -> Callable[..., None]:
    config = click.option(
        "--from-synapse",
        "configs",
        multiple=True,
        type=click.Path(path_type=Path),
        metavar="YAML",
        help="Synapse's homeserver.yaml. Repeat it for further files or folders.",
    )
    database = click.option(
        "--database", metavar="URL", help="Synapse's PostgreSQL, if not as its settings say."
    )
    return config(database(function))


_accept_option = click.option(
    "--accept", "accepted", multiple=True, metavar="LOSS", help="From Synapse: accept a loss."
)


def _is_from_synapse(directory: Path, configs: Sequence[Path], *only_for_that: object) -> bool:
    if configs or Home.around(directory).synapse_file.exists():
        return True
    if any(only_for_that):
        raise click.UsageError(
            "No move from Synapse is under way here. See cairn move status. "
            "--database and --accept go with --from-synapse."
        )
    return False


@click.group("move")
def command() -> None:
    """Move the server to another cluster while it runs, or move in from Synapse.

    Between clusters, --dir is the old one. From Synapse, it is the standby.
    """


@command.command()
@click.argument("file", type=click.Path(path_type=Path, dir_okay=False))
@options.directory_option
def invite(file: Path, directory: Path) -> None:
    """On the new cluster: write its addresses and pairing secret to FILE, for start --to."""
    invitation = pairing.invite(Home.around(directory))
    try:
        write_whole(file.resolve(), msgspec.json.format(msgspec.json.encode(invitation)) + b"\n")
    except OSError as error:
        raise click.FileError(str(file), error.strerror) from error
    click.echo(f"Take {file} to the old cluster, and keep it secret.")


@command.command()
@_synapse_options
@options.directory_option
@options.json_option
def check(configs: Sequence[Path], database: str | None, directory: Path, as_json: bool) -> None:
    """On a standby: say what a move from Synapse would need and lose. It changes nothing."""
    if not _is_from_synapse(directory, configs):
        raise click.UsageError("Give --from-synapse.")
    from_synapse.check(directory, source_for(directory, configs, database), as_json)


@command.command()
@click.option(
    "--to",
    type=click.Path(path_type=Path),
    metavar="NEW",
    help="The new cluster's directory, or its invitation.",
)
@_synapse_options
@click.option(
    "--synapse-url", metavar="URL", help="Copy while Synapse serves here, and forward to it."
)
@_accept_option
@rate_option
@options.directory_option
@options.json_option
def start(
    to: Path | None,
    configs: Sequence[Path],
    database: str | None,
    synapse_url: str | None,
    accepted: Sequence[str],
    rate: int,
    directory: Path,
    as_json: bool,
) -> None:
    """Copy everything to a standby cluster. Returns when the copy is ready for a cutover."""
    if to is None:
        if not _is_from_synapse(directory, configs):
            raise click.UsageError("Give --to or --from-synapse.")
        source = source_for(directory, configs, database)
        now = from_synapse.start(directory, source, synapse_url, accepted, rate)
        from_synapse.report(now, as_json)
        return
    if configs or database or synapse_url or accepted:
        raise click.UsageError("--to takes none of the options for a move from Synapse.")
    invitation = pairing.read_invitation(to)

    async def work(operator: Operator) -> Status:
        await operator.start(invitation, rate)
        return await operator.review(await _await_copy(operator, False))

    _report(_operate(directory, work), as_json)


@command.command()
@_synapse_options
@options.directory_option
@options.json_option
def status(configs: Sequence[Path], database: str | None, directory: Path, as_json: bool) -> None:
    """Show bytes copied, lag and time left."""
    if _is_from_synapse(directory, configs, database):
        source = source_for(directory, configs, database)
        from_synapse.report(from_synapse.status(directory, source), as_json)
        return
    _report(_operate(directory, Operator.review), as_json)


@command.command()
@click.option("--rehearse", is_flag=True, help="Do all but the handover, and report the pause.")
@click.option(
    "--force", is_flag=True, help="Go on over slow requests, or a missing certificate or setting."
)
@click.option(
    "--long-pause",
    is_flag=True,
    help=f"For a copy that trails: let requests wait for up to {LONG_SEAL_PATIENCE_S:g} s.",
)
@_synapse_options
@_accept_option
@options.directory_option
@options.json_option
def cutover(
    rehearse: bool,
    force: bool,
    long_pause: bool,
    configs: Sequence[Path],
    database: str | None,
    accepted: Sequence[str],
    directory: Path,
    as_json: bool,
) -> None:
    """Hand the server over to the new cluster. Requests wait for a moment, and none fails."""
    if _is_from_synapse(directory, configs, database, accepted):
        source = source_for(directory, configs, database)
        now = from_synapse.cut_over(directory, source, accepted, rehearse, force, long_pause)
        from_synapse.report(now, as_json)
        return

    async def work(operator: Operator) -> Status:
        await _await_copy(operator, True)
        with show_progress() as progress:
            told = await operator.check_before_cutover(force, progress)
            if not force:
                await _await_timely_replies(operator.access, progress)
            await operator.cut_over(rehearse, told, long_pause, force)
        if not rehearse and (left := await operator.await_erasure()):
            names = ", ".join(left)
            click.echo(f"The signing key may still be on {names}. Start or wipe each.", err=True)
        return await operator.review()

    _report(_operate(directory, work), as_json)


@command.command()
@_synapse_options
@options.directory_option
def abort(configs: Sequence[Path], database: str | None, directory: Path) -> None:
    """End a move that has not been handed over. The old server carries on."""
    if _is_from_synapse(directory, configs, database):
        from_synapse.abort(source_for(directory, configs, database))
        return
    _operate(directory, Operator.abort)
    click.echo("No move is under way. This cluster is serving.")


@command.command(hidden=True)
@options.directory_option
def settle(directory: Path) -> None:
    """Finish or undo a cutover from Synapse whose command has died. The nodes run this."""
    from_synapse.settle(directory)


@command.command("activate")
@click.argument("file", type=click.Path(path_type=Path, dir_okay=False))
@options.directory_option
def activate_by_hand(file: Path, directory: Path) -> None:
    """On the new cluster: take the handover from a copy of an old node's secrets/moved.json."""
    farewell = pairing.read_farewell(file)
    _operate(directory, lambda operator: activate_here(operator.access, farewell.handover))
    click.echo("This cluster is serving.")


async def _await_timely_replies(access: Access, tell: Callable[[str], None]) -> None:
    """The fronts would not seal over a backlog, and even an attempt takes CPU from serving."""
    deadline_s = monotonic_s() + LATE_REPLIES_PATIENCE_S
    while finding := await persist(lambda: find_backlog(access), POST_INTERVAL_S, PATIENCE_S):
        if (await read_standing(access.log)).phase is not Phase.COPYING:
            return
        if monotonic_s() > deadline_s:
            raise Refused(f"{finding} {BACKLOG_ADVICE} The old cluster is still serving.")
        tell(finding)
        await asyncio.sleep(POST_INTERVAL_S)


async def _await_copy(operator: Operator, is_for_cutover: bool) -> Status:
    console = Console(stderr=True)
    columns = BarColumn(), TextColumn("{task.description}", markup=False)
    tell_at = monotonic_s() + PLAIN_PROGRESS_INTERVAL_S
    with Progress(
        *columns, console=console, transient=True, disable=not console.is_terminal
    ) as bar:
        row = bar.add_task("")
        async for now in operator.watch(is_for_cutover):
            text = " ".join([_describe_copy(now), *now.problems])
            bar.update(row, completed=now.copied_bytes, total=now.total_bytes, description=text)
            if not console.is_terminal and monotonic_s() > tell_at:
                tell_at = monotonic_s() + PLAIN_PROGRESS_INTERVAL_S
                click.echo(text, err=True)
    return now


def _describe_copy(now: Status) -> str:
    parts = [
        f"Copied {format_size(now.copied_bytes)} of {format_size(now.total_bytes)}",
        f"{now.verified_shards} of {now.shards} shards verified",
    ]
    if now.lag_s is not None:
        parts.append(f"{now.lag_s:.1f} s behind")
    if now.seconds_left:
        parts.append(f"about {format_timespan(round(now.seconds_left), max_units=2)} left")
    return ", ".join(parts) + "."


def _report(now: Status, as_json: bool) -> None:
    if as_json:
        options.print_json(msgspec.to_builtins(now))
        return
    if now.phase in _SUMMARIES:
        click.echo(_SUMMARIES[now.phase])
    elif now.phase == Phase.HANDED_OVER.value:
        serving = "is serving" if now.is_active else "is not serving yet"
        click.echo(f"Handed over after {now.pause_s or 0:.2f} s sealed. The new cluster {serving}.")
        click.echo("This cluster forwards requests to it. Point DNS at the new one.")
    else:
        click.echo(_describe_copy(now))
        if now.pause_s:
            click.echo(f"The last rehearsal stayed sealed for {now.pause_s:.2f} s.")
        if now.phase != Phase.COPYING.value:
            click.echo(f"A cutover is under way: {now.phase}.")
        elif now.is_caught_up and not now.hazards:
            click.echo("The copy has caught up. Finish with: cairn move cutover")
    for problem in (*now.problems, *now.hazards, *now.differences):
        click.echo(problem)
