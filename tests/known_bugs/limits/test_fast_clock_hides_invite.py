"""An invite crosses another member's first join, whose state has an older unban with a later date.
In the control, the clock of the server that lifted the ban is right.
"""

from tests.membership.test_crossing_a_first_join import join_across
from tests.membership.test_servers_agree import agree, invited, members, shown
from tests.move.test_move_faults import skewed_program
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("fast-clock-hides-invite")
def test_an_older_event_with_a_later_date_replaces_no_invite(world, tmp_path):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    fast = world.cairn(program=skewed_program(tmp_path / "clock", 0 if CONTROL else 120))
    world.start()
    ada, ben, bob, fay = members(home, home, far, fast)
    bob.join(room := invited(fay, bob), fast)
    bob.do(room, "invite", ada.id)
    fay.do(room, "ban", ben.id)
    fay.do(room, "unban", ben.id)
    need(until(lambda: bob.membership(room, ben.id) == "leave"), "the unban")

    def invite():
        bob.do(room, "invite", ben.id)
        agree(ben, bob, room, "invite")

    home.gate.rule = lambda request: 504 if "/send/" in request.path else None
    join_across(ada, room, far, invite)
    got = shown(ben, room)
    home.gate.open()
    bob.say(room)
    agree(ben, ada, room, "invite")
    verdict("invite", got, got == "invite")
