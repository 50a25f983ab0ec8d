"""Times the longest answers with 1, 10 and 100 times the usual rooms and remote members.

    python -m tests.endpoints.hundredfold

It prints a Markdown table of the CPU for each item: as the first request after a restart, and then
repeated. Each kind of request has a restart of its own.
"""

import asyncio
import statistics
import tempfile
from pathlib import Path

from sim.servers.authority import Authority
from tests.endpoints.measure import CASES, SETTINGS, answer
from tests.endpoints.meter import Meter
from tests.endpoints.world import World
from tests.rigs.cairn import running_cairn

SCALES = (1, 10, 100)
REPEATS = 5
WARMING_S = 2.0
ITEMS = {
    "`GET sync`, first, lazy": "rooms",
    "`GET rooms/{room}/state`": "remote members",
    "`GET rooms/{room}/members`": "remote members",
    "`GET rooms/{room}/joined_members`": "remote members",
    "`GET federation/v1/state_ids/{room}`": "remote members",
    "`PUT federation/v2/send_join/{room}/{id}`": "remote members",
}


async def column(server, scale):
    world = World(server, 1)
    for item in set(ITEMS.values()):
        world.size[item] *= scale
    await world.build()
    cells, cases = [], {case.label: case for case in CASES}
    for label, item in ITEMS.items():
        await asyncio.to_thread(server.stop)
        await asyncio.to_thread(server.start)
        await asyncio.sleep(WARMING_S)
        await (meter := Meter(server)).calibrate()
        costs = [await answer(cases[label], world, meter) for _ in range(1 + REPEATS)]
        first, *again = (1000 * cost.cpu_ms / world.size[item] for cost in costs)
        cells.append(f"{first:.1f}, {statistics.median(again):.1f}")
    world.close()
    return cells


def main():
    columns = []
    for scale in SCALES:
        with tempfile.TemporaryDirectory() as directory:
            authority, home = Authority(Path(directory, "authority")), Path(directory, "cairn")
            with running_cairn(home, authority, shards=4, settings=SETTINGS) as server:
                columns.append(asyncio.run(column(server, scale)))
    print("| µs | For each of the |", *(f"{scale}x |" for scale in SCALES))
    print("|---|---|" + "--:|" * len(SCALES))
    for (label, item), *cells in zip(ITEMS.items(), *columns, strict=True):
        print("|", " | ".join([label, item, *cells]), "|")


if __name__ == "__main__":
    main()
