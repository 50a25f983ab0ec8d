"""Stampede: many servers ask for a room's history at once, while it is compacted under load."""

import asyncio
import functools
import os
import random
import time
from dataclasses import dataclass, field

import msgspec

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.remote.federation import Federation
from sim.remote.link import Link
from sim.remote.scatter import scatter
from sim.remote.server import RemoteServer
from sim.scenarios import large_room, rig, traffic
from sim.scenarios.chronicle import VERSION
from sim.scenarios.large_room import Copy, Ledger, copy_of
from sim.scenarios.notices import KEY, Notary
from sim.scenarios.rig import Outcome, Setting
from sim.servers.ports import free_port
from sim.target import Target
from sim.wire.client import Response
from sim.workloads.tally import Histogram

MAX_P99_MS = 250
MAX_WAIT_SECONDS = 20
HISTORY_EVENTS, MISSING_EVENTS = 100, 20
"""What Synapse asks for, or gives, at a time."""
KEPT_SHARE = 0.025
LONG_WAIT_SECONDS = 30
"""No sooner does the server close a connection, or refuse a read of history."""


@dataclass(frozen=True, slots=True)
class Size:
    room: large_room.Size
    askers: int
    per_process: int
    rate: float
    calm_seconds: float
    onlookers: int = 0
    """More servers in the room, which listen and ask nothing."""
    patience_seconds: float = 0
    """For which an asker tries again after a long wait. Any other failure is a wrong answer."""


SIZES = {
    "small": Size(large_room.SIZES["small"], 24, 12, 100, 1),
    "full": Size(large_room.SIZES["full"], 800, 100, 2000, 15),
}


@dataclass(frozen=True, slots=True)
class _Plan:
    room_id: str
    ledger: Ledger
    safe_from: int
    """No event from this place in the ledger on may be compacted."""
    notary: Notary
    signals: rig.Signals
    last_asker: str
    """Servers whose names sort after this one only listen."""
    patience_seconds: float


@dataclass(slots=True)
class _Asked:
    waits: Histogram = field(default_factory=Histogram)
    events: int = 0
    notices: int = 0
    retries: int = 0
    wrong: list[str] = field(default_factory=list)
    finished: list[float] = field(default_factory=list)
    """When it had its last answer in each wave, on the monotonic clock."""


async def run(setting: Setting, size: Size) -> Outcome:
    """Many servers read history on both sides of a cut, while it is made and events pour in."""
    outcome = Outcome()
    async with copy_of(setting, size.room) as copy:
        target, total = Target.of(copy.server), len(copy.ledger)
        names, kept = await _admit(copy, size.askers + size.onlookers), int(total * KEPT_SHARE)
        signals, notary = rig.Signals(copy.server.directory / "signals"), await Notary.of(target)
        safe_from, last_asker = total - kept // 2, sorted(names)[size.askers - 1]
        plan = _Plan(
            copy.seed.line.room_id,
            copy.ledger,
            safe_from,
            notary,
            signals,
            last_asker,
            size.patience_seconds,
        )
        script, identity = functools.partial(_ask, plan), copy.server.authority.issue()
        asking = asyncio.create_task(
            asyncio.to_thread(
                scatter,
                script,
                names,
                identity,
                target,
                per_process=size.per_process,
                preload=[__name__],
            )
        )
        await asyncio.wait(
            [asking, asyncio.create_task(signals.wait("ready"))], return_when="FIRST_COMPLETED"
        )
        async with traffic.flowing(copy, size.rate) as live:
            calm = time.monotonic()
            await asyncio.sleep(size.calm_seconds)
            started = time.monotonic()
            signals.give("compacting")
            await rig.compact(
                copy.server, plan.room_id, kept + len(names) + _live_events(size, calm)
            )
            compacted = time.monotonic()
            signals.give("compacted")
            asked = await asking
    # Ending thousands of processes stalls the machine, and is no part of the stampede.
    ended = max(at for each in asked for at in each.finished)
    waits = Histogram()
    for each in asked:
        waits.add(each.waits)
    wrong = [complaint for each in asked for complaint in each.wrong]
    figures: Json = {
        "compaction_seconds": round(compacted - started, 1),
        "stampede_seconds": round(ended - started, 1),
        "requests": traffic.quantiles(waits),
        "retries": sum(each.retries for each in asked),
        "events_served": sum(each.events for each in asked),
        "compacted_answers": sum(each.notices for each in asked),
        "calm": live.between(calm, started),
        "during": live.between(started, ended),
        "worst_seconds": live.worst_seconds(started),
        "waves": [
            {"seconds": round(max(ends) - start, 1), **live.between(start, max(ends))["all"]}
            for start, *ends in zip(
                (started, compacted),
                *(each.finished for each in asked if each.finished),
                strict=True,
            )
        ],
    }
    outcome.figures = figures
    outcome.require(not wrong, f"{len(wrong)} wrong answers, such as {wrong[:3]}")
    outcome.require(not live.trouble, f"ingest met {live.trouble[:3]}")
    outcome.require(figures["compacted_answers"], "nothing was compacted")
    p99 = figures["during"]["all"]["p99_ms"]
    outcome.limit("ingest p99", p99, MAX_P99_MS)
    outcome.limit("ingest p99 against twice the calm", p99, 2 * figures["calm"]["all"]["p99_ms"])
    outcome.limit("the longest wait for a whole answer", waits.quantile(1), MAX_WAIT_SECONDS)
    return outcome


