"""`cairn budget`."""

from pathlib import Path
from typing import Any

import click
from humanfriendly import format_size, format_timespan
from rich.console import Console
from rich.table import Table

from cairn.cli import options
from cairn.cli.batches import ADMIN, room_path
from cairn.cli.connect import AdminClient
from cairn.cli.quantities import duration_ms, format_time
from cairn.cluster.quantities import parse_size


@click.group("budget")
def command() -> None:
    """See or change how much disk the server may use."""


@command.command()
@options.directory_option
@options.json_option
def show(directory: Path, as_json: bool) -> None:
    """Show what the disk is spent on, and how long the budget will last."""
    report = AdminClient(directory).call("GET", f"{ADMIN}/budget")
    if as_json:
        options.print_json(report)
    else:
        _show(report)


@command.command("set")
@click.argument("size", type=parse_size)
@options.directory_option
def set_budget(size: int, directory: Path) -> None:
    """Set the budget. If use is above SIZE, the oldest messages are dropped for good."""
    AdminClient(directory).call("PUT", f"{ADMIN}/budget", {"budget_bytes": size})
    click.echo(f"The budget is {format_size(size)}.")


@command.command()
@click.argument("room_id")
@click.option("--keep", type=duration_ms, metavar="AGE", help="Drop messages older than AGE.")
@click.option("--exempt", is_flag=True, help="Never compact this room to save space.")
@options.directory_option
def room(room_id: str, keep: int | None, exempt: bool, directory: Path) -> None:
    """Set one room's rule. With no option, the room follows the budget like any other."""
    rule = {"is_exempt": exempt, "max_age_ms": keep}
    AdminClient(directory).call("PUT", room_path(room_id, "retention"), rule)
    click.echo(f"{room_id} {_describe(rule)}.")


def _describe(rule: dict[str, Any]) -> str:
    if rule.get("max_age_ms") is not None:
        return f"keeps messages for {format_timespan(rule['max_age_ms'] / 1000)}"
    return "is exempt" if rule.get("is_exempt") else "follows the budget"


def _show(report: dict[str, Any]) -> None:
    console = Console(markup=False, highlight=False)
    used, budget, usable, floor = (
        format_size(report[f"{name}_bytes"]) for name in ("disk", "budget", "usable", "floor")
    )
    console.print(f"{used} of {budget} is in use. Compaction starts at {usable}.\n", style="bold")
    table = Table("Layer", "Disk", box=None, pad_edge=False)
    for name, size in sorted(report["layers"].items(), key=lambda layer: -layer[1]):
        table.add_row(name, format_size(size))
    console.print(table)
    console.print(f"\nThe floor, which compaction cannot free, is {floor}.")
    if (days := report["days_until_full"]) is not None:
        growth = format_size(report["floor_growth_per_day"])
        console.print(f"It grows by {growth} a day, and would fill the budget in {days} days.")
    if since_ms := report["history_since_ms"]:
        console.print(f"Every room has its messages since {format_time(since_ms)}.")
    for room_id, rule in report["room_rules"].items():
        console.print(f"{room_id} {_describe(rule)}.")
    for warning in report["warnings"]:
        console.print(warning, style="bold red")
