"""An invite comes while a failed join or knock is still being repeated."""

import pytest

from tests.membership.test_servers_agree import (
    agree,
    far,
    home,
    invited,
    members,
    post,
    servers,
    shown,
    time_out,
)
from tests.membership.test_silent_changes import enter, set_rule
from tests.rigs.basics import q, until

__all__ = ["far", "home", "servers"]


def test_it_ends_with_a_cancelled_join_that_outranks_it(home, far):
    ada, fay = members(home, far)
    room, _ = fay.room(), time_out(far, "/send_join/")
    assert ada.try_join(room, far)[0] == 502
    ada.do(room, "leave")
    fay.do(room, "invite", ada.id)
    assert until(lambda: shown(ada, room) == "invite")
    far.gate.open()
    agree(ada, fay, room, "leave")
    fay.do(room, "invite", ada.id)
    agree(ada, fay, room, "invite")


@pytest.mark.parametrize("end", ["a kick", "a second lost answer"])
def test_it_ends_with_a_join_that_was_asked_for_before_it_came(home, servers, end):
    ada, fay = members(home, far := servers["cairn"])
    room, _ = invited(fay), time_out(far, "/send_join/", is_taken=True)
    unanswered = far.gate.rule

    def invite_first(request):
        if "/make_join/" in request.path and fay.membership(room, ada.id) is None:
            fay.do(room, "invite", ada.id)
        return unanswered(request)

    far.gate.rule = invite_first
    assert ada.try_join(room, far)[0] == 502
    if end == "a kick":
        fay.do(room, "kick", ada.id)
        far.gate.open()
    agree(ada, fay, room, "leave")


def test_one_that_stands_after_a_late_decline_stays(home, servers):
    ada, fay = members(home, far := servers["cairn"])
    room, _ = invited(fay, ada), time_out(far, "/send_leave/", is_taken=True)
    ada.do(room, "leave")
    fay.do(room, "invite", ada.id)
    earlier = len(far.gate.log)
    far.gate.open()

    def questions():
        return sum(f"/make_leave/{q(room)}" in each.path for each in far.gate.log[earlier:])

    assert until(lambda: questions() > 1, 60)
    assert (shown(ada, room), fay.membership(room, ada.id)) == ("invite", "invite")


def test_its_decline_outlasts_an_unsettled_knock(home, servers):
    ada, fay = members(home, far := servers["cairn"])
    set_rule(fay, room := fay.room(), "knock")
    time_out(far, "/send_knock/", is_taken=True)
    assert enter(ada, "knock", room, far) == 502
    fay.do(room, "invite", ada.id)
    ada.do(room, "leave")
    far.gate.open()
    agree(ada, fay, room, "leave")


@pytest.mark.parametrize("earlier", ["knock", "invite"])
def test_a_decline_counts_though_the_room_has_yet_to_store_the_invite(home, servers, earlier):
    ada, fay = members(home, far := servers["cairn"])
    set_rule(fay, room := fay.room(), "knock")
    if earlier == "knock":
        assert enter(ada, "knock", room, far) == 200
    else:
        fay.do(room, "invite", ada.id)
    time_out(home, "/v2/invite/", is_taken=True)
    assert post(fay, room, "invite", user_id=ada.id, reason="Come") == 502
    time_out(far, "/make_leave/")
    ada.do(room, "leave")
    far.gate.open()
    agree(ada, fay, room, "leave")
    home.gate.open()
    fay.do(room, "invite", ada.id)
    agree(ada, fay, room, "invite")
