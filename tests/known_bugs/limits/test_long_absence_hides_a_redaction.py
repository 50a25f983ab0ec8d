"""A redaction is followed by 5,100 messages while no member of ours is in the room, and nobody
pages back after their return. In the control, five follow it.
"""

from tests.federation.test_redactions_in_an_absence import has_text, return_after
from tests.known_bugs.steps import redact
from tests.rigs.basics import parallel, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("redaction-while-away-is-missed")
def test_the_text_is_gone(world):
    def meanwhile(bob, room, secret):
        redact(bob, room, secret)
        parallel(lambda _: bob.say(room), range(5 if CONTROL else 5100))

    alice, room, secret = return_after(world, "cairn", meanwhile)
    bug_unless(until(lambda: not has_text(alice, room, secret), 15))
