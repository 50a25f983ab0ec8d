"""`cairn verify`."""

from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import click

from cairn.cli import options
from cairn.cli.batches import ADMIN, post_all, room_path
from cairn.cli.connect import AdminClient, with_access
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.reports import gather_reports

NOT_READ = (
    "Not read: ledgers, the log's files, standbys' engines, backups, and which states the "
    "events behind a cut had. Try a restore now and then."
)


@click.command("verify")
@click.option("--room", metavar="ID", help="Only this room, and no fragments.")
@click.option("--against", metavar="SERVER", help="Also compare state with this peer's.")
@options.directory_option
@options.json_option
def command(room: str | None, against: str | None, directory: Path, as_json: bool) -> None:
    """Check checkpoints, state, auth chains, anchors and fragments. Exits with 1 on a fault."""
    client = AdminClient(directory)
    listed: Any = {"rooms": [room], "shards": 0}
    if not room:
        listed = client.persist("GET", f"{ADMIN}/rooms")
    query = {"against": against} if against else {}
    action = "verify?" + urlencode(query | {"anchors": "true" if room else "later"})
    checks = post_all(client, "Rooms", [room_path(each, action) for each in listed["rooms"]])
    paths = [f"{ADMIN}/fragments/verify?shard={index}" for index in range(listed["shards"])]
    shards = post_all(client, "Fragments", paths)
    down = [] if room else with_access(directory, _storage_nodes_down)
    rooms = [check["verification"] for check in checks]
    problems = [f"{each['room_id']}: {problem}" for each in rooms for problem in each["problems"]]
    problems += [problem for shard in shards for problem in shard["problems"]]
    compared = sum(check["was_compared"] for check in checks)
    if against and not compared:
        problems.append(
            f"Nothing was compared, as {against} shares none of these rooms, or lacks their events."
        )
    counts = {
        "rooms": len(rooms),
        "checkpoints": sum(each["checkpoints"] for each in rooms),
        "blobs": sum(shard["blobs"] for shard in shards),
        "compared": compared,
        "unconfirmed_states": sum(check.get("unconfirmed_states") or 0 for check in checks),
    }
    if as_json:
        facts = {"ok": not problems, **counts, "problems": problems}
        options.print_json(facts | ({"unchecked_nodes": down} if down else {}))
    else:
        summary = "Checked {rooms} rooms, {checkpoints} checkpoints and {blobs} blobs."
        click.echo(summary.format(**counts))
        if against:
            click.echo(f"Compared {compared} rooms with {against}.")
        if unconfirmed := counts["unconfirmed_states"]:
            click.echo(
                f"The states of {unconfirmed} events were taken on trust: they are another "
                "server's word, or cannot be worked out again."
            )
        click.echo(NOT_READ)
        if down:
            click.echo(f"The fragments on {', '.join(down)} were not checked, as no answer came.")
        click.echo("\n".join(problems) or ("The rest is sound." if down else "Nothing is wrong."))
    raise SystemExit(1 if problems else 0)


async def _storage_nodes_down(access: Access) -> list[str]:
    await access.refresh()
    roster, reports = access.charter.roster, await gather_reports(access)
    return [node.name for node in roster.storage() if not reports.get(node.name)]
