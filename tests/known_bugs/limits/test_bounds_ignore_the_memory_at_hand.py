"""One member's unread replies crash a front that has less memory than its bounds add up to.

The front may have 300 MB. In the control it may have 2 GB, and the bound of 256 MiB holds.
"""

import re
import resource
import socket
from contextlib import suppress

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import V3

CAP_BYTES = 2_000_000_000 if CONTROL else 300_000_000
UNREAD_REPLIES = 100


@known_bug("memory-bounds", strict=False)
def test_bounds_ignore_the_memory_at_hand(world):
    server = world.serve(shards=2)
    alice = Member(server)
    room = alice.room()
    alice.fill([room], 100, 60_000)
    (front,) = server.workers("front_worker")
    front.rlimit(resource.RLIMIT_DATA, (CAP_BYTES, CAP_BYTES))
    request = f"GET {V3}/rooms/{q(room)}/messages?dir=b&limit=100 HTTP/1.1\r\nHost: here\r\n"
    request += f"Authorization: Bearer {alice.token}\r\n\r\n"
    with suppress(OSError):
        for _ in range(UNREAD_REPLIES):
            link = world.cleanups.enter_context(socket.create_connection(server.address, 5))
            link.sendall(request.encode())
            if not link.recv(1):
                break
    signs = until(lambda: re.findall(r"MemoryError|front0 ended.*", server.log.read_text()), 3)
    verdict("a front that sheds replies and goes on", signs, not signs)
