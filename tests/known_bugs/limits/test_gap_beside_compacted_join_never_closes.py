"""A cut passes our join. A server then sends a message on the event that our join follows too.
The control has no cut.
"""

import asyncio

from tests.federation.hosted import found_room, peers_of, say, set_membership
from tests.known_bugs.steps import compact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually


@known_bug("gap-beside-compacted-join")
async def test_a_parent_that_every_server_gives_leaves_no_gap(cairn):
    with peers_of(cairn) as peers:
        peer, alice = await peers.add_server(), newcomer(cairn)
        set_membership(room := found_room(peers, peer), peer, "bob")

        async def deliver(*events):
            need(await peers.link(peer).send(events) == {}, "the transaction")
            await eventually(lambda: alice.sees(room.id, events[-1].id), 60)

        def gaps():
            page = alice.ok("GET", f"/rooms/{q(room.id)}/messages?dir=b&limit=100")
            return {gap["reason"] for gap in page.get("coop.kettleworth.gaps", [])} - {"compacted"}

        old = [say(room, peer, "admin", f"old {n}") for n in range(6)]
        await asyncio.to_thread(alice.join, room.id)
        await deliver(*(say(room, peer, "admin", f"new {n}") for n in range(12)))
        if not CONTROL:
            await asyncio.to_thread(compact, cairn, room.id, 4)
        await deliver(say(room, peer, "bob", "late", [old[-1]]))
        bug_unless(
            await asyncio.to_thread(until, lambda: alice.history(room.id) and not gaps(), 20, 4)
        )
