"""A membership changes on one server, and no event tells the other. They agree all the same."""

import json

import pytest

from tests.membership.test_servers_agree import (
    agree,
    far,
    home,
    invited,
    members,
    post,
    refused_join,
    servers,
    shown,
    time_out,
)
from tests.rigs.basics import q, until

__all__ = ["far", "home", "servers"]


def set_rule(host, room, rule, **more):
    host.put_state(room, "m.room.join_rules", {"join_rule": rule} | more)


def enter(member, verb, room, server, **body):
    return member.ask("POST", f"/{verb}/{q(room)}?via={server.server_name}", body)[0]


def erase(member):
    member.ok("POST", "/account/deactivate", {"auth": member.proof, "erase": True})


def test_a_refused_join_that_is_taken_later_is_taken_back(home, far):
    ada, fay = members(home, far)
    room = fay.room()
    late = refused_join(far, ada, room, lambda: set_rule(fay, room, "invite"))
    set_rule(fay, room, "public")
    assert far.gate.respond(late)[0] == 200
    agree(ada, fay, room, "leave")


@pytest.mark.parametrize("refusal", [403, None], ids=["a proxy's", "the room's"])
def test_so_is_a_knock(home, far, refusal):
    ada, fay = members(home, far)
    set_rule(fay, room := fay.room(), "knock")
    late = time_out(far, "/send_knock/")
    assert enter(ada, "knock", room, far) == 502
    set_rule(fay, room, "invite")
    far.gate.rule = lambda request: refusal if "/send_knock/" in request.path else None
    enter(ada, "knock", room, far)  # Synapse gives a 200 for a knock that it soft-fails.
    assert until(lambda: shown(ada, room) == "leave", 60)
    far.gate.open()
    set_rule(fay, room, "knock")
    assert far.gate.respond(late[0])[0] == 200
    agree(ada, fay, room, "leave")


@pytest.mark.parametrize("verb", ["kick", "ban"])
def test_our_members_knock_ends_when_it_is_refused(home, far, verb):
    ada, fay = members(home, far)
    set_rule(fay, room := fay.room(), "knock")
    assert enter(ada, "knock", room, far) == 200
    agree(ada, fay, room, "knock")
    fay.do(room, verb, ada.id)
    assert until(lambda: shown(ada, room) == "leave", 60)


def test_a_knock_that_stands_outlasts_the_questions_about_it(home, far):
    ada, fay = members(home, far)
    set_rule(fay, room := fay.room(), "knock")
    assert enter(ada, "knock", room, far) == 200
    assert until(lambda: sum(f"/make_leave/{q(room)}" in each.path for each in far.gate.log) > 1)
    assert shown(ada, room) == "knock"
    fay.do(room, "invite", ada.id)
    ada.join(room, far)


@pytest.mark.parametrize(("verb", "version"), [("ban", "1"), ("ban", "12"), ("kick", "11")])
def test_our_invite_ends_whoever_ends_it(home, far, verb, version):
    ada, zoe, dan = members(home, home, far)
    zoe.join(room := invited(ada, zoe, version=version))
    zoe.do(room, "invite", dan.id)
    time_out(far, "/send/", times=1)
    ada.do(room, verb, dan.id)
    assert until(lambda: shown(dan, room) == "leave", 60)
    if verb == "ban":
        ada.do(room, "unban", dan.id)
    zoe.do(room, "invite", dan.id)
    agree(dan, ada, room, "invite")


def test_an_invite_that_a_synapse_ends_by_a_ban_admits_nobody_and_can_be_declined(home, servers):
    """No word of the ban reaches us. See `docs/limits.md`."""
    ada, fay = members(home, synapse := servers["synapse"])
    fay.do(room := invited(fay, ada), "ban", ada.id)
    ada.do(room, "leave")
    assert (shown(ada, room), ada.try_join(room, synapse)[0]) == ("leave", 403)


def test_a_synapse_is_sent_the_refusal_of_its_users_knock(home, servers):
    """It goes on showing the knock until its user leaves. See `docs/limits.md`."""
    ada, dan = members(home, synapse := servers["synapse"])
    set_rule(ada, room := ada.room(), "knock")
    assert enter(dan, "knock", room, home) == 200
    ada.do(room, "kick", dan.id)
    assert until(
        lambda: any(each.is_send and dan.id.encode() in each.body for each in synapse.gate.log)
    )
    dan.do(room, "leave")
    agree(dan, ada, room, "leave")


@pytest.mark.parametrize("verb", ["join", "knock"])
def test_an_erased_members_open_handshake_is_settled_without_their_words(home, far, verb):
    ada, fay = members(home, far)
    ada.ok("PUT", f"/profile/{q(ada.id)}/displayname", {"displayname": "Private name"})
    set_rule(fay, room := fay.room(), "public" if verb == "join" else "knock")
    # A repeat that began before the erasure is held back like the first request.
    far.gate.rule = lambda request: 504 if b"Private" in request.body else None
    assert enter(ada, verb, room, far, reason="Private reason") == 502
    erase(ada)
    assert until(lambda: fay.membership(room, ada.id) == "leave", 60)
    assert "Private" not in json.dumps(fay.history(room))


