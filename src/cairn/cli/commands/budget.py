"""`cairn budget`."""

from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

import click
from humanfriendly import format_size, format_timespan
from rich.console import Console
from rich.table import Table

from cairn.cli import options
from cairn.cli.batches import ADMIN, room_path
from cairn.cli.confirming import confirm_loss, yes_option
from cairn.cli.connect import AdminClient, with_access
from cairn.cli.quantities import duration_ms, format_time
from cairn.cluster.budget.terms import read_terms
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.reports import gather_reports
from cairn.cluster.deployment.total import set_budget
from cairn.cluster.quantities import parse_size
from cairn.monitoring.disk_room import disk_room_warnings
from cairn.move.state import read_standing
from cairn.services.budget.loss import loss_at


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
@yes_option
def set_size(size: int, directory: Path, yes: bool) -> None:
    """Set the budget. If it is too small for all messages, the oldest are dropped for good."""
    client = AdminClient(directory)
    # A standby passes HTTP requests on to the cluster that is moving into it.
    if not (client.charter.is_standby and with_access(directory, partial(_set_on_standby, size))):
        wish = {"budget_bytes": size, "set_aside": yes}
        confirm_loss(yes, lambda: with_access(directory, partial(_judge, wish)))
        client.persist("PUT", f"{ADMIN}/budget", wish)
    click.echo(f"The budget is {format_size(size)}.")
    for warning in disk_room_warnings(client.charter, with_access(directory, gather_reports), size):
        click.echo(warning, err=True)


@command.command()
@click.argument("room_id", metavar="ROOM")
@click.option("--keep", type=duration_ms, metavar="AGE", help="Drop messages older than AGE.")
@click.option("--exempt", is_flag=True, help="Never compact this room to save space.")
@click.option("--reset", is_flag=True, help="Remove the rule, so that it follows the budget.")
@click.option("--thaw", is_flag=True, help="Unfreeze it, and let all rooms pay for its state.")
@options.directory_option
@yes_option
def room(
    room_id: str,
    keep: int | None,
    exempt: bool,
    reset: bool,
    thaw: bool,
    directory: Path,
    yes: bool,
) -> None:
    """Show or set the rule of ROOM, which is an ID or an alias."""
    if (keep is not None) + exempt + reset + thaw > 1:
        raise click.UsageError("Give only one of --keep, --exempt, --reset and --thaw.")
    client, rule = AdminClient(directory), {"is_exempt": exempt, "max_age_ms": keep}
    present = client.call("GET", room_path(room_id, "retention"))

    def describe() -> str | None:
        if thaw:
            return f"Other rooms may lose messages to make space for the state of {room_id}."
        if keep is None:
            is_lifted = reset and present.get("is_exempt")
            return f"{room_id} is exempt, and may then lose messages." if is_lifted else None
        wish = {"older_than_ms": keep, "dry_run": True}
        events = client.call("POST", room_path(room_id, "compact"), wish)["events"]
        return f"If {room_id} {_describe(rule)}, {events} events go now, and others as they age."

    confirm_loss(yes, describe)
    if thaw:
        client.call("POST", room_path(room_id, "thaw"), {})
    elif keep is not None or exempt or reset:
        present = client.call("PUT", room_path(room_id, "retention"), rule)
    click.echo(f"{room_id} {_describe(present)}.")


@command.command()
@click.argument("user_id", metavar="USER_ID")
@click.option("--reset", is_flag=True, help="Count from zero, so that they may add as much again.")
@options.directory_option
def member(user_id: str, reset: bool, directory: Path) -> None:
    """Show how much room state a member has added, and how much they may."""
    client, path = AdminClient(directory), f"{ADMIN}/budget/members/{quote(user_id, safe='')}"
    if reset:
        client.call("DELETE", path)
    use = {name: format_size(size) for name, size in client.call("GET", path).items()}
    click.echo(
        f"{user_id} has added {use['state_bytes']} of state, and {use['removal_bytes']} of kicks "
        f"and bans. Each may reach {use['allowance_bytes']}."
    )


