"""A membership changes during another member's first join, which brings an older state."""

from unittest.mock import patch

import pytest

from tests.membership.test_servers_agree import agree, far, home, invited, members, servers, shown
from tests.membership.test_silent_changes import enter
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]


def join_across(member, room, far, meanwhile):
    """`meanwhile` runs after the join's template is made, and before it arrives."""
    done, respond = [], far.gate.respond

    def respond_late(request):
        answer = respond(request)
        if "/make_join/" in request.path and not done:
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
