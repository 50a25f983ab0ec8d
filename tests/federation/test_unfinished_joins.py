"""A join that the room's server has taken, and that fails here, is taken back."""

import asyncio
import json
from secrets import token_urlsafe
from urllib.parse import quote, unquote

import pytest

from sim.clients import Client
from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.rigs.waiting import eventually


class Host:
    """Its room cannot be joined while it lacks the founder's key. It takes leaves."""

    def __init__(self, old, user_id):
        self.old, self.user_id, self.is_away, self.asked = old, user_id, False, 0
        listener = old.peers._listeners[old.host.name]
        self._usual, listener.handler = listener.handler, self._answer

    @property
    def member_event(self):
        return self.old.room.state[MEMBER, self.user_id]

    @property
    def membership(self):
        return self.member_event.pdu["content"]["membership"]

    async def _answer(self, request):
        if "/make_leave/" in request.path:
            self.asked += 1
            offer = hosting.offer_join(self.old.room, self.user_id)
            offer["event"]["auth_events"].remove(self.old.room.state["m.room.join_rules", ""].id)
            return Response(503 if self.is_away else 200, json.dumps(offer).encode())
        if "/send_leave/" in request.path:
            self.old.room.publish(Event.parse(json.loads(request.body), 11))
            return Response(200, b"{}")
        return await self._usual(request)


