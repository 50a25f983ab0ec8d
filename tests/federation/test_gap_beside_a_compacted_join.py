"""A cut passes our join. A server then sends a message on the event that our join follows too."""

import asyncio
import re

import pytest

from tests.federation.hosted import found_room, peers_of, say, set_membership
from tests.known_bugs.steps import compact
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, q, until
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("back", [1, 3])
async def test_a_parent_that_every_server_gives_leaves_no_gap(cairn, back):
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
        await asyncio.to_thread(compact, cairn, room.id, 4)
        await deliver(say(room, peer, "bob", "late", [old[-back]]))
        assert await asyncio.to_thread(until, lambda: alice.history(room.id) and not gaps(), 60, 1)
        assert not re.search(r"old \d", str(alice.history(room.id)))
