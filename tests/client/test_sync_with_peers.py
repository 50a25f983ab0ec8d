"""Forks, gaps and EDUs, made by scripted servers."""

import random

import pytest

from tests.client.readers import Mirror, bodies, ephemeral, keys, section, timeline
from tests.rigs.waiting import eventually

GAPS = "coop.kettleworth.gaps"


async def joined_peer(peers, member, **options):
    server = await peers.add_server()
    user = server.user("remote")
    levels = {"users": {user: 50}}
    room_id = await member.create_room(power_level_content_override=levels, **options)
    return server, user, await peers.link(server).join(room_id, user)


@pytest.mark.parametrize("seed", range(3))
async def test_clients_end_with_the_resolved_state_whatever_the_forks(ada, peers, seed):
    server, user, room = await joined_peer(peers, ada)
    rng = random.Random(seed)
    mirrors = [
        Mirror(ada, room.id, state_after=after, timeline=wanted)
        for after in (False, True)
        for wanted in ({"limit": 2}, {"limit": 50}, {"not_types": ["k0"]})
    ]
    events = list(room.tips.values())
    live = mirrors[seed * 2]
    for _ in range(25):
        batch = []
        for _ in range(rng.randint(1, 4)):
            parents = rng.sample(events[-4:], min(len(events), rng.choice((1, 1, 2))))
            kind = rng.choice(("k0", "k1", "k2", "message"))
            event = room.build(
                server.signer,
                user,
                kind,
                {"n": len(events)},
                state_key=None if kind == "message" else "",
                parents=parents,
                timestamp_ms=events[0].pdu["origin_server_ts"] + rng.randrange(1000),
            )
            events.append(event)
            batch.append(event)
        assert not await peers.link(server).send(batch)
        state = await ada.state(room.id)
        # Reading with another filter ends the device's session, so most steps use only one.
        for mirror in mirrors if rng.random() < 0.2 else [live]:
            await mirror.pull()
            assert mirror.state == state
    parents = {event.id: event.parents for event in events}
    for order in [m.event_ids for m in mirrors] + [
        [e["event_id"] for e in await ada.history(room.id)]
    ]:
        assert len(order) == len(set(order))
        for index, event_id in enumerate(order):
            assert set(order[index:]).isdisjoint(parents.get(event_id, ()))


async def after_a_gap(peers, ada):
    """A peer sends its last message and its state, but will not give the messages before."""
    server, user, room = await joined_peer(peers, ada)
    await ada.say(room.id, "early")
    await eventually(lambda: any(e.pdu["type"] == "m.room.message" for e in room.tips.values()))
    await ada.now()
    events = [
        room.add(server.signer, user, "m.room.message", {"msgtype": "m.text", "body": body})
        for body in "abcde"
    ]
    server.refused = {"backfill", "get_missing_events", "event"}
    await peers.link(server).send(events[-1:])
    await ada.wait_for_event(room.id, events[-1].id)
    return server, room


async def test_a_gap_is_marked_and_then_filled_in_place(ada, peers):
    server, room = await after_a_gap(peers, ada)
    found = section(await ada.now(), room.id)["timeline"]
    assert (found["limited"], bodies(found["events"])) == (True, ["e"])
    server.refused = set()
    pages = [page async for page in ada.pages(room.id)]
    assert bodies(event for page in pages for event in page["chunk"]) == [*"edcba", "early"]
    assert timeline(await ada.now(), room.id) == []


async def test_paging_goes_past_a_gap_whose_peer_is_too_slow(ada, peers):
    """A client takes a page that ends where it started for the start of the room."""
    server, room = await after_a_gap(peers, ada)
    at_the_gap = section(await ada.now(), room.id)["timeline"]["prev_batch"]
    server.delay_seconds = 25
    pages = [page async for page in ada.pages(room.id, at_the_gap)]
    notice, first = bodies(event for page in pages for event in page["chunk"])
    assert (notice.startswith("Some messages are missing"), first) == (True, "early")


async def test_a_gap_that_nobody_fills_is_shown_to_people(ada, peers):
    _, room = await after_a_gap(peers, ada)
    pages = [page async for page in ada.pages(room.id)]
    assert {gap["reason"] for page in pages for gap in page.get(GAPS, ())} == {"missing"}
    last, notice, first = bodies(event for page in pages for event in page["chunk"])
    assert (last, first) == ("e", "early")
    assert notice.startswith("Some messages are missing")


