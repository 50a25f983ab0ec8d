"""Transactions are late both ways while a moderator acts. Both servers agree afterwards."""

import threading
from contextlib import contextmanager

import pytest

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


@pytest.mark.parametrize("how", ["ban", "join rule"])
def test_a_server_is_told_what_voided_its_members_join(world, how):
    servers = [world.gated(world.cairn()) for _ in range(2 if how == "ban" else 3)]
    world.start()
    host, ann, bob = members(*servers[:2], servers[-1])
    bob.join(room := host.room(), servers[0])
    with late_transactions(*servers):
        if how == "ban":
            host.do(room, "kick", bob.id)
            host.do(room, "ban", ann.id)
        else:
            host.put_state(room, "m.room.join_rules", {"join_rule": "invite"})
        ann.join(room, servers[-1])
    assert until(lambda: room not in ann.ok("GET", "/joined_rooms")["joined_rooms"], 40)
