"""A Synapse whose request failed while all of Cairn was down sends nothing until it is woken."""

import time

from tests.rigs.basics import until
from tests.rigs.members import Member


def test_a_message_after_the_restart_arrives(world):
    home, far = world.gated(world.cairn()), world.gated(world.synapse())
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    bob.join(room := alice.room(), home)
    first = bob.say(room)
    assert until(lambda: alice.sees(room, first), 60)
    assert until(lambda: time.time() - far.gate.log[-1].at > 12, 120)
    home.stop()
    bob.ask("POST", "/keys/claim", {"one_time_keys": {alice.id: {"A": "signed_curve25519"}}})
    home.start()
    said = bob.say(room)
    assert until(lambda: alice.sees(room, said), 90)
