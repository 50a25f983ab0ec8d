"""Forks, gaps and EDUs, made by scripted servers."""

import random

import pytest

from tests.client.readers import Mirror, bodies, ephemeral, section, timeline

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
    events, began = list(room.tips.values()), room.tips and next(iter(room.tips.values()))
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
                timestamp_ms=began.pdu["origin_server_ts"] + rng.randrange(1000),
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


async def test_a_gap_is_marked_and_then_filled_in_place(ada, peers):
    server, user, room = await joined_peer(peers, ada)
    await ada.say(room.id, "early")
    await ada.now()
    texts = [str(number) for number in range(1500)]
    events = [
        room.add(server.signer, user, "m.room.message", {"msgtype": "m.text", "body": text})
        for text in texts
    ]
    await peers.link(server).send(events[-1:])
    await ada.wait_for_event(room.id, events[-1].id)
    found = section(await ada.now(), room.id)["timeline"]
    assert found["limited"]
    assert bodies(found["events"])[-1] == texts[-1]
    assert [text for text in bodies(await ada.history(room.id)) if text != "early"] == texts
    assert timeline(await ada.now(), room.id) == []


async def test_a_gap_that_nobody_fills_is_shown_to_people(ada, peers):
    server, user, room = await joined_peer(peers, ada)
    await ada.say(room.id, "early")
    events = [
        room.add(server.signer, user, "m.room.message", {"msgtype": "m.text", "body": str(number)})
        for number in range(1500)
    ]
    await peers.link(server).send(events[-1:])
    await ada.wait_for_event(room.id, events[-1].id)
    peers.kill(server)
    pages = [page async for page in ada.pages(room.id, limit=1000)]
    assert any(gap["reason"] == "missing" for page in pages for gap in page.get(GAPS, ()))
    texts = [text for page in pages for text in bodies(page["chunk"])]
    assert texts[0] == "1499"
    assert texts[-3].isdigit()
    assert texts[-2].startswith("Some messages are missing")
    assert texts[-1] == "early"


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
        present.extend(event["sender"] for event in reply.get("presence", {}).get("events", ()))
        return typing and receipts and present

    await ada.until(has_all)
    assert typing == [{"user_ids": [user]}]
    assert receipts == [{event_id: {"m.read": {user: {"ts": 5}}}}]
    assert present == [user]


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
