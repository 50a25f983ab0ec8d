"""A handshake that is held up does not undo what came after it, even if it arrives in the end."""

import asyncio
import json
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from cairn.federation.errors import Unreachable
from cairn.federation.verify.front import large_answers
from sim.matrix.events import Event
from sim.remote import hosting
from tests.federation.test_invites_that_go_stale import alice, host, reply, script, shown_as
from tests.rigs.waiting import eventually

__all__ = ["alice", "host", "script"]

MEMBER = "m.room.member"


def post(user, room_id, action, **body):
    return user.ask("POST", f"/_matrix/client/v3/rooms/{room_id}/{action}", body)


@pytest.mark.parametrize("first", ["is held", "has failed"])
async def test_a_retried_invite_follows_the_first(peers, alice, script, first):
    server, room_id = await peers.add_server(), await alice.create_room(room_version="11")
    await peers.link(server).join(room_id, server.user("bob"))
    invitee, sent, released = server.user("dan"), [], asyncio.Event()

    async def hold_the_first(request):
        sent.append(Event.parse(json.loads(request.body)["event"], 11))
        if len(sent) == 1:
            if first == "has failed":
                return reply(504, {})
            await released.wait()
        return None

    script(invite=hold_the_first)
    slow = asyncio.create_task(post(alice, room_id, "invite", user_id=invitee))
    await eventually(slow.done if first == "has failed" else lambda: sent)
    (await post(alice, room_id, "invite", user_id=invitee)).ok()
    released.set()
    assert (await slow).status == (502 if first == "has failed" else 200)
    (second,) = {each.id: each for each in sent if each.id != sent[0].id}.values()
    assert sent[1].id == sent[0].id and sent[0].id in second.pdu["auth_events"]
    event = (await alice.read(room_id, "state", MEMBER, invitee, format="event")).ok()
    assert event["event_id"] == second.id


class Resident:
    """Its room is by invitation. The first leave that it is sent waits, and is then lost."""

    def __init__(self, host, user, script):
        self.host, self.user, self.leaves, self.released = host, user, [], asyncio.Event()
        self.takes_leaves, self.also_cites = 200, []
        host.room.add(
            host.server.signer, host.bob, "m.room.join_rules", {"join_rule": "invite"}, ""
        )
        script(make_join=self._make, make_leave=self._make, send_leave=self._take_leave)

    @property
    def membership(self):
        return self.host.room.state[MEMBER, self.user.user_id].pdu["content"]["membership"]

    async def _make(self, request):
        if self.membership == "leave":
            return reply(403, {"errcode": "M_FORBIDDEN", "error": "Not invited"})
        offer = hosting.offer_join(room := self.host.room, self.user.user_id)
        if "/make_leave/" in request.path:
            offer["event"]["auth_events"].remove(room.state["m.room.join_rules", ""].id)
            offer["event"]["auth_events"] += self.also_cites
        return reply(200, offer)

    async def _take_leave(self, request):
        self.leaves.append(leave := Event.parse(json.loads(request.body), 11))
        if len(self.leaves) == 1:
            await self.released.wait()
            return reply(504, {})
        if self.takes_leaves == 200 and leave.id not in self.host.room.events:
            self.host.room.publish(leave)
        return reply(self.takes_leaves, {})


@pytest.fixture
async def resident(host, alice, script):
    resident = Resident(host, alice, script)
    await host.offer(host.member(alice, "invite"))
    yield resident
    resident.released.set()


@pytest.mark.parametrize("decline", ["is held", "has timed out"])
async def test_a_join_does_not_overtake_a_decline(alice, host, resident, decline):
    slow = asyncio.create_task(post(alice, host.room.id, "leave"))
    await eventually(lambda: resident.leaves)
    if decline == "has timed out":
        resident.released.set()
        await slow
    assert (await post(alice, host.room.id, "join")).status == 403
    assert len(resident.leaves) > 1 and len({leave.id for leave in resident.leaves}) == 1
    assert (resident.membership, await shown_as(alice, host.room.id)) == ("leave", None)
    resident.released.set()
    (await slow).ok()


@pytest.mark.parametrize("then", ["a new invite comes", "it is refused"])
async def test_a_lost_decline_does_not_bar_a_join_for_good(alice, host, resident, then):
    resident.released.set()
    resident.takes_leaves = 503
    (await post(alice, host.room.id, "leave")).ok()
    assert (await post(alice, host.room.id, "join")).status == 502
    if then == "it is refused":
        resident.takes_leaves = 403
    else:
        host.room.publish(resident.leaves[0])
        await host.offer(host.member(alice, "invite"))
        resident.takes_leaves = 200
    (await post(alice, host.room.id, "join")).ok()
    assert resident.membership == "join"


@pytest.mark.parametrize("step", ["make_leave", "send_leave"])
async def test_a_decline_in_an_outage_arrives_after_it(alice, host, resident, script, step):
    async def fail(_):
        return reply(503, {})

    resident.released.set()
    script({step: fail})
    (await post(alice, host.room.id, "leave")).ok()
    assert (resident.membership, await shown_as(alice, host.room.id)) == ("invite", None)
    script(make_leave=resident._make, send_leave=resident._take_leave)
    await eventually(lambda: resident.membership == "leave")


