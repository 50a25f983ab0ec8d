"""Four days late: a long queue whose parent is compacted, from a server that hides old state."""

import asyncio
import random
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from urllib.parse import quote

from sim.matrix.events import MEMBER, POWER_LEVELS, Event, StateKey
from sim.matrix.signing import Json
from sim.remote.room import Room
from sim.scenarios import large_room, rig, traffic
from sim.scenarios.chronicle import VERSION
from sim.scenarios.large_room import Copy, Seed, copy_of, moderator_of
from sim.scenarios.notices import Notary
from sim.scenarios.rig import Outcome, Setting
from sim.target import Target
from sim.workloads.tally import Histogram

MAX_DRAIN_SECONDS = 60
MAX_P99_MS = 250
MEMBERSHIP_SHARE, CONTESTED_SHARE = 0.1, 0.002
KEPT_NEWEST = 100
SAMPLED_EVENTS = 200
STATE_ENDPOINTS = ("state", "state_ids")

State = dict[StateKey, str]


@dataclass(frozen=True, slots=True)
class Size:
    room: large_room.Size
    queued: int
    power_changes: int
    """Among them. In room version 12, one puts every changed member's whole past in conflict."""
    rate: float
    """Of other traffic."""
    calm_seconds: float


SIZES = {
    "small": Size(large_room.SIZES["small"], 2_000, 5, 100, 1),
    "full": Size(large_room.SIZES["full"], 50_000, 0, 500, 15),
}


class _StockRoom(Room):
    """Gives no more at a time than Synapse: 20 missing events, or 100 of history."""

    def walk_back(self, start: Iterable[str], stop: Iterable[str], limit: int) -> list[Event]:
        stop = list(stop)
        return super().walk_back(start, stop, min(limit, 20 if stop else 100))


