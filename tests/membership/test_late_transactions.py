"""A handshake, or a join's fetching of state, overtakes our transactions or is overtaken by one."""

import sqlite3
import threading
from contextlib import closing

import pytest

from tests.membership.test_joins_that_cross_a_sanction import late_transactions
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
from tests.membership.test_silent_changes import enter
from tests.rigs.basics import until

__all__ = ["far", "home", "servers"]


@pytest.mark.parametrize("verb", ["knock", "join"])
def test_a_server_that_lacks_the_members_last_event_refuses_nothing(home, far, verb):
    ada, ben, bob = members(home, home, far)
    ada.join(room := invited(bob, ada), far)
    rule = bob.put_state(room, "m.room.join_rules", {"join_rule": "knock"})
    assert until(lambda: ada.sees(room, rule), 60)
    member = ada if verb == "knock" else ben
    with late_transactions(far):
        ada.do(room, "invite", ben.id)
        ada.do(room, "leave")
        assert enter(member, verb, room, far) == 429
    assert until(lambda: enter(member, verb, room, far) == 200, 60)
    agree(member, bob, room, verb)


def test_an_overdue_invite_that_an_unheard_kick_has_cancelled_admits_nobody(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, bob, dan = members(home, far, far)
    bob.join(room := invited(ada, bob), home)
    time_out(far, "/v2/invite/", is_taken=True)
    assert post(ada, room, "invite", user_id=dan.id) == 502
    unanswered = far.gate.rule
    far.gate.rule = lambda request: 504 if request.is_send else unanswered(request)
    ada.do(room, "kick", dan.id)
    asked = len(home.gate.log)
    assert until(
        lambda: (
            shown(dan, room) == "invite"
            or any("/v1/event/" in each.path for each in home.gate.log[asked:])
        ),
        120,
        1,
    )
    assert dan.try_join(room)[0] == 403


def test_one_that_was_not_cancelled_does(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, bob, dan = members(home, far, far)
    bob.join(room := invited(ada, bob), home)
    time_out(far, "/send/")
    ada.do(room, "invite", dan.id)
    assert until(lambda: shown(dan, room) == "invite", 120, 1)


def stored_membership(synapse, room, user_id):
    (path,) = synapse.directory.rglob("synapse.db")
    query = "SELECT membership FROM local_current_membership WHERE room_id = ? AND user_id = ?"
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=60)) as database:
        return database.execute(query, (room, user_id)).fetchone()[0]


@pytest.mark.parametrize("state_comes", ["at once", "with the kick"])
def test_synapse_stores_a_kick_during_its_partial_join(home, servers, state_comes):
    ada, dan = members(home, far := servers["synapse"])
    room, is_kicked = invited(ada, dan), threading.Event()

    def note_kick(request):
        if request.is_send and room.encode() in request.body and b'"leave"' in request.body:
            is_kicked.set()

    if state_comes == "with the kick":
        far.gate.rule = note_kick
        home.gate.rule = lambda request: "/state" in request.path and not is_kicked.wait(60)
    dan.join(room, home)
    ada.do(room, "kick", dan.id)
    assert until(lambda: stored_membership(far, room, dan.id) == "leave", 60)
