"""The side of `cairn move` that moves in from Synapse. It is run on the standby."""

import contextlib
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

import click
import msgspec
import uvloop
from humanfriendly import format_size, format_timespan

from cairn.cli import options
from cairn.cli.connect import with_access
from cairn.cli.progress import show_progress
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError, write_whole
from cairn.cluster.deployment.profiles import node_profile
from cairn.cluster.deployment.reports import ask_every_node, gather_reports
from cairn.cluster.settings import Settings
from cairn.importing.gauge import describe_pace
from cairn.importing.operator import ImportOperator, ImportStatus
from cairn.importing.synapse.check import Findings
from cairn.importing.synapse.config import SynapseConfig, read_config
from cairn.importing.synapse.database import connect_database
from cairn.importing.synapse.fence import (
    FENCE_S,
    LONG_FENCE_S,
    exclude_other_commands,
    unseal_synapse,
)
from cairn.importing.synapse.losses import LOSS_NAMES, Loss
from cairn.move.cutover import Refused
from cairn.node.settings_file import load_settings
from cairn.protocol.errors import MatrixError

T = TypeVar("T")

_SUMMARIES = {
    "standing by": "No move from Synapse has begun.",
    "copied": "Everything is copied. Finish with: cairn move cutover",
    "handed over": "Synapse has handed over. Finish with: cairn move cutover",
    "aborted": "The move was aborted. To move in again, create a new standby.",
    "moved in": "The server has moved into this cluster. Point your proxy or DNS at it, "
    "and keep Synapse stopped.",
}


class SynapseSource(msgspec.Struct):
    """Kept with the standby's secrets from `start` on, as the URL may hold a password."""

    config_paths: list[str]
    database_url: str | None


def source_for(directory: Path, paths: Sequence[Path], database_url: str | None) -> SynapseSource:
    """The one given, or else the one with which a move was started."""
    if paths:
        return SynapseSource([str(path.absolute()) for path in paths], database_url)
    saved = msgspec.json.decode(_source_file(directory).read_bytes(), type=SynapseSource)
    return SynapseSource(saved.config_paths, database_url or saved.database_url)


def check(directory: Path, source: SynapseSource, as_json: bool) -> None:
    async def work(operator: ImportOperator) -> Findings:
        return await operator.check(await _settings(operator.access))

    found = _operate(directory, source, work)
    if as_json:
        options.print_json(msgspec.to_builtins(found))
    else:
        click.echo("\n".join(_describe_findings(found)))
    if found.blockers:
        raise SystemExit(1)


def start(
    directory: Path,
    source: SynapseSource,
    synapse_url: str | None,
    accepted: Sequence[str],
    rate: int,
) -> ImportStatus:
    _check_names(accepted)
    url = synapse_url and synapse_url.rstrip("/")

    async def work(operator: ImportOperator) -> ImportStatus:
        await _require_running(operator.access)
        with show_progress() as tell:
            tell("Checking Synapse")
            await operator.begin(await _settings(operator.access), accepted, url)
            write_whole(_source_file(directory), msgspec.json.encode(source))
            await operator.copy(rate, tell)
        return await operator.status()

    return _operate(directory, source, work)


def status(directory: Path, source: SynapseSource) -> ImportStatus:
    async def work(operator: ImportOperator) -> ImportStatus:
        await _require_running(operator.access)
        return await operator.status()

    return _operate(directory, source, work)


def cut_over(
    directory: Path,
    source: SynapseSource,
    accepted: Sequence[str],
    is_rehearsal: bool,
    is_forced: bool,
    may_pause_long: bool,
) -> ImportStatus:
    _check_names(accepted)

    async def work(operator: ImportOperator) -> ImportStatus:
        await _require_running(operator.access)
        fence_s = LONG_FENCE_S if may_pause_long else FENCE_S
        with show_progress() as tell:
            pause_s = await operator.cut_over(accepted, is_rehearsal, is_forced, fence_s, tell)
        return msgspec.structs.replace(await operator.status(), pause_s=pause_s)

    return _operate(directory, source, work)


def settle(directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):  # The file goes once the server has moved in.
        _operate(directory, source_for(directory, (), None), ImportOperator.settle)


def abort(source: SynapseSource) -> None:
    """It needs no cluster, as that may be lost."""

    async def work() -> None:
        async with connect_database(_config_of(source), source.database_url) as database:
            await exclude_other_commands(database)
            await unseal_synapse(database)

    uvloop.run(work())
    click.echo("No move is under way. Synapse is as it was.")


