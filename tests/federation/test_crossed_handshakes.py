"""Invites, withdrawals and handshakes that cross each other."""

from urllib.parse import quote

import pytest

from cairn.accounts.memberships import (
    membership_in,
    record_invite,
    record_remote,
    reject_remote,
    remote_membership,
)
from cairn.federation.fetch.shard.releasing import sort_trays
from cairn.federation.receive.shard.receiving import let_through, receive_events, set_aside
from cairn.protocol.building import finish_event
from cairn.protocol.errors import MatrixError
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.inbox.escorts import Escort
from cairn.rooms.membership.intents import end_join
from cairn.services.membership.shard.admission import admit, admit_join
from cairn.services.membership.shard.joining import begin_join
from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive

MEMBER, ROOM, BOB = "m.room.member", "!room:far.test", "@bob:far.test"


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as cluster:
        yield cluster


def about_ben(membership, sender, *cited, sent_ms=1):
    pdu = {
        "type": MEMBER,
        "room_id": ROOM,
        "sender": sender,
        "state_key": BEN,
        "content": {"membership": membership},
        "auth_events": [event.event_id for event in cited],
        "prev_events": ["$" + "a" * 43],
        "depth": 5,
        "origin_server_ts": sent_ms,
    }
    return finish_event(pdu, ROOM_VERSIONS["11"])


def invited(shard, invite):
    record_invite(shard, BEN, invite.room_id, remote_membership(invite, "11", []))
    return invite


async def bens(local, room_id=ROOM):
    return await local.on_shard(0, lambda shard: membership_in(shard, BEN, room_id).membership)


@pytest.mark.parametrize("ours", ["knock", "leave", "leave that nobody takes"])
async def test_a_handshake_keeps_an_invite_that_came_meanwhile(local, ours):
    def cross(shard):
        first = invited(shard, about_ben("invite", BOB))
        event = about_ben(ours[:5], BEN, first)
        invited(shard, about_ben("invite", BOB, event))
        if ours == "leave that nobody takes":
            reject_remote(shard, BEN, ROOM, first.event_id, 1)
        else:
            record_remote(shard, BEN, event, "11", [], first.event_id)

    await local.on_shard(0, cross)
    assert await bens(local) == "invite"


@pytest.mark.parametrize(
    ("sender", "expected"), [("@admin:far.test", "ban"), ("@admin:away.test", "invite")]
)
async def test_only_the_inviters_server_can_withdraw_an_invite(local, sender, expected):
    def withdraw(shard):
        invite = invited(shard, about_ben("invite", BOB))
        receive_events(shard, 0, "far.test", [about_ben("ban", sender, invite)])

    await local.on_shard(0, withdraw)
    assert await bens(local) == expected


@pytest.mark.parametrize("order", [1, -1])
async def test_a_ban_is_shown_whether_it_comes_before_or_after_its_withdrawal(local, order):
    def end(shard):
        invite = invited(shard, about_ben("invite", BOB))
        ban = about_ben("ban", "@admin:far.test", invite, sent_ms=2)
        for event in [about_ben("leave", BOB, invite), ban][::order]:
            receive_events(shard, 0, "far.test", [event])

    await local.on_shard(0, end)
    assert await bens(local) == "ban"


async def test_a_withdrawal_outlives_the_join_that_it_was_kept_for(local):
    def withdraw(shard):
        invite = invited(shard, about_ben("invite", BOB))
        begin_join(shard, ROOM, "$join", "11", "far.test")
        assert receive_events(shard, 0, "far.test", [about_ben("leave", BOB, invite)]) == {}
        end_join(shard, ROOM, "$join")
        sort_trays(shard, ROOM)

    await local.on_shard(0, withdraw)
    assert await bens(local) == "leave"


async def test_a_withdrawal_that_waits_for_an_edu_counts_after_our_last_member_has_gone(local):
    def withdraw(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {BOB: 100}}, "")
        branch = Branch(room)
        receive(room, branch.member(BOB), branch.member(BEN, "invite", BOB))
        events = [branch.member(ADA, "leave"), branch.member(BEN, "leave", BOB)]
        assert set_aside(shard, 0, Escort("name", "far.test", b"{}"), events)
        let_through(shard, 0, "name")
        return room.room_id

    assert await bens(local, await local.on_shard(0, withdraw)) == "leave"


async def test_an_old_handshake_is_answered_only_while_its_membership_stands(local):
    def check(shard):
        room = new_room(shard)
        room_id = room.room_id
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": "knock"}, "")
        knock = Branch(room).member(BOB, "knock")
        admit(shard, room_id, "far.test", knock)
        with room.writing():
            room.send(ADA, MEMBER, {"membership": "invite"}, BOB)
        assert admit(shard, room_id, "far.test", knock)
        branch = Branch(room)
        join, leave = branch.member(BOB), branch.member(BOB, "leave")
        for _ in range(2):
            admit_join(shard, room_id, "far.test", join, True)
        admit(shard, room_id, "far.test", leave)
        with room.writing():
            room.send(ADA, MEMBER, {"membership": "ban"}, BOB)
        assert admit(shard, room_id, "far.test", leave) == []
        with pytest.raises(MatrixError, match="has changed"):
            admit(shard, room_id, "far.test", knock)
        with pytest.raises(MatrixError, match="has changed"):
            admit_join(shard, room_id, "far.test", join, True)

    await local.on_shard(0, check)


async def test_an_invite_that_crosses_our_first_join_can_be_answered(
    cairn, peers, new_user, monkeypatch
):
    alice, carol, dave = [await new_user(cairn) for _ in range(3)]
    host = await peers.add_server()
    bob, link, admit_to = host.user("bob"), peers.link(host), host._admit
    room = hosting.found(Room, host.signer, bob, 11, {})
    room.add(host.signer, bob, "m.room.join_rules", {"join_rule": "invite"}, "")
    peers.commons.rooms[room.id] = room
    crossing = [carol, dave]

    async def invite(user):
        content = {"membership": "invite"}
        event = room.build(host.signer, bob, MEMBER, content, state_key=user.user_id)
        path = f"/v2/invite/{quote(room.id, safe='')}/{quote(event.id, safe='')}"
        reply = await link.request("PUT", path, {"room_version": "11", "event": event.pdu})
        del room.events[event.id]
        room.publish(Event.parse(reply.ok()["event"], 11))

    async def invite_first(endpoint, *arguments):
        while endpoint == "send_join" and crossing:
            await invite(crossing.pop())
        return await admit_to(endpoint, *arguments)

    monkeypatch.setattr(host, "_admit", invite_first)
    await invite(alice)
    (await alice.request("POST", f"/join/{room.id}?via={host.name}", {})).ok()
    (await dave.request("POST", f"/rooms/{room.id}/leave", {})).ok()
    assert room.id not in (await dave.call("GET", "sync")).get("rooms", {}).get("invite", {})
    (await carol.request("POST", f"/join/{room.id}", {})).ok()
    await eventually(lambda: room.state[MEMBER, carol.user_id].pdu["sender"] == carol.user_id)
