"""Another server says through one node that its user types, and through another that he stopped.
The room's owner hears of the second first.

A pause of that worker stands for the slow link: it then reads the link that stirred first.
"""

import asyncio
import os
from dataclasses import replace

import pytest

from sim.target import Target
from tests.federation.hosted import peers_of
from tests.rigs.basics import need, until
from tests.rigs.members import Member, section


@pytest.fixture
def home(world):
    return world.cairn(nodes=3).start()


@pytest.fixture
async def peers(home):
    with peers_of(home) as peers:
        yield peers


async def test_an_older_notice_of_typing_that_lands_last_is_ignored(home, peers):
    def through(node):
        url = "http://{}:{}".format(*home.address_of(node))
        return peers.link(guest, replace(Target.of(home), urls=(url,)))

    ada, guest = Member(home, "ada"), await peers.add_server()
    await peers.link(guest).join(room := ada.room(), guest.user("bob"))
    owner = next(node for node in home.nodes() if node.name == home.owners()(room))
    slow, fast = [through(node) for node in home.nodes() if node != owner]
    [worker] = [each for each in home.workers("shard_worker") if os.getpgid(each.pid) == owner.pid]

    async def tell(is_typing, link):
        content = {"room_id": room, "user_id": guest.user("bob"), "typing": is_typing}
        edus = [{"edu_type": "m.typing", "content": content}]
        await link.send([], edus)
        await asyncio.sleep(0.15)

    def typists():
        events = section(ada.sync(fresh=True), "join", room).get("ephemeral", {}).get("events", [])
        return [user for each in events for user in each["content"].get("user_ids", [])]

    for node in slow, fast:
        for is_typing in True, False:
            await tell(is_typing, node)
            need(until(lambda want=is_typing: bool(typists()) == want), "an ordinary notice")
    worker.suspend()
    try:
        await tell(False, fast)
        await tell(True, slow)
        await tell(False, fast)
    finally:
        worker.resume()
    await asyncio.sleep(2)
    assert until(lambda: not typists(), 5)