def report(now: ImportStatus, as_json: bool) -> None:
    if as_json:
        options.print_json(msgspec.to_builtins(now))
        return
    unfinished = (
        f"The copy has come to {now.stage}, with {now.copied_events:,} of {now.events:,} events "
        f"done.{describe_pace(now.per_s, now.left_s)} "
        "If cairn move start has stopped, run it again."
    )
    lines = [_SUMMARIES.get(now.phase, unfinished) if now.left_s is None else unfinished]
    if now.changes is not None:
        lines.append(
            f"Synapse still serves, and this cluster forwards requests to it. {now.changes:,} "
            "newer changes wait for the next cairn move start or cutover."
        )
    if now.pause_s is not None:
        lines.append(f"Writes waited for {now.pause_s:.2f} s.")
    click.echo("\n".join([*lines, *_describe_losses(now.losses)]))


def _operate(
    directory: Path, source: SynapseSource, work: Callable[[ImportOperator], Awaitable[T]]
) -> T:
    config, home = _config_of(source), Home.around(directory)
    if home.key_file.exists() or home.farewell_file.exists():
        raise SetupError(
            f"{home.path} holds a server. Give a cluster made with --standby as --dir."
        )

    async def run(access: Access) -> T:
        try:
            async with connect_database(config, source.database_url) as database:
                return await work(ImportOperator(access, config, database))
        except Refused as refusal:
            raise SetupError(str(refusal)) from refusal
        except MatrixError as refusal:
            raise SetupError(refusal.message) from refusal

    return with_access(directory, run)


async def _require_running(access: Access) -> None:
    if not any((await gather_reports(access)).values()):
        raise SetupError("No node of the standby is running. Start it first.")


def _config_of(source: SynapseSource) -> SynapseConfig:
    return read_config(list(map(Path, source.config_paths)))


def _source_file(directory: Path) -> Path:
    return Home.around(directory).synapse_file


def _check_names(accepted: Sequence[str]) -> None:
    if unknown := set(accepted) - set(LOSS_NAMES):
        raise click.UsageError(f"{min(unknown)!r} is not a loss. They are {', '.join(LOSS_NAMES)}.")


async def _settings(access: Access) -> Settings:
    """Those that a node runs with, or else the file's."""
    running = next(filter(None, (await ask_every_node(access, node_profile)).values()), None)
    tables = running.settings if running else load_settings(access.home.settings_file, [])
    return Settings(tables)


def _describe_findings(found: Findings) -> list[str]:
    lines = []
    if found.accounts or found.events:
        lines += [
            f"{found.server_name} has {found.accounts:,} accounts, {found.events:,} events and "
            f"{found.files:,} uploads of {format_size(found.file_bytes)}.",
            *_describe_kept(found),
            *_describe_time(found),
        ]
    lines += _describe_losses(found.losses)
    if found.settings:
        lines += [
            "\nSettings for the top of cairn.toml, which match Synapse's:",
            *map("  {}".format, found.settings),
        ]
    if found.settings_to_carry:
        lines += [
            "\nThese settings of Synapse's need an equivalent that only you can set:",
            *(f"  {names}: {advice}" for names, advice in found.settings_to_carry.items()),
        ]
    if found.settings_left_behind:
        lines += [
            "\nThese have no equivalent, so what they do ends with the move:",
            f"  {', '.join(found.settings_left_behind)}",
        ]
    if found.blockers:
        return [*lines, "\nThe move is blocked:", *map("  {}".format, found.blockers)]
    how = ", with --synapse-url if Synapse is to go on serving" * found.is_running
    return [*lines, f"\nNothing blocks the move. Run cairn move start{how}."]


def _describe_kept(found: Findings) -> list[str]:
    budget = f"The budget of {format_size(found.budget_bytes)} holds"
    if (days := found.days_of_history) is None:
        return [f"{budget} all of its messages."]
    span = f"about {days:,} days" if days > 1 else "about a day" if days else "less than a day"
    return [
        f"{budget} {span} of messages: the newest {found.kept_messages:,} of {found.messages:,}.",
        "  Older ones are compacted during the copy, and then only Synapse's database has them. "
        "Rooms' state, accounts, keys and uploads are kept.",
    ]


def _describe_time(found: Findings) -> list[str]:
    def about(hours: float) -> str:
        return str(format_timespan(max(60, round(hours * 60) * 60), max_units=2))

    ahead = found.hours_by_stage
    stages = msgspec.structs.asdict(ahead).items()
    return [
        f"The copy would take about {about(found.hours)}.",
        *(f"  {name.replace('_', ' ')}: {about(h)}" for name, h in stages if h and h > 1 / 60),
        *["  It may never catch up with a running Synapse. Add nodes, or stop Synapse for it."]
        * (ahead.catching_up is None),
        f"A cutover takes about {about(ahead.comparing)}, and writes wait only at its end.",
    ]


def _describe_losses(losses: list[Loss]) -> list[str]:
    heading = "\nLosses, each of which the cutover needs accepted with --accept NAME:"
    return [heading, *map("  {}".format, losses)] if losses else []
