"""A message is redacted while no member of ours is in a room of version 10 with `joined` history.
The redaction gives a reason. One returns, and pages back. The control's room has version 11.
"""

from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member

JOINED = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}


@known_bug("redaction-while-away-is-missed")
def test_the_text_is_gone(world):
    home, far = world.cairn(), world.synapse()
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    alice.join(room := bob.room(version="11" if CONTROL else "10", initial_state=[JOINED]), far)
    secret = bob.say(room, "a secret")
    need(until(lambda: alice.sees(room, secret), 60), "the message")
    alice.do(room, "leave")
    need(until(lambda: bob.membership(room, alice.id) == "leave", 60), "the leave")
    bob.ok("PUT", f"/rooms/{q(room)}/redact/{q(secret)}/1", {"reason": "too private"})
    bob.say(room)
    alice.join(room, far)
    bug_unless(until(lambda: "a secret" not in str(alice.history(room)), 15, 2))
