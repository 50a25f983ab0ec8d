"""matrix-js-sdk does not believe a `limited` timeline that has its own message."""

import asyncio

import pytest

from tests.client.readers import bodies, room_filter, section

BEFORE = list("abcdefghijkl")
TEN = room_filter(timeline={"limit": 10})


async def fall_behind(ada, bob, is_from_shard, later=1):
    await bob.join(room := await ada.create_room())
    await bob.now()
    if is_from_shard:
        renamed = {"membership": "join", "displayname": "Robert"}
        await bob.call("PUT", "rooms", room, "state", "m.room.member", bob.user_id, body=renamed)
    await ada.say(room, *BEFORE)
    await bob.say(room, "own")
    await ada.say(room, *["last"] * later)
    since = bob.since
    await bob.now()  # So that the front has heard of everything.
    bob.since = since
    return room


async def next_timeline(member, room):
    return section(await member.until(lambda reply: section(reply, room), TEN), room)["timeline"]


@pytest.mark.parametrize("is_from_shard", [False, True])
async def test_a_long_poll_stops_before_it_and_the_next_goes_on(ada, bob, is_from_shard):
    room = await fall_behind(ada, bob, is_from_shard)
    first = await next_timeline(bob, room)
    assert (first["limited"], bodies(first["events"])) == (True, BEFORE[-8:])
    page = (await bob.read(room, "messages", dir="b", limit=1, from_=(since := bob.since))).ok()
    assert bodies(page["chunk"]) == BEFORE[-1:]
    for _ in range(2):
        bob.since = since
        second = await next_timeline(bob, room)
        assert (second["limited"], bodies(second["events"])) == (False, ["own", "last"])
        assert "transaction_id" in second["events"][0]["unsigned"]
    assert not section(await bob.now(TEN), room)


async def test_after_a_sync_with_no_timeout_the_gap_is_marked_again(ada, bob):
    room = await fall_behind(ada, bob, False)
    assert bodies(section(await bob.now(TEN), room)["timeline"]["events"])[-2:] == ["own", "last"]
    again = await next_timeline(bob, room)
    assert (again["limited"], again["events"]) == (True, [])
    page = (await bob.read(room, "messages", dir="b", limit=14, from_=again["prev_batch"])).ok()
    assert bodies(page["chunk"])[::-1] == [*BEFORE, "own", "last"]


async def test_a_device_that_has_missed_only_its_own_messages_gets_the_newest(ada):
    room = await ada.create_room()
    since = (await ada.now())["next_batch"]
    await ada.say(room, *BEFORE)
    await ada.now()
    ada.since = since
    assert bodies((await next_timeline(ada, room))["events"]) == BEFORE[-10:]


@pytest.mark.parametrize("is_from_shard", [False, True])
@pytest.mark.parametrize("later", [1, 11])
async def test_with_no_limit_named_the_timeline_closes_the_gap(ada, bob, is_from_shard, later):
    room = await fall_behind(ada, bob, is_from_shard, later)
    whole = section(await bob.now(), room)["timeline"]
    assert not whole["limited"]
    assert bodies(whole["events"]) == [*BEFORE, "own", *["last"] * later]


@pytest.mark.parametrize("is_from_shard", [False, True])
async def test_a_token_is_never_behind_the_state_that_came_with_it(ada, bob, is_from_shard):
    """If a resolution then undid the change, the next reply would have no difference to send."""
    room = await fall_behind(ada, bob, is_from_shard)
    await ada.call("PUT", "rooms", room, "state", "m.room.topic", body={"topic": "new"})
    since = bob.since
    await bob.now()
    bob.since, wanted = since, room_filter(timeline={"limit": 10, "types": ["m.room.message"]})
    told = section(await bob.until(lambda reply: section(reply, room), wanted), room)
    assert "m.room.topic" in [event["type"] for event in told["state"]["events"]]
    page = (await bob.read(room, "messages", dir="b", limit=1, from_=bob.since)).ok()
    assert page["chunk"][0]["type"] == "m.room.topic"


async def test_long_polls_bring_a_large_gap_in_order(ada, bob):
    await bob.join(room := await ada.create_room())
    since = (await bob.now())["next_batch"]
    for topic in "first", "second":
        await asyncio.gather(*[ada.say(room, *["x"] * 55) for _ in range(20)])
        await ada.call("PUT", "rooms", room, "state", "m.room.topic", body={"topic": topic})
    await bob.say(room, "own")
    await ada.say(room, "last")
    assert bodies(section(await bob.now(), room)["timeline"]["events"])[-1] == "last"
    bob.since, events = since, []
    while not events or events[-1]["content"].get("body") != "last":
        told = section(await bob.until(lambda reply: section(reply, room)), room)
        assert not told["timeline"]["limited"]
        assert not told.get("state", {}).get("events")
        assert len(told["timeline"]["events"]) <= 1000
        events += told["timeline"]["events"]
    assert len(events) == len({event["event_id"] for event in events}) == 2204
    assert [events[at]["content"]["topic"] for at in (1100, 2201)] == ["first", "second"]


async def test_a_redaction_in_a_later_part_comes_once(ada, bob):
    await bob.join(room := await ada.create_room())
    target = await ada.send(room, {"msgtype": "m.text", "body": "regretted"})
    since = (await bob.now())["next_batch"]
    await asyncio.gather(*[ada.say(room, *["x"] * 55) for _ in range(20)])
    redaction = await ada.call("PUT", "rooms", room, "redact", target, "1", body={})
    await bob.say(room, "own")
    await bob.now()  # So that the front has heard of everything.
    bob.since, events = since, []
    while not events or events[-1]["content"].get("body") != "own":
        told = section(await bob.until(lambda reply: section(reply, room)), room)
        events += told["timeline"]["events"]
    told = [event["event_id"] for event in events if event["type"] == "m.room.redaction"]
    assert told == [redaction["event_id"]]
