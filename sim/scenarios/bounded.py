"""Bounded: many budgets of traffic stay inside one, and a server far over its budget shrinks."""

import asyncio
import base64
import random
import time
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from urllib.parse import quote

from sim.clients import Client
from sim.matrix.signing import Json
from sim.remote.federation import Federation
from sim.remote.link import MAX_PDUS, Link
from sim.scenarios import rig
from sim.scenarios.chronicle import Line
from sim.scenarios.notices import Notary
from sim.scenarios.rig import Outcome, Setting
from sim.servers.cairn import Cairn
from sim.target import Target
from sim.workloads import content
from sim.workloads.tally import Histogram

OVERSIZE = 6.7
"""Kettleworth's 4 TB against its 600 GB."""
LEAST_FILL = 0.7
"""Of the use at which compaction starts. Less would be history dropped for nothing."""
SETTLING_SECONDS = 10
_PASSWORD = "bounded member"


@dataclass(frozen=True, slots=True)
class Size:
    nodes: int
    budget_mb: int
    budgets: int
    """How many times the budget is sent, counted as JSON."""
    event_kb: int
    rooms: int
    shrinks: bool = True
    shards: int = 0
    """Or the default. Fewer make larger blobs, which take less CPU for each byte."""


SIZES = {"small": Size(1, 30, 3, 40, 6), "full": Size(12, 4800, 10, 60, 24, shards=12)}


