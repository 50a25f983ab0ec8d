"""A message is redacted while no member of ours is in a room of version 10 with `joined` history.
One returns, and pages back."""

import pytest

from tests.known_bugs.steps import redact
from tests.rigs.basics import need, until
from tests.rigs.members import Member

JOINED = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}


@pytest.mark.parametrize("software", ["synapse", "cairn"])
def test_the_text_is_gone(world, software):
    home, far = world.cairn(), getattr(world, software)()
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    alice.join(room := bob.room(version="10", initial_state=[JOINED]), far)
    bob.say(room, "no secret")
    secret = bob.say(room, "a secret")
    need(until(lambda: alice.sees(room, secret), 60), "the message")
    alice.do(room, "leave")
    need(until(lambda: bob.membership(room, alice.id) == "leave", 60), "the leave")
    redact(bob, room, secret)
    bob.say(room)
    alice.join(room, far)
    assert until(lambda: "a secret" not in str(alice.history(room)), 60, 1)
    assert "no secret" in str(alice.history(room))
