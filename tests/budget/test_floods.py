"""One room's flood costs only that room, on a running server."""

import asyncio
from secrets import token_urlsafe
from urllib.parse import quote

import pytest

from cairn.protocol.names import MEMBER
from sim.clients import Client
from sim.remote.federation import Federation
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.budget.test_governor import until
from tests.budget.test_shares import SMALL, is_kept
from tests.federation.scenes import Scene, text
from tests.rigs.waiting import eventually

MOST_EVENTS = 600
"""Together they are larger than the budget."""
LATE_CUT_S = 25
"""How long a wrong cut is given to show after the flood. No condition says that none will come."""


def rename(scene):
    content = {"membership": "join", "org.example.more": junk()}
    event = scene.room.build(
        scene.peer.signer, scene.bob, "m.room.member", content, state_key=scene.bob
    )
    scene.room.publish(event)
    return event


def shout(scene):
    return scene.say(junk()["body"])


@pytest.mark.parametrize(
    ("flood", "min_age", "freezes"),
    [(shout, "0s", False), (shout, "24h", True), (rename, "0s", True)],
)
async def test_a_remote_flood_costs_no_other_room_a_message_or_a_send(
    start_cairn, authority, flood, min_age, freezes
):
    cairn = start_cairn(budget="25MB", shards=2, settings=SMALL | {"history.min_age": min_age})
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(alice := await Client(Target.of(cairn)).register("alice"), peers)
        private = await alice.create_room()
        kept = [await alice.send(private, text(token_urlsafe(1500))) for _ in range(200)]
        kept += [await alice.send(private, junk()) for _ in range(40)]
        for _ in range(MOST_EVENTS // 5):
            if errors := await scene.link.send([flood(scene) for _ in range(5)]):
                break
        await alice.send(private, text("still here"))
        if min_age == "0s":
            await asyncio.sleep(LATE_CUT_S)
            await alice.send(private, text("and later"))
        report = await asyncio.to_thread(cairn.report, "budget", "show")
        assert [each for each in kept if not await is_kept(alice, private, each)] == []
        assert (bool(errors), report["frozen_rooms"]) == (freezes, [scene.room.id] * freezes)
        if not freezes:
            return

        assert scene.room.id in "".join(report["warnings"])
        reply = await scene.link.request(
            "GET", f"/v1/make_join/{quote(scene.room.id)}/{scene.peer.user('eve')}?ver=11&ver=12"
        )
        assert (reply.status, "frozen" in reply.json()["error"]) == (403, True)
        await asyncio.to_thread(cairn.run, "budget", "set", "1GB")
        await until(lambda: not cairn.report("budget", "show")["frozen_rooms"])
        for event_id in errors:
            await eventually(lambda event_id=event_id: is_kept(alice, scene.room.id, event_id))
        assert await scene.link.send([scene.say("thawed")]) == {}


async def test_a_frozen_room_keeps_a_ban_of_our_member(start_cairn, authority):
    cairn = start_cairn(budget="25MB", shards=2, settings=SMALL)
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        alice, eve = [await Client(Target.of(cairn)).register(name) for name in ("alice", "eve")]
        scene, room = (scene := await Scene.set(alice, peers)), scene.room
        await eve.join(room.id)
        for member in alice, eve:
            await member.create_room()
        levels = await alice.call("GET", "rooms", room.id, "state", "m.room.power_levels")
        levels["users"][scene.bob] = 50
        await alice.set_state(room.id, "m.room.power_levels", levels)
        await scene.alice_says("ready")
        for _ in range(MOST_EVENTS // 5):
            if errors := await scene.link.send([rename(scene) for _ in range(5)]):
                break
        content = {"membership": "ban"}
        room.publish(
            ban := room.build(scene.peer.signer, scene.bob, MEMBER, content, state_key=eve.user_id)
        )
        assert (bool(errors), await scene.link.send([ban])) == (True, {})
        await asyncio.to_thread(cairn.run, "budget", "set", "1GB")
        await alice.wait_for_event(room.id, ban.id)
        assert (await alice.state(room.id))[MEMBER, eve.user_id] == ban.id