class Talk:
    """Incompressible remote events in every room, with the local traffic that goes with them."""

    def __init__(self, target: Target, federation: Federation, size: Size) -> None:
        self.sent_bytes = 0
        self.counts = Counter[str]()
        self.own_sends = Histogram()
        self.host = Client(target)
        self.first_ids: dict[str, str] = {}
        self.lines: list[tuple[Link, Line]] = []
        self._target, self._federation, self._size = target, federation, size

    async def set_up(self) -> None:
        self.host.patience_seconds = rig.PATIENCE_SECONDS
        await self.host.register("host", _PASSWORD)
        for _ in range(self._size.rooms):
            link = self._federation.link(await self._federation.add_server())
            link.patience_seconds = rig.PATIENCE_SECONDS
            link.on_retry = lambda _: self.counts.update(["retries"])
            line = await rig.open_line(self.host)
            await rig.feed([link], [line.member(_speaker(link), "join")])
            self.lines.append((link, line))

    async def until(self, total_bytes: float) -> None:
        local = asyncio.create_task(self.locally())
        await asyncio.gather(*(self._remotely(*pair, total_bytes) for pair in self.lines))
        if local.done():
            local.result()
        local.cancel()

    async def locally(self) -> None:
        """Each round is a new device, which is sent a key and never fetches it."""
        host, rng = self.host, random.Random(1)
        while True:
            device = Client(self._target)
            device.patience_seconds = rig.PATIENCE_SECONDS
            await device.login(host.user_id, _PASSWORD)
            room_id, started = rng.choice(self.lines)[1].room_id, time.monotonic()
            event_id = await device.send(room_id, {"msgtype": "m.text", "body": "Hello"})
            self.own_sends.record(time.monotonic() - started)
            await device.call("POST", "rooms", room_id, "receipt", "m.read", event_id, body={})
            messages = {host.user_id: {device.device_id: _noise(rng, 600)}}
            await host.call("PUT", "sendToDevice", "m.key", event_id, body={"messages": messages})
            if rng.random() < 0.9:
                await device.call("POST", "logout", body={})
            device.close()
            self.counts["logins"] += 1
            await asyncio.sleep(0.2)

    async def _remotely(self, link: Link, line: Line, total_bytes: float) -> None:
        rng, speaker, host = random.Random(line.room_id + line.tip), _speaker(link), self.host
        event_bytes = self._size.event_kb * 1000
        count = max(1, min(MAX_PDUS, self._size.budget_mb * 2000 // len(self.lines) // event_bytes))
        while self.sent_bytes < total_bytes:
            events = [
                line.send(speaker, "m.room.encrypted", _noise(rng, event_bytes))
                for _ in range(count)
            ]
            self.sent_bytes += sum(len(event.raw) for event in events)
            self.first_ids.setdefault(line.room_id, events[0].id)
            edus = [content.receipt(line.room_id, speaker, line.tip)]
            if rng.random() < 0.1:
                edus.append(content.room_key(rng, 0, speaker, host.user_id, [host.device_id]))
            if errors := await link.send(events, edus):
                raise rig.ScenarioError(f"events were refused: {errors}")
            self.counts.update(events=count, edus=len(edus))


async def run(setting: Setting, size: Size) -> Outcome:
    """Many budgets of traffic stay inside one. Then one at 6.7 budgets shrinks as it serves."""
    outcome, budget = Outcome(), size.budget_mb * 1_000_000
    with setting.new_cairn("bounded", size.nodes, f"{budget}B", size.shards) as server:
        target = Target.of(server)
        with Federation(server.authority.issue(), target, verify_every=16) as federation:
            talk = Talk(target, federation, size)
            await talk.set_up()
            if size.budgets:
                outcome.figures["flood"] = await _flood(server, talk, budget, size.budgets, outcome)
                rig.progress(f"flood: {outcome.figures['flood']}, {outcome.wrong + outcome.missed}")
            if size.shrinks:
                outcome.figures["shrink"] = await _shrink(server, talk, budget, outcome)
                rig.progress(f"shrink: {outcome.figures['shrink']}")
            await _check_history(server, talk, outcome)
    return outcome


async def _flood(server: Cairn, talk: Talk, budget: int, budgets: int, outcome: Outcome) -> Json:
    started, times = time.monotonic(), []

    def measure() -> int:
        times.append(time.monotonic())
        return server.disk_bytes()

    with rig.sampling(measure, 1.0) as samples:
        for done in range(1, budgets + 1):
            await talk.until(done * budget)
            rig.progress(f"{done} budgets sent, {max(samples) / budget:.1%} at most, {talk.counts}")
        seconds = time.monotonic() - started
        kept = await _kept(server, outcome)
    over = sum(sample > budget for sample in samples)
    outcome.require(not over, f"{over} of {len(samples)} samples are over the budget")
    return kept | {
        "sent_bytes": talk.sent_bytes,
        "seconds": round(seconds),
        "samples": len(samples),
        "longest_seconds_between_samples": round(max(b - a for a, b in pairwise(times)), 1),
        "most_disk_bytes": max(samples),
        **talk.counts,
    }


async def _shrink(server: Cairn, talk: Talk, budget: int, outcome: Outcome) -> Json:
    await asyncio.to_thread(server.run, "budget", "set", f"{20 * budget}B")
    while await asyncio.to_thread(server.disk_bytes) < OVERSIZE * budget:
        await talk.until(talk.sent_bytes + budget / 5)
    start_bytes, talk.own_sends = server.disk_bytes(), Histogram()
    await asyncio.to_thread(server.run, "budget", "set", f"{budget}B")
    serving, started = asyncio.create_task(talk.locally()), time.monotonic()
    async with asyncio.timeout(rig.PATIENCE_SECONDS):
        while await asyncio.to_thread(server.disk_bytes) > budget:
            await asyncio.sleep(1)
    seconds = time.monotonic() - started
    kept = await _kept(server, outcome)
    outcome.require(not serving.done() and talk.own_sends.count(), "it did not serve meanwhile")
    serving.cancel()
    longest = round(talk.own_sends.quantile(1), 2)
    outcome.limit("the longest send while shrinking, in s", longest, 5)
    sends = {"sends": talk.own_sends.count(), "longest_send_seconds": longest}
    return {"from_bytes": start_bytes, "seconds": round(seconds), **sends, **kept}


async def _kept(server: Cairn, outcome: Outcome) -> Json:
    """Once the disk has stopped falling."""
    before, disk = float("inf"), await asyncio.to_thread(server.disk_bytes)
    while disk < 0.99 * before:
        await asyncio.sleep(SETTLING_SECONDS)
        before, disk = disk, await asyncio.to_thread(server.disk_bytes)
    report = await asyncio.to_thread(server.report, "budget", "show")
    logs = report["layers"]["logs"]
    fill = round((report["disk_bytes"] - logs) / (report["usable_bytes"] - logs), 2)
    if fill < LEAST_FILL:
        outcome.missed.append(f"only {fill:.0%} of the space for data is in use")
    outcome.require(report["refusing"] == "nothing", f"it refuses {report['refusing']} at rest")
    return {"disk_bytes": disk, "share_of_usable_space": fill, "layers": report["layers"]}


async def _check_history(server: Cairn, talk: Talk, outcome: Outcome) -> None:
    notary = await Notary.of(Target.of(server))
    for _, line in talk.lines:
        room_id, path = line.room_id, f"/rooms/{quote(line.room_id)}/event/"
        first = await talk.host.request("GET", path + quote(talk.first_ids[room_id]))
        last = await talk.host.request("GET", path + quote(line.tip))
        is_told = notary.is_answer(first.json(), room_id, talk.first_ids[room_id])
        outcome.require(is_told, f"the oldest event of {room_id} gives {first.status}")
        outcome.require(last.status == 200, f"the newest event of {room_id} gives {last.status}")
    verdict = await asyncio.to_thread(server.run, "verify", check=False)
    outcome.require(verdict.returncode == 0, f"cairn verify says {verdict.stdout[-500:]}")


def _speaker(link: Link) -> str:
    return f"@speaker:{link.signer.server_name}"


def _noise(rng: random.Random, size: int) -> Json:
    ciphertext = base64.b64encode(rng.randbytes(size // 4 * 3)).decode()
    return {"algorithm": "m.megolm.v1.aes-sha2", "ciphertext": ciphertext}
