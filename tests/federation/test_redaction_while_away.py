"""A message is redacted while no member of ours is in a room of version 10 with `joined` history.
One returns, and pages back."""

import pytest

from tests.known_bugs.steps import redact
from tests.rigs.basics import need, q, until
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


@pytest.mark.parametrize("software", ["synapse", "cairn"])
def test_no_server_finds_the_target_of_one_that_gave_a_reason(world, software):
    """The hidden redaction names no target, and its hash also covers the hidden reason."""
    home, far = getattr(world, software)(), world.synapse()
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    alice.join(room := bob.room(version="10", initial_state=[JOINED]), far)
    secret = bob.say(room, "a secret")
    need(until(lambda: alice.sees(room, secret), 60), "the message")
    alice.do(room, "leave")
    need(until(lambda: bob.membership(room, alice.id) == "leave", 60), "the leave")
    bob.ok("PUT", f"/rooms/{q(room)}/redact/{q(secret)}/with-reason", {"reason": "too private"})
    need("a secret" not in str(bob.history(room)), "the redaction")
    bob.say(room)
    alice.join(room, far)
    later = bob.say(room)
    need(until(lambda: alice.sees(room, later), 60), "the later message")
    alice.history(room)  # This fetches the absence.
    assert "a secret" in str(alice.history(room))
