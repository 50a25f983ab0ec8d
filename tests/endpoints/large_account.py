"""Times the syncs of a member of 1,000 rooms, ten of them huge, and prints a Markdown table.

    python -m tests.endpoints.large_account [--members N] [--nodes N] [--keep DIRECTORY]

It exits with 1 if a first sliding window takes 100 ms, or a first `/sync` 1 s, in the median,
whether or not the server has just restarted.
"""

import argparse
import asyncio
import json
import statistics
import sys
import tempfile
from pathlib import Path

from cairn.services.sync.shelf import IDLE_S
from sim.matrix.events import MEMBER
from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.servers.cairn import Cairn
from sim.target import Target
from tests.client.readers import LAZY, SLIDING, Member, room_filter
from tests.endpoints.meter import Meter
from tests.endpoints.room_cases import TEXT, WINDOW
from tests.endpoints.world import crowd, each

ROOMS, HUGE_ROOMS, READERS = 1000, 10, 5
BATCH = 1000
FILTER = room_filter(state=LAZY)
SYNC = "/_matrix/client/v3/sync"
WINDOW_LIMIT_MS, SYNC_LIMIT_MS = 100, 1000


class Scene:
    """Each reader is in every room, and has read none of its ten messages."""

    def __init__(self, server):
        self.server = server
        self.target = Target.of(server)

    async def build(self, huge_members):
        self.owner = await Member(self.target).register("owner")
        self.readers = [await Member(self.target).register(f"r{n}") for n in range(READERS)]
        self.rooms = await each(self._furnish, range(ROOMS))
        identity = self.server.authority.issue()
        with Federation(identity, self.target, keep_events=2 * BATCH) as peers:
            await each(lambda room: _fill(peers, room, huge_members), self.rooms[:HUGE_ROOMS])

    def notes(self):
        members = [(m.user_id, m.access_token) for m in (self.owner, *self.readers)]
        return {"server_name": self.server.server_name, "rooms": self.rooms, "members": members}

    async def resume(self, notes):
        self.rooms = notes["rooms"]
        self.owner, *self.readers = members = [Member(self.target) for _ in notes["members"]]
        for member, (user_id, access_token) in zip(members, notes["members"], strict=True):
            member.user_id, member.access_token = user_id, access_token
        # An earlier run ended with news in every room, which took the huge ones out of the window.
        await each(lambda room_id: self.owner.say(room_id, "back"), self.rooms[:HUGE_ROOMS])

    async def _furnish(self, number):
        room_id = await self.owner.create_room(name=f"Room {number}")
        for reader in self.readers:
            await reader.join(room_id)
        await self.owner.say(room_id, *"0123456789")
        return room_id

    async def restart(self):
        """Empties every cache."""
        await asyncio.to_thread(self.server.stop)
        await asyncio.to_thread(self.server.start)
        self.meter = Meter(self.server)
        await self.meter.calibrate()
        for member in (self.owner, *self.readers):
            member.close()
            await member.call("GET", "account", "whoami")

    async def first_window(self, reader):
        cost, response = await self.meter.cost(reader.ask("POST", SLIDING, WINDOW))
        reply = response.ok()
        assert (len(reply["rooms"]), reply["lists"]["all"]["count"]) == (20, ROOMS)
        assert set(self.rooms[:HUGE_ROOMS]) <= reply["rooms"].keys()
        return cost

    async def sync(self, reader, room_count):
        query = {"filter": FILTER, "since": reader.since, "set_presence": "offline"}
        cost, response = await self.meter.cost(reader.ask("GET", SYNC, **query))
        reply = response.ok()
        assert len(reply.get("rooms", {}).get("join", ())) == room_count
        reader.since = reply["next_batch"]
        return cost

    async def syncs_after_news(self, room_count):
        await each(lambda room_id: self.owner.say(room_id, "news"), self.rooms[:room_count])
        await asyncio.sleep(1)
        return [await self.sync(reader, room_count) for reader in self.readers]


async def _fill(peers, room_id, members):
    peer = await peers.add_server()
    room = await peers.link(peer).join(room_id, peer.user("first"))
    link, speakers = peers.link(peer), [peer.user(members * n // 10) for n in range(10)]
    for first in range(0, members, BATCH):
        users = [peer.user(number) for number in range(first, min(first + BATCH, members))]
        await crowd(link, room, users)
        for user in set(users).difference(speakers):
            del room.state[MEMBER, user]
    said = [room.add(peer.signer, user, "m.room.message", TEXT) for user in speakers]
    assert not await link.send_all(said)


def report(name, costs):
    walls = [cost.wall_ms for cost in costs]
    median, cpu = statistics.median(walls), statistics.median(cost.cpu_ms for cost in costs)
    print(f"| {name} | {median:.1f} | {max(walls):.1f} | {cpu:.1f} |", flush=True)
    return median


async def measure(scene):
    print("| Request | Median | Worst | Server CPU |\n|---|--:|--:|--:|")
    cold_windows, cold_syncs = [], []
    for reader in scene.readers[:3]:
        await scene.restart()
        cold_windows.append(await scene.first_window(reader))
    for reader in scene.readers[:3]:
        await scene.restart()
        cold_syncs.append(await scene.sync(reader, ROOMS))
    for reader in scene.readers:
        reader.since = None
    window_ms = report("First window", [await scene.first_window(r) for r in scene.readers])
    cold_window_ms = report("First window, as the first request after a restart", cold_windows)
    sync_ms = report("First `/sync`", [await scene.sync(r, ROOMS) for r in scene.readers])
    cold_sync_ms = report("First `/sync`, as the first request after a restart", cold_syncs)
    for count in (0, 1, 10, 100, 1000):
        report(f"`/sync`, news in {count:,} of the rooms", await scene.syncs_after_news(count))
    await asyncio.sleep(IDLE_S * 1.2)
    report("`/sync` after the session has lapsed, news in 1", await scene.syncs_after_news(1))
    window_ms, sync_ms = max(window_ms, cold_window_ms), max(sync_ms, cold_sync_ms)
    return window_ms < WINDOW_LIMIT_MS and sync_ms < SYNC_LIMIT_MS


async def run(directory, huge_members, nodes):
    """Builds the scene, unless an earlier run left one in `directory`."""
    file = directory / "scene.json"
    notes = json.loads(file.read_text()) if file.exists() else {}
    options = {"nodes": nodes, "server_name": notes.get("server_name")}
    authority = Authority(directory / "authority")
    with Cairn(directory / "cairn", authority, **options) as server:
        scene = Scene(server)
        await (scene.resume(notes) if notes else scene.build(huge_members))
        file.write_text(json.dumps(scene.notes()))
        # It drops nothing, but seals every event into the vault, where reading costs the most.
        await asyncio.to_thread(server.run, "compact", "--older-than", "1000d")
        return await measure(scene)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=200_000, help="of each huge room")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="build here, or use what was built here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        place = options.keep or Path(directory)
        sys.exit(not asyncio.run(run(place, options.members, options.nodes)))


if __name__ == "__main__":
    main()
