"""`cairn compact`."""

from pathlib import Path

import click
from humanfriendly import format_size

from cairn.cli import options
from cairn.cli.batches import ADMIN, post_all, room_path
from cairn.cli.connect import AdminClient
from cairn.cli.quantities import duration_ms


@click.command("compact")
@click.option("--room", metavar="ID", help="Only this room, even if it is exempt.")
@click.option("--keep-newest", type=click.IntRange(0), metavar="N", help="Keep N events a room.")
@click.option("--older-than", type=duration_ms, metavar="AGE", help="Keep what is newer than AGE.")
@click.option("--dry-run", is_flag=True, help="Say what would go, and change nothing.")
@options.directory_option
@options.json_option
def command(
    room: str | None,
    keep_newest: int | None,
    older_than: int | None,
    dry_run: bool,
    directory: Path,
    as_json: bool,
) -> None:
    """Drop old messages for good: by default, those older than history.min_age."""
    if keep_newest is not None and older_than is not None:
        raise click.UsageError("Give --keep-newest or --older-than, not both.")
    client = AdminClient(directory)
    rooms = [room] if room else _rooms_not_exempt(client)
    wish = {"keep_newest": keep_newest, "older_than_ms": older_than, "dry_run": dry_run}
    results = post_all(client, "Compacting", [room_path(r, "compact") for r in rooms], wish)
    if not dry_run:
        post_all(client, "Freeing space", [f"{ADMIN}/reclaim"])
    cut = [result for result in results if result["events"]]
    events, size = (sum(result[key] for result in cut) for key in ("events", "message_bytes"))
    if as_json:
        options.print_json({"dry_run": dry_run, "events": events, "rooms": cut})
    else:
        verb = "Would compact" if dry_run else "Compacted"
        click.echo(f"{verb} {events} events in {len(cut)} rooms: {format_size(size)} of JSON.")


def _rooms_not_exempt(client: AdminClient) -> list[str]:
    listed = client.persist("GET", f"{ADMIN}/rooms")
    exempt = set(listed["exempt"])
    return [room for room in listed["rooms"] if room not in exempt]
