"""What syncing costs. Run it with `python -m tests.client.measure_sync [ROOMS [HUGE_MEMBERS]]`."""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.target import Target
from tests.client.readers import LAZY, Member, room_filter
from tests.rigs.cairn import running_cairn

HUGE_ROOMS = 10
FILTER = room_filter(state=LAZY)


async def furnish(owner, reader, count):
    async def some(numbers):
        rooms = []
        for number in numbers:
            rooms.append(await owner.create_room(name=f"Room {number}"))
            await reader.join(rooms[-1])
            await owner.say(rooms[-1], *"0123456789")
        return rooms

    batches = await asyncio.gather(*[some(range(first, count, 40)) for first in range(40)])
    return [room for batch in batches for room in batch]


async def crowd(peers, room_id, members):
    server = await peers.add_server()
    room = await peers.link(server).join(room_id, server.user("first"))
    users = [server.user(f"u{number}") for number in range(members)]
    joins = [room.add(server.signer, u, "m.room.member", {"membership": "join"}, u) for u in users]
    await peers.link(server).send_all(joins)


async def report(name, server, request, repeats):
    times, cpu = [], server.cpu_seconds()
    for _ in range(repeats):
        began = time.perf_counter()
        await request()
        times.append(time.perf_counter() - began)
    cpu = (server.cpu_seconds() - cpu) / repeats
    first, median = times[0] * 1000, statistics.median(times) * 1000
    print(f"{name}: first {first:.1f} ms, median {median:.1f} ms, server CPU {cpu * 1000:.1f} ms")


async def measure(server, authority, room_count, huge_members):
    owner, reader = [await Member(Target.of(server)).register(name) for name in ("ada", "bob")]
    rooms = await furnish(owner, reader, room_count)
    with Federation(authority.issue(), Target.of(server)) as peers:
        await asyncio.gather(*[crowd(peers, room, huge_members) for room in rooms[:HUGE_ROOMS]])

    async def one_message():
        await owner.say(rooms[-1], "news")
        assert len((await reader.now(FILTER))["rooms"]["join"]) == 1

    await reader.now(FILTER)
    await report("A send and the sync after it", server, one_message, 200)


async def measure_long_polls(server, member_count=200, messages=100):
    """Every member is answered once for each message. `whoami` shows what HTTP alone costs."""
    target = Target.of(server)
    members = [await Member(target).register(f"m{number}") for number in range(member_count)]
    room = await members[0].create_room()
    for member in members[1:]:
        await member.join(room)
    filters = await asyncio.gather(*[m.upload_filter({"room": {"state": LAZY}}) for m in members])
    await asyncio.gather(*[member.now(filters[0]) for member in members])

    async def polls():
        await asyncio.gather(
            members[0].say(room, "news"), *[m.sync(30_000, filters[0]) for m in members]
        )

    async def whoami():
        await asyncio.gather(*[member.call("GET", "account", "whoami") for member in members])

    await report(f"A send and {member_count} long-polls", server, polls, messages)
    await report(f"{member_count} times whoami", server, whoami, messages)


def main(room_count=1000, huge_members=5000):
    with tempfile.TemporaryDirectory() as directory:
        authority = Authority(Path(directory, "authority"))
        settings = {"processes.fronts": "1", "processes.shard_workers": "3"}
        settings["sync.longest_hold"] = "0s"
        with running_cairn(Path(directory, "cairn"), authority, settings=settings) as server:
            asyncio.run(measure_long_polls(server))
            asyncio.run(measure(server, authority, room_count, huge_members))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
