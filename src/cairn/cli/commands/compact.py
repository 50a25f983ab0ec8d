"""`cairn compact`."""

from itertools import zip_longest
from pathlib import Path
from typing import Any

import click
from humanfriendly import format_size, format_timespan

from cairn.cli import options
from cairn.cli.batches import ADMIN, post_all, post_rooms, room_path
from cairn.cli.confirming import confirm_loss, yes_option
from cairn.cli.connect import AdminClient
from cairn.cli.quantities import duration_ms
from cairn.cluster.shard.operations import shard_of

FROM_LEVEL = 8
"""From which every node takes several rooms in a request."""


@click.command("compact")
@click.option("--room", metavar="ID", help="Only this room, even if it is exempt.")
@click.option("--keep-newest", type=click.IntRange(0), metavar="N", help="Keep N events a room.")
@click.option("--older-than", type=duration_ms, metavar="AGE", help="Keep what is newer than AGE.")
@click.option("--at-once", is_flag=True, help="Take even what members may have yet to fetch.")
@click.option("--dry-run", is_flag=True, help="Say what would go, and change nothing.")
@options.directory_option
@options.json_option
@yes_option
def command(
    room: str | None,
    keep_newest: int | None,
    older_than: int | None,
    at_once: bool,
    dry_run: bool,
    directory: Path,
    as_json: bool,
    yes: bool,
) -> None:
    """Drop old messages for good: by default, those older than history.min_age."""
    if keep_newest is not None and older_than is not None:
        raise click.UsageError("Give --keep-newest or --older-than, not both.")
    client = AdminClient(directory)
    by_shard = [[room]] if room else _rooms_not_exempt(client)
    spared_ms: set[int] = set()

    def compact(label: str, dry_run: bool) -> list[dict[str, Any]]:
        wish = {"keep_newest": keep_newest, "older_than_ms": older_than, "dry_run": dry_run}
        wish |= {"unless_exempt": room is None, "at_once": at_once}
        if client.charter.format >= FROM_LEVEL:
            results = post_rooms(client, label, f"{ADMIN}/compact", by_shard, wish)
        else:
            paths = [room_path(r, "compact") for turn in zip_longest(*by_shard) for r in turn if r]
            results = post_all(client, label, paths, wish)
        spared_ms.update(result["spared_ms"] for result in results if "spared_ms" in result)
        return [result for result in results if result["events"]]

    def describe() -> str | None:
        age = f", older than {format_timespan(older_than / 1000)}" if older_than else ""
        cut = compact("Counting", dry_run=True)
        return f"This drops {_summary(cut)}{age}." if cut else None

    confirm_loss(yes or dry_run, describe)
    cut = compact("Compacting", dry_run)
    if not dry_run:
        post_all(client, "Freeing space", [f"{ADMIN}/reclaim"])
    if as_json:
        events = sum(result["events"] for result in cut)
        options.print_json({"dry_run": dry_run, "events": events, "rooms": cut})
    else:
        click.echo(f"{'Would compact' if dry_run else 'Compacted'} {_summary(cut)}.")
    if spared_ms:
        click.echo(
            f"What arrived in the last {format_timespan(max(spared_ms) / 1000)} stays, as members "
            "may have yet to fetch it. --at-once takes that too.",
            err=True,
        )


def _summary(cut: list[dict[str, Any]]) -> str:
    events, size = (sum(result[key] for result in cut) for key in ("events", "message_bytes"))
    return f"{events} events in {len(cut)} rooms: {format_size(size)} of JSON"


def _rooms_not_exempt(client: AdminClient) -> list[list[str]]:
    """Each shard's, in the order that they are stored."""
    listed = client.persist("GET", f"{ADMIN}/rooms")
    exempt = set(listed["exempt"])
    by_shard: list[list[str]] = [[] for _ in range(listed["shards"])]
    for room in listed["rooms"]:
        if room not in exempt:
            by_shard[shard_of(room, len(by_shard))].append(room)
    return by_shard
