"""Restores a huge room, and prints what it costs to bring a device back from the lost future.

    python -m tests.endpoints.large_restore [MEMBERS]

The server has one front and one shard, so another room shares every queue with those syncs.
It exits with 1 if a send there takes 250 ms at the 99th percentile, or a worker grows by 300 MB.
"""

import asyncio
import json
import sys
import tempfile
import time
from pathlib import Path

from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.target import Target
from tests.client.readers import LAZY, Member, room_filter, section
from tests.endpoints.large_join import SETTINGS, huge_room, spares_others
from tests.rigs.cairn import running_cairn

FILTER = room_filter(state=LAZY)
PASSWORD = "a long password"


async def lose_a_future(old, backups, members):
    """Gives the room, a member whom only that future banned, and a token from each side of it."""
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        host = await Member(Target.of(old)).register("host", PASSWORD)
        await Member(Target.of(old)).register("bob", PASSWORD)
        room_id, victim = await huge_room(host, peers, members)
        await host.now(FILTER)
        sound = host.since
        await asyncio.to_thread(old.run, "backup", "--to", backups)
        await host.act(room_id, "ban", user_id=victim)
        assert victim in str(await host.now(FILTER))
        return room_id, victim, sound, host.since


async def catch_up(device, room_id, since):
    """Long-polls for as long as members come."""
    device.since, held, sizes, started = since, {}, [], time.monotonic()
    ended = started
    while room := section(await device.sync(5000, FILTER), room_id):
        events = room["state"]["events"] + room["timeline"]["events"]
        members = (each for each in events if each["type"] == "m.room.member")
        held |= {each["state_key"]: each["content"]["membership"] for each in members}
        sizes.append(len(json.dumps(room, separators=",:")))
        ended = time.monotonic()
    print(f"{len(held):,} members in {len(sizes)} replies and {ended - started:.1f} s:", end=" ")
    print(f"{sum(sizes) / 1e6:.1f} MB, the largest {max(sizes, default=0) / 1e6:.1f} MB")
    return held


async def come_back(new, members, room_id, victim, sound, lost):
    async def work():
        print("A token from the lost future", end=": ")
        held = await catch_up(device, room_id, lost)
        assert held[victim] == "join" and len(held) > members

    device = await Member(Target.of(new)).login("host", PASSWORD)
    print("A token that the backup has", end=": ")
    assert len(await catch_up(device, room_id, sound)) < 10
    return await spares_others(new, await Member(Target.of(new)).login("bob", PASSWORD), work)


def main(members=100_000):
    with tempfile.TemporaryDirectory() as directory:
        authority, backups = Authority(Path(directory, "authority")), f"{directory}/backups"
        with running_cairn(Path(directory, "old"), authority, shards=1, settings=SETTINGS) as old:
            story = asyncio.run(lose_a_future(old, backups, members))
        place = Path(directory, "new")
        new = Cairn(place, authority, server_name=old.server_name, settings=SETTINGS)
        new.run("restore", "--from", backups)
        with new:
            sys.exit(not asyncio.run(come_back(new, members, *story)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
