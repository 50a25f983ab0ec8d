"""What a reader or a slow peer is given around history that is missing, late or compacted."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from cairn.federation.receive.front.gap_filler import HEAD_START_S
from cairn.federation.send.front.sender import ACKNOWLEDGE_INTERVAL_S
from cairn.rooms.store.timeline import MAX_DEPTH_AHEAD
from sim.remote.history import HISTORY_ENDPOINTS
from sim.wire.client import Response
from tests.federation.scenes import COMPACTED, Scene, bodies, text
from tests.federation.test_serving_history import compact, ids
from tests.rigs.waiting import eventually


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


def forget(scene, event, child, *, knows_state):
    if knows_state:
        scene.room._state_before[child.id] = scene.room.state_before(child.id)
    del scene.room.events[event.id]


async def next_timeline(scene, event_id):
    async def look():
        rooms = (await scene.alice.sync(500)).get("rooms", {}).get("join", {})
        timeline = rooms.get(scene.room.id, {}).get("timeline", {"events": []})
        return event_id in [event["event_id"] for event in timeline["events"]] and timeline

    return await eventually(look)


async def test_a_child_with_neither_parent_nor_state_is_shown_but_not_built_on(cairn, scene):
    await scene.alice.sync(0)
    forgotten, child = scene.say("forgotten"), scene.say("child")
    forget(scene, forgotten, child, knows_state=False)
    assert await scene.link.send([child]) == {}
    timeline = await next_timeline(scene, child.id)
    assert timeline["limited"] and timeline["events"][0]["event_id"] == child.id
    pages = [page async for page in scene.alice.pages(scene.room.id, timeline["prev_batch"])]
    assert [gap["reason"] for gap in pages[0]["coop.kettleworth.gaps"]] == ["missing"]
    assert (await scene.link.read("state_ids", scene.room.id, event_id=child.id)).status == 404
    assert child.id not in (await scene.alice_says("meanwhile")).pdu["prev_events"]
    assert await scene.link.send([forgotten]) == {}

    async def has_its_state():
        return (await scene.link.read("state_ids", scene.room.id, event_id=child.id)).status == 200

    await eventually(has_its_state)
    assert child.id in (await scene.alice_says("last")).pdu["prev_events"]
    assert await bodies(scene.alice, scene.room.id) == ["forgotten", "child", "meanwhile", "last"]
    await compact(cairn, scene.room.id, 1)
    await asyncio.to_thread(cairn.run, "verify", "--room", scene.room.id)


@pytest.mark.parametrize("voucher", ["origin", "another server"])
async def test_a_room_goes_on_from_the_first_event_whose_state_is_known(scene, peers, voucher):
    other = await peers.add_server()
    await peers.link(other).join(scene.room.id, other.user("carol"))
    forgotten, *said = (scene.say(number) for number in ["forgotten", *range(9)])
    forget(scene, forgotten, said[5], knows_state=True)
    if voucher != "origin":
        scene.peer.refused = {"state", "state_ids"}
    link = scene.link if voucher == "origin" else peers.link(other)
    assert await scene.link.send(said[:3]) == await link.send(said[3:]) == {}

    async def is_judged():
        return (await link.read("state_ids", scene.room.id, event_id=said[5].id)).status == 200

    await eventually(is_judged)
    assert await link.send([scene.say("later")]) == {}
    at_once = await bodies(scene.alice, scene.room.id)
    assert at_once in ([*"01234"[:shown], *"5678", "later"] for shown in range(6))
    await scene.alice.wait_for_event(scene.room.id, said[4].id)
    pages = [page async for page in scene.alice.pages(scene.room.id)]
    assert [gap["reason"] for gap in pages[0]["coop.kettleworth.gaps"]] == ["missing"]
    assert await bodies(scene.alice, scene.room.id) == [*"012345678", "later"]
    assert await scene.link.send([forgotten]) == {}
    assert await bodies(scene.alice, scene.room.id) == ["forgotten", *"012345678", "later"]


async def test_a_passing_fault_of_the_origin_opens_no_gap(scene, peers):
    """Another server is ready to vouch for the state, though it cannot give the parent."""
    other = await peers.add_server()
    await peers.link(other).join(scene.room.id, other.user("carol"))
    other.refused = {"get_missing_events", "backfill", "event"}
    parent, child = scene.say("parent"), scene.say("child")
    peers.kill(scene.peer)
    assert await scene.link.send([child]) == {}
    await eventually(lambda: peers.commons.requests["get_missing_events"] >= 2)
    await peers.revive(scene.peer)
    await scene.alice.wait_for_event(scene.room.id, parent.id)
    assert not peers.commons.requests["state_ids"]


async def test_a_slow_server_that_has_the_parent_is_not_asked_for_the_state(scene, peers):
    slow = await peers.add_server()
    await peers.link(slow).join(scene.room.id, slow.user("carol"))
    scene.peer.refused, slow.delay_seconds = set(HISTORY_ENDPOINTS), HEAD_START_S + 0.2
    parent, child = scene.say("parent"), scene.say("child")
    assert await scene.link.send([child]) == {}
    await scene.alice.wait_for_event(scene.room.id, child.id, 60)
    assert (await scene.alice.call("GET", "rooms", scene.room.id, "event", parent.id))["content"]


async def test_a_forgotten_parent_leaves_a_marked_gap(scene):
    await scene.alice.sync(0)
    forgotten, child = scene.say("forgotten"), scene.say("child")
    forget(scene, forgotten, child, knows_state=True)
    assert await scene.link.send([child]) == {}
    timeline = await next_timeline(scene, child.id)
    assert timeline["limited"] and timeline["events"][0]["event_id"] == child.id
    pages = [page async for page in scene.alice.pages(scene.room.id, timeline["prev_batch"])]
    assert [gap["reason"] for gap in pages[0]["coop.kettleworth.gaps"]] == ["missing"]


async def test_a_reader_who_has_passed_a_gap_is_told_when_its_event_comes(cairn, scene):
    await scene.alice.sync(0)
    late, child = scene.say("late"), scene.say("child")
    forget(scene, late, child, knows_state=True)
    await scene.link.send([child])
    assert "late" not in await said_before(
        scene, (await next_timeline(scene, child.id))["prev_batch"]
    )

    async def news():
        return (await scene.alice.sync(5000)).get("rooms", {}).get("join", {}).get(scene.room.id)

    waiting = asyncio.create_task(eventually(news))
    await scene.link.send([late])
    timeline = (await waiting)["timeline"]
    assert (timeline["events"], timeline["limited"]) == ([], True)
    assert await said_before(scene, timeline["prev_batch"]) == ["child", "late"]
    await scene.link.send([last := scene.say("last")])
    assert not (await next_timeline(scene, last.id)).get("limited")
    await compact(cairn, scene.room.id, 1)
    await asyncio.to_thread(cairn.run, "verify", "--room", scene.room.id)


@pytest.mark.parametrize("lies", [False, True])
async def test_paging_on_from_a_sync_repeats_nothing_that_it_showed(scene, lies):
    """`first` looks unrelated to `last`, and moves ahead of it when `withheld` comes.

    It is not pushed to the fronts, even if both the depths and its date deny that it could move.
    """
    postdated = time.time_ns() // 1_000_000 + 3_600_000 if lies else None
    first, withheld = scene.say("first", timestamp_ms=postdated), scene.say("withheld")
    understated = SimpleNamespace(id=withheld.id, depth=first.depth - 1)
    last = scene.say("last", [understated if lies else withheld])
    forget(scene, withheld, last, knows_state=True)
    await scene.link.send([last])
    await scene.alice.wait_for_event(scene.room.id, last.id)
    if lies:
        await next_timeline(scene, last.id)
    waiting = asyncio.create_task(next_timeline(scene, first.id)) if lies else None
    await asyncio.sleep(0.2)
    await scene.link.send([first])
    timeline = await (waiting or next_timeline(scene, first.id))
    assert timeline["prev_batch"][0] == "c"
    await scene.link.send([withheld])
    seen = [event["event_id"] for event in timeline["events"]]
    async for page in scene.alice.pages(scene.room.id, timeline["prev_batch"]):
        seen += [event["event_id"] for event in page["chunk"]]
    assert sorted(seen) == sorted(e["event_id"] for e in await scene.alice.history(scene.room.id))


async def said_before(scene, token):
    pages = [page async for page in scene.alice.pages(scene.room.id, token, limit=1)]
    events = [event for page in pages for event in page["chunk"]]
    return [e["content"]["body"] for e in events if e["content"].get("msgtype") == "m.text"]


@pytest.mark.parametrize("sync_between", ["received", "lost", "none"])
async def test_an_event_that_moves_behind_an_older_token_is_given_just_once(scene, sync_between):
    """The token is the same whether or not a later sync showed `first`."""
    first, withheld, last = (scene.say(body) for body in ("first", "withheld", "last"))
    forget(scene, withheld, last, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([last])
    token, since = (await next_timeline(scene, last.id))["prev_batch"], scene.alice.since
    await scene.link.send([first])
    if sync_between != "none":
        await next_timeline(scene, first.id)
    await scene.link.send([withheld])
    if sync_between == "received":
        assert await said_before(scene, token) == ["withheld"]
    else:
        scene.alice.since = since
        timeline = (await scene.alice.sync(0))["rooms"]["join"][scene.room.id]["timeline"]
        assert (timeline["events"], timeline["limited"]) == ([], True)
        assert await said_before(scene, token) == ["withheld", "first"]
    assert await bodies(scene.alice, scene.room.id) == ["first", "withheld", "last"]


async def test_an_event_that_a_filter_left_out_is_still_paged_after_it_moves(scene):
    other = scene.room.add(scene.peer.signer, scene.bob, "org.example.other", {})
    first, withheld, last = (scene.say(body) for body in ("first", "withheld", "last"))
    forget(scene, withheld, last, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([last])
    token = (await next_timeline(scene, last.id))["prev_batch"]
    await scene.link.send([other, first])
    reply = await scene.alice.sync(0, '{"room":{"timeline":{"types":["org.example.other"]}}}')
    assert len(reply["rooms"]["join"][scene.room.id]["timeline"]["events"]) == 1
    await scene.link.send([withheld])
    assert await said_before(scene, token) == ["withheld", "first"]
    pages = [page async for page in scene.alice.pages(scene.room.id, token)]
    assert other.id not in [event["event_id"] for page in pages for event in page["chunk"]]


@pytest.mark.parametrize("depth", ["understated", "far ahead, before a rejected event"])
async def test_nor_does_depth_decide_whether_it_comes_twice(scene, depth):
    def as_if_at(event, depth):
        return [SimpleNamespace(id=event.id, depth=depth)]

    if depth == "understated":
        first, withheld = scene.say("first"), scene.say("withheld")
        child = scene.say("last", as_if_at(withheld, first.depth - 2))
    else:
        (tip,) = scene.room.tips.values()
        first = scene.say("first", as_if_at(tip, 2 * MAX_DEPTH_AHEAD))
        withheld, stranger = scene.say("withheld"), scene.peer.user("stranger")
        child = scene.room.add(scene.peer.signer, stranger, "m.room.message", text("rejected"))
    forget(scene, withheld, child, knows_state=True)
    await scene.alice.sync(0)
    await scene.link.send([child])

    async def limited_timeline():
        joined = (await scene.alice.sync(1000)).get("rooms", {}).get("join", {})
        timeline = joined.get(scene.room.id, {}).get("timeline", {})
        return timeline.get("limited") and timeline

    token = (await eventually(limited_timeline))["prev_batch"]
    await scene.link.send([first])
    await next_timeline(scene, first.id)
    await scene.link.send([withheld])
    assert await said_before(scene, token) == ["withheld"]
    assert (await bodies(scene.alice, scene.room.id))[:2] == ["first", "withheld"]


async def test_ancestors_of_a_compacted_event_go_behind_the_cut(cairn, scene):
    said = [scene.say(body) for body in ("first", "second", "withheld", "compacted", "last")]
    first, second, withheld, compacted, last = said
    forget(scene, withheld, compacted, knows_state=True)
    await scene.link.send([compacted])
    await scene.alice.wait_for_event(scene.room.id, compacted.id)
    await compact(cairn, scene.room.id, 0)
    await scene.link.send([first, last, second, withheld])
    assert await bodies(scene.alice, scene.room.id) == ["last"]
    assert await scene.alice.wait_for_event(scene.room.id, first.id)
    await compact(cairn, scene.room.id, 1)
    await asyncio.to_thread(cairn.run, "verify", "--room", scene.room.id)


def change(scene, user, membership):
    content = {"membership": membership}
    return scene.room.add(scene.peer.signer, user, "m.room.member", content, user)


@pytest.mark.parametrize("depth", ["true", "understated"])
@pytest.mark.parametrize("way", ["backfill", "pushed"])
async def test_a_banned_member_cannot_speak_through_a_gap(scene, way, depth):
    room, troll = scene.room, scene.peer.user("troll")
    await scene.link.send([joined := change(scene, troll, "join")])
    auth = room.auth_events(troll, "m.room.message", {}, None)
    await scene.alice.call("POST", "rooms", room.id, "ban", body={"user_id": troll})
    await eventually(lambda: joined.id not in room.tips)
    parent = joined if depth == "true" else SimpleNamespace(id=joined.id, depth=1)
    spam = room.build(
        scene.peer.signer, troll, "m.room.message", text("spam"), parents=[parent], auth=auth
    )
    honest = scene.say("honest", [*room.tips.values(), spam])
    last = scene.say("last")
    room._state_before[last.id] = room.state_before(last.id)
    del room.events[spam.id], room.events[honest.id]
    await scene.link.send([last])
    await scene.alice.wait_for_event(room.id, last.id)
    room.hold(spam)
    room.hold(honest)
    if way == "pushed":
        await scene.link.send([honest, spam])
    assert await bodies(scene.alice, room.id) == ["honest", "last"]


async def test_what_was_said_in_a_gap_is_shown_though_its_sender_has_left_since(scene):
    room, carol = scene.room, scene.peer.user("carol")
    await scene.link.send([change(scene, carol, "join")])
    said = [room.add(scene.peer.signer, carol, "m.room.message", text(n)) for n in range(2)]
    left = change(scene, carol, "leave")
    room._state_before[left.id] = room.state_before(left.id)
    del room.events[said[0].id], room.events[said[1].id]
    await scene.link.send([left])
    await scene.alice.wait_for_event(room.id, left.id)
    room.hold(said[0])
    room.hold(said[1])
    assert await bodies(scene.alice, room.id) == ["0", "1"]


async def test_history_from_an_earlier_gap_is_not_held_to_what_followed_that_gap(scene):
    """Both gaps lead to Carol's message. She leaves after the first, and the second is read."""
    room, carol = scene.room, scene.peer.user("carol")
    await scene.link.send([change(scene, carol, "join")])
    said = room.add(scene.peer.signer, carol, "m.room.message", text("carol"))
    between, left = scene.say("between"), change(scene, carol, "leave")
    sibling = scene.say("sibling", [said])
    room._state_before |= {event.id: room.state_before(event.id) for event in (left, sibling)}
    del room.events[said.id], room.events[between.id]
    for event in (left, sibling):
        await scene.link.send([event])
        await scene.alice.wait_for_event(room.id, event.id)
    room.hold(said)
    assert "carol" in await bodies(scene.alice, room.id)


