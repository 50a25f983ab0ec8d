"""One room on an otherwise idle server, and one request at a time, through the Matrix APIs."""

import asyncio
import contextlib
import itertools
import json
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from urllib.parse import quote

from sim.clients import Client
from sim.comparison.storage import stored_bytes
from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Json
from sim.remote.federation import Federation
from sim.remote.link import Link
from sim.scenarios import rig
from sim.scenarios.chronicle import VERSION, Line
from sim.scenarios.rig import Outcome, ScenarioError
from sim.servers.cairn import Cairn
from sim.servers.homeserver import Homeserver
from sim.target import Target
from sim.workloads.content import message

SERVERS = 10
PAGE_EVENTS = 50
ENCRYPTED_SHARE, LATE_MEMBERSHIP_SHARE = 0.5, 0.1
REST_SECONDS = 0.1
"""Between requests, so that none is timed behind what the last one left to do."""
POLL_SECONDS = 0.02
LAZY = json.dumps({"room": {"state": {"lazy_load_members": True}}})


@dataclass(frozen=True, slots=True)
class Size:
    members: int
    messages: int
    late: int
    samples: int


class Trial:
    def __init__(self, server: Homeserver, size: Size, seed: int) -> None:
        self._server, self._size = server, size
        self._rng = random.Random(seed)
        self._target = Target.of(server)
        self._host = Client(self._target)
        self._federation = Federation(server.authority.issue(), self._target)
        self._outcome = Outcome()
        self._waits_ms: dict[str, list[float]] = defaultdict(list)

    async def run(self) -> Outcome:
        with self._federation as federation:
            remotes = [await federation.add_server() for _ in range(SERVERS)]
            links = [federation.link(remote) for remote in remotes]
            line = await rig.open_line(await self._host.register("host"))
            self._room = federation.room(line.room_id, VERSION)
            users = [remotes[n % SERVERS].user(f"user{n}") for n in range(self._size.members)]
            fork = await self._fill(links[0], line, users)
            history = await self._talk(links[0], line, users)
            await self._scroll_back(history)
            await self._converse(await self._admit_newcomers())
            await self._admit_strangers(links[1])
            await self._drain_late_queue(links[-1], fork, line)
        self._outcome.figures["latency_ms"] = {
            name: {"p50": round(statistics.median(waits), 1), "max": round(max(waits), 1)}
            for name, waits in self._waits_ms.items()
        }
        return self._outcome

    async def _fill(self, link: Link, line: Line, users: list[str]) -> Line:
        """Returns the room as a server last saw it, which went away when half had joined."""
        half = len(users) // 2
        events = [line.member(user, "join") for user in users[:half]]
        events.append(line.say(self._rng, users[0]))
        fork = line.fork()
        events += [line.member(user, "join") for user in users[half:]]
        await self._deliver("members", link, events)
        return fork

    async def _talk(self, link: Link, line: Line, users: list[str]) -> list[Event]:
        rng, before = self._rng, await stored_bytes(self._server)
        events = [
            line.say(rng, rng.choice(users), rng.random() < ENCRYPTED_SHARE)
            for _ in range(self._size.messages)
        ]
        figures = await self._deliver("messages", link, events)
        growth = await stored_bytes(self._server) - before
        figures["bytes_per_event"] = round(growth / len(events))
        return events

    async def _scroll_back(self, history: list[Event]) -> None:
        pages, seen = self._host.pages(self._room.id, limit=PAGE_EVENTS), list[str]()
        for _ in range(len(history) // PAGE_EVENTS):
            await asyncio.sleep(REST_SECONDS)
            with self._timing("scrollback"):
                page = await anext(pages)
            seen += [event["event_id"] for event in page["chunk"]]
        expected = [event.id for event in reversed(history)]
        is_right = seen == expected[: len(history) // PAGE_EVENTS * PAGE_EVENTS]
        self._outcome.require(is_right, "scrollback is not what was sent")

    async def _admit_newcomers(self) -> Client:
        """Returns the last of them."""
        for number in range(self._size.samples):
            member = await Client(self._target).register(f"member{number}")
            await asyncio.sleep(REST_SECONDS)
            with self._timing("join"):
                await member.join(self._room.id)
            await asyncio.sleep(REST_SECONDS)
            with self._timing("first_sync"):
                reply = await member.sync(0, LAZY)
            self._outcome.require(self._timeline(reply), "a first sync lacks the room")
        return member

    async def _converse(self, reader: Client) -> None:
        """`sync` runs from the start of a send until the reader's long-poll brings it."""

        async def hear(content: Json) -> float:
            while True:
                events = self._timeline(await reader.sync(sync_filter=LAZY))
                if any(event["content"] == content for event in events):
                    return time.perf_counter()

        for number in range(self._size.samples):
            _, content = message(self._rng, str(number), self._host.user_id, encrypted=False)
            hearing = asyncio.create_task(hear(content))
            await asyncio.sleep(REST_SECONDS)
            started = time.perf_counter()
            with self._timing("send"):
                await self._host.send(self._room.id, content)
            heard = await asyncio.wait_for(hearing, self._host.patience_seconds)
            self._waits_ms["sync"].append(1000 * (heard - started))

    async def _admit_strangers(self, link: Link) -> None:
        """Both steps of the handshake, with the whole state in the answer."""
        for number in range(self._size.samples):
            await asyncio.sleep(REST_SECONDS)
            with self._timing("remote_join"):
                await link.join(self._room.id, f"@stranger{number}:{link.signer.server_name}")
        members = sum(kind == MEMBER for kind, _ in self._room.state)
        self._outcome.require(members > self._size.members, "a join's answer lacks members")

    async def _drain_late_queue(self, link: Link, fork: Line, line: Line) -> None:
        """Cairn has compacted the queue's parent by now. Synapse still has everything."""
        if isinstance(self._server, Cairn):
            await rig.compact(self._server, self._room.id, keep_newest=PAGE_EVENTS)
        rng, server = self._rng, link.signer.server_name
        speaker = next(user for user in fork.members if user.endswith(server))
        users = [f"@late{n}:{server}" for n in range(self._size.late // 20)]
        changes = fork.churn(rng, users, None)
        events = [
            next(changes) if rng.random() < LATE_MEMBERSHIP_SHARE else fork.say(rng, speaker)
            for _ in range(self._size.late)
        ]
        await self._deliver("late_queue", link, events)
        await self._host.send(self._room.id, {"msgtype": "m.text", "body": "Welcome back"})
        state = await self._host.state(self._room.id)
        members = (fork.members | line.members).items()
        differing = sum(state.get((MEMBER, user)) != it for user, (it, _) in members)
        self._outcome.require(not differing, f"{differing} memberships are wrong after the queue")

    async def _deliver(self, name: str, link: Link, events: Sequence[Event]) -> Json:
        """Each transaction waits until the last is readable, as Synapse drops a longer backlog."""
        for event in events:
            self._room.hold(event)
        started = time.monotonic()
        for batch in rig.batches(events):
            if errors := await link.send(batch):
                raise ScenarioError(f"events were refused: {errors}")
            await self._wait_for(batch[-1])
        seconds = time.monotonic() - started
        rig.progress(f"{name}: {len(events)} events in {seconds:.1f} s")
        cost = {"seconds": round(seconds, 2)}
        self._outcome.figures[f"{name}_delivered"] = cost
        return cost

    async def _wait_for(self, event: Event) -> None:
        path = f"/rooms/{quote(self._room.id)}/event/{quote(event.id)}"
        for polls in itertools.count():
            if (await self._host.request("GET", path)).status == 200:
                return
            if polls * POLL_SECONDS > self._host.patience_seconds:
                raise ScenarioError(f"{event.id} never became readable")
            await asyncio.sleep(POLL_SECONDS)

    def _timeline(self, reply: Json) -> list[Json]:
        room = reply.get("rooms", {}).get("join", {}).get(self._room.id, {})
        return list(room.get("timeline", {}).get("events", ()))

    @contextlib.contextmanager
    def _timing(self, name: str) -> Iterator[None]:
        started = time.perf_counter()
        yield
        self._waits_ms[name].append(1000 * (time.perf_counter() - started))
