"""An invite or knock that has ended in its room ends for its user too, and stays ended."""

import asyncio
import json
import secrets
from urllib.parse import quote

import pytest

from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.room import Room
from sim.remote.server import RemoteServer
from sim.target import Target
from sim.wire.client import Response
from tests.client.readers import Member
from tests.rigs.waiting import eventually

MEMBER = "m.room.member"


class Host:
    """A scripted server with a room that we are not in."""

    def __init__(self, peers, server):
        self.server, self.link, self.bob = server, peers.link(server), server.user("bob")
        self.room = hosting.found(Room, server.signer, self.bob, 11, {})
        peers.commons.rooms[self.room.id] = self.room

    def member(self, user, membership, **content):
        content["membership"] = membership
        return self.room.add(self.server.signer, self.bob, MEMBER, content, user.user_id)

    async def offer(self, invite, *shown):
        path = f"/v2/invite/{quote(self.room.id, safe='')}/{quote(invite.id, safe='')}"
        body = {"room_version": "11", "event": invite.pdu}
        body |= {"invite_room_state": [event.pdu for event in shown]}
        (await self.link.request("PUT", path, body)).ok()
        return invite


@pytest.fixture
async def host(peers):
    return Host(peers, await peers.add_server())


@pytest.fixture
async def alice(cairn):
    member = await Member(Target.of(cairn)).register(f"alice{secrets.token_hex(4)}")
    yield member
    member.close()


@pytest.fixture(autouse=True)
def script(monkeypatch):
    """Give it answers by endpoint. An answer of None leaves the request to the server."""
    usual, answers = RemoteServer.answer, {}

    async def answer(self, request):
        for part, respond in answers.items():
            if f"/{part}/" in request.path and (given := await respond(request)):
                return given
        return await usual(self, request)

    monkeypatch.setattr(RemoteServer, "answer", answer)
    return answers.update


def reply(status, body):
    return Response(status, json.dumps(body).encode())


async def shown_as(user, room_id):
    rooms = (await user.call("GET", "sync")).get("rooms", {})
    return next((name for name in ("invite", "knock") if room_id in rooms.get(name, {})), None)


async def test_the_invitee_can_read_the_invite(cairn, new_user, alice, host):
    invite = await host.offer(host.member(alice, "invite", reason="Come"))
    path = f"/rooms/{quote(host.room.id)}/event/{quote(invite.id)}"
    event = (await alice.request("GET", path)).ok()
    assert (event["event_id"], event["room_id"]) == (invite.id, host.room.id)
    for name in ("type", "state_key", "sender", "content", "origin_server_ts"):
        assert event[name] == invite.pdu[name]
    assert (await (await new_user(cairn)).request("GET", path)).status == 404
    assert (await alice.request("GET", path + "x")).status == 404


async def test_the_summary_has_the_invitees_membership(cairn, alice, host, script):
    async def summarise(_):
        counts = {"num_joined_members": 1, "world_readable": False, "guest_can_join": False}
        return reply(200, {"room": {"room_id": host.room.id, **counts}})

    script(hierarchy=summarise)
    await host.offer(host.member(alice, "invite"))
    path = f"/_matrix/client/v1/room_summary/{quote(host.room.id)}"
    assert (await alice.ask("GET", path, via=host.server.name)).ok()["membership"] == "invite"


@pytest.mark.parametrize("ended_by", ["the inviter", "the invitee"])
async def test_a_repeated_old_invite_stays_ended(alice, host, ended_by):
    invite = await host.offer(host.member(alice, "invite"))
    withdrawal = host.member(alice, "leave")
    if ended_by == "the inviter":
        await host.link.send([withdrawal])
    else:
        await alice.call("POST", "rooms", host.room.id, "leave", body={})
    await host.offer(invite)
    assert await shown_as(alice, host.room.id) is None
    await host.offer(host.member(alice, "invite"))
    assert await shown_as(alice, host.room.id) == "invite"


async def test_the_last_sixteen_invites_stay_ended(alice, host):
    """An older one looks new. See `docs/limits.md`."""
    invites = [await host.offer(host.member(alice, "invite", reason=str(n))) for n in range(17)]
    await host.link.send([host.member(alice, "leave")])
    for invite in invites[1:]:
        await host.offer(invite)
    assert await shown_as(alice, host.room.id) is None


