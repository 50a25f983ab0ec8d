"""Events that were stored while a key was missing show the true state around them once it comes."""

import asyncio
import json
from urllib.parse import quote

import pytest

from tests.federation.dead_servers import MEMBER, OldRoom, verify
from tests.federation.scenes import bodies, text
from tests.federation.test_gaps_and_cuts import forget
from tests.rigs.waiting import eventually

TOPIC, VISIBILITY = "m.room.topic", "m.room.history_visibility"


@pytest.fixture
async def alice(cairn, new_user):
    return await new_user(cairn)


def ids(events):
    return sorted(event["event_id"] for event in events)


async def read(client, old, path):
    return (await client.request("GET", f"/rooms/{quote(old.room.id)}/{path}")).ok()


async def assert_every_reader_has_the_state_at(old, client, message):
    state = old.room.state_before(message.id)
    everything = sorted(event.id for event in state.values())
    members = sorted(event.id for (kind, _), event in state.items() if kind == MEMBER)
    context = await read(client, old, f"context/{quote(message.id)}?limit=0")
    assert ids(context["state"]) == everything
    assert ids((await read(client, old, f"members?at={context['end']}"))["chunk"]) == members
    lazy = quote('{"lazy_load_members":true}')
    page = await read(client, old, f"messages?dir=f&limit=1&from={context['start']}&filter={lazy}")
    assert ids(page["state"]) == [state[MEMBER, message.pdu["sender"]].id]
    reply = await old.peers.link(old.host).read("state_ids", old.room.id, event_id=message.id)
    assert sorted(reply.ok()["pdu_ids"]) == everything


@pytest.mark.parametrize("left_out_of", ["a join", "a gap"])
async def test_between_an_events_arrival_and_its_key(cairn, peers, alice, new_user, left_out_of):
    is_join, carol = left_out_of == "a join", await new_user(cairn)
    old = await (OldRoom.hosted(peers) if is_join else OldRoom.of_ours(peers, alice))
    earlier = old.say(old.bob, "earlier") if is_join else await old.bob_is_heard(alice, "earlier")
    topic = old.add(old.mod, TOPIC, {"topic": "late"}, "")
    ban = old.ban(old.host.user("troll"))
    if is_join:
        (await old.join(alice)).ok()
    between = await old.bob_is_heard(alice)
    token = (await alice.sync(0))["next_batch"]
    (await old.join(carol)).ok()
    await carol.call("POST", "rooms", old.room.id, "leave", body={})
    await alice.history(old.room.id)
    left = (await alice.state(old.room.id))[MEMBER, carol.user_id]
    await eventually(lambda: left in old.room.events)
    await peers.revive(old.gone)
    await old.has_the_state(alice)

    for message in (earlier, between):
        await assert_every_reader_has_the_state_at(old, alice, message)
    for membership, expected in (("ban", [ban.id]), ("join", [])):
        members = (await read(alice, old, f"members?at={token}&membership={membership}"))["chunk"]
        assert ids(e for e in members if e["state_key"] == ban.state_key[1]) == expected
    assert await carol.state(old.room.id) == await alice.state(old.room.id)
    assert await read(carol, old, f"state/{TOPIC}/") == {"topic": "late"}
    wanted = json.dumps({"room": {"include_leave": True, "timeline": {"limit": 1}}})
    archived = (await carol.sync(0, wanted))["rooms"]["leave"][old.room.id]
    shown = {(e["type"], e["state_key"]): e["event_id"] for e in archived["state"]["events"]}
    assert len(shown) == len(archived["state"]["events"])
    assert (shown[TOPIC, ""], shown[ban.state_key]) == (topic.id, ban.id)
    await verify(cairn, old.room.id)


async def test_an_event_that_replaced_it_meanwhile_says_so(peers, alice):
    old = await OldRoom.of_ours(peers, alice)
    late = old.add(old.mod, TOPIC, {"topic": "late"}, "")
    ban = old.ban(old.host.user("troll"))
    await old.bob_is_heard(alice)
    newer = await alice.set_state(old.room.id, TOPIC, {"topic": "newer"})
    await alice.state(old.room.id)
    await peers.revive(old.gone)

    async def has_the_ban():
        return ban.id in (await alice.state(old.room.id)).values()

    await eventually(has_the_ban)
    for path in (f"event/{quote(newer)}", f"state/{TOPIC}/?format=event"):
        assert (await read(alice, old, path))["unsigned"]["prev_content"] == {"topic": "late"}
    alice.since, wanted = None, json.dumps({"room": {"timeline": {"types": [TOPIC], "limit": 1}}})
    room = (await alice.sync(0, wanted))["rooms"]["join"][old.room.id]
    assert ids(room["timeline"]["events"]) == [newer]
    assert late.id in ids(room["state"]["events"])


