"""Handshakes and traffic with an unmodified Synapse, in both directions."""

import asyncio

import pytest

from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, bodies, same_state, text
from tests.rigs.waiting import eventually


@pytest.fixture(params=["cairn hosts", "synapse hosts"])
async def pair(request, cairn, synapse, new_user):
    users = [await new_user(cairn), await new_user(synapse)]
    return users if request.param == "cairn hosts" else users[::-1]


def home(client):
    return client.user_id.partition(":")[2]


async def enter(client, how, room_id, through):
    return await client.request("POST", f"/{how}/{room_id}?via={home(through)}", {})


async def sees(client, section, room_id):
    async def look():
        return (await client.sync(500)).get("rooms", {}).get(section, {}).get(room_id)

    return await eventually(look)


async def has_membership(client, room_id, user_id, membership):
    async def look():
        response = await client.request("GET", f"/rooms/{room_id}/state/m.room.member/{user_id}")
        return response.json().get("membership") == membership

    await eventually(look)


@pytest.mark.parametrize("version", ["1", "6", "10", "12"])
async def test_joining_chatting_and_reading_back(pair, version):
    host, guest = pair
    room_id = await host.create_room(room_version=version, name="Kitchen")
    for number in range(12):
        await host.send(room_id, text(number))
        if number % 4 == 0:
            await host.set_state(room_id, "m.room.topic", {"topic": str(number)})
    (await enter(guest, "join", room_id, host)).ok()
    await host.wait_for_event(room_id, await guest.send(room_id, text("hello")))
    await guest.wait_for_event(room_id, await host.send(room_id, text("welcome")))
    await same_state(room_id, host, guest)
    said = [*map(str, range(12)), "hello", "welcome"]
    assert await bodies(host, room_id) == said

    async def has_read_back():
        return await bodies(guest, room_id) == said

    await eventually(has_read_back)


async def test_leaving_and_joining_again(pair):
    host, guest = pair
    room_id = await host.create_room()
    (await enter(guest, "join", room_id, host)).ok()
    await guest.call("POST", "rooms", room_id, "leave", body={})
    await has_membership(host, room_id, guest.user_id, "leave")
    await host.set_state(room_id, "m.room.topic", {"topic": "While you were out"})
    (await enter(guest, "join", room_id, host)).ok()
    await host.wait_for_event(room_id, await guest.send(room_id, text("back")))
    assert ("m.room.topic", "") in await same_state(room_id, host, guest)


async def test_an_invite_is_accepted(pair):
    host, guest = pair
    room_id = await host.create_room(preset="private_chat", name="Pantry")
    assert (await enter(guest, "join", room_id, host)).status == 403
    await host.invite(room_id, guest.user_id)
    shown = (await sees(guest, "invite", room_id))["invite_state"]["events"]
    assert {"name": "Pantry"} in [event["content"] for event in shown]
    await guest.join(room_id)
    await same_state(room_id, host, guest)


async def test_an_invite_is_declined(pair):
    host, guest = pair
    room_id = await host.create_room(preset="private_chat")
    await host.invite(room_id, guest.user_id)
    await sees(guest, "invite", room_id)
    await guest.call("POST", "rooms", room_id, "leave", body={})
    await has_membership(host, room_id, guest.user_id, "leave")
    await sees(guest, "leave", room_id)


async def test_an_invite_is_withdrawn(pair):
    host, guest = pair
    room_id = await host.create_room(preset="private_chat")
    await host.invite(room_id, guest.user_id)
    await sees(guest, "invite", room_id)
    await host.call("POST", "rooms", room_id, "kick", body={"user_id": guest.user_id})
    await sees(guest, "leave", room_id)


def join_rules(**content):
    return [{"type": "m.room.join_rules", "state_key": "", "content": content}]


async def test_knocking(pair):
    host, guest = pair
    room_id = await host.create_room(initial_state=join_rules(join_rule="knock"), name="Cellar")
    (await enter(guest, "knock", room_id, host)).ok()
    shown = (await sees(guest, "knock", room_id))["knock_state"]["events"]
    assert {"name": "Cellar"} in [event["content"] for event in shown]
    await has_membership(host, room_id, guest.user_id, "knock")
    await host.invite(room_id, guest.user_id)
    await guest.join(room_id)
    await same_state(room_id, host, guest)


async def test_a_restricted_room_admits_members_of_another(pair):
    host, guest = pair
    space = await host.create_room()
    allow = [{"type": "m.room_membership", "room_id": space}]
    room_id = await host.create_room(initial_state=join_rules(join_rule="restricted", allow=allow))
    assert (await enter(guest, "join", room_id, host)).status == 403
    (await enter(guest, "join", space, host)).ok()
    await has_membership(host, space, guest.user_id, "join")
    (await enter(guest, "join", room_id, host)).ok()
    await host.wait_for_event(room_id, await guest.send(room_id, text("in")))
    await same_state(room_id, host, guest)


async def test_several_users_join_a_remote_room_at_once(cairn, synapse, new_user):
    host, guests = await new_user(synapse), [await new_user(cairn) for _ in range(5)]
    room_id = await host.create_room()
    for response in await asyncio.gather(*[enter(g, "join", room_id, host) for g in guests]):
        response.ok()
    state = await same_state(room_id, host, *guests)
    assert sum(kind == "m.room.member" for kind, _ in state) == 6


async def test_a_fork_from_before_our_join_is_crossed(cairn, synapse, authority, new_user):
    host, guest = await new_user(synapse), await new_user(cairn)
    with Federation(authority.issue(), Target.of(synapse), Target.of(cairn)) as peers:
        scene = await Scene.set(host, peers)
        fork = [await scene.alice_says("old")]
        for number in range(3):
            await scene.alice_says(number)
        (await enter(guest, "join", scene.room.id, host)).ok()
        late = scene.join("carol", parents=fork)
        assert await scene.link.send([late]) == {}
        assert await peers.link(scene.peer, Target.of(cairn)).send([late]) == {}
        await guest.wait_for_event(scene.room.id, late.id)
        assert late.state_key in await same_state(scene.room.id, host, guest)


async def test_what_synapse_withheld_during_our_absence_is_pulled(
    start_cairn, start_synapse, new_user
):
    """A restarted Synapse sends only its newest event."""
    cairn, synapse = start_cairn(), start_synapse()
    ada, bob = await new_user(cairn), await new_user(synapse)
    room_id = await ada.create_room(power_level_content_override={"state_default": 0})
    (await enter(bob, "join", room_id, ada)).ok()
    await ada.wait_for_event(room_id, await bob.send(room_id, text("before")))
    await asyncio.to_thread(cairn.stop)
    for number in range(90):
        if number % 30 == 0:
            await bob.set_state(room_id, "org.example.note", {"number": number}, str(number))
        last = await bob.send(room_id, text(number))
    for step in (synapse.stop, cairn.start, synapse.start):
        await asyncio.to_thread(step)
    await ada.send(room_id, {}, "org.example.hello")
    await ada.wait_for_event(room_id, last)
    assert await bodies(ada, room_id) == ["before", *map(str, range(90))]
    await same_state(room_id, ada, bob)
    assert "/federation/v1/backfill/" in synapse.log.read_text()
