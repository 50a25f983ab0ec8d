"""A merge's parent never comes. Resolving the true state with the other parent again gives a wrong
one, so that state is sought from a server whose word is taken as it is."""

import threading
import time
from itertools import count

import pytest

from tests.federation.scenes import Scene
from tests.rigs.graphs import Federation, Graph, Local
from tests.rigs.waiting import eventually

TOPIC, LEVELS = ("m.room.topic", ""), ("m.room.power_levels", "")


@pytest.mark.parametrize("word", ["the admin's", "the admin's, late", "at the parent"])
async def test_the_true_state_is_found(cairn, peers, new_user, word):
    scene = await Scene.set(await new_user(cairn), peers, room_version="11", topic="true")
    alice, room, peer, mod = scene.alice, scene.room, scene.peer, scene.bob
    admins = await peers.add_server()
    await peers.link(admins).join(room.id, admin := admins.user("admin"))
    levels = {"users": {alice.user_id: 100, admin: 100, mod: 50}}
    start_id = await alice.set_state(room.id, LEVELS[0], levels)
    start = await eventually(lambda: room.events.get(start_id))
    before = dict(room.state)

    dates = count(time.time_ns() // 1_000_000)  # Resolution orders these events by date.

    def build(server, sender, kind, content, key, *parents):
        return room.build(
            server.signer,
            sender,
            kind,
            content,
            state_key=key,
            parents=parents,
            timestamp_ms=next(dates),
        )

    kick = build(admins, admin, "m.room.member", {"membership": "leave"}, mod, start)
    topic = build(peer, mod, TOPIC[0], {"topic": "the kicked moderator's"}, "", start)
    renamed = build(peer, mod, "m.room.member", {"membership": "join", "x": 1}, mod, topic)
    lost = build(admins, admin, "m.room.message", {}, None, kick)
    merge = scene.say("merge", [renamed, lost])
    room._state_before[merge.id] = before | {renamed.state_key: renamed}
    if word == "at the parent":
        room._state_before[lost.id] = before | {kick.state_key: kick}
    del room.events[lost.id]
    if word != "the admin's":
        admins.refused = {"state", "state_ids"}
    assert await scene.link.send([topic, renamed, merge]) == {}

    async def is_judged():
        return (await scene.link.read("state_ids", room.id, event_id=merge.id)).status == 200

    await eventually(is_judged)

    async def is_true():
        state = (await scene.link.read("state_ids", room.id, event_id=merge.id)).ok()["pdu_ids"]
        return before[TOPIC].id in state and topic.id not in state

    if word == "the admin's, late":
        assert not await is_true()
        admins.refused = set()
        await eventually(is_true)
    assert await is_true()


def test_an_admin_is_not_asked_where_resolving_again_changes_nothing(world):
    home = world.cairn().start()
    peers, alice = Federation(world, home), Local(home)
    admins, peer = peers.peer(), peers.peer()
    room = Graph(admins)
    room.join(bob := peer.user("bob"))
    alice.join(room)
    peer.send(room, base := room.say(bob, "hello"))
    alice.awaits(room, base)
    world.cleanups.callback((over := threading.Event()).set)
    asked, sent = [], []

    def hang_over_states(path, query, body, answer=admins.answer):
        if path[2] not in ("state", "state_ids"):
            return answer(path, query, body)
        if query["event_id"][0] in room.withheld:
            return None
        asked.extend(query["event_id"])
        over.wait()
        return None

    def lack_the_parents(path, query, body, answer=peer.answer):
        return None if room.withheld & {*query.get("event_id", ())} else answer(path, query, body)

    admins.answer, peer.answer = hang_over_states, lack_the_parents
    for number in range(2):
        room.withheld.add(lost := room.say(bob, f"lost {number}", prev=[base]))
        sent.append(side := room.say(bob, f"side {number}", prev=[base]))
        sent.append(base := room.say(bob, f"merge {number}", prev=[side, lost]))
    peer.send(room, *sent)
    alice.awaits(room, base, 90)
    assert asked == []
