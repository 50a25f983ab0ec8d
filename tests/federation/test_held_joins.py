"""A server that keeps a handshake waiting holds up no leave, and no join through another server."""

import asyncio
import json
from functools import partial
from unittest.mock import Mock

import pytest

from cairn.federation.verify.front import verifier
from sim.remote import hosting
from tests.federation.test_invites_that_go_stale import alice, host, reply, script, shown_as
from tests.federation.test_overtaken_handshakes import post, resident
from tests.rigs.waiting import eventually

__all__ = ["alice", "host", "resident", "script"]


class Hold:
    """Keeps each request until it is released."""

    def __init__(self):
        self.requests, self.released = [], asyncio.Event()

    async def __call__(self, request):
        self.requests.append(request)
        await self.released.wait()


@pytest.fixture
async def hold():
    yield (held := Hold())
    held.released.set()


async def is_joined(user, room_id):
    return room_id in (await user.call("GET", "joined_rooms"))["joined_rooms"]


def join_through(server, user, room_id):
    return user.ask("POST", f"/_matrix/client/v3/join/{room_id}", {}, via=server.name)


@pytest.mark.parametrize("named_version", ["11", "10"])
async def test_a_held_join_bars_no_other_members(
    cairn, peers, new_user, alice, host, hold, named_version
):
    slow, zoe, room = await peers.add_server(), await new_user(cairn), host.room
    listener = peers._listeners[slow.name]
    usual = listener.handler

    async def stall(request):
        if "/make_join/" in request.path and not hold.released.is_set():
            offer = hosting.offer_join(room, alice.user_id)
            return reply(200, offer | {"room_version": named_version})
        if "/send_join/" in request.path:
            await hold(request)
            if named_version != "11":
                return reply(403, {"errcode": "M_FORBIDDEN"})
        return await usual(request)

    listener.handler = stall
    first = asyncio.create_task(join_through(slow, alice, room.id))
    await eventually(lambda: hold.requests)
    both = f"/join/{room.id}?via={slow.name}&via={host.server.name}"
    (await asyncio.wait_for(zoe.request("POST", both, {}), 50)).ok()
    assert await is_joined(zoe, room.id) and not first.done()
    hold.released.set()
    assert (await first).status == (200 if named_version == "11" else 403)
    assert await zoe.state(room.id) == {key: event.id for key, event in room.state.items()}


@pytest.mark.parametrize("held", ["the first request", "a repeat"])
async def test_a_held_join_bars_no_decline(alice, host, resident, script, hold, held):
    async def time_out(_):
        script(send_join=hold)
        return reply(504, {})

    resident.released.set()
    script(send_join=time_out if held == "a repeat" else hold)
    join = asyncio.create_task(post(alice, host.room.id, "join"))
    await eventually(lambda: hold.requests)
    (await asyncio.wait_for(post(alice, host.room.id, "leave"), 50)).ok()
    assert (await shown_as(alice, host.room.id), resident.leaves) == (None, [])
    hold.released.set()
    assert (await join).status == (502 if held == "a repeat" else 409)
    await eventually(lambda: resident.membership == "leave", 60)
    assert not await is_joined(alice, host.room.id)


async def test_a_leave_cancels_a_join_that_has_no_template_yet(peers, alice, host, script, hold):
    script(make_join=hold)
    join = asyncio.create_task(join_through(host.server, alice, host.room.id))
    await eventually(lambda: hold.requests)
    (await post(alice, host.room.id, "leave")).ok()
    hold.released.set()
    assert (await join).status == 409  # A client would repeat it after a 429.
    assert not peers.commons.requests["send_join"] and not await is_joined(alice, host.room.id)


async def test_a_join_that_waits_for_keys_bars_no_other_members(
    cairn, peers, new_user, alice, host, hold
):
    """The answer has an event of a third server, whose keys nobody gives."""

    async def delay_keys(server, usual, request):
        if server is mute or "/key/v2/query" in request.path:
            await hold(request)
        answer = await usual(request)
        if server is slow and "/send_join/" in request.path:
            body = json.loads(answer.body)
            return reply(200, body | {"auth_chain": [*body["auth_chain"], extra.pdu]})
        return answer

    slow, mute, zoe = await peers.add_server(), await peers.add_server(), await new_user(cairn)
    room = host.room
    extra = room.build(mute.signer, mute.user("mute"), "m.room.message", {})
    for server in slow, mute, host.server:
        listener = peers._listeners[server.name]
        listener.handler = partial(delay_keys, server, listener.handler)
    first = asyncio.create_task(join_through(slow, alice, room.id))
    await eventually(lambda: hold.requests)
    (await zoe.request("POST", f"/join/{room.id}?via={host.server.name}", {})).ok()
    assert not first.done()
    hold.released.set()
    (await first).ok()
    assert await zoe.state(room.id) == {key: event.id for key, event in room.state.items()}


async def test_the_waits_for_keys_under_the_lock_have_one_deadline(monkeypatch):
    async def find(*_):
        clock.return_value += 25
        await asyncio.sleep(0.01)

    monkeypatch.setattr(verifier, "monotonic_s", clock := Mock(return_value=0.0))
    checker = verifier.Verifier(Mock())
    checker._needs, checker._find = lambda _: [("!room", "mute.test", ("key",))], find
    checker.limit_waits(60)
    for _ in range(3):
        await checker.fetch_keys([Mock()])
    with pytest.raises(verifier.KeysUnavailable):
        await checker.fetch_keys([Mock()])