async def test_a_refusal_may_overtake_the_answer_to_a_knock(alice, host, script):
    async def offer(_):
        return reply(200, hosting.offer_join(host.room, alice.user_id))

    async def refuse(request):
        host.room.publish(Event.parse(json.loads(request.body), 11))
        await host.link.send([host.member(alice, "leave")])
        return reply(200, {"knock_room_state": []})

    script(make_knock=offer, send_knock=refuse)
    (await alice.request("POST", f"/knock/{host.room.id}?via={host.server.name}", {})).ok()
    assert await shown_as(alice, host.room.id) is None


async def test_a_third_servers_ban_counts_once_the_inviters_server_agrees(
    peers, alice, host, script
):
    asked = []

    async def make_leave(request):
        asked.append(request)
        if has_arrived:
            return reply(403, {"errcode": "M_FORBIDDEN", "error": "Banned"})
        return reply(200, hosting.offer_join(host.room, alice.user_id))

    has_arrived, third = False, await peers.add_server()
    script(make_leave=make_leave)
    await host.offer(host.member(alice, "invite"))
    content = {"membership": "ban"}
    ban = host.room.build(third.signer, third.user("mod"), MEMBER, content, state_key=alice.user_id)
    await peers.link(third).send([ban])
    await eventually(lambda: len(asked) > 1)
    assert await shown_as(alice, host.room.id) == "invite"
    has_arrived = True

    async def has_ended():
        return await shown_as(alice, host.room.id) is None

    await eventually(has_ended, 60)


async def test_no_other_server_confirms_it(peers, alice, host, script):
    """One that has left the room refuses every leave, so a stranger's ban would seem true."""
    asked, departed, stranger = [], await peers.add_server(), await peers.add_server()

    async def is_away(request):
        asked.append(request)
        return reply(503, {})

    async def refuse(_):
        return reply(403, {"errcode": "M_FORBIDDEN", "error": "Not in the room"})

    script(make_leave=is_away)
    peers._listeners[departed.name].handler = refuse
    name = host.room.add(departed.signer, departed.user("fay"), "m.room.name", {"name": "Club"}, "")
    await host.offer(host.member(alice, "invite"), name)
    content, sender = {"membership": "ban"}, stranger.user("mod")
    ban = host.room.build(stranger.signer, sender, MEMBER, content, state_key=alice.user_id)
    await peers.link(stranger).send([ban])

    async def is_decided():
        return len(asked) > 1 or await shown_as(alice, host.room.id) is None

    await eventually(is_decided, 60)
    assert await shown_as(alice, host.room.id) == "invite"


@pytest.mark.parametrize("ending", ["fails", "succeeds"])
async def test_a_slow_invite_does_not_undo_a_later_kick(peers, alice, script, ending):
    server, room_id = await peers.add_server(), await alice.create_room(room_version="11")
    await peers.link(server).join(room_id, server.user("bob"))
    invitee, alice.patience_seconds = server.user("dan"), 0
    is_held, may_end = asyncio.Event(), asyncio.Event()

    async def hold_the_first(_):
        if is_held.is_set():
            return None
        is_held.set()
        await may_end.wait()
        return reply(504, {}) if ending == "fails" else None

    script(invite=hold_the_first)
    path, body = f"/_matrix/client/v3/rooms/{room_id}/invite", {"user_id": invitee}
    slow = asyncio.create_task(alice.ask("POST", path, body))
    await eventually(is_held.is_set)
    await alice.invite(room_id, invitee)
    await alice.call("POST", "rooms", room_id, "kick", body=body)
    kick = (await alice.state(room_id))[MEMBER, invitee]
    may_end.set()
    assert (await slow).status == (502 if ending == "fails" else 200)  # The retry finished it.
    assert (await alice.state(room_id))[MEMBER, invitee] == kick
    await alice.invite(room_id, invitee)
    assert (await alice.state(room_id))[MEMBER, invitee] != kick


async def test_an_invite_that_has_failed_is_not_in_the_room(peers, alice, script):
    async def time_out(_):
        return reply(504, {})

    server, room_id = await peers.add_server(), await alice.create_room(room_version="11")
    await peers.link(server).join(room_id, server.user("bob"))
    invitee, alice.patience_seconds = server.user("dan"), 0
    script(invite=time_out)
    path = f"/_matrix/client/v3/rooms/{room_id}/invite"
    assert (await alice.ask("POST", path, {"user_id": invitee})).status == 502
    assert (MEMBER, invitee) not in await alice.state(room_id)


