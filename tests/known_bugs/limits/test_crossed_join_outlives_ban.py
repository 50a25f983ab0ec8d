"""Our only member in a Synapse's room is kicked while a second joins here. The second is banned
before that join arrives. The control has no kick.
"""

from tests.known_bugs.steps import delayed
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member


@known_bug("voided-join-stands")
def test_a_banned_member_ends_up_out(world):
    home, far = world.gated(world.cairn()), world.gated(world.synapse())
    world.start()
    alice, carol, moderator = Member(home), Member(home, "carol"), Member(far, "moderator")
    carol.join(room := moderator.room(), far)
    first = moderator.say(room)
    need(until(lambda: carol.sees(room, first), 60), "the first message")
    with delayed(home, far):
        if not CONTROL:
            moderator.do(room, "kick", carol.id)
        alice.join(room, far)
        moderator.do(room, "ban", alice.id)
    bug_unless(until(lambda: room not in alice.ok("GET", "/joined_rooms")["joined_rooms"], 30, 1))
