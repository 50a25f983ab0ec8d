"""A server that was written off is sent all that it missed, so that no later cut can take it."""

from tests.federation.hosted import found_room, peers_of
from tests.federation.scenes import text
from tests.rigs.waiting import eventually


def has_logged(home, text):
    logs = home.data.glob("nodes/*/process-logs/node.jsonl")
    return any(text in log.read_bytes() for log in logs)


def has_written_off(home):
    return has_logged(home, b"is written off")


async def write_off(home, peers, alice, bodies):
    """A peer that pulls nothing, its room, and the IDs of the messages that it has missed."""
    peer = await peers.add_server()
    await alice.join((room := found_room(peers, peer)).id)
    before = await alice.send(room.id, text("before"))
    await eventually(lambda: before in room.events)
    peers.kill(peer)
    sent = [await alice.send(room.id, text(body)) for body in bodies]
    await eventually(lambda: has_written_off(home), 90)
    return peer, room, sent


async def come_back(peers, peer, room, last):
    async def has_the_last():
        await peers.link(peer).send([])
        return last in room.events

    await peers.revive(peer)
    await eventually(has_the_last, 90)


async def test_every_page_is_sent_on_its_return(world, new_user):
    home = world.cairn(settings={"federation.patience": "2s"}).start()
    with peers_of(home) as peers:
        bodies = [f"message {number}" for number in range(70)]
        peer, room, sent = await write_off(home, peers, await new_user(home), bodies)
        await come_back(peers, peer, room, sent[-1])
        assert [each for each in room.events if each in sent] == sent
