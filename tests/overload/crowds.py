"""Four parties who send requests and neglect them, and a look at what the server holds for them."""

import asyncio
import json
import os
import re
import resource
import signal
import socket
from pathlib import Path

import pytest

from cairn.runtime.memory import MIB
from tests.endpoints.measure import SETTINGS
from tests.endpoints.world import World
from tests.rigs.waiting import eventually
from tests.signon.steps import counterparts

PARTIES = 4
CACHES = {
    "access tokens",
    "room chunks",
    "archived room chunks",
    "shared excerpts",
    "sync sessions",
}
LASTING = {*CACHES, "connections", "outbound logs"}
"""These classes outlive requests. Bystanders keep their connections."""
MOST_GROWTH = {"front_worker": 640 * MIB, "shard_worker": 256 * MIB}
"""A front's unread requests and unsent replies alone may take 384 MiB."""


class Link(asyncio.Protocol):
    """It reads only the start of its reply."""

    status, is_closed = None, False

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.status = self.status or int(data[9:12])
        self.transport.pause_reading()

    def connection_lost(self, error):
        self.is_closed = True


class Crowd:
    def __init__(self, world, reports):
        self.world, self._reports, self.links = world, reports, []
        self.members = world.users[1 : 1 + PARTIES]
        self._workers = {kind: world.server.workers(kind)[0] for kind in MOST_GROWTH}
        self._before = {kind: each.memory_info().rss for kind, each in self._workers.items()}

    async def send(self, party, method, path, body, authorisation, withheld=0):
        """From the party's own address. The last `withheld` bytes never come."""
        own = socket.socket()
        own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        own.setblocking(False)
        loop = asyncio.get_running_loop()
        await loop.sock_connect(own, self.world.server.address)
        _, link = await loop.create_connection(Link, sock=own)
        head = f"{method} {path} HTTP/1.1\r\nHost: here\r\nX-Forwarded-For: 192.0.2.{party}\r\n"
        head += f"Authorization: {authorisation}\r\nContent-Length: {len(body)}\r\n\r\n"
        request = head.encode() + body
        link.transport.write(request[: len(request) - withheld])
        self.links.append(link)
        return link

    def hang_up(self):
        while self.links:
            self.links.pop().transport.abort()

    async def check_bystanders(self):
        """A member's long message, and another server's."""
        world = self.world
        ours = await world.ada.send(world.room.id, {"msgtype": "m.text", "body": "x" * 9000})
        (theirs,) = await world.remote_messages(1, body="y" * 9000)
        for event_id in (ours, theirs.id):
            await world.bob.call("GET", "rooms", world.room.id, "event", event_id)

    async def check_afterwards(self):
        self.hang_up()
        for kind, worker in self._workers.items():
            status = Path(f"/proc/{worker.pid}/status").read_text()
            growth = (int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10) - self._before[kind]
            print(f"The {kind} grew by {growth // MIB} MiB")
            assert growth < MOST_GROWTH[kind]
            async with asyncio.timeout(120):
                while held := await self._held_by(worker):
                    print(f"The {kind} holds {held}")
                    await asyncio.sleep(2)
        await self.check_bystanders()

    async def _held_by(self, worker):
        (report := self._reports / f"{worker.pid}.json").unlink(missing_ok=True)
        worker.send_signal(signal.SIGURG)
        await eventually(report.exists, 60)
        return {k: v for k, v in json.loads(report.read_text()).items() if k not in LASTING}


@pytest.fixture
async def crowd(world, monkeypatch):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "hook"), prepend=os.pathsep)
    monkeypatch.setenv("HELD_REPORTS", str(world.root))
    with counterparts() as (settings, mailbox):
        server = await asyncio.to_thread(world.cairn(SETTINGS | settings, budget="50GB").start)
        crowd = Crowd(await World(server, 0.1, mailbox).build(), world.root)
        yield crowd
        crowd.hang_up()
        crowd.world.close()
