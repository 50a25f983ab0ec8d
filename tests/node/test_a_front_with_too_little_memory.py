"""A front with less than the least memory may die of unread replies, but nothing is lost."""

import resource
import socket
from contextlib import suppress

from cairn.runtime.memory import MIB
from tests.rigs.basics import q
from tests.rigs.members import Member


def test_the_server_goes_on_with_every_message(world):
    home = world.cairn(shards=2).start()
    ada = Member(home)
    room = ada.room()
    sent = [ada.say(room, "x" * 60_000) for _ in range(100)]
    (front,) = home.workers("front_worker")
    limit = front.memory_info().data + 16 * MIB
    front.rlimit(resource.RLIMIT_DATA, (limit, limit))
    request = f"GET /_matrix/client/v3/rooms/{q(room)}/messages?dir=b&limit=100 HTTP/1.1\r\n"
    request += f"Host: here\r\nAuthorization: Bearer {ada.token}\r\n\r\n"
    for _ in range(30):
        if not front.is_running():
            break
        with suppress(ConnectionError):
            link = world.cleanups.enter_context(socket.create_connection(home.address, 60))
            link.sendall(request.encode())
            link.recv(12)
    sent.append(ada.say(room, "still here"))
    for event_id in sent:
        ada.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")
