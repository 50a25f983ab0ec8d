"""A room that sliding sync sends whole again brings the redactions that the device has missed."""

from itertools import count

import pytest

from tests.client.readers import SLIDING


@pytest.mark.parametrize("limits", [(1, None, 1), (1, 0, 1), (1, 1, 2)])
@pytest.mark.parametrize("is_reply_lost", [False, True])
async def test_a_returning_room_has_a_stand_in(ada, limits, is_reply_lost):
    room = await ada.create_room()
    (secret,) = await ada.say(room, "my address")

    async def sync(limit, pos):
        body = {"room_subscriptions": {} if limit is None else {room: {"timeline_limit": limit}}}
        return (await ada.ask("POST", SLIDING, body, pos=pos)).ok()

    def targets(reply):
        return [e["redacts"] for e in reply["rooms"][room]["timeline"] if "redacts" in e]

    pos = (await sync(limits[1], (await sync(limits[0], None))["pos"]))["pos"]
    await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
    await ada.say(room, *"abc")
    if limits[1] != 1:
        pos = (await sync(limits[1], pos))["pos"]
    for _ in range(1 + is_reply_lost):
        assert targets(reply := await sync(limits[2], pos)) == [secret]
    assert targets(await sync(3, reply["pos"])) == []


async def test_so_has_one_that_returns_to_a_list_after_a_cut(start_cairn, enrol):
    ada = await enrol(cairn := start_cairn(), "ada")
    other, room = await ada.create_room(), await ada.create_room()
    (secret,) = await ada.say(room, "my address")
    body, reply = {"lists": {"all": {"ranges": [[0, 0]], "timeline_limit": 1}}}, {"pos": None}

    async def rooms():
        nonlocal reply
        reply = (await ada.ask("POST", SLIDING, body, pos=reply["pos"])).ok()
        return reply["rooms"]

    assert (await rooms())[room]["timeline"][-1]["event_id"] == secret
    await ada.say(other, "hi")
    assert list(await rooms()) == [other]
    await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
    await ada.say(room, *"abc")
    cairn.run("compact", "--room", room, "--keep-newest", "0")
    assert [e["redacts"] for e in (await rooms())[room]["timeline"] if "redacts" in e] == [secret]


@pytest.mark.parametrize("is_sliding", [False, True])
@pytest.mark.parametrize("steps", ["out sync redact", "out sync redact sync in out", "redact out"])
async def test_so_has_one_that_is_joined_again(start_cairn, enrol, is_sliding, steps):
    ada, ben = await enrol(cairn := start_cairn(shards=1), "ada"), await enrol(cairn, "ben")
    await ben.join(room := await ada.create_room(preset="public_chat"))
    (secret,), other = await ada.say(room, "my address"), await ben.create_room()
    token, told, limits = None, [], count(1)

    async def sync(is_in_view=False):
        nonlocal token
        await ben.say(other, "hi")
        if is_sliding:
            view = {"timeline_limit": next(limits)}  # So that the window changes each time.
            body = {"room_subscriptions": {room if is_in_view else other: view}}
            reply = (await ben.ask("POST", SLIDING, body, pos=token)).ok()
            token, events = reply["pos"], reply["rooms"].get(room, {}).get("timeline", [])
        else:
            reply = (await ben.ask("GET", "/_matrix/client/v3/sync", since=token)).ok()
            parts = [part[room] for part in reply["rooms"].values() if room in part]
            token, events = reply["next_batch"], [e for p in parts for e in p["timeline"]["events"]]
        told.extend(event["redacts"] for event in events if "redacts" in event)

    async def redact():
        await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
        await ada.say(room, *"abcdefghijklmnopqrstuvwxyz")

    actions = {"sync": sync, "redact": redact, "in": lambda: ben.join(room)}
    actions["out"] = lambda: ben.call("POST", "rooms", room, "leave", body={})
    await sync(is_in_view=True)
    await sync()
    for step in steps.split():
        await actions[step]()
    if "in" not in steps:
        await sync()
    await ben.join(room)
    await sync(is_in_view=True)
    assert set(told) == {secret}


@pytest.mark.parametrize("is_reply_lost", [False, True])
async def test_so_has_one_that_was_never_sent_but_only_from_the_connections_start(
    ada, is_reply_lost
):
    room, other = await ada.create_room(), await ada.create_room()

    async def sync(pos, *rooms):
        body = {"room_subscriptions": {each: {"timeline_limit": 1} for each in rooms}}
        return (await ada.ask("POST", SLIDING, body, pos=pos)).ok()

    async def say_and_redact(name):
        (secret,) = await ada.say(room, name)
        await ada.call("PUT", "rooms", room, "redact", secret, name, body={})
        return secret

    await say_and_redact("earlier")
    pos = (await sync(None, other))["pos"]
    secret = await say_and_redact("later")
    await ada.say(room, *"abc")
    pos = (await sync(pos, other))["pos"]
    for _ in range(1 + is_reply_lost):
        timeline = (await sync(pos, other, room))["rooms"][room]["timeline"]
        assert [e["redacts"] for e in timeline if "redacts" in e] == [secret]
