"""A server repeats messages that were delivered, as after a lost answer. Meanwhile twelve others
have filled `shares.to_device` for a device that is away.
"""

import asyncio

from sim.matrix.signing import canonical
from tests.federation.hosted import found_room, peers_of, set_membership
from tests.federation.scenes import to_device_edu
from tests.moderation.moderating import newcomer
from tests.rigs.basics import count, need
from tests.rigs.web import call


def fetch(member):
    taken = 0
    while events := member.sync().get("to_device", {}).get("events"):
        taken += len(events)
    return taken


def edu(peer, readers, label, size=0):
    messages = {each.id: {"*": {"n": label, "pad": "x" * size}} for each in readers}
    return to_device_edu(peer.user("u"), label, messages)


async def test_no_message_comes_again(world):
    home = world.cairn({"shares.to_device": "0.001"}, shards=1, budget="2GB")
    world.start()
    away, *readers = (newcomer(home) for _ in range(11))
    with peers_of(home) as peers:
        sender, *others = [await peers.add_server() for _ in range(13)]
        room = found_room(peers, sender)
        for other in others:
            set_membership(room, other, "u")
        await asyncio.to_thread(away.join, room.id)

        async def send_once(peer, edus):
            body = {"origin": peer.name, "origin_server_ts": 1, "pdus": [], "edus": edus}
            path, content = f"/_matrix/federation/v1/send/{next(count)}", canonical(body)
            header = peer.signer.authorization("PUT", path, home.server_name, content)
            return (await asyncio.to_thread(call, home.port, "PUT", path, content, header))[0]

        async def fill(peer):
            for n in range(10):
                await send_once(peer, [edu(peer, [away], f"fill{n}", 4000)])

        edus = [edu(sender, readers, f"key{n}") for n in range(100)]
        need(await send_once(sender, edus) == 200, "the transaction")
        need(sum(map(fetch, readers)) == 1000, "the first delivery")
        await asyncio.gather(*map(fill, others))
        assert await send_once(sender, edus) == 200
        assert sum(map(fetch, readers)) == 0
