"""Joins a huge room on another server, and prints what that costs memory and another room.

    python -m tests.endpoints.large_join [MEMBERS]

The joining server has one front and one shard, so the other room shares every queue with the join.
It exits with 1 if a send there takes 250 ms at the 99th percentile, or a worker grows by 300 MB.
"""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil

from sim.remote.federation import Federation
from sim.scenarios import rig
from sim.scenarios.large_room import MAX_MEMORY_BYTES
from sim.scenarios.late import MAX_P99_MS
from sim.servers.authority import Authority
from sim.target import Target
from tests.client.readers import Member
from tests.rigs.cairn import running_cairn

SETTINGS = {"processes.fronts": "1", "processes.shard_workers": "1"}
SERVERS = 100


def private_bytes(process):
    """Without mapped files, which the kernel can drop."""
    memory = process.memory_info()
    return memory.rss - memory.shared


async def huge_room(host, peers, members):
    """Gives the room and its first remote member."""
    remotes = [await peers.add_server() for _ in range(SERVERS)]
    line = await rig.open_line(host)
    users = (remotes[number % SERVERS].user(f"u{number}") for number in range(members))
    joins = (line.member(user, "join", displayname=user[1:9]) for user in users)
    await rig.feed([peers.link(remotes[0])], joins)
    return line.room_id, remotes[0].user("u0")


async def join(joiner, room_id, via):
    """It goes on after a client's request has timed out, and the next request waits for it."""
    ada = await Member(Target.of(joiner)).register("ada")
    ada.patience_seconds = rig.PATIENCE_SECONDS
    (await ada.request("POST", f"/join/{room_id}?via={via}", {})).ok()
    return (await ada.ask("GET", f"/_matrix/client/v1/room_summary/{room_id}")).ok()


async def spares_others(server, bob, work):
    """Sends to another room while the work goes on. Prints what those and the workers suffer."""
    other, waits_ms = await bob.create_room(), []
    named = server.programs.cpu_by_process()
    workers = {name: psutil.Process(pid) for name, pid in named if name.endswith("_worker")}
    sizes = {name: [private_bytes(worker)] for name, worker in workers.items()}
    working = asyncio.create_task(work())
    while not working.done():
        sent = time.monotonic()
        await bob.say(other, "Still here")
        waits_ms.append(1000 * (time.monotonic() - sent))
        for name, worker in workers.items():
            sizes[name].append(private_bytes(worker))
        await asyncio.sleep(0.05)
    await working
    p99_ms = statistics.quantiles(waits_ms, n=100, method="inclusive")[-1]
    growth = {name: max(each) - each[0] for name, each in sizes.items()}
    print(f"{len(waits_ms)} sends elsewhere: p50 {statistics.median(waits_ms):.0f} ms", end=", ")
    print(f"p99 {p99_ms:.0f} ms, longest {max(waits_ms):.0f} ms")
    print(*(f"{name} grew by {size / 1e6:.0f} MB" for name, size in growth.items()), sep="\n")
    return p99_ms < MAX_P99_MS and max(growth.values()) < MAX_MEMORY_BYTES


async def run(resident, joiner, members):
    async def work():
        started = time.monotonic()
        summary = await join(joiner, room_id, resident.server_name)
        assert summary["num_joined_members"] == members + 2
        print(f"Joined {members:,} members in {time.monotonic() - started:.0f} s")

    with Federation(resident.authority.issue(), Target.of(resident)) as peers:
        host = await Member(Target.of(resident)).register("host")
        room_id, _ = await huge_room(host, peers, members)
        return await spares_others(joiner, await Member(Target.of(joiner)).register("bob"), work)


def main(members=200_000):
    with tempfile.TemporaryDirectory() as directory:
        authority = Authority(Path(directory, "authority"))
        resident, joiner = (
            running_cairn(Path(directory, name), authority, shards=1, settings=SETTINGS)
            for name in ("resident", "joiner")
        )
        with resident as resident, joiner as joiner:
            sys.exit(not asyncio.run(run(resident, joiner, members)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
