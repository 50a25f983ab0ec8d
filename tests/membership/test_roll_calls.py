"""The room's other servers disagree with our copy about whether we have a member there."""

import time
from unittest.mock import patch

import pytest

from tests.membership.test_joins_that_cross_a_sanction import late_transactions
from tests.membership.test_servers_agree import agree, far, home, members, servers, shown
from tests.membership.test_silent_changes import enter
from tests.rigs.basics import q, until
from tests.rigs.members import text
from tests.rigs.web import JSON

__all__ = ["far", "home", "servers"]
FORBIDDEN = 403, b'{"errcode":"M_FORBIDDEN","error":"No"}', JSON


def hear(listener, speaker, room):
    said = speaker.say(room)
    assert until(lambda: listener.sees(room, said), 60)


def questions(server, room):
    return sum(f"/make_leave/{q(room)}" in each.path for each in list(server.gate.log))


@pytest.mark.parametrize("sign", ["an invite", "a message of ours"])
def test_a_kick_that_is_never_sent_takes_effect(world, sign):
    home, far = world.gated(world.cairn()), world.gated(world.synapse())
    world.start()
    alice, sam = members(home, far)
    alice.join(room := sam.room("private_chat", invite=[alice.id]), far)
    hear(alice, sam, room)
    assert until(lambda: questions(far, room), 60)
    home.gate.rule = lambda request: 502
    sam.do(room, "kick", alice.id)
    for _ in range(3):
        sam.say(room)
    assert until(lambda: any(b'"leave"' in each.body for each in home.gate.sends()), 60)
    far.stop()  # This empties its queue, as an hour of failures does too.
    home.gate.rule = lambda request: 502 if request.is_send and sign != "an invite" else None
    far.start()
    back = time.time()
    alice.ask("GET", f"/profile/{q(sam.id)}")
    if sign == "an invite":
        until(lambda: home.gate.sends(back), 15)
    else:
        alice.say(room)
        agree(alice, sam, room, "leave")
        home.gate.open()
    sam.do(room, "invite", alice.id)
    agree(alice, sam, room, "invite")
    alice.join(room, far)
    hear(sam, alice, room)


def test_a_join_that_a_new_rule_has_voided_ends(world):
    home, far, third = all_three = [world.gated(world.cairn()) for _ in range(3)]
    world.start()
    ann, admin, bob = members(home, far, third)
    bob.join(room := admin.room(version="12"), far)
    with late_transactions(*all_three):
        admin.say(room)
        admin.put_state(room, "m.room.join_rules", {"join_rule": "invite"})
        ann.join(room, third)
    assert until(lambda: shown(ann, room) == "leave", 60)
    assert admin.membership(room, ann.id) != "join"
    admin.do(room, "invite", ann.id)
    agree(ann, admin, room, "invite")
    ann.join(room, far)
    hear(admin, ann, room)


def test_so_does_one_that_a_ban_has_voided(home, far):
    alice, carol, moderator = members(home, home, far)
    carol.join(room := moderator.room(), far)
    hear(carol, moderator, room)
    assert until(lambda: questions(far, room), 60)
    with late_transactions(home, far):
        moderator.do(room, "kick", carol.id)
        alice.join(room, far)
        moderator.do(room, "ban", alice.id)
    assert until(lambda: shown(alice, room) == "leave", 60)
    assert alice.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"))[0] == 403


@pytest.mark.parametrize("verbs", ["ban unban", "kick invite"])
def test_our_last_member_returns_if_the_room_has_kept_them(home, servers, verbs):
    ann, host = members(home, far := servers["cairn"])
    room = host.room("private_chat" if "invite" in verbs else "public_chat", invite=[ann.id])
    ann.join(room, far)
    with late_transactions(home, far):
        for verb in verbs.split():
            host.do(room, verb, ann.id)
        ann.put_state(room, "m.room.member", {"membership": "join", "displayname": "A"}, ann.id)
    assert until(lambda: host.membership(room, ann.id) == "join", 60)
    last = next(e for e in reversed(host.history(room)) if e["sender"] == host.id)
    assert until(lambda: ann.sees(room, last["event_id"]), 60)
    agree(ann, host, room, "join")
    hear(ann, host, room)