class Queue:
    """What the absent server made meanwhile, and the state that must follow where no fork vies."""

    def __init__(self, seed: Seed, count: int, power_changes: int) -> None:
        self._seed, self._line = seed, seed.fork.fork()
        self._contested: set[str] = set()
        self.events = list(self._make(count, power_changes))

    def certain_state(self) -> State:
        ours, theirs = self._line.members, self._seed.line.members
        members = {user: ours[user] for user in ours.keys() - theirs.keys()} | theirs
        state = {(MEMBER, u): it for u, (it, _) in members.items() if u not in self._contested}
        return state | {POWER_LEVELS: self._line.power_levels}

    def _make(self, count: int, power_changes: int) -> Iterator[Event]:
        line, rng, server = self._line, random.Random(2), self._seed.servers[-1]
        moderator = moderator_of(server)
        changes = line.churn(rng, [f"@late{n}:{server}" for n in range(count // 25)], moderator)
        rivals = [
            user
            for user, held in line.members.items()
            if held != self._seed.line.members[user] and held[1] == "join"
        ]
        levels = {moderator: 100, moderator_of(self._seed.servers[0]): 100}
        promotions = {count * (2 * n + 1) // (2 * power_changes) for n in range(power_changes)}
        for number in range(1, count + 1):
            if (roll := rng.random()) < CONTESTED_SHARE and number < count:
                self._contested.add(user := rng.choice(rivals))
                yield line.member(user, "ban", moderator)
            elif number in promotions:
                levels[f"@helper{number}:{server}"] = 10
                yield line.set_power(moderator, {"users": dict(levels)})
            elif roll < MEMBERSHIP_SHARE and number < count:
                yield next(changes)
            else:
                yield line.say(rng, moderator)


async def run(setting: Setting, size: Size) -> Outcome:
    """A queue of events whose parent is compacted: replayed in full, and pulled from its tip."""
    outcome = Outcome()
    queue = Queue(await large_room.seed_of(setting, size.room), size.queued, size.power_changes)
    async with copy_of(setting, size.room) as copy:
        started = time.monotonic()
        await _deliver(copy, queue, is_replayed=True)
        outcome.figures["twin_drain_seconds"] = round(time.monotonic() - started, 1)
        twin = await _state(copy)
    rig.progress(f"The twin, which never compacts and has no other traffic: {outcome.figures}")
    differing = sum(twin.get(key) != it for key, it in queue.certain_state().items())
    outcome.require(not differing, f"{differing} uncontested keys of the twin are wrong")
    for mode in ("replayed", "pulled"):
        async with copy_of(setting, size.room) as copy:
            figures = await _trial(copy, size, queue, mode, outcome)
            outcome.require(await _state(copy) == twin, f"{mode}: the state is not the twin's")
        outcome.figures[mode] = figures
        rig.progress(f"{mode}: {figures}")
        outcome.limit(f"{mode}: the drain in s", figures["drain_seconds"], MAX_DRAIN_SECONDS)
        growth = figures["owner_memory_growth_bytes"]
        outcome.limit(f"{mode}: the owner's added memory", growth, large_room.MAX_MEMORY_BYTES)
        for rooms in ("other_rooms", "large_room"):
            outcome.limit(f"{mode}: p99 in {rooms}", figures["during"][rooms]["p99_ms"], MAX_P99_MS)
    return outcome


async def _trial(copy: Copy, size: Size, queue: Queue, mode: str, outcome: Outcome) -> Json:
    room_id, owners = copy.seed.line.room_id, rig.shard_workers(copy.server)
    started = time.monotonic()
    await rig.compact(copy.server, room_id, KEPT_NEWEST)
    figures: Json = {"compaction_seconds": round(time.monotonic() - started, 1)}
    parent, notary = copy.seed.fork.tip, await Notary.of(Target.of(copy.server))
    reply = await copy.host.request("GET", f"/rooms/{quote(room_id)}/event/{quote(parent)}")
    outcome.require(notary.is_answer(reply.json(), room_id, parent), "the parent is not compacted")
    async with traffic.flowing(copy, size.rate) as live:
        calm = time.monotonic()
        await asyncio.sleep(size.calm_seconds)
        started, cpu, own_sends = time.monotonic(), rig.cpu_seconds(owners), Histogram()
        speaking = asyncio.create_task(_speak(copy, own_sends))
        with rig.sampling(lambda: rig.largest_memory(owners), 0.5) as memory:
            await _deliver(copy, queue, is_replayed=mode == "replayed")
        ended, cpu = time.monotonic(), rig.cpu_seconds(owners) - cpu
        speaking.cancel()
    outcome.require(not live.trouble, f"{mode}: other traffic met {live.trouble[:3]}")
    asked = sum(copy.federation.commons.requests[each] for each in STATE_ENDPOINTS)
    outcome.require(not asked, f"{mode}: old state was asked for {asked} times")
    messages = [event for event in queue.events if event.state_key is None]
    for event in random.Random(3).sample(messages, SAMPLED_EVENTS):
        shown = await copy.host.request("GET", f"/rooms/{quote(room_id)}/event/{quote(event.id)}")
        outcome.require(shown.status == 200, f"{mode}: {event.id} is not readable")
    return figures | {
        "drain_seconds": round(ended - started, 1),
        "owner_cpu_seconds": round(cpu, 1),
        "owner_memory_bytes": {"before": memory[0], "most": max(memory)},
        "owner_memory_growth_bytes": max(memory) - copy.seed.figures["owner_memory_at_start_bytes"],
        "calm": live.between(calm, started),
        "during": live.between(started, ended) | {"own_sends": traffic.quantiles(own_sends)},
    }


async def _deliver(copy: Copy, queue: Queue, is_replayed: bool) -> None:
    room = _StockRoom(copy.seed.line.room_id, VERSION)
    copy.federation.commons.rooms[room.id] = room
    for event in queue.events:
        room.hold(event)
    for remote in copy.remotes:
        remote.refused.update(STATE_ENDPOINTS)
    link = copy.federation.link(copy.remotes[-1])
    await rig.feed([link], queue.events if is_replayed else queue.events[-1:])
    await copy.host.wait_for_event(room.id, queue.events[-1].id, rig.PATIENCE_SECONDS)


async def _speak(copy: Copy, waits: Histogram) -> None:
    """Each of our own events merges the forks, which the queue's next event then parts again."""
    while True:
        await asyncio.sleep(1)
        started = time.monotonic()
        await copy.host.send(copy.seed.line.room_id, {"msgtype": "m.text", "body": "Still here"})
        waits.record(time.monotonic() - started)


async def _state(copy: Copy) -> State:
    state = await copy.state()
    return {key: it for key, it in state.items() if not key[1].startswith(traffic.USER_PREFIX)}
