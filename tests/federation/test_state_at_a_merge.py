"""A merge's parent never comes. Resolving the true state with the other parent again gives a wrong
one, so that state is sought from a server whose word is taken as it is."""

import asyncio
import time
from itertools import count
from urllib.parse import unquote

import pytest

from tests.federation.hosted import before_answering, found_room, say, set_membership, withhold
from tests.federation.scenes import Scene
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


async def test_an_admin_is_not_asked_where_resolving_again_changes_nothing(cairn, peers, new_user):
    admins, peer, alice = await peers.add_server(), await peers.add_server(), await new_user(cairn)
    room = found_room(peers, admins)
    set_membership(room, peer, "bob")
    await alice.join(room.id)
    await peers.link(peer).send([base := say(room, peer, "bob", "hello")])
    await alice.wait_for_event(room.id, base.id, 40)
    asked, sent, lost = [], [], []

    async def note_requests_for_state(request):
        if (event_id := unquote(request.path.partition("?event_id=")[2])) in room.events:
            asked.append(event_id)

    before_answering(peers, admins, note_requests_for_state)
    for number in range(2):
        lost.append(say(room, peer, "bob", f"lost {number}", [base]))
        sent.append(side := say(room, peer, "bob", f"side {number}", [base]))
        sent.append(base := say(room, peer, "bob", f"merge {number}", [side, lost[-1]]))
    withhold(room, *lost)
    await peers.link(peer).send(sent)
    await alice.wait_for_event(room.id, base.id, 90)
    assert asked == []


async def test_one_that_hangs_is_not_asked_at_the_next_merge(cairn, peers, new_user):
    admins, peer, alice = await peers.add_server(), await peers.add_server(), await new_user(cairn)
    set_membership(room := found_room(peers, admins), peer, "bob")
    await alice.join(room.id)
    await peers.link(peer).send([base := say(room, peer, "bob", "hello")])
    await alice.wait_for_event(room.id, base.id, 40)
    bob, before, asked, is_back = peer.user("bob"), dict(room.state), set(), asyncio.Event()

    async def hang(request):
        if (event_id := unquote(request.path.partition("?event_id=")[2])) in room.events:
            asked.add(event_id)
            await is_back.wait()

    before_answering(peers, admins, hang)
    merges, joined = set(), {"membership": "join"}
    try:
        for number in range(2):
            lost = say(room, peer, "bob", f"lost {number}", [base])
            content = joined | {"displayname": str(number)}
            side = room.build(
                peer.signer, bob, "m.room.member", content, state_key=bob, parents=[base]
            )
            # Each later try begins with the least ID, which must be the first merge's.
            drafts = (say(room, peer, "bob", f"merge {n}", [side, lost]) for n in count())
            merges.add((base := next(e for e in drafts if (e.id > "$U") == bool(number))).id)
            room._state_before[base.id] = before
            withhold(room, lost)
            await peers.link(peer).send([side, base])
            await alice.wait_for_event(room.id, base.id, 90)
        await eventually(lambda: asked)
        assert len(asked) == 1
    finally:
        is_back.set()
    await eventually(lambda: asked == merges, 90)
