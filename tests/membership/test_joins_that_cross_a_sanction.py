"""Transactions are late both ways while a moderator acts. Both servers agree afterwards."""

import threading
from contextlib import contextmanager

from tests.membership.test_servers_agree import members
from tests.rigs.basics import until


@contextmanager
def late_transactions(*servers):
    may_pass = threading.Event()
    for server in servers:
        server.gate.rule = lambda request: "/send/" in request.path and not may_pass.wait()
    try:
        yield
    finally:
        may_pass.set()


def test_a_server_is_told_of_the_ban_that_voided_its_members_join(world):
    servers = [world.gated(world.cairn()) for _ in range(2)]
    world.start()
    host, ann, bob = members(*servers, servers[1])
    bob.join(room := host.room(), servers[0])
    with late_transactions(*servers):
        host.do(room, "kick", bob.id)
        host.do(room, "ban", ann.id)
        ann.join(room)
    assert until(lambda: room not in ann.ok("GET", "/joined_rooms")["joined_rooms"], 40)
