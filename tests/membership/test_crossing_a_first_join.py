"""A membership changes during another member's first join, which brings an older state."""

from unittest.mock import patch
from urllib.parse import unquote

import pytest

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
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]


def join_across(member, room, far, meanwhile):
    """`meanwhile` runs after the join's template is made, and before it arrives."""
    done, respond = [], far.gate.respond

    def respond_late(request):
        answer = respond(request)
        if "/make_join/" in request.path and member.id in unquote(request.path) and not done:
            done.append(meanwhile())
        return answer

    with patch.object(far.gate, "respond", respond_late):
        member.join(room, far)
    assert done


@pytest.mark.parametrize(
    ("before", "meanwhile", "then"),
    [
        ("invite leave", "knock", "leave"),
        ("invite leave knock", "", "leave"),
        ("invite leave", "invite", "leave"),
        ("invite leave", "invite", "join"),
        ("invite", "leave knock", "leave"),
        ("invite", "leave invite", "leave"),
        ("knock", "invite", "join"),
        ("knock", "leave", "knock"),
        ("knock", "invite leave", "knock"),
        ("invite", "kick", "knock"),
        ("ban", "unban knock", "leave"),
        ("ban", "unban invite", "join"),
    ],
)
def test_the_newer_membership_stays_and_can_be_changed(home, far, before, meanwhile, then):
    ada, ben, bob = members(home, home, far)
    room = invited(bob, ada)
    bob.put_state(room, "m.room.join_rules", {"join_rule": "knock"})

    def play(verbs):
        for verb in verbs.split():
            if verb in ("join", "knock"):
                assert enter(ben, verb, room, far) == 200
            elif verb == "leave":
                ben.do(room, verb)
            else:
                bob.do(room, verb, ben.id)
            if verb == "kick":
                assert until(lambda: shown(ben, room) == "leave")

    play(before)
    join_across(ada, room, far, lambda: play(meanwhile))
    assert shown(ben, room) == (meanwhile or before).split()[-1].replace("kick", "leave")
    play(then)
    bob.say(room)
    agree(ben, bob, room, then)
    agree(ben, ada, room, then)


def half_join(member, room, far):
    """The room takes the join. Retries are held off, as they would take it back by themselves."""
    time_out(far, "/send_join/", is_taken=True)
    unanswered, leaving, joins = far.gate.rule, [], []

    def rule(request):
        if member.id not in unquote(request.path) + request.body.decode():
            return None
        if "/send_join/" in request.path:
            joins.append(request)
        return unanswered(request) if leaving or not joins or request is joins[0] else 504

    def leave():
        leaving.append(True)
        member.do(room, "leave")

    far.gate.rule = rule
    assert enter(member, "join", room, far) == 502
    return leave


@pytest.mark.parametrize("is_invited", [False, True])
def test_a_leave_ends_an_unanswered_join_that_the_state_still_has(home, far, is_invited):
    ada, ben, bob = members(home, home, far)
    room = invited(bob, ada, ben) if is_invited else bob.room()
    join_across(ada, room, far, half_join(ben, room, far))
    assert (shown(ben, room), ada.membership(room, ben.id)) == ("leave", "leave")
    agree(ben, bob, room, "leave")


def test_so_does_one_that_is_taken_while_the_state_is_on_its_way(home, far):
    ada, ben, bob = members(home, home, far)
    leave, others = half_join(ben, room := bob.room(), far), far.gate.rule

    def rule(request):
        is_adas = "/send_join/" in request.path and ada.id.encode() in request.body
        return leave() if is_adas else others(request)

    far.gate.rule = rule
    ada.join(room, far)
    assert until(lambda: (shown(ben, room), ada.membership(room, ben.id)) == ("leave", "leave"), 10)


@pytest.mark.parametrize("during", ["/make_join/", "/send_join/"])
@pytest.mark.parametrize("verb", ["leave", "knock"])
def test_a_quiet_room_gets_our_own_event_that_crossed_the_join(home, far, during, verb):
    """No server sends us our own event, and nobody speaks, so no later event leads to it."""
    ada, ben, bob = members(home, home, far)
    room, done, respond = invited(bob, ada, *[ben] * (verb == "leave")), [], far.gate.respond
    bob.put_state(room, "m.room.join_rules", {"join_rule": "knock"})

    def respond_late(request):
        answer = respond(request)
        if during in request.path and not done:
            done.append(ben.do(room, verb) if verb == "leave" else enter(ben, verb, room, far))
        return answer

    with patch.object(far.gate, "respond", respond_late):
        ada.join(room, far)
    assert done and until(lambda: ada.membership(room, ben.id) == verb, 20)
