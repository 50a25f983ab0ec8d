"""The time that a sender takes over its own request is no backlog of the cluster's."""

import asyncio
from urllib.parse import quote, urlsplit

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import move, patched_program, start_pair

IMPATIENT = """
from cairn.cli.commands import move
from cairn.monitoring import traffic

traffic.LONGEST_WAIT_S, move.LATE_REPLIES_PATIENCE_S = 40.0, 0.0
"""
A_BODY_TAKES_45_S = """
from cairn.net.http import request

gather, clock = request.HttpRequest._gather, request.monotonic_s

async def gather_since_long(self, limit):
    if self.path.endswith("/slow"):
        self.deadline_s -= 45

        def earlier():
            request.monotonic_s = clock
            return clock() - 45

        request.monotonic_s = earlier
        self._more = lambda _, more=self._more: more(clock() + 600)
    await gather(self, limit)

request.HttpRequest._gather = gather_since_long
"""


async def test_a_body_that_is_still_arriving_stops_no_rehearsal(start_cairn, tmp_path):
    program = patched_program(tmp_path / "slow", IMPATIENT + A_BODY_TAKES_45_S)
    old, new = await start_pair(start_cairn, {"program": program, "shards": 1})
    ada, url = await Client(Target.of(old)).register("ada"), urlsplit(old.client_url)
    path = f"/_matrix/client/v3/rooms/{quote(await ada.create_room())}/send/x/slow"
    head = f"Authorization: Bearer {ada.access_token}\r\nHost: a\r\nContent-Length: 2"
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    writer.write(f"PUT {path} HTTP/1.1\r\n{head}\r\n\r\n{{".encode())
    await move(old, "start", "--to", new.data)
    await move(old, "cutover", "--rehearse")
    writer.write(b"}")
    assert b" 200 " in await reader.readline()
    writer.close()
