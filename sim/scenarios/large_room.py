"""A room with a very long history of membership, built once and copied for each use."""

import contextlib
import itertools
import json
import random
import shutil
import time
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO
from urllib.parse import quote

import msgspec

from sim.clients import Client
from sim.matrix.events import MEMBER, Event, StateKey
from sim.matrix.signing import Json
from sim.remote.federation import Federation
from sim.remote.server import RemoteServer
from sim.scenarios import rig
from sim.scenarios.chronicle import Line
from sim.scenarios.rig import Outcome, Setting
from sim.servers.cairn import Cairn
from sim.servers.ports import free_port
from sim.target import Target

BUDGET = "50GB"
"""A twelfth of Kettleworth's, so buffers are sized as on one of its nodes."""
EVENTS_PER_USER = 10
CHANGES_PER_MESSAGE = 20
SMALL_ROOM_USERS, TURNS = 100, 5
MAX_MEMORY_BYTES = 300_000_000
_ID_BYTES = 44
_ENTRY_BYTES = _ID_BYTES + 1


@dataclass(frozen=True, slots=True)
class Size:
    events: int
    """Of membership. A message follows every twentieth."""
    since_fork: int
    """How many of them the absent server missed."""
    servers: int


SIZES = {"small": Size(6_000, 2_000, 8), "full": Size(2_000_000, 100_000, 100)}


class Seed(msgspec.Struct):
    """What was built. The last of `servers` is the one that went away."""

    server_name: str
    servers: list[str]
    access_token: str
    user_id: str
    line: Line
    fork: Line
    figures: Json


class Ledger:
    """The IDs of the room's remote events, oldest first, each the only parent of the next."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def __len__(self) -> int:
        return self._path.stat().st_size // _ENTRY_BYTES

    def stretch(self, start: int, stop: int) -> list[tuple[str, bool]]:
        """IDs, each with whether it is a state event's."""
        with self._path.open("rb") as file:
            file.seek(start * _ENTRY_BYTES)
            data = file.read((stop - start) * _ENTRY_BYTES)
        entries = (data[at : at + _ENTRY_BYTES] for at in range(0, len(data), _ENTRY_BYTES))
        return [(entry[:_ID_BYTES].decode(), bool(entry[_ID_BYTES])) for entry in entries]


@dataclass(frozen=True, slots=True)
class Copy:
    """A running server that holds the room, and the scripted servers of its members."""

    server: Cairn
    seed: Seed
    ledger: Ledger
    host: Client
    federation: Federation
    remotes: list[RemoteServer]

    async def state(self) -> dict[StateKey, str]:
        """Like `host.state`, for an answer that takes longer than a client waits."""
        path = f"/_matrix/client/v3/rooms/{quote(self.seed.line.room_id)}/state"
        http, bearer = Target.of(self.server).connect(), f"Bearer {self.host.access_token}"
        events = (await http.request("GET", path, b"", bearer, rig.PATIENCE_SECONDS)).ok()
        http.close()
        return {(event["type"], event["state_key"]): event["event_id"] for event in events}


def moderator_of(server_name: str) -> str:
    return f"@moderator:{server_name}"


async def run(setting: Setting, size: Size) -> Outcome:
    """What a large room costs its owner: memory, and CPU for an event as the room grows."""
    outcome = Outcome((await seed_of(setting, size)).figures)
    async with copy_of(setting, size) as copy:
        outcome.figures["after_a_restart"] = later = await _beside_a_small_room(copy, size)
        members = {user: event_id for user, (event_id, _) in copy.seed.line.members.items()}
        started, state = time.monotonic(), await copy.state()
        outcome.figures["whole_state_seconds"] = round(time.monotonic() - started, 1)
    differing = sum(state.get((MEMBER, user)) != it for user, it in members.items())
    outcome.require(not differing, f"{differing} memberships are not what was sent")
    costs = later["cpu_us_per_event"]
    outcome.limit("an event's cost against a small room", costs["large"] / costs["small"], 2)
    for name, figures in (("while building", outcome.figures), ("after a restart", later)):
        outcome.limit(f"memory {name}", figures["owner_memory_growth_bytes"], MAX_MEMORY_BYTES)
    return outcome


