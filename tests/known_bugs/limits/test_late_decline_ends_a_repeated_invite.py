"""A member is invited again while their decline is on its way. In the control it has arrived."""

from tests.membership.test_servers_agree import agree, invited, members, time_out
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("unannounced-changes-come-late")
def test_the_second_invite_stands(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    guest, host = members(home, far)
    room = invited(host, guest)
    late = time_out(far, "/send_leave/")
    guest.do(room, "leave")
    need(until(lambda: late, 60), "the decline")
    if CONTROL:
        far.gate.open()
        agree(guest, host, room, "leave")
    host.do(room, "invite", guest.id)
    far.gate.open()
    far.gate.respond(late[0])
    verdict("invite", got := host.membership(room, guest.id), got == "invite")
