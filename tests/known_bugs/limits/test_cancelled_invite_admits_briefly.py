"""An invite's answer is lost, the servers are cut apart, and a kick cancels the invite. The invitee
then joins on their own server, which is in the room. In the control, the kick arrives first.
"""

from tests.membership.test_servers_agree import invited, members, post, time_out
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug


@known_bug("cancelled-invite-admits-briefly", slow=True)
def test_the_invitee_cannot_join(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, bob, dan = members(home, far, far)
    bob.join(room := invited(ada, bob), home)
    time_out(far, "/v2/invite/", is_taken=True)
    need(post(ada, room, "invite", user_id=dan.id) == 502, "a lost answer")
    if not CONTROL:
        time_out(far, "/")
        time_out(home, "/")
    ada.do(room, "kick", dan.id)
    bug_if(until(lambda: dan.try_join(room)[0] == 200, 80, 1))