async def _beside_a_small_room(copy: Copy, size: Size) -> Json:
    """A hundredth more events in each, in turns, so that both meet the same load on the machine."""
    rng, moderator = random.Random(4), moderator_of(copy.seed.servers[0])
    link, owners = copy.federation.link(copy.remotes[0]), rig.shard_workers(copy.server)
    small = await rig.open_line(copy.host, [moderator])
    await rig.feed([link], [small.member(moderator, "join")])
    users = [user for user in copy.seed.line.members if user.startswith("@user")]
    streams = {
        "large": copy.seed.line.churn(rng, users, moderator),
        "small": small.churn(rng, users[:SMALL_ROOM_USERS], moderator),
    }
    count, seconds = max(100, size.events // 100 // TURNS), dict.fromkeys(streams, 0.0)
    with rig.sampling(lambda: rig.largest_memory(owners), 0.5) as memory:
        for name, events in list(streams.items()) * TURNS:
            before = rig.cpu_seconds(owners)
            await rig.feed([link], itertools.islice(events, count))
            seconds[name] += rig.cpu_seconds(owners) - before
    return {
        "cpu_us_per_event": {name: round(s / count / TURNS * 1e6) for name, s in seconds.items()},
        "owner_memory_growth_bytes": max(memory) - copy.seed.figures["owner_memory_at_start_bytes"],
    }


async def seed_of(setting: Setting, size: Size) -> Seed:
    """Build the room, unless an earlier run left it in this directory."""
    home = _home(setting, size)
    if not (home / "seed").exists():
        shutil.rmtree(home, ignore_errors=True)
        server = setting.cairn(home.name, budget=BUDGET)
        with server, (home / "ledger").open("wb") as ledger:
            seed = await _build(server, size, ledger)
        server.data.rename(home / "built")
        (home / "seed").write_bytes(msgspec.msgpack.encode(seed))
    return msgspec.msgpack.decode((home / "seed").read_bytes(), type=Seed)


@contextlib.asynccontextmanager
async def copy_of(setting: Setting, size: Size) -> AsyncIterator[Copy]:
    """Copies share a directory, so only one runs at a time. Names stay, and ports are new."""
    seed, home = await seed_of(setting, size), _home(setting, size)
    server = setting.cairn(home.name, budget=BUDGET)
    server.server_name, ports = seed.server_name, {name: free_port() for name in seed.servers}
    hosts = {name: f"127.0.0.1:{port}" for name, port in ports.items()}
    server.settings["federation.hosts"] = json.dumps(hosts)
    shutil.rmtree(server.data, ignore_errors=True)
    shutil.copytree(home / "built", server.data, ignore=shutil.ignore_patterns("run"))
    target = Target.of(server)
    with Federation(server.authority.issue(), target, verify_every=16) as federation:
        remotes = [await federation.add_server(name, port) for name, port in ports.items()]
        with server:
            host = Client(target)
            host.access_token, host.user_id = seed.access_token, seed.user_id
            host.patience_seconds = rig.PATIENCE_SECONDS
            yield Copy(server, seed, Ledger(home / "ledger"), host, federation, remotes)


def _home(setting: Setting, size: Size) -> Path:
    return setting.directory / f"room-{size.events}-{size.since_fork}-{setting.engine}"


async def _build(server: Cairn, size: Size, ledger: BinaryIO) -> Seed:
    target = Target.of(server)
    host = await Client(target).register("host")
    with Federation(server.authority.issue(), target) as federation:
        remotes = [await federation.add_server() for _ in range(size.servers)]
        links = [federation.link(remote) for remote in remotes[:2]]
        names = [remote.name for remote in remotes]
        line = await rig.open_line(host, [moderator_of(names[0]), moderator_of(names[-1])])
        forks: list[Line] = []
        events = _noted(_history(line, names, size, forks), ledger)
        tenth = (size.events + size.events // CHANGES_PER_MESSAGE) // 10
        owners, costs, started = rig.shard_workers(server), [], time.monotonic()
        with rig.sampling(lambda: rig.largest_memory(owners), 1.0) as memory:
            for part in range(1, 11):
                before = rig.cpu_seconds(owners)
                await rig.feed(links, itertools.islice(events, tenth if part < 10 else None))
                await host.wait_for_event(line.room_id, line.tip, rig.PATIENCE_SECONDS)
                costs.append(round((rig.cpu_seconds(owners) - before) / tenth * 1e6))
                rig.progress(f"{part}/10 built: {costs[-1]} us an event, {memory[-1] >> 20} MiB")
    figures = {
        "membership_events": size.events,
        "members": len(line.members),
        "seconds": round(time.monotonic() - started),
        "owner_cpu_us_per_event_by_tenth": costs,
        "owner_memory_growth_bytes": max(memory) - memory[0],
        "owner_memory_at_start_bytes": memory[0],
    }
    return Seed(server.server_name, names, host.access_token, host.user_id, line, forks[0], figures)


def _history(line: Line, servers: list[str], size: Size, forks: list[Line]) -> Iterator[Event]:
    """The fork is at a message, so that compaction takes the parent of the late queue."""
    rng, moderator = random.Random(1), moderator_of(servers[0])
    for server in servers:
        yield line.member(moderator_of(server), "join")
    count = size.events // EVENTS_PER_USER
    users = [f"@user{n}:{servers[n % (len(servers) - 1)]}" for n in range(count)]
    changes = line.churn(rng, users, moderator)
    for done in range(0, size.events, CHANGES_PER_MESSAGE):
        yield from itertools.islice(changes, CHANGES_PER_MESSAGE)
        yield line.say(rng, moderator_of(rng.choice(servers[:-1])))
        if not forks and done + CHANGES_PER_MESSAGE >= size.events - size.since_fork:
            forks.append(line.fork())


def _noted(events: Iterator[Event], ledger: BinaryIO) -> Iterator[Event]:
    for event in events:
        ledger.write(b"%b%c" % (event.id.encode(), event.state_key is not None))
        yield event
