"""`python -m sim.moving`: move a server under a workload, while it compacts."""

import json
import signal
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import click

from sim.matrix.signing import Json
from sim.options import Options, workload_options
from sim.servers.cairn import Cairn
from sim.workloads.bench import Bench

_LEAD_SECONDS = 2.0


@click.command(context_settings={"show_default": True})
@workload_options
@click.option("--rate", type=click.FloatRange(min=0, min_open=True), required=True)
@click.option("--to-nodes", type=click.IntRange(min=1), default=1)
@click.option("--to-engine", default="rocksdb")
@click.option("--keep-newest", default=500, help="Events that compaction leaves in a room.")
def main(rate: float, to_nodes: int, to_engine: str, keep_newest: int, **given: Any) -> None:
    """Offer load before a move, during its copy and its cutover, and afterwards."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    options = Options(**given)
    with options.prepare() as (fleet, old):
        if not isinstance(old, Cairn):
            raise click.UsageError("only Cairn can move")
        new = Cairn(
            old.directory / "new",
            old.authority,
            nodes=to_nodes,
            engine=to_engine,
            budget=options.budget,
            settings=old.settings,
            standby=True,
        )
        stage = partial(_stage, Bench(fleet, None, options.drain), (old, new), rate)
        compact = partial(old.run, "compact", "--keep-newest", str(keep_newest))
        with new:
            stage(options.warmup)
            start = partial(old.report, "move", "start", "--to", str(new.data))
            stages = {
                "before": stage(options.seconds, compact=compact),
                "copy": stage(options.seconds, move=start, compact=compact),
                "following": stage(options.seconds, compact=compact),
                "cutover": stage(options.seconds, move=partial(old.report, "move", "cutover")),
                "after": stage(options.seconds),
            }
            verified = new.run("verify", check=False).returncode == 0
            disks = {"old": _disk(old), "new": _disk(new)}
    click.echo(json.dumps({**stages, "verified": verified, "disk": disks}, indent=2))
    if not verified or not all(each["correct"] and each["complete"] for each in stages.values()):
        sys.exit(1)


def _stage(
    bench: Bench,
    clusters: tuple[Cairn, Cairn],
    rate: float,
    seconds: float,
    **commands: Callable[[], Any],
) -> Json:
    """Run the commands a little way into a stretch of load."""

    def timed(command: Callable[[], Any]) -> Json:
        time.sleep(_LEAD_SECONDS)
        began = time.monotonic()
        output = command()
        took = {"seconds": round(time.monotonic() - began, 1)}
        return took | output if isinstance(output, dict) else took

    spent = [cluster.cpu_seconds() for cluster in clusters]
    with ThreadPoolExecutor() as threads:
        running = {name: threads.submit(timed, command) for name, command in commands.items()}
        result = bench.run(rate, seconds)
    wanted = ("readable_per_second", "correct", "complete", "wrong", "undelivered", "trouble")
    summary = {name: result[name] for name in wanted} | {"reply_ms": result["latency_ms"]["reply"]}
    summary["cpu_seconds"] = {
        name: round(cluster.cpu_seconds() - before, 1)
        for name, cluster, before in zip(("old", "new"), clusters, spent, strict=True)
    }
    return summary | {name: future.result() for name, future in running.items()}


def _disk(cluster: Cairn) -> Json:
    status = cluster.status()
    return {name: status[name] for name in ("disk_bytes", "budget_bytes")}


if __name__ == "__main__":
    main(prog_name="python -m sim.moving")
