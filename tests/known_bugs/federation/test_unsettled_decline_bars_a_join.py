"""A member cannot join a public room that this server is in, as the room's only other server went
away before it settled their decline. In the control that server takes the decline.
"""

from tests.membership.test_servers_agree import members, post, time_out
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("unsettled-decline")
def test_unsettled_decline_bars_a_join(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, zoe, fay = members(home, home, far)
    fay.do(room := fay.room(), "invite", ada.id)
    if not CONTROL:
        time_out(far, "/send_leave/")
    ada.do(room, "leave")
    zoe.join(room, far)
    time_out(far, "/")
    status = post(ada, room, "join")
    verdict(200, status, status == 200)
