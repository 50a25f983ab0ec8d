"""What an inviter can make an invite show of its room."""

import pytest

from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from tests.federation.conftest import new_user, peers
from tests.federation.scenes import invite_over_federation
from tests.federation.test_invites_that_go_stale import reply, script

__all__ = ["new_user", "peers", "script"]


@pytest.mark.parametrize("forgery", ["none", "unsigned", "another room's", "a second create"])
async def test_only_proven_events_of_other_servers_are_shown(cairn, peers, new_user, forgery):
    alice, founder, inviter = (
        await new_user(cairn),
        await peers.add_server(),
        await peers.add_server(),
    )
    fay, bob = founder.user("fay"), inviter.user("bob")
    room, other = (hosting.found(Room, founder.signer, fay, 12, {}) for _ in range(2))
    source = other if forgery == "another room's" else room
    name = source.add(founder.signer, fay, "m.room.name", {"name": "Club"}, "")
    shown = [source.state["m.room.create", ""].pdu, name.pdu]
    if forgery == "unsigned":
        shown = [pdu | {"signatures": {}} for pdu in shown]
    elif forgery == "a second create":
        fields = {k: v for k, v in shown[0].items() if k not in ("hashes", "signatures")}
        shown = [Event.sign(fields | {"sender": bob, "room_id": room.id}, 12, inviter.signer).pdu]
    own = {"type": "m.room.topic", "state_key": "", "sender": bob, "content": {"topic": "Ours"}}
    invite = room.add(inviter.signer, bob, "m.room.member", {"membership": "invite"}, alice.user_id)
    (
        await invite_over_federation(peers.link(inviter), room, invite, [*shown, 7, "x", None, own])
    ).ok()
    events = (await alice.sync(0))["rooms"]["invite"][room.id]["invite_state"]["events"]
    proven = ["m.room.create", "m.room.name"] if forgery == "none" else []
    assert [event["type"] for event in events] == [*proven, "m.room.topic", "m.room.member"]


@pytest.mark.parametrize("is_signed", [True, False])
async def test_the_answer_to_a_knock_is_checked_too(cairn, peers, new_user, script, is_signed):
    async def offer(_):
        return reply(200, hosting.offer_join(room, alice.user_id))

    async def take(_):
        unsigned = {} if is_signed else {"signatures": {}}
        return reply(200, {"knock_room_state": [event.pdu | unsigned for event in shown]})

    alice, founder, door = await new_user(cairn), await peers.add_server(), await peers.add_server()
    room = hosting.found(Room, founder.signer, fay := founder.user("fay"), 12, {})
    name = room.add(founder.signer, fay, "m.room.name", {"name": "Club"}, "")
    shown = room.state["m.room.create", ""], name
    script(make_knock=offer, send_knock=take)
    (await alice.request("POST", f"/knock/{room.id}?via={door.name}", {})).ok()
    events = (await alice.sync(0))["rooms"]["knock"][room.id]["knock_state"]["events"]
    proven = ["m.room.create", "m.room.name"] if is_signed else []
    assert [event["type"] for event in events] == [*proven, "m.room.member"]