def outlast_questions(far, room, host, guest):
    """An invite is a sign. Three rounds more than the first would have confirmed a verdict."""
    before = questions(far, room)
    host.do(room, "invite", guest.id)
    assert until(lambda: questions(far, room) >= before + 4, 90)


@pytest.mark.parametrize("refused", ["every request", "while it joins"])
def test_a_refusal_that_is_not_about_the_member_takes_nobody_out(home, servers, refused):
    ann, guest, host = members(home, home, far := servers["cairn"])
    ann.join(room := host.room(), far)
    respond = far.gate.respond

    def refuse(request):
        if refused == "every request" or f"/make_leave/{q(room)}" in request.path:
            respond(request)
            return FORBIDDEN
        if "/make_join/" in request.path:
            return 404, b'{"errcode":"M_NOT_FOUND"}', JSON
        return respond(request)

    with patch.object(far.gate, "respond", refuse):
        outlast_questions(far, room, host, guest)
    assert shown(ann, room) == "join"


def test_nor_does_a_server_that_has_yet_to_be_sent_the_join(home, servers):
    far, third = servers["synapse"], servers["cairn"]
    ann, guest, admin, bob = members(home, home, far, third)
    bob.join(room := admin.room(power_level_content_override={"invite": 0}), far)
    with late_transactions(far):
        ann.join(room, third)
        outlast_questions(far, room, bob, guest)
    agree(ann, admin, room, "join")


@pytest.mark.parametrize("before", ["invite", "knock"])
def test_nor_one_in_whose_inbox_the_join_waits(world, before):
    home, far, third = [world.gated(world.cairn()) for _ in range(3)]
    world.start()
    ann, admin, bob = members(home, far, third)
    bob.join(room := admin.room(power_level_content_override={"invite": 0}), far)
    rule = admin.put_state(room, "m.room.join_rules", {"join_rule": "knock"})
    assert until(lambda: bob.sees(room, rule), 60)
    if before == "invite":
        bob.do(room, "invite", ann.id)
    else:
        assert enter(ann, "knock", room, third) == 200
    agree(ann, admin, room, before)

    def refuse(origin):
        name = f'origin="{origin.server_name}"'
        return lambda request: 502 if name in request.headers.get("Authorization", "") else None

    home.gate.rule = third.gate.rule = refuse(far)
    far.gate.rule = refuse(third)
    bob.say(room)
    bob.do(room, "invite", ann.id)
    ann.join(room, third)
    bob.do(room, "leave")
    assert until(lambda: questions(far, room) >= 5 or shown(ann, room) != "join", 90, 1)
    assert shown(ann, room) == "join"


def test_nor_one_that_has_lost_the_join_in_a_restore(world):
    home = world.cairn()
    world.start()
    far = world.blank().create()
    ann, guest, host = members(home, home, far)
    room = host.room()
    far.must("backup", "--to", world.backups)
    ann.join(room, far)
    host.server = world.restored(far, "--keep-sessions")
    host.do(room, "invite", guest.id)
    agree(ann, host, room, "join")
    hear(ann, host, room)


def test_a_kick_that_comes_after_the_verdict_is_taken_with_the_message_before_it(home, servers):
    ann, guest, host = members(home, home, far := servers["cairn"])
    ann.join(room := host.room(), far)
    with late_transactions(home):
        said = host.say(room)
        host.do(room, "kick", ann.id)
        host.do(room, "invite", guest.id)
        assert until(lambda: shown(ann, room) == "leave", 60)
        assert ann.history(room)[-1]["sender"] == ann.id
    assert until(lambda: said in [each["event_id"] for each in ann.history(room)], 60, 1)
