"""A front has less memory to spare than the least that unsent replies may take. A member asks for
large pages and reads none, and the front is restarted. In the control it has 180 MiB to spare.
"""

import resource
import socket
from contextlib import suppress

from cairn.runtime.memory import MIB
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug, verdict
from tests.rigs.members import Member


@known_bug("memory-bounds")
def test_front_with_less_than_its_floors(world):
    home = world.cairn(shards=2).start()
    ada = Member(home)
    room = ada.room()
    for _ in range(100):
        ada.say(room, "x" * 60_000)
    (front,) = home.workers("front_worker")
    limit = front.memory_info().data + (180 if CONTROL else 16) * MIB
    front.rlimit(resource.RLIMIT_DATA, (limit, limit))
    request = f"GET /_matrix/client/v3/rooms/{q(room)}/messages?dir=b&limit=100 HTTP/1.1\r\n"
    request += f"Host: here\r\nAuthorization: Bearer {ada.token}\r\n\r\n"
    for _ in range(30):
        if not front.is_running():
            break
        with suppress(ConnectionError):
            link = world.cleanups.enter_context(socket.create_connection(home.address, 60))
            link.sendall(request.encode())
            bug_if(link.recv(12) == b"HTTP/1.1 500")  # A failed allocation that was survived.
    ada.say(room, "still here")
    fronts = [each.pid for each in home.workers("front_worker")]
    verdict([front.pid], fronts, fronts == [front.pid])
