"""What other servers can read, before and after a cut."""

import asyncio

import pytest

from cairn.protocol.signing import decode_base64, verify_json
from cairn.rooms.serving.viewer import MAX_MEMBERS_SEARCHED
from sim.matrix.events import Event
from sim.remote.federation import Federation
from sim.remote.history import HISTORY_ENDPOINTS
from sim.target import Target
from tests.federation.scenes import COMPACTED, Scene, text


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


def ids(scene, pdus):
    return [Event.parse(pdu, scene.room.version).id for pdu in pdus]


async def compact(cairn, room_id, keep):
    await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", str(keep))


async def verified_notice(scene, reply):
    """The compacted answer, once it and its checkpoint verify with the published key."""
    http = scene.link.target.connect()
    keys = (await http.request("GET", "/_matrix/key/v2/server")).ok()
    http.close()
    ((key_id, entry),) = keys["verify_keys"].items()
    notice = reply.json()[COMPACTED]
    for signed in (notice, notice["checkpoint"]):
        assert verify_json(signed, keys["server_name"], key_id, decode_base64(entry["key"]))
    return notice


def all_reads(link, room_id, event_id):
    return [
        link.read("event", event_id),
        link.read("backfill", room_id, v=event_id, limit=10),
        link.read("state", room_id, event_id=event_id),
        link.read("state_ids", room_id, event_id=event_id),
        link.read("event_auth", room_id, event_id),
        link.get_missing_events(room_id, [], [event_id]),
    ]


async def test_a_parent_is_given_though_it_is_below_the_least_depth(scene):
    """A Synapse that has purged its history would otherwise refuse all that follows it."""
    *_, parent, last = [await scene.alice_says(str(number)) for number in range(3)]
    body = {"earliest_events": [], "latest_events": [last.id], "min_depth": last.depth}
    reply = await scene.link.request("POST", f"/v1/get_missing_events/{scene.room.id}", body)
    assert ids(scene, reply.ok()["events"]) == [parent.id]


async def test_lists_and_state_are_exact(scene):
    events = [scene.join(f"m{n}") if n % 2 else scene.say(n) for n in range(2500)]
    await scene.link.send_all(events)
    last, room_id, link = await scene.alice_says("last"), scene.room.id, scene.link
    newest = [event.id for event in events[-5:]]
    missing = (await link.get_missing_events(room_id, [events[-6].id], [last.id], 50)).ok()
    assert ids(scene, missing["events"]) == newest
    history = (await link.read("backfill", room_id, v=last.id, limit=6)).ok()
    assert ids(scene, history["pdus"]) == [last.id, *newest[::-1]]
    assert ids(scene, (await link.read("event", last.id)).ok()["pdus"]) == [last.id]
    state = list(scene.room.state_before(events[2201].id).values())
    expected = [sorted(e.id for e in part) for part in (state, scene.room.auth_chain(state))]
    by_id = (await link.read("state_ids", room_id, event_id=events[2201].id)).ok()
    assert [sorted(by_id["pdu_ids"]), sorted(by_id["auth_chain_ids"])] == expected
    whole = (await link.read("state", room_id, event_id=events[2201].id)).ok()
    assert [sorted(ids(scene, whole[name])) for name in ("pdus", "auth_chain")] == expected
    chain = (await link.read("event_auth", room_id, events[1].id)).ok()["auth_chain"]
    assert set(ids(scene, chain)) == {event.id for event in scene.room.auth_chain([events[1]])}


async def test_our_own_state_is_served_signed_and_then_redacted(scene):
    alice, room_id = scene.alice, scene.room.id
    topic = await alice.set_state(room_id, "m.room.topic", {"topic": "Rude"})
    last = await scene.alice_says("last")

    async def served():
        pdus = (await scene.link.read("state", room_id, event_id=last.id)).ok()["pdus"]
        return next(pdu for pdu in pdus if pdu["type"] == "m.room.topic")

    first = await served()
    assert first["content"] == {"topic": "Rude"}
    assert first["signatures"][alice.user_id.partition(":")[2]]
    assert await served() == first
    await alice.call("PUT", "rooms", room_id, "redact", topic, "1", body={})
    assert await served() == first | {"content": {}}


async def test_what_a_server_could_not_see_is_served_redacted(cairn, peers, new_user):
    alice, content = await new_user(cairn), {"history_visibility": "joined"}
    private = [{"type": "m.room.history_visibility", "state_key": "", "content": content}]
    room_id = await alice.create_room(initial_state=private)
    secret = await alice.send(room_id, text("secret"))
    peer = await peers.add_server()
    link = peers.link(peer)
    await link.join(room_id, peer.user("bob"), omit_members=True)
    shared = await alice.send(room_id, text("shared"))
    pdus = (await link.read("backfill", room_id, v=shared, limit=3)).ok()["pdus"]
    assert [pdu["content"] for pdu in pdus[::2]] == [text("shared"), {}]
    assert (await link.read("event", secret)).ok()["pdus"][0]["content"] == {}


async def test_a_large_room_knows_what_a_departed_user_saw(cairn, peers, new_user):
    joined = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
    scene = await Scene.set(await new_user(cairn), peers, initial_state=[joined])
    await scene.link.send_all([scene.join(f"a{n}") for n in range(MAX_MEMBERS_SEARCHED)])
    other = await peers.add_server()
    link, zoe = peers.link(other), other.user("zoe")
    unseen = await scene.alice_says("unseen")
    await link.join(scene.room.id, zoe, omit_members=True)
    seen = await scene.alice_says("seen")
    leave = scene.room.add(other.signer, zoe, "m.room.member", {"membership": "leave"}, zoe)
    await link.send([leave])
    await link.join(scene.room.id, other.user("zack"), omit_members=True)
    served = [(await link.read("event", event.id)).ok()["pdus"][0] for event in (unseen, seen)]
    assert [pdu["content"] for pdu in served] == [{}, text("seen")]


