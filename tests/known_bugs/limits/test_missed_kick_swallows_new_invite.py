"""Synapse kicks our only member while we are out of reach, and later sends only its newest event.
It then invites her again. In the control, the kick arrives.
"""

import time

from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member, section


@known_bug("missed-kick-swallows-invite")
def test_the_new_invite_is_shown(world):
    home, far = world.gated(world.cairn()), world.synapse()
    world.start()
    alice, sam = Member(home), Member(far, "sam")
    alice.join(room := sam.room("private_chat", invite=[alice.id]), far)
    hello = sam.say(room)
    need(until(lambda: alice.sees(room, hello), 60), "delivery")
    home.gate.rule = lambda request: None if CONTROL else 502
    sam.do(room, "kick", alice.id)
    for _ in range(3):
        sam.say(room)
    need(until(lambda: any(b'"leave"' in each.body for each in home.gate.sends()), 60), "the kick")
    far.stop()  # This empties its queue, as an hour of failures does too.
    home.gate.open()
    far.start()
    back = time.time()
    alice.ask("GET", f"/profile/{q(sam.id)}")
    until(lambda: home.gate.sends(back), 15)
    sam.do(room, "invite", alice.id)
    bug_unless(until(lambda: section(alice.sync(fresh=True), "invite", room), 25, 1))
