"""Open-loop background ingest, in a process of its own so that a busy script cannot delay it."""

import asyncio
import contextlib
import math
import multiprocessing
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection

import msgspec
import uvloop

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.remote.federation import Federation
from sim.remote.link import MAX_PDUS, Link
from sim.scenarios import rig
from sim.scenarios.chronicle import VERSION, Line
from sim.scenarios.large_room import Copy
from sim.servers.authority import Identity
from sim.target import Target
from sim.workloads.tally import Histogram

OTHER_ROOMS = 9
LARGE_ROOM_SHARE = 0.1
MEMBERSHIP_SHARE = 0.25
USER_PREFIX = "@live"
_USERS = 200


@dataclass(frozen=True, slots=True)
class Reply:
    room_id: str
    due: float
    """On the monotonic clock, which all processes share."""
    seconds: float


@dataclass(slots=True)
class Traffic:
    """Its fields are filled in when it stops."""

    large_room_id: str
    replies: list[Reply]
    trouble: list[str]

    def between(self, start: float, end: float) -> Json:
        """How long the events that fell due in that time waited for their transaction's reply."""
        waits = {"all": Histogram(), "large_room": Histogram(), "other_rooms": Histogram()}
        for reply in self.replies:
            if start <= reply.due < end:
                waits["all"].record(reply.seconds)
                is_large = reply.room_id == self.large_room_id
                waits["large_room" if is_large else "other_rooms"].record(reply.seconds)
        return {name: quantiles(histogram) for name, histogram in waits.items()}

    def worst_seconds(self, start: float, count: int = 12) -> dict[int, int]:
        """The longest waits in ms, by the second after `start` in which they began."""
        worst = Counter[int]()
        for reply in self.replies:
            second = math.floor(reply.due - start)
            worst[second] = max(worst[second], round(1000 * reply.seconds))
        return dict(sorted(worst.most_common(count)))


def quantiles(waits: Histogram) -> Json:
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1.0}
    found = {name: round(1000 * waits.quantile(share)) for name, share in shares.items()}
    return {"count": waits.count(), **found}


@contextlib.asynccontextmanager
async def flowing(copy: Copy, rate: float) -> AsyncIterator[Traffic]:
    """A tenth of the events go on from the end of the large room. A quarter change a membership."""
    lines = [msgspec.structs.replace(copy.seed.line, members={})]
    lines += [await rig.open_line(copy.host) for _ in range(OTHER_ROOMS)]
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    arguments = (theirs, Target.of(copy.server), copy.server.authority.issue(), lines, rate)
    child = context.Process(target=_main, args=arguments, daemon=True)
    child.start()
    theirs.close()
    traffic = Traffic(lines[0].room_id, [], [])
    try:
        await asyncio.to_thread(ours.recv)
        yield traffic
        ours.send(None)
        traffic.replies, traffic.trouble = await asyncio.to_thread(ours.recv)
    finally:
        child.kill()
        child.join()


def _main(
    pipe: Connection, target: Target, identity: Identity, lines: list[Line], rate: float
) -> None:
    async def run() -> None:
        traffic = Traffic(lines[0].room_id, [], [])
        rates = [
            rate * LARGE_ROOM_SHARE,
            *[rate * (1 - LARGE_ROOM_SHARE) / OTHER_ROOMS] * OTHER_ROOMS,
        ]
        with Federation(identity, target, verify_every=16) as federation:
            servers = [await federation.add_server() for _ in lines]
            servers[0].on_pdu = lambda pdu: lines[0].heard.append(Event.parse(pdu, VERSION).id)
            links = [federation.link(server) for server in servers]
            streams = [_events(*pair) for pair in zip(links, lines, strict=True)]
            for link, events in zip(links, streams, strict=True):
                await rig.feed([link], [next(events)])
            pipe.send(None)
            stop = asyncio.create_task(asyncio.to_thread(pipe.recv))
            await asyncio.gather(
                *(
                    _offer(link, line.room_id, events, share, stop, traffic)
                    for link, line, events, share in zip(links, lines, streams, rates, strict=True)
                )
            )
        pipe.send((traffic.replies, traffic.trouble))

    uvloop.run(run())


def _events(link: Link, line: Line) -> Iterator[Event]:
    rng, name = random.Random(line.room_id), link.signer.server_name
    speaker, *users = (f"{USER_PREFIX}{number}:{name}" for number in range(_USERS))
    yield line.member(speaker, "join")
    changes = line.churn(rng, users, moderator=None)
    while True:
        yield next(changes) if rng.random() < MEMBERSHIP_SHARE else line.say(rng, speaker)


async def _offer(
    link: Link,
    room_id: str,
    events: Iterator[Event],
    rate: float,
    stop: "asyncio.Task[object]",
    traffic: Traffic,
) -> None:
    """Like a real server, it has one transaction under way, and puts what is due in the next."""
    link.on_retry = traffic.trouble.append
    due, end = time.monotonic() + random.random() / rate, float("inf")
    while due < end:
        await asyncio.sleep(due - time.monotonic())
        count = max(1, min(MAX_PDUS, 1 + int((time.monotonic() - due) * rate)))
        errors = await link.send([next(events) for _ in range(count)])
        traffic.trouble += errors.values()
        now = time.monotonic()
        for _ in range(count):
            traffic.replies.append(Reply(room_id, due, now - due))
            due += 1 / rate
        end = min(end, now) if stop.done() else end