@pytest.mark.parametrize("is_resident", [False, True])
async def test_an_invite_that_the_room_no_longer_allows_is_withdrawn_outside_it(
    cairn, new_user, peers, alice, script, is_resident
):
    """A server in the room would add the withdrawal to the room. See `docs/limits.md`."""
    server, carol = await peers.add_server(), await new_user(cairn)
    room_id = await carol.create_room(room_version="11", power_level_content_override={"invite": 0})
    invitee, taken = server.user("dan"), []
    await alice.join(room_id)
    if is_resident:
        await peers.link(server).join(room_id, server.user("bob"))

    async def take(request):
        taken.append(Event.parse(json.loads(request.body)["event"], 11))
        await carol.call("POST", "rooms", room_id, "ban", body={"user_id": alice.user_id})

    script(invite=take)
    path = f"/_matrix/client/v3/rooms/{room_id}/invite"
    assert (await alice.ask("POST", path, {"user_id": invitee})).status == 403
    assert (MEMBER, invitee) not in await carol.state(room_id)
    await carol.invite(room_id, invitee)
    leaves = [pdu for pdu in server.pdus if pdu["content"] == {"membership": "leave"}]
    withdrawn = [(p["sender"], p["state_key"], taken[0].id in p["auth_events"]) for p in leaves]
    assert withdrawn == ([] if is_resident else [(alice.user_id, invitee, True)])


@pytest.mark.parametrize("answer", ["join", "leave"])
async def test_the_invitees_answer_finishes_our_invite_at_once(peers, alice, script, answer):
    async def time_out(_):
        return reply(504, {}) if is_away else None

    server, is_away = await peers.add_server(), True
    room_id = await alice.create_room(room_version="11", preset="private_chat")
    script(invite=time_out)
    path, invitee = f"/_matrix/client/v3/rooms/{room_id}/invite", server.user("dan")
    assert (await alice.ask("POST", path, {"user_id": invitee})).status == 502
    is_away = False
    (await peers.link(server).read(f"make_{answer}", room_id, invitee, ver="11")).ok()


@pytest.mark.parametrize("answer", ["join", "leave"])
async def test_an_invite_can_be_answered_before_its_sender_has_stored_it(
    alice, host, script, answer
):
    asked = []

    async def make(request):
        asked.append(request)
        if len(asked) == 1:
            return reply(403, {"errcode": "M_FORBIDDEN", "error": "You are not invited"})
        return reply(200, hosting.offer_join(host.room, alice.user_id))

    async def take_leave(request):
        host.server.on_pdu(json.loads(request.body))
        return reply(200, {})

    script(make_join=make, make_leave=make, send_leave=take_leave)
    await host.offer(host.member(alice, "invite"))
    await alice.act(host.room.id, answer)
    assert [pdu["content"]["membership"] for pdu in host.server.pdus] == [answer]


async def test_a_repeated_invite_of_ours_makes_no_second_event(alice, peers):
    room_id, invitee = await alice.create_room(), (await peers.add_server()).user("dan")
    await alice.invite(room_id, invitee)
    state = await alice.state(room_id)
    await alice.invite(room_id, invitee)
    assert await alice.state(room_id) == state


@pytest.mark.parametrize(("older", "newer"), [("leave", "join"), ("join", "leave")])
async def test_a_slow_handshake_does_not_undo_a_later_answer(alice, host, script, older, newer):
    is_held, released = asyncio.Event(), asyncio.Event()

    async def make(request):
        if f"/make_{older}/" in request.path:
            is_held.set()
            await released.wait()
        return reply(200, hosting.offer_join(host.room, alice.user_id))

    async def take_leave(request):
        host.server.on_pdu(json.loads(request.body))
        return reply(200, {})

    script(make_join=make, make_leave=make, send_leave=take_leave)
    await host.offer(host.member(alice, "invite"))
    alice.patience_seconds, path = 0, f"/_matrix/client/v3/rooms/{quote(host.room.id)}/{older}"
    slow = asyncio.create_task(alice.ask("POST", path, {}))
    await is_held.wait()
    await alice.act(host.room.id, newer)
    released.set()
    assert (await slow).status == (429 if older == "leave" else 409)
    assert [pdu["content"]["membership"] for pdu in host.server.pdus] == [newer]
