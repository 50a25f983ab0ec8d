"""Another server says through one node that its user types, and through another that he stopped.
The room's owner hears of the second first.

A pause of that worker stands for the slow link: it then reads the link that stirred first.
"""

import os
import time
from types import SimpleNamespace

from tests.rigs.basics import need, until
from tests.rigs.members import Member, section
from tests.rigs.peers import Guest


def test_an_older_notice_of_typing_that_lands_last_is_ignored(world):
    home = world.cairn(nodes=3)
    world.start()
    ada, guest = Member(home, "ada"), Guest(world, home)
    guest.handshake(room := ada.room())
    owner = next(node for node in home.nodes() if node.name == home.owners()(room))
    slow, fast = [SimpleNamespace(address=home.address_of(n)) for n in home.nodes() if n != owner]
    [worker] = [each for each in home.workers("shard_worker") if os.getpgid(each.pid) == owner.pid]

    def tell(is_typing, at):
        content = {"room_id": room, "user_id": guest.user, "typing": is_typing}
        edus = [{"edu_type": "m.typing", "content": content}]
        need(guest.transaction(edus=edus, at=at)[0] == 200, "the transaction")
        time.sleep(0.15)

    def typists():
        events = section(ada.sync(fresh=True), "join", room).get("ephemeral", {}).get("events", [])
        return [user for each in events for user in each["content"].get("user_ids", [])]

    for node in slow, fast:
        for is_typing in True, False:
            tell(is_typing, node)
            need(until(lambda want=is_typing: bool(typists()) == want), "an ordinary notice")
    worker.suspend()
    try:
        tell(False, fast)
        tell(True, slow)
        tell(False, fast)
    finally:
        worker.resume()
    time.sleep(2)
    assert until(lambda: not typists(), 5)
