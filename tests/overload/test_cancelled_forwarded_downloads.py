"""After a cutover, a member begins and cancels 4,400 downloads through the old cluster."""

import os
import socket

from tests.known_bugs.steps import pair, upload
from tests.moderation.moderating import newcomer
from tests.rigs.basics import parallel, q
from tests.rigs.members import text


def test_another_members_send_is_forwarded(world):
    old, new = pair(world, {})
    alice, mallory = newcomer(old), newcomer(old)
    room, video = alice.room(), upload(mallory, os.urandom(20_000_000))
    old.must("move", "start", "--to", new.data)
    old.must("move", "cutover")
    head = f"GET /_matrix/client/v1/media/download/{video} HTTP/1.1\r\nHost: x\r\n"
    head += f"Authorization: Bearer {mallory.token}\r\nRange: bytes=2097151-\r\n\r\n"

    def begin_and_cancel(_):
        for _ in range(550):
            with socket.create_connection(old.address, 60) as link:
                link.sendall(head.encode())
                assert link.recv(12) == b"HTTP/1.1 206"

    parallel(begin_and_cancel, range(8))
    got = alice.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"))
    assert got[0] == 200
