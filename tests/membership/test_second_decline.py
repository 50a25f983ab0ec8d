"""A decline whose answer was lost is still unsettled when a newer invite is declined."""

from tests.membership.test_servers_agree import home, invited, members, servers, shown, time_out
from tests.rigs.basics import until

__all__ = ["home", "servers"]


def test_the_second_decline_reaches_the_room(home, servers):
    ben, bob = members(home, far := servers["cairn"])
    room = invited(bob, ben)
    time_out(far, "/send_leave/", is_taken=True, times=2)
    ben.do(room, "leave")
    bob.do(room, "invite", ben.id)
    assert until(lambda: shown(ben, room) == "invite")
    ben.do(room, "leave")
    assert until(lambda: bob.membership(room, ben.id) == "leave", 60)