async def test_a_gap_before_a_rejected_event_makes_the_sync_limited(scene):
    forgotten = scene.say("forgotten")
    stranger = scene.peer.user("stranger")
    rejected = scene.room.add(scene.peer.signer, stranger, "m.room.message", text("rejected"))
    last = scene.say("last")
    scene.room._state_before[rejected.id] = scene.room.state_before(rejected.id)
    del scene.room.events[forgotten.id]
    await scene.alice.sync(0)
    await scene.link.send([rejected, last])
    await scene.alice.wait_for_event(scene.room.id, last.id)
    assert (await next_timeline(scene, last.id))["limited"]


def break_endpoints(monkeypatch, peer, endpoints, failure):
    read = peer._read
    monkeypatch.setattr(
        peer, "_read", lambda name, *rest: failure if name in endpoints else read(name, *rest)
    )


FAILURES = [Response(500, b"{}"), Response(200, b"<html>")]


@pytest.mark.parametrize("failure", FAILURES)
async def test_a_gap_is_walked_though_its_peer_fails_to_list_events(
    scene, peers, monkeypatch, failure
):
    break_endpoints(monkeypatch, scene.peer, {"get_missing_events", "backfill"}, failure)
    said = [scene.say(number) for number in range(5)]
    assert await scene.link.send(said[-1:]) == {}
    await scene.alice.wait_for_event(scene.room.id, said[-1].id)
    assert await bodies(scene.alice, scene.room.id) == list("01234")
    assert not peers.commons.requests["state_ids"]


