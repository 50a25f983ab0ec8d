"""Scripted servers and clients against a real Synapse, which judges what they send."""

import asyncio
import functools
import os
import secrets

import pytest

from sim.clients import Client
from sim.matrix.events import MEMBER, Event, is_authentic, is_intact
from sim.remote.federation import Federation
from sim.remote.room import UnknownHistoryError
from sim.remote.scatter import scatter
from sim.servers.ports import free_port
from sim.target import Target


@pytest.fixture
async def alice(synapse):
    client = await Client(Target.of(synapse)).register(f"alice{secrets.token_hex(4)}")
    yield client
    client.close()


@pytest.fixture
async def federation(synapse, authority):
    # A fresh key ID, as Synapse remembers the keys of a port that an earlier test used.
    with Federation(authority.issue(), Target.of(synapse), seed=secrets.randbits(32)) as scripted:
        yield scripted
        assert not scripted.commons.faults


def text(body):
    return {"msgtype": "m.text", "body": body}


@pytest.mark.parametrize("version", ["6", "9", "11", "12"])
async def test_events_cross_both_ways(alice, federation, synapse, version):
    remote = await federation.add_server()
    link, bob = federation.link(remote), remote.user("bob")
    room = await link.join(await alice.create_room(room_version=version), bob)

    hello = room.add(remote.signer, bob, "m.room.message", text("héllo \U0001f44b"))
    assert await link.send([hello]) == {}
    assert (await alice.wait_for_event(room.id, hello.id))["content"] == hello.pdu["content"]

    reply = await alice.send(room.id, text("hi"))
    await remote.wait_for_pdu(lambda pdu: pdu["content"] == text("hi"))
    assert list(room.tips) == [reply]
    assert federation.commons.verified_pdus

    keys = await federation.commons.keyring.keys(synapse.server_name)
    ours = [e.pdu for e in room.state.values() if e.pdu["sender"] == alice.user_id]
    assert all(is_authentic(pdu, room.version, keys) and is_intact(pdu) for pdu in ours)
    assert not is_authentic(ours[0] | {"depth": 99}, room.version, keys)


async def test_a_long_withheld_stretch_is_fetched(alice, federation):
    remote = await federation.add_server()
    link = federation.link(remote)
    room = await link.join(await alice.create_room(), remote.user("bob"))
    users = [remote.user(f"u{number}") for number in range(15)]
    joins = [room.add(remote.signer, user, MEMBER, {"membership": "join"}, user) for user in users]

    await link.send(joins[-1:])
    await alice.wait_for_event(room.id, joins[-1].id)

    assert await alice.state(room.id) == {key: event.id for key, event in room.state.items()}
    assert federation.commons.requests["get_missing_events"]
    assert federation.commons.requests["state_ids"]


async def test_signed_reads_and_refusals(alice, federation):
    remote = await federation.add_server()
    link, bob = federation.link(remote), remote.user("bob")
    room_id = await alice.create_room(preset="private_chat")
    await alice.invite(room_id, bob)
    room = await link.join(room_id, bob)
    [join] = room.tips.values()

    state = (await link.read("state_ids", room_id, event_id=join.id)).ok()
    assert set(state["pdu_ids"]) == {event.id for event in room.state_before(join.id).values()}
    [pdu] = (await link.read("event", join.id)).ok()["pdus"]
    assert Event.parse(pdu, room.version).id == join.id

    remote.refused.add("get_missing_events")
    hidden = room.add(remote.signer, bob, "m.room.message", text("hidden"))
    orphan = room.add(remote.signer, bob, "m.room.message", text("orphan"))
    fork = room.build(remote.signer, bob, "m.room.message", text("fork"), parents=[join])
    await link.send([orphan, fork])
    await alice.wait_for_event(room_id, fork.id)
    shown = {event["event_id"] for event in await alice.history(room_id)}
    assert not shown & {hidden.id, orphan.id}


async def test_a_partial_state_is_never_served(alice, federation, synapse):
    remote = await federation.add_server()
    room_id = await alice.create_room(name="Named, so that no member is needed as a hero")
    bystander = await Client(Target.of(synapse)).register(f"carol{secrets.token_hex(4)}")
    await bystander.join(room_id)
    await alice.send(room_id, text("latest"))

    room = await federation.link(remote).join(room_id, remote.user("bob"), omit_members=True)

    assert (MEMBER, bystander.user_id) not in room.state
    with pytest.raises(UnknownHistoryError):
        room.state_before(*room.tips)


async def join_and_tell_pid(room_id, federation, remote):
    await federation.link(remote).join(room_id, remote.user("bob"))
    return os.getpid()


async def test_servers_in_processes_of_their_own(alice, synapse, authority):
    room_id = await alice.create_room()
    names = [f"127.0.0.1:{free_port()}" for _ in range(3)]
    script = functools.partial(join_and_tell_pid, room_id)

    pids = await asyncio.to_thread(scatter, script, names, authority.issue(), Target.of(synapse))

    assert len({os.getpid(), *pids}) == 4
    assert {(MEMBER, f"@bob:{name}") for name in names} <= set(await alice.state(room_id))