async def test_compacted_history_gets_a_signed_answer(cairn, scene):
    events = [scene.say(n) for n in range(100)]
    await scene.link.send_all(events)
    room_id, link, gone = scene.room.id, scene.link, events[20]
    state = (await link.read("state_ids", room_id, event_id=gone.id)).ok()
    await compact(cairn, room_id, keep=10)
    replies = await asyncio.gather(*all_reads(link, room_id, gone.id))
    assert [reply.status for reply in replies] == [404, 404, 200, 200, 404, 200]
    for reply in replies:
        assert (await verified_notice(scene, reply))["event_id"] == gone.id
    assert replies[3].json()["pdu_ids"] == state["pdu_ids"]
    by_date = await link.read("timestamp_to_event", room_id, ts=1, dir="f")
    assert by_date.status == 404 and await verified_notice(scene, by_date)
    for reply in await asyncio.gather(*all_reads(link, room_id, "$" + "x" * 43)):
        assert COMPACTED not in reply.json()


async def test_a_short_list_says_so_and_can_be_accepted(cairn, scene):
    events = [scene.say(n) for n in range(100)]
    await scene.link.send_all(events)
    await compact(cairn, scene.room.id, keep=10)
    reply = await scene.link.read("backfill", scene.room.id, v=events[-1].id, limit=100)
    await verified_notice(scene, reply)
    listed = ids(scene, reply.ok()["pdus"])
    assert listed == [event.id for event in events[::-1][: len(listed)]]
    assert len(listed) == 12  # A cut keeps its extremity and that event's parent listable.
    (boundary,) = events[-len(listed)].parents
    assert (await scene.link.read("event", scene.room.get(boundary).parents[0])).status == 404
    assert ids(scene, (await scene.link.read("event", boundary)).ok()["pdus"]) == [boundary]
    assert (await scene.link.read("state_ids", scene.room.id, event_id=boundary)).ok()


async def test_a_crowd_of_readers_is_served_in_full_during_a_cut(cairn, scene, peers):
    events = [scene.say(n) for n in range(600)]
    await scene.link.send_all(events)
    servers = [await peers.add_server() for _ in range(40)]
    for server in servers:
        await peers.link(server).join(scene.room.id, server.user("reader"), omit_members=True)

    async def read(link, newest):
        link.on_retry = pytest.fail
        reply = await link.read("backfill", scene.room.id, v=events[newest].id, limit=50)
        listed = ids(scene, reply.json().get("pdus", []))
        assert listed == [event.id for event in events[newest : newest - len(listed) : -1]]
        assert len(listed) == 50 or await verified_notice(scene, reply)
        return len(listed)

    async def crowd():
        starts = range(60, 600, 60)
        return await asyncio.gather(*[read(peers.link(s), n) for s in servers for n in starts])

    cutting = asyncio.create_task(compact(cairn, scene.room.id, keep=300))
    while not cutting.done():
        await crowd()
    await cutting
    assert {0, 50} < set(await crowd())


async def test_an_outsider_cannot_tell_what_exists(cairn, scene, peers):
    events = [scene.say(n) for n in range(30)]
    await scene.link.send_all(events)
    await compact(cairn, scene.room.id, keep=5)
    link = peers.link(await peers.add_server())

    async def answers(room_id, event_id):
        return [
            (r.status, r.body) for r in await asyncio.gather(*all_reads(link, room_id, event_id))
        ]

    nothing = await answers("!" + "x" * 43, "$" + "x" * 43)
    assert all(status in (403, 404) for status, _ in nothing)
    for event in (events[3], events[-1]):
        assert await answers(scene.room.id, event.id) == nothing


async def test_a_late_event_on_a_compacted_parent_matches_a_twin(
    cairn, start_cairn, authority, new_user
):
    twin = start_cairn()
    with Federation(authority.issue(), Target.of(cairn), Target.of(twin)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        alice, room_id, witness = scene.alice, scene.room.id, await new_user(twin)
        (await witness.request("POST", f"/join/{room_id}?via={cairn.server_name}", {})).ok()
        await scene.peer.wait_for_pdu(lambda pdu: pdu["sender"] == witness.user_id)
        parent = await scene.alice_says("parent")
        late = [scene.join("carol", parents=[parent])]
        late.append(scene.say("late", parents=late))
        await alice.set_state(room_id, "m.room.topic", {"topic": "Since the fork"})
        for number in range(20):
            last = await alice.send(room_id, text(number))
        await witness.wait_for_event(room_id, last)
        await compact(cairn, room_id, keep=2)
        scene.peer.refused = set(HISTORY_ENDPOINTS)
        links = [scene.link, peers.link(scene.peer, Target.of(twin))]
        assert [await link.send(late) for link in links] == [{}, {}]
        for client in (alice, witness):
            await client.call("GET", "rooms", room_id, "event", late[1].id)
        assert await alice.state(room_id) == await witness.state(room_id)
        there = [await link.read("state_ids", room_id, event_id=late[1].id) for link in links]
        assert set(there[0].ok()["pdu_ids"]) == set(there[1].ok()["pdu_ids"])
        reply = await scene.link.read("event", parent.id)
        assert (
            reply.status == 404 and (await verified_notice(scene, reply))["event_id"] == parent.id
        )
