"""While Cairn's proxy is failing, a Synapse's user claims a key of our member's. Afterwards they
send a message. The control has no claim.
"""

import time

from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member


@known_bug("proxy-outage-silences-synapse")
def test_a_message_after_the_outage_arrives(world):
    home, far = world.gated(world.cairn()), world.gated(world.synapse())
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    bob.join(room := alice.room(), home)
    first = bob.say(room)
    need(until(lambda: alice.sees(room, first), 60), "the first message")
    need(until(lambda: time.time() - far.gate.log[-1].at > 12, 120), "a quiet link")
    home.gate.rule = lambda request: 502
    if not CONTROL:
        bob.ask("POST", "/keys/claim", {"one_time_keys": {alice.id: {"A": "signed_curve25519"}}})
    home.gate.open()
    said = bob.say(room)
    bug_unless(until(lambda: alice.sees(room, said), 20))
