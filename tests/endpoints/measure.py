"""Times every endpoint at its usual size and at ten times that, and prints a Markdown table.

    python -m tests.endpoints.measure [PATTERN]

It exits with 1 if an endpoint's cost grows faster than its job.
"""

import asyncio
import contextlib
import json
import re
import statistics
import sys
import tempfile
from pathlib import Path

from sim.servers.authority import Authority
from tests.endpoints import account_cases, bridge_cases, federation_cases, room_cases, signon_cases
from tests.endpoints.meter import Meter
from tests.endpoints.world import World
from tests.rigs.cairn import running_cairn
from tests.signon.steps import counterparts

# Accounts come last, since a new display name adds an event to every room.
CASES = [
    *room_cases.CASES,
    *federation_cases.CASES,
    *signon_cases.CASES,
    *account_cases.CASES,
    *bridge_cases.CASES,
]
SETTINGS = {
    "processes.fronts": "1",
    "processes.shard_workers": "1",
    "media.previews": "true",
    "turn.uris": "turn:relay.test",
    "turn.secret": "secret",
    "calls.livekit_service_url": "https://calls.test",
    "directory.public": "true",
    "client.base_url": "https://127.0.0.1",
    "federation.delegate_to": "127.0.0.1:1",
}
REPEATS = 9
SETTLE_S = 0.02
"""How long after a write's reply its effects still count."""
MOST_FIXED, MOST_GROWING = 2.0, 13.0
"""The ratios that noise can explain, where the job stays the same and where it is tenfold."""
NOISE_MS = 1.0


async def answer(case, world, meter):
    request = await case.ready(world)
    if case.prepare:
        # A login, say, goes on being told to every room after its reply.
        await meter.rest()
    cost, response = await meter.cost(request, 0 if case.method == "GET" else SETTLE_S)
    assert response.status == case.status, f"{case.label}: {response.status} {response.body[:200]}"
    if case.check:
        case.check(world, json.loads(response.body))
    return cost


async def compare(case, sides):
    """The median at each size. The sizes take turns, so that both meet the same neighbours."""
    rounds = [[await answer(case, *side) for side in sides] for _ in range(REPEATS)]
    return [statistics.median(cost.cpu_ms for cost in costs) for costs in zip(*rounds, strict=True)]


async def tabulate(servers, cases, mailbox):
    worlds = await asyncio.gather(
        *[World(s, scale, mailbox).build() for scale, s in servers.items()]
    )
    sides = [(world, Meter(world.server)) for world in worlds]
    await asyncio.gather(*[meter.calibrate() for _, meter in sides])
    print("| Endpoint | Job grows with | Usual | Ten times | Ratio |\n|---|---|--:|--:|--:|")
    misses = 0
    for case in cases:
        usual, large = await compare(case, sides)
        is_miss = large > usual * (MOST_GROWING if case.grows else MOST_FIXED) + NOISE_MS
        ratio = f"**{large / usual:.1f}**" if is_miss else f"{large / usual:.1f}"
        print(f"| {case.label} | {case.grows} | {usual:.1f} | {large:.1f} | {ratio} |", flush=True)
        misses += is_miss
    for world in worlds:
        world.close()
    return misses


def main(pattern=""):
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as running:
        authority = Authority(Path(directory, "authority"))
        settings, mailbox = running.enter_context(counterparts())
        settings = SETTINGS | settings
        servers = {
            scale: running.enter_context(
                running_cairn(Path(directory, str(scale)), authority, shards=4, settings=settings)
            )
            for scale in (1, 10)
        }
        cases = [case for case in CASES if re.search(pattern, case.label)]
        sys.exit(bool(asyncio.run(tabulate(servers, cases, mailbox))))


if __name__ == "__main__":
    main(*sys.argv[1:])
