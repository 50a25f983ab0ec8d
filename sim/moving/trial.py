"""One move under a workload: its stages, and what must hold afterwards."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from pathlib import Path

from sim.clients import Client
from sim.matrix.events import MEMBER
from sim.matrix.signing import Json
from sim.moving import census
from sim.moving.admin import Caller, report
from sim.moving.large_room import LargeRoom
from sim.moving.onlookers import Onlookers
from sim.remote.link import Link
from sim.scenarios.rig import progress
from sim.target import Target
from sim.workloads.bench import Bench

_LEAD_SECONDS = 2.0
_UNDER_WAY_MS = 1000
"""An event may be this much older than a census, and still not be in it."""
_KEPT = ("readable_per_second", "correct", "complete", "wrong", "undelivered", "trouble")
_EXAMPLES = 10


@dataclass(frozen=True, slots=True)
class Plan:
    target: Target
    old: Path
    new: Path
    rate: float
    warmup: float
    seconds: float
    keep_newest: int
    copy_rate: str


class Trial:
    def __init__(self, plan: Plan, bench: Bench, large: tuple[Link, LargeRoom] | None) -> None:
        self._plan = plan
        self._bench = bench
        self._large = large
        self._large_room_id = large[1].line.room_id if large else ""
        """Its state takes minutes to read, and is known from what was sent."""
        self._onlookers = Onlookers()
        self._census = census.Census()
        self._stages: list[Json] = []
        self._commands: Json = {}

    async def run(self) -> Json:
        plan, onlookers = self._plan, self._onlookers
        admin = await Caller.new_admin(plan.target, plan.old)
        async with asyncio.TaskGroup() as beside:
            await self._start_onlookers(beside, admin)
            await self._stage("warm-up", plan.warmup)
            await self._stage("before")
            start = ("move", "start", "--to", str(plan.new), "--rate", plan.copy_rate)
            await self._during("copy", lambda: report(plan.old, *start))
            await self._stage("following")
            since_ms = census.now_ms() - _UNDER_WAY_MS
            before = await self._census.take(admin, self._large_room_id)
            await self._during("cutover", lambda: report(plan.old, "move", "cutover"))
            await self._stage("after")
            onlookers.is_running = False
        progress(f"Fullest: {onlookers.fullest}. Trouble: {onlookers.trouble[:_EXAMPLES]}")
        nodes = (await report(plan.new, "status"))["nodes"]
        moved = replace(plan.target, urls=tuple(node["federation_url"] for node in nodes))
        wrong = await self._audit(Caller(moved, admin.token), before, since_ms)
        return {
            "passed": not (wrong or onlookers.trouble)
            and max(onlookers.fullest.values()) <= 1
            and all(s["correct"] and s["complete"] and not s["trouble"] for s in self._stages),
            "wrong": wrong[:_EXAMPLES],
            "trouble": onlookers.trouble[:_EXAMPLES],
            "compared": _count(before),
            "fullest_share_of_budget": onlookers.fullest,
            **self._commands,
            "stages": self._stages,
        }

    async def _start_onlookers(self, beside: asyncio.TaskGroup, admin: Caller) -> None:
        plan, onlookers, rooms = self._plan, self._onlookers, await admin.rooms()
        member = await Client(plan.target).register(f"speaker{time.time_ns()}")
        beside.create_task(onlookers.speak(member))
        beside.create_task(onlookers.watch_disk("old", plan.old))
        beside.create_task(onlookers.watch_disk("new", plan.new))
        if self._large:
            rooms.remove(room_id := self._large[1].line.room_id)
            beside.create_task(onlookers.feed(*self._large))
            beside.create_task(onlookers.compact(admin, [room_id], plan.keep_newest))
        beside.create_task(onlookers.compact(admin, rooms, plan.keep_newest))

    async def _stage(self, name: str, seconds: float | None = None) -> None:
        plan, onlookers = self._plan, self._onlookers
        began, compacted = time.monotonic(), onlookers.compacted.copy()
        result = await asyncio.to_thread(self._bench.run, plan.rate, seconds or plan.seconds)
        stage = {"name": name} | {key: result[key] for key in (*_KEPT, "latency_ms", "generator")}
        stage["beside_it"] = onlookers.waits_between(began, time.monotonic())
        stage["compacted"] = dict(onlookers.compacted - compacted)
        self._stages.append(stage)
        progress(json.dumps(stage))

    async def _during(self, name: str, command: Callable[[], Awaitable[Json]]) -> None:
        """Run a command a little way into a stage, and add stages until it has ended."""

        async def timed() -> None:
            await asyncio.sleep(_LEAD_SECONDS)
            began = time.monotonic()
            output = await command()
            self._commands[name] = {"seconds": round(time.monotonic() - began, 1), **output}
            progress(json.dumps({name: self._commands[name]}))

        running = asyncio.create_task(timed())
        while not running.done():
            await self._stage(name)
        await running

    async def _audit(
        self, admin: Caller, before: dict[str, census.Entry], since_ms: int
    ) -> list[str]:
        after = await self._census.take(admin, self._large_room_id)
        wrong = list(census.differences(before, after, since_ms))
        progress(f"{len(wrong)} differences in {_count(before)}: {wrong[:_EXAMPLES]}")
        if self._large:
            line = self._large[1].line
            state = await self._census.final_state(admin, line.room_id)
            wrong += [
                f"the membership of {user} is not the one that was sent"
                for user, (event_id, _) in line.members.items()
                if state.get((MEMBER, user)) != event_id
            ]
            progress(f"{len(wrong)} differences with the large room's {len(line.members)} members")
        return wrong + await _verify(admin, list(after))


async def _verify(admin: Caller, rooms: list[str]) -> list[str]:
    """What `cairn verify` finds in these rooms."""
    problems = []
    for room_id in rooms:
        problems += (await admin.on_room(room_id, "verify"))["verification"]["problems"]
    progress("Every room is verified")
    return problems


def _count(entries: dict[str, census.Entry]) -> Json:
    return {
        "rooms": len(entries),
        "state_events": sum(len(entry.state) for entry in entries.values()),
        "checkpoints": sum(len(entry.checkpoints) for entry in entries.values()),
    }
