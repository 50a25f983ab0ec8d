"""A retry takes back an unanswered join while the member's own leave waits for its template."""

import threading

import pytest

from tests.membership.test_servers_agree import (
    agree,
    far,
    home,
    members,
    post,
    servers,
    time_out,
)
from tests.membership.test_silent_changes import enter
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]


@pytest.mark.parametrize("has_declined", [False, True])
def test_the_leave_succeeds(home, far, has_declined):
    ben, bob = members(home, far)
    room = bob.room()
    if has_declined:
        bob.do(room, "invite", ben.id)
        ben.do(room, "leave")
        agree(ben, bob, room, "leave")
    joins = time_out(far, "/send_join/", is_taken=True)
    unanswered, is_retrying, is_leaving = far.gate.rule, threading.Event(), threading.Event()

    def rule(request):
        if "/make_join/" in request.path and joins and not is_retrying.is_set():
            is_retrying.set()
            is_leaving.wait(30)
        elif "/make_leave/" in request.path and not is_leaving.is_set():
            is_leaving.set()
            until(lambda: bob.membership(room, ben.id) == "leave")
        return unanswered(request)

    far.gate.rule = rule
    assert enter(ben, "join", room, far) == 502
    assert is_retrying.wait(30)
    assert post(ben, room, "leave") == 200
    agree(ben, bob, room, "leave")
