"""Leaving a remote room, or being put out of it, and joining it again, while a link is slow."""

import orjson
import pytest

from sim.matrix.events import Event, countersign
from sim.remote import hosting
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.room import Room
from sim.wire.client import Response
from tests.federation.scenes import bodies, text
from tests.rigs.waiting import eventually

MEMBER, JOIN_RULES, POWER_LEVELS = "m.room.member", "m.room.join_rules", "m.room.power_levels"


async def remote_room(peers, *clients):
    host = await peers.add_server()
    room = hosting.found(Room, host.signer, host.user("bob"), 11, {})
    peers.commons.rooms[room.id] = room
    for client in clients:
        (await join(client, host, room)).ok()
    return host, room


async def join(client, host, room):
    return await client.request("POST", f"/join/{room.id}?via={host.name}", {})


async def test_a_join_waits_for_our_last_events_to_arrive(cairn, peers, new_user, monkeypatch):
    alice, carol = await new_user(cairn), await new_user(cairn)
    host, room = await remote_room(peers, alice)
    asked = peers.commons.requests["make_join"]
    receive_transaction = host._receive

    async def busy_until_the_join(*arguments):
        if peers.commons.requests["make_join"] == asked:
            return Response(503, b"{}")
        return await receive_transaction(*arguments)

    monkeypatch.setattr(host, "_receive", busy_until_the_join)
    await alice.send(room.id, text("goodbye"))
    await alice.call("POST", "rooms", room.id, "leave", body={})
    while (reply := await join(carol, host, room)).status == 429:
        pass
    reply.ok()
    assert room.state[MEMBER, alice.user_id].pdu["content"]["membership"] == "leave"
    assert await carol.state(room.id) == {key: event.id for key, event in room.state.items()}


async def leave_unjudged(peers, monkeypatch, members, join_rule):
    """The first of them leaves. The host acknowledges that, and still sees a member."""
    host, room = await remote_room(peers, *members)
    await eventually(lambda: all((MEMBER, each.user_id) in room.state for each in members))
    bob, space_id = host.user("bob"), await members[0].create_room()
    levels = room.add(host.signer, bob, POWER_LEVELS, {"users": {bob: 100}, "invite": 50}, "")
    allow = [{"type": "m.room_membership", "room_id": space_id}]
    rules = room.add(host.signer, bob, JOIN_RULES, {"join_rule": join_rule, "allow": allow}, "")
    assert await peers.link(host).send([levels, rules]) == {}

    async def has_the_rules():
        return rules.id in (await members[0].state(room.id)).values()

    async def acknowledge(*_):
        return Response(200, b'{"pdus": {}}')

    await eventually(has_the_rules)
    monkeypatch.setattr(host, "_receive", acknowledge)
    await members[0].call("POST", "rooms", room.id, "leave", body={})
    members[0].patience_seconds = 0
    return host, room


@pytest.mark.parametrize("count", [1, 2])
async def test_a_rejoin_of_a_restricted_room_repeats_a_leave_that_was_lost(
    cairn, peers, new_user, monkeypatch, count
):
    members = [await new_user(cairn) for _ in range(count)]
    host, room = await leave_unjudged(peers, monkeypatch, members, "restricted")
    key, bob, listener = (MEMBER, members[0].user_id), host.user("bob"), peers._listeners[host.name]
    usual, taken = listener.handler, []

    async def authorise_all_but_members(request):
        step = request.path.split("/")[4]
        if step in ("make_join", "make_leave"):
            body = hosting.offer_join(room, key[1])
            if step == "make_leave":
                body["event"]["auth_events"].remove(room.state[JOIN_RULES, ""].id)
            elif room.state[key].pdu["content"]["membership"] == "leave":
                body["event"]["content"]["join_authorised_via_users_server"] = bob
                body["event"]["auth_events"].append(room.state[MEMBER, bob].id)
        elif step in ("send_join", "send_leave"):
            taken.append(step)
            pdu = countersign(orjson.loads(request.body), 11, host.signer)
            body = hosting.accept_join(room, pdu) | {"event": pdu}
        else:
            return await usual(request)
        return Response(200, orjson.dumps(body))

    listener.handler = authorise_all_but_members
    (await join(members[0], host, room)).ok()
    assert taken == ["send_leave", "send_join"]
    assert (await members[0].state(room.id))[key] == room.state[key].id


@pytest.mark.parametrize("missed", ["a message", "new power levels"])
async def test_our_last_member_is_put_out_though_nobody_gives_the_parent(
    cairn, peers, new_user, missed
):
    alice = await new_user(cairn)
    host, room = await remote_room(peers, alice)
    bob = host.user("bob")
    if missed == "a message":
        room.add(host.signer, bob, "m.room.message", text("missed"))
    else:
        room.add(host.signer, bob, "m.room.power_levels", {"users": {bob: 100}, "ban": 60}, "")
    kick = room.add(host.signer, bob, MEMBER, {"membership": "leave"}, alice.user_id)
    host.refused = {*HISTORY_ENDPOINTS, "event", "event_auth", "state", "state_ids"}
    assert await peers.link(host).send([kick]) == {}

    async def is_out():
        return room.id not in (await alice.call("GET", "joined_rooms"))["joined_rooms"]

    await eventually(is_out)


async def test_what_was_redacted_before_our_join_is_not_given_back(cairn, peers, new_user):
    alice, (host, room) = await new_user(cairn), await remote_room(peers)
    topic = room.add(host.signer, host.user("bob"), "m.room.topic", {"topic": "abuse"}, "")
    blank = Event.parse(topic.pdu | {"content": {}}, 11)
    room.events[topic.id] = room.state["m.room.topic", ""] = blank
    (await join(alice, host, room)).ok()
    await peers.link(host).send([topic])
    assert await alice.call("GET", "rooms", room.id, "state", "m.room.topic", "") == {}


async def test_a_join_keeps_what_was_sent_meanwhile_unless_it_descends_from_that(
    cairn, peers, new_user, monkeypatch
):
    alice, (host, room) = await new_user(cairn), await remote_room(peers)
    bob, admit = host.user("bob"), host._admit
    older = [room.add(host.signer, bob, "m.room.message", text(n)) for n in range(4)]
    fork = room.build(host.signer, bob, "m.room.topic", {}, state_key="", parents=older[:1])

    async def send_first(endpoint, *arguments):
        if endpoint == "send_join":
            assert await peers.link(host).send([*older[1:3], fork]) == {}
        return await admit(endpoint, *arguments)

    async def has_the_fork():
        return fork.id in (await alice.state(room.id)).values()

    monkeypatch.setattr(host, "_admit", send_first)
    (await join(alice, host, room)).ok()
    await eventually(has_the_fork)
    assert await bodies(alice, room.id) == list("0123")
