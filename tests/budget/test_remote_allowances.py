"""Another server's member is held to an allowance, and nobody else notices."""

from urllib.parse import quote

import pytest

from cairn.services.federation.large_events import OVERDRAWN
from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, bodies, text

BULK = "x" * 50_000
MEMBER = "m.room.member"


@pytest.mark.parametrize("version", ["10", "12"])
async def test_past_it_large_events_keep_their_place_without_their_bulk(
    start_cairn, authority, version
):
    server = start_cairn(budget="20MB", settings={"limits.rate": "true"})
    alice = await Client(Target.of(server)).register("alice")
    with Federation(authority.issue(), Target.of(server)) as peers:
        scene = await Scene.set(alice, peers, room_version=version)
        room, link, bob = scene.room, scene.link, scene.bob

        def add(sender, kind, content, state_key=None):
            return room.add(scene.peer.signer, sender, kind, content, state_key)

        async def stored(event):
            return (await alice.request("GET", f"/rooms/{quote(room.id)}/event/{event.id}")).ok()

        # Talk is free, though there is more of it than the allowance.
        assert await link.send_all([scene.say("y" * 1900) for _ in range(450)]) == {}
        large = [scene.say(BULK) for _ in range(25)]
        errors = [await link.send([event]) for event in large]
        assert errors == [{}] * 20 + [{event.id: OVERDRAWN} for event in large[20:]]
        assert [(await stored(event))["content"] for event in large[19:21]] == [text(BULK), {}]

        profile = {"membership": "join", "displayname": "Bob"}
        renamed = add(bob, MEMBER, profile | {"bulk": BULK}, bob)
        assert await link.send([renamed]) == {renamed.id: OVERDRAWN}
        (member,) = [
            event
            for event in await alice.call("GET", "rooms", room.id, "state")
            if event["state_key"] == bob
        ]
        assert (member["event_id"], member["content"]) == (renamed.id, profile)

        carol = scene.join("carol")
        after = [add(scene.peer.user("carol"), "m.room.message", text(BULK)), scene.say("short")]
        assert await link.send([carol, *after]) == {}
        assert (await bodies(alice, room.id))[-2:] == [BULK, "short"]
    alice.close()
