"""A message is held up until later ones of its server are past the anchor horizon."""

import asyncio
import os

from tests.federation.hosted import found_room, peers_of, say
from tests.known_bugs.steps import compact
from tests.rigs.basics import b64, need, q, until
from tests.rigs.members import Member, text
from tests.rigs.waiting import eventually


async def test_it_is_shown_as_in_a_room_with_no_cut(world):
    home = world.cairn({"history.anchor_min_age": "0s"}, shards=2, budget="2GB")
    world.start()
    alice = Member(home)

    def expire(room_id, event_id):
        compact(home, room_id, 2)
        heavy = alice.room()  # State cannot be freed, so under a small budget the anchors go.
        for n in range(400):
            alice.put_state(heavy, "org.example.ballast", {"text": b64(os.urandom(45_000))}, str(n))
        home.must("budget", "set", "25MB", "--yes")
        path = f"/rooms/{q(room_id)}/event/{q(event_id)}"
        need(until(lambda: "unknown_or_expired" in str(alice.ask("GET", path)), 150, 1), "expiry")
        home.must("budget", "set", "2GB", "--yes")

    with peers_of(home) as peers:
        room = found_room(peers, peer := await peers.add_server())
        await asyncio.to_thread(alice.join, room.id)
        parents = list(room.tips.values())

        def write():
            admin = peer.user("admin")
            return room.build(peer.signer, admin, "m.room.message", text("held"), parents=parents)

        held = write()
        await asyncio.sleep(0.01)  # The others have later dates.
        later = [say(room, peer, "admin", n) for n in range(15)]
        need(await peers.link(peer).send(later) == {}, "the transaction")
        await eventually(lambda: alice.sees(room.id, later[-1].id), 60)
        await asyncio.to_thread(expire, room.id, later[3].id)
        assert list(await peers.link(peer).send([held, later[0]])) == [later[0].id]
        assert await asyncio.to_thread(until, lambda: alice.sees(room.id, held.id))
