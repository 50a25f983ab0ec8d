"""What an event costs on disk, on all nodes together, measured from outside."""

import asyncio
import itertools
import random
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from sim.clients import Client
from sim.matrix.events import Event
from sim.remote.federation import Federation
from sim.scenarios import rig
from sim.scenarios.chronicle import Line
from sim.scenarios.large_room import EVENTS_PER_USER, moderator_of
from sim.scenarios.rig import Outcome, Setting
from sim.servers.cairn import Cairn
from sim.servers.processes import allocated_bytes
from sim.target import Target

LIMITS = {"membership": 600, "plain": 350, "encrypted": 900, "compacted": 40}
PARTS = ("vault", "engines")
"""The log and the process logs have fixed allowances, and do not grow with history."""
SERVERS = 50
SPEAKERS = 100
LONGEST_PAUSE_MS = 20_000
QUIET_SECONDS = 12


@dataclass(frozen=True, slots=True)
class Size:
    nodes: int
    events: int
    """Of each kind."""
    rooms: int
    id_limit: int
    """For a compacted message's ID and sender, which take only space that nothing else needs."""


SIZES = {"small": Size(1, 8_000, 1, 45), "full": Size(12, 200_000, 4, 70)}


async def run(setting: Setting, size: Size) -> Outcome:
    """Bytes on all disks for a membership event, a plain, an encrypted and a compacted message."""
    outcome = Outcome()
    with setting.new_cairn("density", size.nodes, f"{50 * size.nodes}GB") as server:
        target = Target.of(server)
        host = await Client(target).register("host")
        with Federation(server.authority.issue(), target, verify_every=16) as federation:
            remotes = [await federation.add_server() for _ in range(SERVERS)]
            names = [remote.name for remote in remotes]
            links = [federation.link(remote) for remote in remotes[: size.rooms]]
            moderator, each = moderator_of(names[0]), size.events // size.rooms
            lines = [await rig.open_line(host, [moderator]) for _ in links]
            for line in lines:
                # Time passes between events, and none may be newer than its signer's key.
                line.clock_ms -= 3 * each * LONGEST_PAUSE_MS
            users = [f"@user{n}:{names[n % SERVERS]}" for n in range(each // EVENTS_PER_USER)]
            speakers = [f"@speaker{n}:{names[n % SERVERS]}" for n in range(SPEAKERS)]
            rng = random.Random(1)

            def talk(line: Line, encrypted: bool) -> Iterator[Event]:
                while True:
                    line.clock_ms += rng.randrange(LONGEST_PAUSE_MS)
                    yield line.say(rng, rng.choice(speakers), encrypted)

            def churn(line: Line) -> Iterator[Event]:
                for event in line.churn(rng, users, moderator):
                    line.clock_ms += rng.randrange(LONGEST_PAUSE_MS)
                    yield event

            async def after(make: Callable[[Line], Iterator[Event]], count: int) -> Counter[str]:
                pairs = zip(links, lines, strict=True)
                await asyncio.gather(
                    *(rig.feed([link], itertools.islice(make(line), count)) for link, line in pairs)
                )
                return await at_rest(server, "--older-than", "1d")

            founders = [moderator, *speakers]
            empty = await after(lambda line: (line.member(u, "join") for u in founders), each)
            members = await after(churn, each)
            plain = await after(lambda line: talk(line, False), each)
            encrypted = await after(lambda line: talk(line, True), each)
            compacted = await at_rest(server, "--keep-newest", "1")
            outcome.figures["layers"] = layers = server.report("budget", "show")["layers"]
    compacted["vault"] -= (ids := layers.get("compacted IDs", 0))
    outcome.figures["bytes_per_id"] = per_id = round(ids / size.events / 2)
    outcome.limit("bytes for each compacted ID", per_id, size.id_limit)
    steps = {
        "membership": (empty, members, 1),
        "plain": (members, plain, 1),
        "encrypted": (plain, encrypted, 1),
        "compacted": (members, compacted, 2),
    }
    outcome.figures["empty_bytes"] = dict(empty)
    for kind, (before, then, kinds) in steps.items():
        cost = {part: round((then[part] - before[part]) / size.events / kinds, 1) for part in PARTS}
        outcome.figures[kind] = cost = {"bytes_per_event": round(sum(cost.values())), **cost}
        outcome.limit(f"bytes for each {kind} event", cost["bytes_per_event"], LIMITS[kind])
    return outcome


async def at_rest(server: Cairn, *limit: str) -> Counter[str]:
    """`cairn compact` also seals what is hot. Old snapshots and engine files go a little later."""
    await asyncio.to_thread(server.run, "compact", *limit)
    nodes, readings = server.nodes(), list[Counter[str]]()
    while len(readings) <= QUIET_SECONDS or _is_falling(readings[-QUIET_SECONDS:]):
        sizes = {part: sum(allocated_bytes(n.directory / part) for n in nodes) for part in PARTS}
        readings.append(Counter(sizes))
        await asyncio.sleep(1)
    rig.progress(f"At rest: {dict(readings[-1])}")
    return readings[-1]


def _is_falling(readings: list[Counter[str]]) -> bool:
    return readings[-1].total() < 0.99 * max(reading.total() for reading in readings)