async def test_history_that_a_late_event_opened_is_open(cairn, peers, alice, new_user):
    old, outsider = await OldRoom.of_ours(peers, alice), await new_user(cairn)
    closed = await old.bob_is_heard(alice, "closed")
    old.add(old.mod, VISIBILITY, {"history_visibility": "world_readable"}, "")
    opened = await old.bob_is_heard(alice, "open")

    async def statuses():
        paths = (f"/rooms/{quote(old.room.id)}/event/{quote(e.id)}" for e in (closed, opened))
        return [(await outsider.request("GET", path)).status for path in paths]

    assert await statuses() == [404, 404]
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    assert await statuses() == [404, 200]


async def test_verify_compares_the_true_state_with_a_peers(cairn, peers, alice):
    old = await OldRoom.of_ours(peers, alice)
    old.ban(old.host.user("troll"))
    await old.bob_is_heard(alice)
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    command = "verify", "--room", old.room.id, "--against", old.host.name
    await asyncio.to_thread(cairn.run, *command)


@pytest.mark.parametrize("was", ["still current at our join", "replaced before our join"])
async def test_history_that_was_fetched_past_it(peers, alice, was):
    old = await OldRoom.hosted(peers)
    messages = [old.say(old.bob, "before")]
    late = old.add(old.mod, TOPIC, {"topic": "late"}, "")
    messages += [old.say(old.bob, number) for number in range(2)]
    if was == "replaced before our join":
        old.add(old.bob, TOPIC, {"topic": "newer"}, "")
        messages.append(old.say(old.bob, "after"))
    (await old.join(alice)).ok()
    assert len(await bodies(alice, old.room.id)) == len(messages)
    await peers.revive(old.gone)
    await old.has_the_state(alice)

    async def is_filled():
        return late.id in ids(await alice.history(old.room.id))

    await eventually(is_filled)
    for message in messages:
        await assert_every_reader_has_the_state_at(old, alice, message)


async def shows_beside(peers, alice, length, *, has_gap=False, is_descendant=False):
    """Whether a topic that was verified late is in the state at the end of another fork."""
    old = await OldRoom.hosted(peers)
    beside = old.say(old.bob, "start")
    late = old.add(old.mod, TOPIC, {"topic": "late"}, "")
    beside = late if is_descendant else beside
    for body in range(length):
        signer, content, parent = old.host.signer, text(body), beside
        beside = old.room.build(signer, old.bob, "m.room.message", content, parents=[beside])
        old.room.publish(beside)
    merge = old.say(old.bob, "merge")
    if has_gap:
        forget(old, parent, beside, knows_state=True)
    (await old.join(alice)).ok()
    assert ("start" in await bodies(alice, old.room.id)) != is_descendant
    await peers.revive(old.gone)
    await old.has_the_state(alice)

    async def is_in_state_at(event):
        reply = await peers.link(old.host).read("state_ids", old.room.id, event_id=event.id)
        return late.id in reply.ok()["pdu_ids"]

    assert await is_in_state_at(merge)
    return await is_in_state_at(beside)


async def test_but_not_a_fork_beside_it(peers, alice):
    assert not await shows_beside(peers, alice, 3)


async def test_nor_a_long_fork(peers, alice):
    assert not await shows_beside(peers, alice, 140)


async def test_nor_a_fork_that_has_a_gap(peers, alice):
    assert not await shows_beside(peers, alice, 6, has_gap=True)


async def test_but_a_descendant_has_it_though_a_gap_lies_between(peers, alice):
    assert await shows_beside(peers, alice, 6, has_gap=True, is_descendant=True)


async def test_nor_a_fork_through_a_message_whose_key_never_comes(peers, alice):
    old, dead = await OldRoom.hosted(peers), await peers.add_server()
    peers.kill(dead)
    ghost, room = dead.user("ghost"), old.room
    start = room.add(dead.signer, ghost, "m.room.member", {"membership": "join"}, ghost)
    late = old.add(old.mod, TOPIC, {"topic": "late"}, "")
    for signer, sender in [(dead.signer, ghost)] * 3 + [(old.host.signer, old.bob)]:
        room.publish(
            start := room.build(signer, sender, "m.room.message", text(1), parents=[start])
        )
    merge = old.say(old.bob, "merge")
    (await old.join(alice)).ok()
    assert await bodies(alice, room.id) == ["1", "merge"]
    await peers.revive(old.gone)

    async def is_in_state_at(event):
        reply = await peers.link(old.host).read("state_ids", room.id, event_id=event.id)
        return late.id in reply.json().get("pdu_ids", ())

    await eventually(lambda: is_in_state_at(merge))
    assert not await is_in_state_at(start)
