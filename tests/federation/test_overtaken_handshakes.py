"""A handshake that is held up does not undo what came after it, even if it arrives in the end."""

import asyncio
import json
from contextlib import asynccontextmanager
from types import SimpleNamespace

import msgspec
import pytest

from cairn.accounts.errands import pending_errands
from cairn.federation.errors import Unreachable
from cairn.federation.inbound import large_answers
from cairn.protocol.errors import MatrixError
from cairn.rooms.remote import sent_invites
from cairn.rooms.remote.admission import (
    admit,
    complete_invite,
    end_failed_invite,
    make_template,
    prepare_invite,
    prepare_withdrawal,
)
from cairn.runtime.clock import now_ms
from sim.matrix.events import Event
from sim.remote import hosting
from tests.federation.test_invites_that_go_stale import alice, host, reply, script, shown_as
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room

__all__ = ["alice", "host", "script"]

MEMBER, DAN = "m.room.member", "@dan:far.test"


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as cluster:
        yield cluster


def invite_dan(room, **content):
    content["membership"] = "invite"
    return prepare_invite(room.shard, room.room_id, ADA, DAN, content).event


def refusal(call, *arguments, **more):
    """On a shard, a failure of `pytest.raises` would hang the test."""
    try:
        call(*arguments, **more)
    except MatrixError as error:
        return error.status
    return None


def post(user, room_id, action, **body):
    return user.ask("POST", f"/_matrix/client/v3/rooms/{room_id}/{action}", body)


@pytest.mark.parametrize(
    ("before", "meanwhile", "expected"),
    [
        ("knock", "kick knock", "knock"),
        ("", "knock kick knock", "knock"),
        ("", "ban kick knock leave", "leave"),
        ("", "knock", "invite"),
        ("knock kick", "knock", "invite"),
    ],
)
async def test_a_knock_hides_no_kick_from_a_slow_invite(local, before, meanwhile, expected):
    def check(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": "knock"}, "")

        def run(steps):
            for step in steps.split():
                if step in ("knock", "leave"):
                    admit(shard, room.room_id, "far.test", Branch(room).member(DAN, step))
                else:
                    with room.writing():
                        room.send(ADA, MEMBER, {"membership": step.replace("kick", "leave")}, DAN)

        run(before)
        slow = invite_dan(room)
        run(meanwhile)
        if expected == "invite":
            complete_invite(shard, room.room_id, slow)
            assert slow.event_id in room.extremities
        else:
            assert refusal(complete_invite, shard, room.room_id, slow) == 403
            assert room.membership(DAN) == expected

    await local.on_shard(0, check)


@pytest.mark.parametrize("first", ["is held", "has failed"])
async def test_a_retried_invite_is_the_same_event(peers, alice, script, first):
    server, room_id = await peers.add_server(), await alice.create_room(room_version="11")
    await peers.link(server).join(room_id, server.user("bob"))
    invitee, sent, released = server.user("dan"), [], asyncio.Event()

    async def hold_the_first(request):
        sent.append(Event.parse(json.loads(request.body)["event"], 11).id)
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
    assert sent == [sent[0]] * 2
    event = (await alice.read(room_id, "state", MEMBER, invitee, format="event")).ok()
    assert event["event_id"] == sent[0]


async def test_a_different_invite_waits_but_not_for_good(local, monkeypatch):
    def check(shard):
        room = new_room(shard)
        first = invite_dan(room)
        assert refusal(invite_dan, room, reason="Second") == 429
        end_failed_invite(shard, room.room_id, first.event_id, True)
        invite_dan(room, reason="Second")
        monkeypatch.setattr(sent_invites, "REQUEST_MS", -1)
        complete_invite(shard, room.room_id, invite_dan(room, reason="Third"))

    await local.on_shard(0, check)


async def test_an_invite_is_withdrawn_only_once_its_retry_has_failed_too(local):
    def check(shard):
        room = new_room(shard)
        invite_id = invite_dan(room).event_id
        invite_dan(room)
        end_failed_invite(shard, room.room_id, invite_id, True)
        assert not pending_errands(shard, 0, 0)
        end_failed_invite(shard, room.room_id, invite_id, False)
        assert len(pending_errands(shard, 0, 0)) == 1

    await local.on_shard(0, check)


@pytest.mark.parametrize("has_declined", [False, True])
async def test_an_invite_that_its_user_has_declined_is_not_sent_again(local, has_declined):
    """Their server has ended that event, and would not show it again."""
    room = await local.on_shard(0, new_room)
    first = await local.on_shard(0, lambda _: invite_dan(room))
    await eventually(lambda: now_ms() > first.origin_server_ts)

    def check(shard):
        if not has_declined:
            assert invite_dan(room).event_id == first.event_id
            return
        assert refusal(make_template, shard, room.room_id, "far.test", DAN, "leave", False) == 403
        assert invite_dan(room).event_id != first.event_id

    await local.on_shard(0, check)


async def test_an_invite_that_was_declined_in_its_handshake_has_no_repeat(local):
    def check(shard):
        room = new_room(shard)
        first = invite_dan(room)
        assert refusal(make_template, shard, room.room_id, "far.test", DAN, "leave", False) == 403
        complete_invite(shard, room.room_id, first)
        end_failed_invite(shard, room.room_id, first.event_id, True)  # An overlapping request.
        second = invite_dan(room)
        assert second.event_id != first.event_id
        complete_invite(shard, room.room_id, second)
        assert invite_dan(room).event_id == second.event_id

    await local.on_shard(0, check)


async def test_a_withdrawal_gives_way_to_the_next_invite(local):
    def check(shard):
        room = new_room(shard)
        end_failed_invite(shard, room.room_id, invite_dan(room).event_id, True)
        (errand,) = pending_errands(shard, 0, 0)
        failed = msgspec.msgpack.decode(errand.details, type=sent_invites.FailedInvite)
        second = invite_dan(room, reason="Second")
        assert refusal(prepare_withdrawal, shard, room.room_id, ADA, failed) == 429
        complete_invite(shard, room.room_id, second)
        assert prepare_withdrawal(shard, room.room_id, ADA, failed) is None

    await local.on_shard(0, check)


class Resident:
    """Its room is by invitation. The first leave that it is sent waits, and is then lost."""

    def __init__(self, host, user, script):
        self.host, self.user, self.leaves, self.released = host, user, [], asyncio.Event()
        self.takes_leaves = 200
        host.room.add(
            host.server.signer, host.bob, "m.room.join_rules", {"join_rule": "invite"}, ""
        )
        script(make_join=self._make, make_leave=self._make, send_leave=self._take_leave)

    @property
    def membership(self):
        return self.host.room.state[MEMBER, self.user.user_id].pdu["content"]["membership"]

    async def _make(self, _):
        if self.membership == "leave":
            return reply(403, {"errcode": "M_FORBIDDEN", "error": "Not invited"})
        return reply(200, hosting.offer_join(self.host.room, self.user.user_id))

    async def _take_leave(self, request):
        self.leaves.append(leave := Event.parse(json.loads(request.body), 11))
        if len(self.leaves) == 1:
            await self.released.wait()
            return reply(504, {})
        if self.takes_leaves == 200:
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
        await host.offer(host.member(alice, "invite"))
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
    assert (status, resident.leaves) == (429, [])
    assert (await slow).status == (502 if join == "fails" else 200)
    (await post(alice, host.room.id, "leave")).ok()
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