async def test_history_before_a_remote_join_is_fetched_or_else_marked(ada, start_synapse, enrol):
    synapse = start_synapse()
    sam = await enrol(synapse, "sam")
    fetched, lost = [await sam.create_room(name="Kiln", invite=[ada.user_id]) for _ in range(2)]
    invites = (await ada.now())["rooms"]["invite"]
    assert ("m.room.name", "") in keys(invites[fetched]["invite_state"]["events"])
    for room in (fetched, lost):
        await sam.say(room, *"abc")
        await ada.join(room)
    found = section(await ada.now(), fetched)
    assert [event["state_key"] for event in found["timeline"]["events"]] == [ada.user_id]
    assert found["timeline"]["limited"]
    assert ("m.room.name", "") in keys(found["state"]["events"])

    pages = [page async for page in ada.pages(fetched, found["timeline"]["prev_batch"], limit=2)]
    events = [event for page in pages for event in page["chunk"]]
    assert (bodies(events), events[-1]["type"]) == (["c", "b", "a"], "m.room.create")
    assert timeline(await ada.now(), fetched) == []

    synapse.stop()
    pages = [page async for page in ada.pages(lost)]
    assert [gap["reason"] for gap in pages[0][GAPS]] == ["missing"]
    (notice,) = bodies(event for page in pages for event in page["chunk"])
    assert notice.startswith("Some messages are missing")


async def test_typing_receipts_and_presence_arrive_only_from_their_own_server(ada, peers):
    server, user, room = await joined_peer(peers, ada)
    (event_id,) = await ada.say(room.id, "hello")
    await ada.now()
    read = {"event_ids": [event_id], "data": {"ts": 5}}
    edus = [
        {"edu_type": kind, "content": content}
        for who in (ada.user_id, user)
        for kind, content in (
            ("m.typing", {"room_id": room.id, "user_id": who, "typing": True}),
            ("m.typing", {"room_id": 5}),
            ("m.receipt", {room.id: {"m.read": {who: read, "junk": 1}}}),
            ("m.presence", {"push": [{"user_id": who, "presence": "online"}, None]}),
        )
    ]
    await peers.link(server).send([], edus)
    typing, receipts, present = [], [], []

    def has_all(reply):
        typing.extend(ephemeral(reply, room.id, "m.typing"))
        receipts.extend(ephemeral(reply, room.id, "m.receipt"))
        events = reply.get("presence", {}).get("events", ())
        present.extend(e["sender"] for e in events if e["content"]["presence"] == "online")
        return typing and receipts and present

    await ada.until(has_all)
    assert typing == [{"user_ids": [user]}]
    assert receipts == [{event_id: {"m.read": {user: {"ts": 5}}}}]
    assert present == [user]


def read_by(user, room, event_id):
    content = {room.id: {"m.read": {user: {"event_ids": [event_id], "data": {"ts": 5}}}}}
    return {"edu_type": "m.receipt", "content": content}


@pytest.mark.parametrize("padding", [0, 2 << 20], ids=["whole", "in parts"])
async def test_no_receipt_is_dropped_from_a_crowded_transaction(ada, peers, padding):
    server, user, room = await joined_peer(peers, ada)
    (event_id,) = await ada.say(room.id, "hello")
    read = {"event_ids": [event_id], "data": {"ts": 5}}
    strangers = {server.user(f"stranger{number}"): read for number in range(3000)}
    edus = [{"edu_type": "m.receipt", "content": {room.id: {"m.read": strangers}}}]
    edus += [{"edu_type": "padding", "content": {"text": "x" * (padding // 4)}}] * 4
    await peers.link(server).send([], [*edus, read_by(user, room, event_id)])
    shown = ephemeral(await ada.now(), room.id, "m.receipt")
    assert shown == [{event_id: {"m.read": {user: {"ts": 5}}}}]


@pytest.mark.parametrize("has_key", [False, True])
@pytest.mark.parametrize("is_new", [False, True])
async def test_a_receipt_is_stored_before_its_transaction_is_answered(ada, peers, is_new, has_key):
    server, user, room = await joined_peer(peers, ada)
    if is_new:
        user = server.user("newcomer")
        join = {"membership": "join"}
        event = room.add(server.signer, user, "m.room.member", join, state_key=user)
    else:
        event = room.add(server.signer, user, "m.room.message", {"body": "hello"})
    key = {"sender": user, "type": "t", "message_id": "1", "messages": {ada.user_id: {"*": {}}}}
    edus = [{"edu_type": "m.direct_to_device", "content": key}] * has_key
    assert not await peers.link(server).send([event], [*edus, read_by(user, room, event.id)])
    shown = ephemeral(await ada.now(), room.id, "m.receipt")
    assert shown == [{event.id: {"m.read": {user: {"ts": 5}}}}]


async def test_a_redaction_with_no_right_to_its_target_is_withheld(ada, peers):
    server = await peers.add_server()
    room = await peers.link(server).join(await ada.create_room(), server.user("remote"))
    (event_id,) = await ada.say(room.id, "mine")
    await ada.now()
    forged = room.add(
        server.signer, server.user("remote"), "m.room.redaction", {"redacts": event_id}
    )
    await peers.link(server).send([forged])
    assert timeline(await ada.now(), room.id) == []
    assert "m.room.redaction" not in [event["type"] for event in await ada.history(room.id)]
