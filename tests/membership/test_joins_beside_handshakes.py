"""Another member has brought the room here, and its server is away with a handshake unsettled."""

import pytest

from tests.membership.test_servers_agree import agree, far, home, members, post, servers, time_out
from tests.membership.test_silent_changes import enter, set_rule
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]


def heal(far, late, member, host, room):
    """The late request arrives, and each server then has the other's fork."""
    far.gate.open()
    if late:
        far.gate.respond(late[0])
    ours = member.say(room)
    assert until(lambda: host.sees(room, ours), 60)
    theirs = host.say(room)
    assert until(lambda: member.sees(room, theirs), 60)


@pytest.mark.parametrize(
    ("rule", "version"),
    [("public", "1"), ("public", "12"), ("restricted", "11"), ("invite", "11")],
)
def test_an_unsettled_decline_bars_no_join_that_outranks_it(home, far, rule, version):
    ada, zoe, fay = members(home, home, far)
    room = fay.room(version=version, power_level_content_override={"invite": 0})
    set_rule(fay, room, rule, allow=[{"type": "m.room_membership", "room_id": ada.room()}])
    fay.do(room, "invite", ada.id)
    late = time_out(far, "/send_leave/")
    ada.do(room, "leave")
    fay.do(room, "invite", zoe.id)
    zoe.join(room, far)
    time_out(far, "/")
    if rule == "invite":
        assert post(ada, room, "join") == 502
        zoe.do(room, "invite", ada.id)
    assert post(ada, room, "join") == 200
    heal(far, late, ada, fay, room)
    agree(ada, fay, room, "join")


def test_nor_does_a_decline_that_was_taken_after_our_copy_was_made(home, far):
    ada, zoe, fay = members(home, home, far)
    fay.do(room := fay.room(), "invite", ada.id)

    def decline_first(request):
        if "/send_join/" in request.path:
            ada.do(room, "leave")

    far.gate.rule = decline_first
    zoe.join(room, far)
    time_out(far, "/")
    assert post(ada, room, "join") == 200
    heal(far, [], ada, fay, room)
    agree(ada, fay, room, "join")


def test_nor_does_an_unsettled_join(home, far):
    ada, zoe, fay = members(home, home, far)
    room = fay.room()
    far.gate.rule = lambda request: 504 if ada.id.encode() in request.body else None
    assert enter(ada, "join", room, far) == 502
    zoe.join(room, far)
    time_out(far, "/")
    assert post(ada, room, "join") == 200
    ada.do(room, "leave")
    late = [each for each in far.gate.log if ada.id.encode() in each.body]
    heal(far, late, zoe, fay, room)
    agree(ada, fay, room, "leave")


def test_a_join_waits_for_a_decline_that_would_void_it(home, far):
    """The decline cites power levels that we lack. See `docs/limits.md`."""
    ada, zoe, fay = members(home, home, far)
    fay.do(room := fay.room(), "invite", ada.id)
    time_out(home, "/send/")

    def decline_under_new_levels(request):
        if "/send_join/" in request.path:
            fay.put_state(room, "m.room.power_levels", {"users": {fay.id: 100}})
            time_out(far, "/send_leave/")
            ada.do(room, "leave")

    far.gate.rule = decline_under_new_levels
    zoe.join(room, far)
    assert post(ada, room, "join") == 502
    home.gate.open()
    heal(far, [], zoe, fay, room)
    ada.join(room)
    agree(ada, fay, room, "join")
