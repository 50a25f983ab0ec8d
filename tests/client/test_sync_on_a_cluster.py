import asyncio

import nio
import pytest

from sim.target import Target
from tests.client.readers import Member, bodies, room_filter, timeline

EVERYTHING = room_filter(timeline={"limit": 1000})


def through(server, node, member):
    """The same device, talking to one node."""
    other = Member(Target(server.server_name, (node["client_url"],), server.authority.certificate))
    other.access_token, other.user_id = member.access_token, member.user_id
    return other


async def test_matrix_nio_chats_and_scrolls_back(cairn, ada, bob):
    room = await ada.create_room(name="Kiln", invite=[bob.user_id])
    await ada.say(room, *map(str, range(15)))
    client = nio.AsyncClient(cairn.client_url)
    client.restore_login(bob.user_id, bob.device_id, bob.access_token)
    try:
        await client.sync()
        assert client.invited_rooms[room].name == "Kiln"
        await client.join(room)
        start = (await client.sync()).rooms.join[room].timeline.prev_batch
        assert set(client.rooms[room].users) == {ada.user_id, bob.user_id}
        earlier = await client.room_messages(room, start, limit=3)
        assert [event.body for event in earlier.chunk] == ["5", "4", "3"]
        await ada.call("PUT", "rooms", room, "typing", ada.user_id, body={"typing": True})
        await ada.say(room, "hello")
        assert (await client.sync()).rooms.join[room].timeline.events[0].body == "hello"
        assert client.rooms[room].typing_users == [ada.user_id]
        assert client.rooms[room].unread_notifications == 1
    finally:
        await client.close()


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_tokens_work_on_every_node_and_through_a_failover(start_cairn, enrol, fault):
    server = start_cairn(nodes=3, settings={"up.restart_nodes": "false"})
    ada, bob = await enrol(server, "ada"), await enrol(server, "bob")
    rooms = [await ada.create_room() for _ in range(12)]
    for room in rooms:
        await bob.join(room)
    nodes = server.status()["nodes"]
    readers = [through(server, node, bob) for node in nodes]
    writer, poller = through(server, nodes[0], ada), through(server, nodes[1], bob)
    since = (await poller.now(EVERYTHING))["next_batch"]

    async def hop(text, fronts):
        """Each acknowledged message is in the very next sync, on whichever node."""
        nonlocal since
        for index, room in enumerate(rooms):
            await writer.say(room, text)
            reader = fronts[index % len(fronts)]
            reader.since = since
            reply = await reader.now(EVERYTHING)
            since = reader.since
            seen = {r: bodies(timeline(reply, r)) for r in rooms if timeline(reply, r)}
            assert seen == {room: [text]}

    heard = {room: [] for room in rooms}

    def has_all(reply):
        for room in rooms:
            heard[room] += bodies(timeline(reply, room))
        return all(texts[-1:] == ["after"] for texts in heard.values())

    await hop("before", readers)
    poll = asyncio.create_task(poller.until(has_all, EVERYTHING))
    victim = server.nodes()[2]
    getattr(server, fault)(victim)
    await hop("after", readers[:2])
    await poll
    assert heard == {room: ["before", "after"] for room in rooms}
    if fault == "pause":
        server.resume(victim)
        await hop("resumed", readers[::-1])
    for member in (writer, poller, *readers):
        member.close()


async def test_a_dead_shard_stalls_only_its_own_rooms(start_cairn, enrol):
    server = start_cairn(nodes=3, settings={"up.restart_nodes": "false"})
    survivor = server.status()["nodes"][0]
    # Enough of each that some members, and some rooms, are sure to be on the nodes that live.
    members = [through(server, survivor, await enrol(server, "member")) for _ in range(12)]
    rooms = [await members[0].create_room() for _ in range(24)]
    await asyncio.gather(*[member.join(room) for member in members[1:] for room in rooms])
    await asyncio.gather(*[member.now() for member in members])
    server.kill(server.nodes()[2])

    sends = [asyncio.gather(*[member.say(room, "hi") for member in members]) for room in rooms]
    firsts = [asyncio.create_task(member.until(lambda r: "rooms" in r)) for member in members]
    await asyncio.wait(firsts, return_when=asyncio.FIRST_COMPLETED)
    heard = {r for first in firsts if first.done() for r in rooms if timeline(first.result(), r)}
    assert heard
    assert heard != set(rooms)
    assert not all(send.done() for send in sends)
    await asyncio.gather(*sends, *firsts)
    for member in members:
        member.close()
