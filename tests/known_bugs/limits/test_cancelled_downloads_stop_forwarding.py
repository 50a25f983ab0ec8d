"""After a cutover, a member begins and cancels 4,400 downloads through the old cluster.
In the control, they go straight to the new one.
"""

import os
import socket
from contextlib import suppress

from tests.known_bugs.steps import pair, upload
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel, q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import text


@known_bug("cancelled-downloads-stop-forwarding", strict=False)
def test_another_members_send_is_forwarded(world):
    old, new = pair(world, {})
    alice, mallory = newcomer(old), newcomer(old)
    room, video = alice.room(), upload(mallory, os.urandom(20_000_000))
    old.must("move", "start", "--to", new.data)
    old.must("move", "cutover")
    head = f"GET /_matrix/client/v1/media/download/{video} HTTP/1.1\r\nHost: x\r\n"
    head += f"Authorization: Bearer {mallory.token}\r\nRange: bytes=2097151-\r\n\r\n"

    def begin_and_cancel(_):
        with suppress(TimeoutError):
            for _ in range(550):
                with socket.create_connection((new if CONTROL else old).address, 5) as link:
                    link.sendall(head.encode())
                    link.recv(12)

    parallel(begin_and_cancel, range(8))
    got = alice.once("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"), timeout=15)
    verdict(200, got, got[0] == 200)
