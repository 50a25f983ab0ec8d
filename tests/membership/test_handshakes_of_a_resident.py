"""A server that has a member in our room makes a handshake for another, and does not store it.

Nobody speaks afterwards, so no later event leads it there.
"""

import pytest

from tests.membership.test_servers_agree import far, home, invited, members, post, servers, time_out
from tests.membership.test_silent_changes import enter, set_rule
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]

TIMEOUT = 408
"""After a 5xx, Synapse would leave us alone for minutes."""


def until_joined(member, room, home):
    member.join(room, home)
    member.state(room)  # Waits for the whole state.


def assert_same_state(ours, theirs, room):
    until(lambda: theirs.state_ids(room) == ours.state_ids(room), 30)
    assert theirs.state_ids(room) == ours.state_ids(room)


@pytest.mark.parametrize("verb", ["leave", "knock"])
def test_a_request_that_synapse_has_given_up_comes_after_its_first_join(home, servers, verb):
    ada, bob, dan = members(home, servers["synapse"], servers["synapse"])
    room = invited(ada, bob, *[dan] * (verb == "leave"))
    set_rule(ada, room, "knock")
    late = time_out(home, f"/send_{verb}/", status=TIMEOUT)
    post(dan, room, verb) if verb == "leave" else enter(dan, verb, room, home)
    home.gate.open()
    until_joined(bob, room, home)
    assert home.gate.respond(late[0])[0] == 200
    assert ada.membership(room, dan.id) == verb
    assert_same_state(ada, bob, room)


def test_the_answer_to_its_join_is_lost(home, far):
    """Only a server with the power to invite can let anyone into a restricted room."""
    ada, bob, dan = members(home, far, far)
    until_joined(dan, space := ada.room(), home)
    levels = {"invite": 50}
    room = ada.room(version="11", power_level_content_override=levels)
    until_joined(bob, room, home)
    set_rule(ada, room, "restricted", allow=[{"type": "m.room_membership", "room_id": space}])
    assert_same_state(ada, bob, room)
    lost = time_out(home, "/send_join/", is_taken=True, status=TIMEOUT)
    dan.try_join(room, home)
    assert lost and ada.membership(room, dan.id) == "join"
    assert_same_state(ada, bob, room)
