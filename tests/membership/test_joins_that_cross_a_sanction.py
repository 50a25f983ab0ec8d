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


@pytest.mark.parametrize("software", ["cairn", "synapse"])
def test_a_server_that_a_crossing_join_brings_back_gets_what_it_missed(world, software):
    """The room's server restarts as soon as it has that join."""

    def has_caught_up():
        return ann.membership(room, eve.id) == "leave" and ann.sees(room, said)

    home, far = world.gated(world.cairn()), world.gated(getattr(world, software)())
    world.start()
    host, eve, ann, bob = members(home, home, far, far)
    bob.join(room := host.room(), home)
    host.do(room, "ban", eve.id)
    assert until(lambda: bob.membership(room, eve.id) == "ban", 60)
    with late_transactions(home, far):
        host.do(room, "kick", bob.id)
        host.do(room, "unban", eve.id)
        said = host.say(room)
        ann.join(room)
    assert until(lambda: host.membership(room, ann.id) == "join", 60)
    home.power_off()
    home.start()
    assert until(has_caught_up, 45)