def test_so_is_their_open_invite(home, far):
    ada, dan = members(home, far)
    room, earlier = invited(ada), len(far.gate.log)
    far.gate.rule = lambda request: 504 if b"Private" in request.body else None
    assert post(ada, room, "invite", user_id=dan.id, reason="Private reason") == 502
    ada.do(room, "leave")
    erase(ada)
    assert until(
        lambda: any(
            each.is_send and dan.id.encode() in each.body for each in far.gate.log[earlier:]
        ),
        60,
    )
    assert until(lambda: shown(dan, room) == "leave")


def test_no_join_is_signed_for_a_member_who_is_erased_while_its_template_is_fetched(home, servers):
    ada, fay = members(home, far := servers["cairn"])
    room = fay.room()
    far.gate.rule = lambda request: erase(ada) if f"/make_join/{q(room)}" in request.path else None
    assert enter(ada, "join", room, far) == 403
    assert fay.membership(room, ada.id) is None


def test_an_invite_that_is_taken_after_its_repeat_was_refused_is_withdrawn(home, far):
    ada, dan = members(home, far)
    room, late = invited(ada), time_out(far, "/v2/invite/")
    assert post(ada, room, "invite", user_id=dan.id) == 502
    far.gate.rule = lambda request: 403 if "/v2/invite/" in request.path else None
    assert post(ada, room, "invite", user_id=dan.id) == 403  # The withdrawal has gone before it.
    far.gate.open()
    assert far.gate.respond(late[0])[0] == 200
    assert until(lambda: shown(dan, room) == "leave", 60)


def test_a_new_invite_that_two_late_copies_hide_still_admits_its_user(home, far):
    """See `docs/limits.md`."""
    ada, dan = members(home, far)
    room, late = invited(ada), time_out(far, "/v2/invite/")
    assert post(ada, room, "invite", user_id=dan.id) == 502
    far.gate.rule = lambda request: 403 if "/v2/invite/" in request.path else None
    assert post(ada, room, "invite", user_id=dan.id) == 403
    withdrawal = next(each for each in far.gate.log if each.is_send and room.encode() in each.body)
    far.gate.open()
    ada.do(room, "invite", dan.id)
    for request in late[0], withdrawal:
        far.gate.respond(request)
    dan.join(room, home)
    agree(dan, ada, room, "join")


def test_a_knock_that_outlasts_our_stay_in_the_room_ends_when_it_is_refused(home, servers):
    ada, zoe, fay = members(home, home, synapse := servers["synapse"])
    set_rule(fay, room := invited(fay, zoe), "knock")
    zoe.join(room, synapse)
    assert enter(ada, "knock", room, synapse) == 200
    zoe.do(room, "leave")
    agree(zoe, fay, room, "leave")
    agree(ada, fay, room, "knock")
    fay.do(room, "kick", ada.id)
    agree(ada, fay, room, "leave")


def test_a_join_by_invitation_whose_answer_can_never_fit_is_taken_back(world, servers):
    ada, fay = members(world.cairn(budget="100MB").start(), servers["cairn"])
    room = invited(fay, ada)
    for key in range(150):
        fay.put_state(room, "org.example.ballast", {"text": "x" * 60_000}, str(key))
    assert post(ada, room, "join") == 429
    agree(ada, fay, room, "leave")


def test_a_knock_is_not_asked_about_while_it_is_on_its_way(home, far):
    ada, zoe, fay = members(home, home, far)
    set_rule(fay, room := invited(fay, zoe), "knock")
    zoe.join(room, far)
    time_out(far, "/send/", times=4)
    assert enter(ada, "knock", room, far) == 200
    zoe.do(room, "leave")
    agree(zoe, fay, room, "leave")
    agree(ada, fay, room, "knock")


@pytest.mark.parametrize("pending", ["invite", "knock"])
def test_a_cairn_in_the_room_passes_on_a_synapses_ban(servers, home, pending):
    ada, witness, fay = members(home, servers["cairn"], synapse := servers["synapse"])
    witness.join(room := fay.room(), synapse)
    if pending == "knock":
        set_rule(fay, room, "knock")
        assert enter(ada, "knock", room, synapse) == 200
        synapse.gate.rule = lambda request: 503 if "/make_leave/" in request.path else None
    else:
        fay.do(room, "invite", ada.id)
    agree(ada, witness, room, pending)
    fay.do(room, "ban", ada.id)
    assert until(lambda: shown(ada, room) == "leave", 60)