@pytest.fixture
async def scene(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    alice.patience_seconds = 0
    return old, alice, Host(old, alice.user_id)


async def test_a_failed_join_is_taken_back_and_can_be_tried_again(scene):
    old, alice, host = scene
    host.is_away = True
    assert (await old.join(alice)).status == 502
    await eventually(lambda: host.asked)
    assert host.membership == "join"
    host.is_away = False
    await eventually(lambda: host.membership == "leave", 60)
    leave = host.member_event

    old.host.known_keys.append(old.gone.signer)
    (await old.join(alice)).ok()
    assert host.membership == "join"
    assert leave.id in host.member_event.pdu["auth_events"]
    await old.has_the_state(alice)


async def test_a_leave_that_is_still_owed_does_not_end_a_later_join(scene, cairn, peers):
    old, alice, host = scene
    host.is_away = True
    assert (await old.join(alice)).status == 502
    await eventually(lambda: host.asked)
    old.host.known_keys.append(old.gone.signer)
    (await old.join(alice)).ok()
    host.is_away = False
    await leave_has_had_its_turn(peers, alice)
    assert host.membership == "join"


async def test_a_join_by_invitation_is_tried_again_and_not_taken_back(scene, peers):
    """The member could never try again."""
    old, alice, host = scene
    old.add(old.mod, "m.room.join_rules", {"join_rule": "invite"}, "")
    old.add(old.mod, MEMBER, {"membership": "invite"}, alice.user_id)
    assert (await old.join(alice)).status == 502
    await leave_has_had_its_turn(peers, alice)
    assert (host.asked, host.membership) == (0, "join")
    old.host.known_keys.append(old.gone.signer)

    async def has_joined():
        return old.room.id in (await alice.call("GET", "joined_rooms"))["joined_rooms"]

    await eventually(has_joined, 60)
    await old.has_the_state(alice)


async def test_a_join_whose_answer_is_always_lost_is_taken_back(scene, peers):
    old, alice, host = scene
    listener = peers._listeners[old.host.name]
    usual = listener.handler

    async def lose_the_answer(request):
        answer = await usual(request)
        return Response(504, b"{}") if "/send_join/" in request.path else answer

    listener.handler = lose_the_answer
    assert (await old.join(alice)).status == 502
    await eventually(lambda: host.membership == "leave", 60)


async def test_a_server_that_never_answers_a_join_bars_none_through_another(cairn, peers, new_user):
    old, alice = await large_room(peers, 0), await new_user(cairn)
    mute = await peers.add_server()
    listener, alice.patience_seconds = peers._listeners[mute.name], 0
    usual = listener.handler

    async def time_out(request):
        return Response(504, b"{}") if "/send_join/" in request.path else await usual(request)

    listener.handler = time_out
    assert (await alice.request("POST", f"/join/{old.room.id}?via={mute.name}", {})).status == 502
    (await old.join(alice)).ok()
    await old.has_the_state(alice)


async def test_a_join_is_taken_back_in_a_room_of_version_1_too(cairn, peers, new_user):
    host, alice, asked = await peers.add_server(), await new_user(cairn), []
    alice.patience_seconds = 0

    async def answer(request):
        """It takes a join to a public room, and gives a state that lacks the create event."""
        _, _, _, _, name, room_id, *_ = unquote(request.path).split("/")
        asked.append((name, room_id))
        user_id, content = alice.user_id, {"membership": "join"}
        join = {"type": MEMBER, "room_id": room_id, "sender": user_id, "state_key": user_id}
        join |= {"content": content, "depth": 9, "auth_events": [], "prev_events": []}
        rule = {"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "public"}}
        bodies = {
            "make_join": {"room_version": room_id[1], "event": join},
            "send_join": {"state": [rule], "auth_chain": []},
        }
        return Response(200 if name in bodies else 404, json.dumps(bodies.get(name, {})).encode())

    peers._listeners[host.name].handler = answer
    first, second = (f"!{version}:{host.name}" for version in "12")
    for room_id in first, second:
        path = f"/join/{quote(room_id)}?via={host.name}"
        assert (await alice.request("POST", path, {})).status == 502
        assert ("send_join", room_id) in asked
    await eventually(lambda: ("make_leave", second) in asked, 60)
    await eventually(lambda: ("make_leave", first) in asked, 60)


async def large_room(peers, events):
    """With that many state events of 60 kB."""
    old = await OldRoom.hosted(peers)
    old.host.known_keys.append(old.gone.signer)
    for key in range(events):
        old.add(old.bob, "org.example.ballast", {"text": token_urlsafe(45_000)}, str(key))
    return old


async def test_a_join_that_does_not_fit_in_the_budget_is_taken_back(start_cairn):
    server = start_cairn(budget="5GB")
    ada = await Client(Target.of(server)).register("ada")
    ada.patience_seconds = 0
    with Federation(server.authority.issue(), Target.of(server)) as peers:
        (await (await large_room(peers, 400)).join(ada)).ok()
        old = await large_room(peers, 4)
        host, listener = Host(old, ada.user_id), peers._listeners[old.host.name]
        usual = listener.handler

        async def is_full():
            return "sends" in (await asyncio.to_thread(server.report, "budget", "show"))["refusing"]

        async def fill_up_meanwhile(request):
            """A server that is full beforehand does not begin the join."""
            if "/send_join/" in request.path:
                await asyncio.to_thread(server.run, "budget", "set", "20MB", "--yes")
                await eventually(is_full, 60)
            return await usual(request)

        listener.handler = fill_up_meanwhile
        assert (await old.join(ada)).status == 429
        await eventually(lambda: host.membership == "leave", 60)
        assert old.room.id not in (await ada.call("GET", "joined_rooms"))["joined_rooms"]


async def test_a_join_whose_answer_is_too_large_to_read_is_taken_back(start_cairn):
    server = start_cairn(budget="20MB")
    ada = await Client(Target.of(server)).register("ada")
    ada.patience_seconds = 0
    with Federation(server.authority.issue(), Target.of(server)) as peers:
        old = await large_room(peers, 400)
        host = Host(old, ada.user_id)
        assert (await old.join(ada)).status == 429
        await eventually(lambda: host.membership == "leave", 60)


async def leave_has_had_its_turn(peers, alice):
    """A join that fails later has been taken back."""
    host = Host(await OldRoom.hosted(peers, is_founder_gone=True), alice.user_id)
    assert (await host.old.join(alice)).status == 502
    await eventually(lambda: host.membership == "leave", 60)


@pytest.mark.parametrize("action", ["join", "knock"])
async def test_a_404_does_not_hide_that_the_rooms_server_is_away(cairn, peers, new_user, action):
    away, left, alice = await peers.add_server(), await peers.add_server(), await new_user(cairn)
    peers.kill(away)
    left.refused, alice.patience_seconds = {f"make_{action}"}, 0
    path = f"/{action}/!room:{left.name}?via="
    assert (await alice.request("POST", f"{path}{away.name}&via={left.name}", {})).status == 502
    assert (await alice.request("POST", path + left.name, {})).status == 404


async def test_a_join_by_invitation_that_passes_the_allowance_is_taken_back_at_once(start_cairn):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    ada = await Client(Target.of(server)).register("ada")
    with Federation(server.authority.issue(), Target.of(server)) as peers:
        old = await large_room(peers, 70)
        host = Host(old, ada.user_id)
        old.add(old.mod, "m.room.join_rules", {"join_rule": "invite"}, "")
        old.add(old.mod, MEMBER, {"membership": "invite"}, ada.user_id)
        refusal = await old.join(ada)
        assert (refusal.status, b"one member may" in refusal.body) == (403, True)
        await eventually(lambda: host.membership == "leave", 60)
        assert peers.commons.requests["send_join"] == 1
