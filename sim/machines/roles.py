"""What each machine does in a run. All go through the same exchanges, in the same order."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

import msgspec

from sim.machines import cluster
from sim.machines.figures import usage_report
from sim.machines.meeting import Meeting
from sim.machines.node import Node, Usage
from sim.machines.plan import FEDERATION_PORT, Plan
from sim.machines.reply_times import ReplyTimes
from sim.matrix.signing import Json
from sim.workloads.fleet import Fleet, allow_many_files
from sim.workloads.report import report
from sim.workloads.spec import Stage
from sim.workloads.tally import Tally, combine

_NOTICE_SECONDS = 3.0


class _Result(msgspec.Struct):
    host: str
    tally: Tally | None = None
    usages: list[Usage] | None = None
    compactions: list[int] = []


def take_part(plan: Plan, host: str, port: int, on_stage: Callable[[Json], None]) -> None:
    """`on_stage` is called on the leading machine, with the report of each stage as it ends."""
    allow_many_files()
    is_leading = host == plan.hosts[0]
    meeting = Meeting(plan.hosts[0], port, plan.options.bind, len(plan.hosts), is_leading)
    kit = meeting.exchange(answer=lambda _: cluster.make_kit(plan))
    if not is_leading:
        cluster.unpack_kit(plan, kit)
        os.sync()  # Or a power cut would truncate it.

    with contextlib.ExitStack() as running:
        play = running.enter_context(
            (_serving if host in plan.servers else _loading)(plan, host, meeting)
        )

        reply_times = ReplyTimes(plan)

        def publish(stage: Stage, words: list[bytes]) -> bytes:
            on_stage(_report(plan, stage, words) | {"replies_by_host": reply_times.since_last()})
            return b""

        for number, (rate, seconds) in enumerate(plan.loads, 1):
            start = meeting.exchange(answer=lambda _: b"%f" % (time.time() + _NOTICE_SECONDS))
            stage = Stage(number, rate, seconds, float(start))
            meeting.exchange(msgspec.msgpack.encode(play(stage)), partial(publish, stage))


@contextlib.contextmanager
def _serving(plan: Plan, host: str, meeting: Meeting) -> Iterator[Callable[[Stage], _Result]]:
    node = Node(plan, host)
    try:
        node.act("start")
        meeting.exchange()
        with cluster.compacting(plan, host) as passes:
            yield lambda stage: _Result(
                host, None, node.watch(stage.number - 1, stage.start, stage.seconds), passes
            )
    finally:
        node.stop()


@contextlib.contextmanager
def _loading(plan: Plan, host: str, meeting: Meeting) -> Iterator[Callable[[Stage], _Result]]:
    if host == plan.hosts[0]:
        cluster.wait_until_ready(plan)
        cluster.preload(plan)
    polls = meeting.exchange(answer=lambda _: _poll_addresses(plan)).decode()
    options = replace(
        plan.options,
        target="external",
        server_name=plan.server_name,
        addresses=",".join(f"{server}:{FEDERATION_PORT}" for server in plan.servers),
        poll_addresses=polls,
        ca=plan.kit / "ca",
    )
    with options.prepare(plan.hosts.index(host)) as (fleet, _):
        yield lambda stage: _Result(host, tally=_offer(fleet, stage, options.drain))


def _poll_addresses(plan: Plan) -> bytes:
    urls = plan.options.poll_urls_in(cluster.status(plan))
    return ",".join(url.removeprefix("https://") for url in urls).encode()


def _offer(fleet: Fleet, stage: Stage, drain_seconds: float) -> Tally:
    fleet.offer(stage)
    time.sleep(max(0.0, stage.start + stage.seconds + drain_seconds - time.time()))
    return fleet.finish()


def _report(plan: Plan, stage: Stage, words: list[bytes]) -> Json:
    results = [msgspec.msgpack.decode(word, type=_Result) for word in words]
    results.sort(key=lambda result: plan.hosts.index(result.host))
    return report(stage, combine(result.tally for result in results if result.tally)) | {
        "machines": usage_report({each.host: each.usages for each in results if each.usages}),
        "compaction_exit_codes": [code for each in results for code in each.compactions],
        "started_at": stage.start,
        "status": cluster.status(plan),
    }
