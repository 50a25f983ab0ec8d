"""Our copy of a room is older than what a handshake has told one of our members."""

import pytest

from tests.membership.test_crossing_a_first_join import half_join, join_across
from tests.membership.test_joins_that_cross_a_sanction import late_transactions
from tests.membership.test_servers_agree import (
    agree,
    far,
    home,
    invited,
    members,
    servers,
    shown,
    time_out,
)
from tests.membership.test_silent_changes import enter
from tests.move.test_move_faults import skewed_program
from tests.rigs.basics import q, until
from tests.rigs.members import text

__all__ = ["far", "home", "servers"]
FETCHES = "/get_missing_events/", "/backfill/", "/event/", "/state"


def assert_is_out(member, room):
    status, _ = member.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"))
    assert (shown(member, room), status) == ("leave", 403)


def agree_and_join_again(member, room, *witnesses):
    for each in witnesses:
        each.server.gate.open()
    for each in witnesses:
        agree(member, each, room, "leave")
    assert until(lambda: member.try_join(room, witnesses[-1].server)[0] == 200, 60)
    said = witnesses[-1].say(room)
    assert until(lambda: member.sees(room, said), 60)
    for each in witnesses:
        agree(member, each, room, "join")


def test_a_member_who_left_during_anothers_first_join_stays_out(home, far):
    """The leave follows a message that is slow to arrive."""
    ada, ben, bob = members(home, home, far)
    leave, others = half_join(ben, room := bob.room(), far), far.gate.rule

    def rule(request):
        if "/send_join/" in request.path and ada.id.encode() in request.body:
            bob.say(room)
            return leave()
        return 504 if any(part in request.path for part in FETCHES) else others(request)

    far.gate.rule = rule
    with late_transactions(home):
        ada.join(room, far)
        assert_is_out(ben, room)
    agree_and_join_again(ben, room, ada, bob)


@pytest.mark.parametrize("step", ["/make_leave/", "/send_leave/"])
def test_so_does_one_whose_leave_is_undelivered(home, far, step):
    ada, ben, bob = members(home, home, far)
    leave, others = half_join(ben, room := bob.room(), far), far.gate.rule
    far.gate.rule = lambda request: 504 if step in request.path else others(request)
    leave()
    ada.join(room, far)
    assert_is_out(ben, room)
    agree_and_join_again(ben, room, ada, bob)


@pytest.mark.parametrize("is_unban_crossing", [False, True])
def test_an_older_event_with_a_later_date_replaces_no_invite(world, tmp_path, is_unban_crossing):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    fast = world.cairn(program=skewed_program(tmp_path / "clock", 120))
    world.start()
    ada, ben, bob, fay = members(home, home, far, fast)
    bob.join(room := invited(fay, bob), fast)
    bob.do(room, "invite", ada.id)

    def sanction(verb, result):
        fay.do(room, verb, ben.id)
        assert until(lambda: bob.membership(room, ben.id) == result, 60)

    def invite():
        if is_unban_crossing:
            sanction("unban", "leave")
        bob.do(room, "invite", ben.id)
        agree(ben, bob, room, "invite")

    sanction("ban", "ban")
    if not is_unban_crossing:
        sanction("unban", "leave")
    with late_transactions(home):
        join_across(ada, room, far, invite)
        assert shown(ben, room) == "invite"
    bob.say(room)
    agree(ben, ada, room, "invite")


def test_a_knock_that_outlasts_a_kick_is_withdrawn(home, servers):
    member, moderator = members(home, far := servers["synapse"])
    moderator.put_state(room := invited(moderator), "m.room.join_rules", {"join_rule": "knock"})
    late = time_out(far, "/send_knock/")
    assert enter(member, "knock", room, far) == 502
    for verb, result in ("invite", "invite"), ("kick", "leave"):
        moderator.do(room, verb, member.id)
        agree(member, moderator, room, result)
    far.gate.open()
    assert far.gate.respond(late[0])[0] == 200
    agree(member, moderator, room, "leave")


def test_an_invite_that_was_used_up_before_the_room_had_it_is_not_shown(home, servers):
    ada, ben, bob = members(home, home, far := servers["cairn"])
    ada.join(room := bob.room(), far)
    with late_transactions(home):
        bob.do(room, "invite", ben.id)
        ben.join(room)
        ben.do(room, "leave")
        ada.do(room, "leave")
        bob.do(room, "invite", (last := members(home)[0]).id)  # This awaits the room's posts.
        assert until(lambda: shown(last, room) == "invite", 60)
        assert shown(ben, room) == "leave"
    agree(ben, bob, room, "leave")
