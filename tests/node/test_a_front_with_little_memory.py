"""Replies that nobody reads do not crash a front that has less memory than their class allows."""

import asyncio
import resource
import socket
from contextlib import ExitStack, suppress
from urllib.parse import quote, urlsplit

import psutil

from cairn.runtime.memory import MIB
from sim.clients import Client
from sim.target import Target

SPARE_BYTES, UNREAD_REPLIES = 180 * MIB, 60


async def test_it_sheds_replies_and_goes_on(start_cairn):
    cairn = start_cairn(settings={"processes.fronts": "1"})
    ada = await Client(Target.of(cairn)).register("ada")
    family = psutil.Process(cairn.status()["nodes"][0]["pid"]).children(recursive=True)
    (front,) = [process for process in family if "front_worker" in process.cmdline()[-1]]
    front.rlimit(resource.RLIMIT_DATA, (front.memory_info().data + SPARE_BYTES,) * 2)
    room = await ada.create_room()
    for _ in range(100):
        await ada.send(room, {"msgtype": "m.text", "body": "x" * 60_000})
    request = f"GET /_matrix/client/v3/rooms/{quote(room)}/messages?dir=b&limit=100 HTTP/1.1\r\n"
    request += f"Host: here\r\nAuthorization: Bearer {ada.access_token}\r\n\r\n"
    url = urlsplit(cairn.client_url)

    def begin_to_read(links):
        link = links.enter_context(socket.create_connection((url.hostname, url.port), 60))
        link.sendall(request.encode())
        with suppress(ConnectionResetError):
            return link.recv(12)

    with ExitStack() as links:
        heads = {await asyncio.to_thread(begin_to_read, links) for _ in range(UNREAD_REPLIES)}
        assert heads - {None, b""} == {b"HTTP/1.1 200"}
        await ada.send(room, {"msgtype": "m.text", "body": "still here"})
    assert front.is_running() and front.status() != psutil.STATUS_ZOMBIE
    ada.close()
