"""A Synapse outside our room goes on showing an invite after a ban. The control is a kick."""

from tests.membership.test_servers_agree import invited, members, shown
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("invite-outlives-ban")
def test_invite_outlives_a_ban(world):
    home, far = world.cairn(), world.gated(world.synapse())
    world.start()
    ada, dan = members(home, far)
    ada.do(room := invited(ada, dan), "kick" if CONTROL else "ban", dan.id)
    need(until(far.gate.sends), "the delivery")
    bug_unless(until(lambda: shown(dan, room) == "leave", 5))
