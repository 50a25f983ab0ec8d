"""A handshake overtakes a transaction, and a Synapse keeps the wrong event for its own user."""

import threading
from contextlib import contextmanager

import pytest

from tests.membership.test_handshakes_of_a_resident import until_joined
from tests.membership.test_servers_agree import invited, members, shown
from tests.rigs.basics import until
from tests.rigs.servers import World


@pytest.fixture(scope="module", params=["cairn", "synapse"])
def pair(request, tmp_path_factory, authority):
    world = World(tmp_path_factory.mktemp("race"), authority)
    with world.cleanups:
        made = world.gated(getattr(world, request.param)()), world.gated(world.synapse())
        world.start()
        yield made


@contextmanager
def holding_transactions(server):
    released = threading.Event()

    def hold(request):
        if request.is_send:
            released.wait(60)

    server.gate.rule = hold
    try:
        yield
    finally:
        released.set()


def test_a_late_kick_hides_the_next_invite(pair):
    (ada, bob), (host, guest) = members(*pair), pair
    until_joined(bob, room := invited(ada, bob), host)
    with holding_transactions(guest):
        ada.do(room, "kick", bob.id)
        ada.do(room, "invite", bob.id)
    assert until(lambda: shown(bob, room) == "leave", 20)
    assert ada.membership(room, bob.id) == "invite"


def test_a_join_brings_back_a_member_whose_leave_is_late(pair):
    (ada, bob, dan), host = members(*pair, pair[1]), pair[0]
    until_joined(bob, room := ada.room(), host)
    with holding_transactions(host):
        bob.do(room, "leave")
        until_joined(dan, room, host)
        dan.do(room, "leave")
    assert until(lambda: [ada.membership(room, each.id) for each in (bob, dan)] == ["leave"] * 2)
    assert shown(bob, room) == "join"