@command.command()
@click.option("--limit", type=click.IntRange(1, 1000), default=10, help="Owners for each class.")
@options.directory_option
@options.json_option
def owners(limit: int, directory: Path, as_json: bool) -> None:
    """List the members and servers that hold most: uploads, queues, and what strangers sent."""
    classes = AdminClient(directory).call("GET", f"{ADMIN}/budget/owners?limit={limit}")
    if as_json:
        options.print_json(classes)
        return
    for name, each in classes.items():
        held, most = format_size(each["held_bytes"]), format_size(each["capacity_bytes"])
        click.echo(f"{name}: {held} of {most}")
        for owner, size in each["owners"].items():
            click.echo(f"  {format_size(size):>10}  {owner}")


@command.command()
@click.argument("owner")
@click.option("--class", "classes", multiple=True, metavar="NAME", help="Default: all but uploads.")
@click.option("--dry-run", is_flag=True, help="Say what would go, and change nothing.")
@options.directory_option
@options.json_option
@yes_option
def free(
    owner: str, classes: tuple[str, ...], dry_run: bool, directory: Path, as_json: bool, yes: bool
) -> None:
    """Delete what OWNER, a member or a server, holds. See cairn budget owners."""
    client = AdminClient(directory)

    def ask(dry_run: bool) -> dict[str, int]:
        wish = {"owner": owner, "classes": classes, "dry_run": dry_run}
        freed = client.persist("POST", f"{ADMIN}/budget/free", wish)
        return {name: size for name, size in freed.items() if size}

    def listed(freed: dict[str, int]) -> str:
        sizes = [f"{format_size(size)} of {name}" for name, size in freed.items()]
        return f"{', '.join(sizes) or 'nothing'} held by {owner}"

    confirm_loss(yes or dry_run, lambda: f"This deletes {listed(ask(dry_run=True))}.")
    freed = ask(dry_run)
    if as_json:
        options.print_json({"dry_run": dry_run, "freed": freed})
    else:
        click.echo(f"{'Would free' if dry_run else 'Freed'} {listed(freed)}.")


async def _set_on_standby(size: int, access: Access) -> bool:
    """False if the cluster has taken the server over, and so is a standby no more."""
    standing = await read_standing(access.log)
    if standing.arrival is not None and not standing.is_arriving:
        return False
    await set_budget(access, size)
    return True


async def _judge(wish: dict[str, Any], access: Access) -> str | None:
    """What the wish would cost. It then holds only for as long as the terms do."""
    size, (terms, _) = wish["budget_bytes"], await read_terms(access.log)
    wish["judged"] = terms.digest()
    return await loss_at(access, budget_bytes=size) if size < terms.budget_bytes else None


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
        if size:
            table.add_row(name, format_size(size))
    console.print(table)
    console.print(f"\nThe floor, which compaction cannot free, is {floor}.")
    if (days := report["days_until_full"]) is not None:
        growth = format_size(report["floor_growth_per_day"])
        console.print(f"It grows by {growth} a day, and would fill the budget in {days} days.")
    uploads = report["classes"]["uploads"]
    held, most = format_size(uploads["held_bytes"]), format_size(uploads["capacity_bytes"])
    console.print(f"Uploads hold {held} of their {most}, before parity.")
    if (days := report["days_until_uploads_full"]) is not None:
        growth = format_size(report["upload_growth_per_day"])
        console.print(f"They take {growth} more disk a day, and would fill that in {days} days.")
    if since_ms := report["history_since_ms"]:
        others = ", unless cut on purpose" if report["rooms_cut_on_purpose"] else ""
        console.print(f"Every room has its messages since {format_time(since_ms)}{others}.")
    for room_id, rule in report["room_rules"].items():
        console.print(f"{room_id} {_describe(rule)}.")
    for warning in report["warnings"]:
        console.print(warning, style="bold red")
