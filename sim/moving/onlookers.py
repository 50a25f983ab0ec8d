"""What goes on beside the workload, with no break between its stages."""

import asyncio
import itertools
import random
import time
from collections import Counter
from pathlib import Path

from sim.clients import Client
from sim.matrix.signing import Json
from sim.moving.admin import CAIRN_ADMIN, Caller, report
from sim.moving.census import now_ms
from sim.moving.large_room import LargeRoom
from sim.remote.link import MAX_PDUS, Link
from sim.scenarios.traffic import quantiles
from sim.workloads.tally import Histogram

LARGE_ROOM_RATE, MEMBER_RATE = 100, 20
"""Events a second, on top of the workload's."""
LIVE_USERS = 200
DISK_INTERVAL_SECONDS = 4.0
COMPACTION_REST_SECONDS = 1.0


class Onlookers:
    def __init__(self) -> None:
        self.trouble: list[str] = []
        self.compacted: Counter[str] = Counter()
        self.fullest: dict[str, float] = {}
        """The largest share of its budget that each cluster was seen to use."""
        self.is_running = True
        self._waits: dict[str, list[tuple[float, float]]] = {}

    def waits_between(self, start: float, end: float) -> Json:
        """Of the sends that fell due then, on the monotonic clock."""
        found = {name: Histogram() for name in self._waits}
        for name, waits in self._waits.items():
            for due, seconds in waits:
                if start <= due < end:
                    found[name].record(seconds)
        return {name: quantiles(histogram) for name, histogram in found.items()}

    async def speak(self, client: Client) -> None:
        """A member sends on time, whatever is still unanswered."""
        room_id, waits = await client.create_room(), self._waits.setdefault("member", [])
        client.on_retry = self.trouble.append

        async def send(due: float) -> None:
            await client.send(room_id, {"msgtype": "m.text", "body": str(due)})
            waits.append((due, time.monotonic() - due))

        async with asyncio.TaskGroup() as sends:
            due = time.monotonic()
            while self.is_running:
                await asyncio.sleep((due := due + 1 / MEMBER_RATE) - time.monotonic())
                sends.create_task(send(due))

    async def feed(self, link: Link, room: LargeRoom) -> None:
        """Like a real server, it has one transaction under way. What is due goes in the next."""
        users = [f"@live{number}:{room.servers[0]}" for number in range(LIVE_USERS)]
        events, link.on_retry = room.traffic(random.Random(2), users, 1), self.trouble.append
        due, waits = time.monotonic(), self._waits.setdefault("large_room", [])
        while self.is_running:
            await asyncio.sleep(due - time.monotonic())
            count = max(1, min(MAX_PDUS, 1 + int((time.monotonic() - due) * LARGE_ROOM_RATE)))
            room.line.clock_ms = max(room.line.clock_ms, now_ms())
            self.trouble += (await link.send(list(itertools.islice(events, count)))).values()
            for _ in range(count):
                waits.append((due, time.monotonic() - due))
                due += 1 / LARGE_ROOM_RATE

    async def compact(self, admin: Caller, rooms: list[str], keep_newest: int) -> None:
        """One room after another, round and round."""
        while self.is_running:
            for room_id in itertools.takewhile(lambda _: self.is_running, rooms):
                cut = await admin.on_room(room_id, "compact", {"keep_newest": keep_newest})
                self.compacted.update(cuts=bool(cut["events"]), events=cut["events"])
            await asyncio.sleep(COMPACTION_REST_SECONDS)
        await admin.call("POST", f"{CAIRN_ADMIN}/reclaim")

    async def watch_disk(self, name: str, directory: Path) -> None:
        while self.is_running:
            status = await report(directory, "status")
            share = round(status["disk_bytes"] / status["budget_bytes"], 3)
            self.fullest[name] = max(self.fullest.get(name, 0.0), share)
            await asyncio.sleep(DISK_INTERVAL_SECONDS)