def _live_events(size: Size, since: float) -> int:
    """At most this many will have entered the room by the time that the cut is chosen."""
    return int((time.monotonic() - since + 5) * size.rate * traffic.LARGE_ROOM_SHARE)


async def _admit(copy: Copy, count: int) -> list[str]:
    """Give each asker a member in the room. Live events go on from the last of the joins."""
    names = [f"127.0.0.1:{free_port()}" for _ in range(count)]
    line = copy.seed.line = msgspec.structs.replace(copy.seed.line, members={})
    with Federation(copy.server.authority.issue(), Target.of(copy.server)) as federation:
        servers = [await federation.add_server(name) for name in names]
        joins = [line.member(server.user("reader"), "join") for server in servers]
        await rig.feed([federation.link(servers[0])], joins)
        await copy.host.wait_for_event(line.room_id, line.tip, rig.PATIENCE_SECONDS)
    return names


async def _ask(plan: _Plan, federation: Federation, server: RemoteServer) -> _Asked:
    """All ask as the compaction starts, and all again the moment that it ends."""
    if server.name > plan.last_asker:
        return _Asked()
    asked, link, rng = _Asked(), federation.link(server), random.Random(server.name)
    heard_at = time.monotonic()

    def judge_retry(reason: str) -> None:
        nonlocal heard_at
        is_late = time.monotonic() - heard_at >= LONG_WAIT_SECONDS and " gave 5" not in reason
        if not (is_late or reason.startswith("TimeoutError")):
            asked.wrong.append(f"had to try again: {reason}")
        asked.retries, heard_at = asked.retries + 1, time.monotonic()

    link.patience_seconds, link.on_retry = plan.patience_seconds, judge_retry
    # Else the askers keep the process that offers and times the ingest from running.
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    plan.signals.give("ready")
    for signal in ("compacting", "compacted"):
        await plan.signals.wait(signal)
        sides = [(HISTORY_EVENTS, plan.safe_from), (plan.safe_from, len(plan.ledger))]
        reads = [_backfill, _backfill, _missing_events, _event]
        for read, side in zip(reads, [*sides, rng.choice(sides), rng.choice(sides)], strict=True):
            start = rng.randrange(*side)
            stretch = plan.ledger.stretch(start - HISTORY_EVENTS, start + 1)[::-1]
            began = time.monotonic()
            try:
                response, pdus, due = await read(link, plan.room_id, stretch)
            except (OSError, ValueError) as error:
                asked.wrong.append(f"{read.__name__} failed: {error!r}")
                continue
            asked.waits.record((heard_at := time.monotonic()) - began)
            newest = start - (read is _missing_events)
            if complaint := _judge(plan, asked, response, pdus, due, newest):
                asked.wrong.append(f"{response.request[:150]}: {complaint}")
        asked.finished.append(time.monotonic())
    return asked


_Stretch = list[tuple[str, bool]]
_Read = tuple[Response, list[Json], _Stretch]
"""The reply, its events, and those that a server with all history would give; newest first."""


async def _backfill(link: Link, room_id: str, stretch: _Stretch) -> _Read:
    response = await link.read("backfill", room_id, v=stretch[0][0], limit=HISTORY_EVENTS)
    return response, response.json().get("pdus", []), stretch[:HISTORY_EVENTS]


async def _missing_events(link: Link, room_id: str, stretch: _Stretch) -> _Read:
    response = await link.get_missing_events(room_id, [], [stretch[0][0]], MISSING_EVENTS)
    return response, response.json().get("events", [])[::-1], stretch[1 : MISSING_EVENTS + 1]


async def _event(link: Link, _: str, stretch: _Stretch) -> _Read:
    response = await link.read("event", stretch[0][0])
    return response, response.json().get("pdus", []), stretch[:1]


def _judge(
    plan: _Plan, asked: _Asked, response: Response, pdus: list[Json], due: _Stretch, newest: int
) -> str | None:
    asked.events += len(pdus)
    asked.notices += KEY in (reply := response.json())
    if response.status not in (200, 404):
        return f"shed with {response.status}"
    given = [Event.parse(pdu, VERSION).id for pdu in pdus]
    if given != [event_id for event_id, _ in due[: len(given)]]:
        return "not the right events"
    if len(given) == len(due):
        return None
    if newest - len(given) > plan.safe_from:
        return "history after the cut is missing"
    return None if plan.notary.is_answer(reply, plan.room_id) else "short, with no signed answer"