async def test_a_late_decline_leaves_a_newer_invite_alone(alice, host, resident, script):
    asked = []

    async def make_once_invited_again(request):
        asked.append(request)
        if len(asked) == 1:
            return reply(503, {})
        host.member(alice, "invite", reason="One that is still on its way to us")
        return await resident._make(request)

    script(make_leave=make_once_invited_again)
    (await post(alice, host.room.id, "leave")).ok()
    await eventually(lambda: len(asked) > 1)
    (await post(alice, host.room.id, "join")).ok()
    assert (resident.membership, resident.leaves) == ("join", [])


@pytest.mark.parametrize("leaves", ["are taken", "fail"])
@pytest.mark.parametrize("join", ["succeeds", "fails"])
async def test_a_decline_does_not_overtake_a_join(alice, host, resident, script, leaves, join):
    is_held, released = asyncio.Event(), asyncio.Event()

    async def hold(_):
        is_held.set()
        await released.wait()
        return reply(504, {}) if join == "fails" else None

    async def fail(_):
        return reply(503, {})

    script(send_join=hold, **({"make_leave": fail} if leaves == "fail" else {}))
    resident.released.set()
    slow = asyncio.create_task(post(alice, host.room.id, "join"))
    await eventually(is_held.is_set)
    status = (await post(alice, host.room.id, "leave")).status
    released.set()
    assert (status, resident.leaves) == (200, [])
    assert (await slow).status == 409
    script(send_join=lambda _: asyncio.sleep(0), make_leave=resident._make)
    await eventually(lambda: resident.membership == "leave", 60)
    assert await shown_as(alice, host.room.id) is None
    assert host.room.id not in (await alice.call("GET", "joined_rooms"))["joined_rooms"]


async def test_an_answer_that_trickles_is_given_up(monkeypatch):
    async def trickle():
        while True:
            await asyncio.sleep(0.01)
            yield b" "

    @asynccontextmanager
    async def stream(*_, **__):
        yield SimpleNamespace(content=SimpleNamespace(iter_any=trickle))

    monkeypatch.setattr(large_answers, "remote", lambda _: SimpleNamespace(stream=stream))
    monkeypatch.setattr(large_answers, "WHOLE_ANSWER_S", 0.1)
    with pytest.raises(Unreachable, match="too long"):
        await large_answers.fetch_state(None, "far.test", "PUT", "/", None)


async def decline_in_vain(peers, alice, host, resident, script, refusal=500, join_rule="invite"):
    """No server takes the decline. Gives a function that joins through a second server."""

    async def fail(request):
        resident.leaves.append(Event.parse(json.loads(request.body), 11))
        is_second = second.name in request.headers["authorization"]
        return reply(refusal if is_second else 504, {"errcode": "M_FORBIDDEN"})

    async def describe(_):
        return reply(200, {"room": {"room_id": host.room.id, "join_rule": join_rule}})

    second = await peers.add_server()
    host.room.add(host.server.signer, host.bob, "m.room.join_rules", {"join_rule": join_rule}, "")
    script(send_leave=fail, hierarchy=describe)
    (await post(alice, host.room.id, "leave")).ok()
    return lambda: alice.ask("POST", f"/_matrix/client/v3/join/{host.room.id}", {}, via=second.name)


@pytest.mark.parametrize("refusal", [403, 500])
async def test_a_second_servers_refusal_does_not_settle_a_decline(
    peers, alice, host, resident, script, refusal
):
    """The first server may yet take the decline, which would undo a join by that invite."""
    join = await decline_in_vain(peers, alice, host, resident, script, refusal)
    assert (await join()).status == 502
    assert resident.membership == "invite"
    await host.offer(host.member(alice, "invite", reason="Again"))
    (await join()).ok()


@pytest.mark.parametrize("refusal", [403, 500])
async def test_a_public_room_is_joined_beside_a_decline_and_outlasts_it(
    peers, alice, host, resident, script, refusal
):
    join = await decline_in_vain(peers, alice, host, resident, script, refusal, "public")
    (await join()).ok()
    decline = resident.leaves[0]
    host.room.publish(decline)
    assert await host.link.send([decline]) == {}
    await eventually(lambda: is_stored(alice, host.room.id, decline))
    assert (await alice.read(host.room.id, "state", MEMBER, alice.user_id)).ok()[
        "membership"
    ] == "join"


async def test_also_after_a_change_of_power_levels(peers, alice, host, resident, script):
    join = await decline_in_vain(peers, alice, host, resident, script, join_rule="public")
    levels, decline = host.room.state["m.room.power_levels", ""], resident.leaves[0]
    assert levels.id in decline.pdu["auth_events"]
    newer = levels.pdu["content"] | {"kick": 51}
    host.room.add(host.server.signer, host.bob, "m.room.power_levels", newer, "")
    (await join()).ok()
    host.room.publish(decline)
    assert await host.link.send([decline]) == {}
    await eventually(lambda: is_stored(alice, host.room.id, decline))
    member = (await alice.read(host.room.id, "state", MEMBER, alice.user_id)).ok()
    assert member["membership"] == "join"


async def is_stored(user, room_id, event):
    return (await user.read(room_id, "event", event.id)).status == 200