@pytest.mark.parametrize("failure", FAILURES)
async def test_a_gap_is_crossed_only_once_its_peer_denies_having_the_parent(
    scene, peers, monkeypatch, failure
):
    broken = {"get_missing_events", "event"}
    break_endpoints(monkeypatch, scene.peer, broken, failure)
    forgotten, child = scene.say("forgotten"), scene.say("child")
    forget(scene, forgotten, child, knows_state=True)
    assert await scene.link.send([child]) == {}
    await asyncio.sleep(1.5)
    assert not peers.commons.requests["state_ids"]
    broken.remove("event")
    await scene.alice.wait_for_event(scene.room.id, child.id)


async def test_a_slow_peer_can_fetch_the_parents_of_its_queue_after_a_cut(cairn, scene, peers):
    slow = await peers.add_server()
    link = peers.link(slow)
    await link.join(scene.room.id, slow.user("carol"))
    await scene.alice_says("hello")
    slow.refused = {"send"}
    theirs = [scene.say(number) for number in range(5)]
    assert await scene.link.send(theirs) == {}
    ours = [await scene.alice_says(f"ours {number}") for number in range(6)]
    await asyncio.sleep(3 * ACKNOWLEDGE_INTERVAL_S)
    await compact(cairn, scene.room.id, 0)
    slow.refused = set()
    await slow.wait_for_pdu(lambda pdu: pdu["content"].get("body") == "ours 5")
    assert ids(scene, list(slow.pdus))[-6:] == [event.id for event in ours]
    missing = (await link.get_missing_events(scene.room.id, [], [ours[0].id])).ok()
    assert ids(scene, missing["events"]) == [theirs[-1].id]
    assert (await link.read("event", theirs[-2].id)).ok()
    assert (await link.read("state_ids", scene.room.id, event_id=theirs[-2].id)).ok()
    assert COMPACTED in (await link.read("event", theirs[0].id)).json()
