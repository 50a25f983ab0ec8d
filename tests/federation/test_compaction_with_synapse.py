"""Stock clients and an unmodified Synapse, in rooms that Cairn compacts."""

import asyncio
import secrets

import nio
import pytest

from tests.federation.scenes import bodies, same_state, text
from tests.rigs.waiting import eventually


@pytest.fixture
async def nio_user():
    clients = []

    async def register(server):
        client = nio.AsyncClient(server.client_url)
        clients.append(client)
        reply = await client.register(f"u{secrets.token_hex(5)}", "a long enough password")
        assert isinstance(reply, nio.RegisterResponse), reply
        return client

    yield register
    for client in clients:
        await client.close()


async def public_room(client, alias):
    reply = await client.room_create(alias=alias, preset=nio.RoomPreset.public_chat)
    return reply.room_id, f"#{alias}:{client.user_id.partition(':')[2]}"


async def join(client, alias):
    assert isinstance(reply := await client.join(alias), nio.JoinResponse), reply


async def tell(room_id, speaker, *listeners):
    sent = await speaker.room_send(room_id, "m.room.message", text(secrets.token_hex(4)))

    async def hears(listener):
        room = (await listener.sync(timeout=1000)).rooms.join.get(room_id)
        return room and any(event.event_id == sent.event_id for event in room.timeline.events)

    for listener in listeners:
        await eventually(lambda listener=listener: hears(listener))
    return sent.event_id


async def state_of(client, room_id):
    return sorted(event["event_id"] for event in (await client.room_get_state(room_id)).events)


async def test_a_cluster_chats_with_synapse_compacts_and_lets_another_join(
    start_cairn, start_synapse, nio_user
):
    cairn = start_cairn(nodes=12)
    ada, bob = await nio_user(cairn), await nio_user(start_synapse())
    (ours, our_alias), (theirs, their_alias) = (
        await public_room(ada, "a"),
        await public_room(bob, "b"),
    )
    await join(bob, our_alias)
    await join(ada, their_alias)
    first = {}
    for room_id, owner in ((ours, ada), (theirs, bob)):
        first[room_id] = await tell(room_id, ada, bob)
        for number in range(5):
            await owner.room_put_state(room_id, "m.room.topic", {"topic": str(number)})
            await tell(room_id, bob, ada)
            await tell(room_id, ada, bob)
    await asyncio.to_thread(cairn.run, "compact", "--keep-newest", "0")
    # An alias of Cairn's lists it first, so the newcomer joins both rooms through it.
    second_alias = f"#through:{cairn.server_name}"
    assert isinstance(await ada.room_put_alias(second_alias, theirs), nio.RoomPutAliasResponse)
    newcomer = start_synapse()
    cleo = await nio_user(newcomer)
    for room_id, alias in ((ours, our_alias), (theirs, second_alias)):
        assert isinstance(await ada.room_get_event(room_id, first[room_id]), nio.RoomGetEventError)
        await join(cleo, alias)
        await tell(room_id, cleo, ada, bob)
        await tell(room_id, ada, bob, cleo)
        states = [await state_of(client, room_id) for client in (ada, bob, cleo)]
        assert states[0] == states[1] == states[2]
    joins = [line for line in newcomer.log.read_text().splitlines() if "/send_join/" in line]
    assert joins and all(cairn.server_name in line for line in joins)


@pytest.mark.parametrize("patience", ["1s", "10m"], ids=["written off", "replayed"])
async def test_a_synapse_that_missed_compacted_history_converges(
    start_cairn, start_synapse, new_user, patience
):
    cairn, synapse = start_cairn(settings={"federation.patience": patience}), start_synapse()
    ada, bob, dan = await new_user(cairn), await new_user(synapse), await new_user(cairn)
    room_id = await ada.create_room()
    (await bob.request("POST", f"/join/{room_id}?via={cairn.server_name}", {})).ok()
    await bob.wait_for_event(room_id, await ada.send(room_id, text("before")))
    await ada.wait_for_event(room_id, await bob.send(room_id, text("goodbye")))
    await asyncio.to_thread(synapse.stop)
    await dan.join(room_id)
    for number in range(60):
        if number % 10 == 0:
            await ada.set_state(room_id, "m.room.topic", {"topic": str(number)})
        await dan.send(room_id, text(number))
    await asyncio.sleep(4)
    await asyncio.to_thread(cairn.run, "compact", "--keep-newest", "0")
    await asyncio.to_thread(synapse.start)
    await ada.wait_for_event(room_id, await bob.send(room_id, text("back")))
    state = await same_state(room_id, ada, bob)
    assert ("m.room.member", dan.user_id) in state and ("m.room.topic", "") in state
    await bob.wait_for_event(room_id, await dan.send(room_id, text("welcome back")))
    assert (await bodies(ada, room_id))[-2:] == ["back", "welcome back"]
