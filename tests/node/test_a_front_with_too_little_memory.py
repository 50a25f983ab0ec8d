"""A front with next to no memory to spare refuses or sheds large replies, and lives."""

import resource
import socket
from contextlib import suppress

import pytest

from cairn.runtime.memory import MIB
from tests.rigs.basics import q
from tests.rigs.members import Member


@pytest.mark.parametrize(("spare_mib", "at_once"), [(16, 1), (60, 30)])
def test_the_server_goes_on_with_every_message(world, spare_mib, at_once):
    home = world.cairn(shards=2).start()
    ada = Member(home)
    room = ada.room()
    sent = [ada.say(room, "x" * 60_000) for _ in range(100)]
    (front,) = home.workers("front_worker")
    limit = front.memory_info().data + spare_mib * MIB
    front.rlimit(resource.RLIMIT_DATA, (limit, limit))
    request = f"GET /_matrix/client/v3/rooms/{q(room)}/messages?dir=b&limit=100 HTTP/1.1\r\n"
    request += f"Host: here\r\nAuthorization: Bearer {ada.token}\r\n\r\n"
    for _ in range(30 // at_once):
        links = [socket.create_connection(home.address, 60) for _ in range(at_once)]
        for link in links:
            world.cleanups.enter_context(link).sendall(request.encode())
        for link in links:
            with suppress(ConnectionError):
                assert link.recv(12) in (b"", b"HTTP/1.1 200", b"HTTP/1.1 429")
    sent.append(ada.say(room, "still here"))
    assert [each.pid for each in home.workers("front_worker")] == [front.pid]
    for event_id in sent:
        ada.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")
