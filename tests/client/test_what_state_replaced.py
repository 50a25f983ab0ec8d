"""State comes with what it replaced wherever a client gets it, and never with what was redacted."""

import json

import pytest

from tests.client.readers import LAZY, SLIDING, room_filter, section

MEMBER, TOPIC = "m.room.member", "m.room.topic"


async def readings(member, room):
    """The room's state from each endpoint that gives it."""
    found = {}
    for name, state in (("whole", {}), ("lazy", LAZY)):
        wanted = room_filter(timeline={"limit": 1}, state=state)
        for field in ("state", "state_after"):
            query = {"filter": wanted, "use_state_after": json.dumps(field != "state")}
            reply = (await member.ask("GET", "/_matrix/client/v3/sync", **query)).ok()
            found[name, field] = section(reply, room)[field]["events"]
    body = {"room_subscriptions": {room: {"required_state": [["*", "*"]]}}}
    found["sliding"] = (await member.ask("POST", SLIDING, body)).ok()["rooms"][room][
        "required_state"
    ]
    found["/state"] = (await member.read(room, "state")).ok()
    last = (await member.read(room, "messages", dir="b", limit=1)).ok()["chunk"][0]["event_id"]
    found["/context"] = (await member.read(room, "context", last)).ok()["state"]
    found["one by one"] = [
        (await member.read(room, "state", *key, format="event")).ok()
        for key in ((MEMBER, member.user_id), (TOPIC, ""))
    ]
    return {
        name: {(event["type"], event["state_key"]): event.get("unsigned", {}) for event in events}
        for name, events in found.items()
    }


@pytest.mark.parametrize("visibility", ["shared", "joined"])
async def test_an_accepted_direct_chat_says_that_it_was_one(ada, bob, visibility):
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": visibility}}
    room = await ada.create_room(invite=[bob.user_id], is_direct=True, initial_state=[setting])
    first = await ada.set_state(room, TOPIC, {"topic": "first"})
    await ada.set_state(room, TOPIC, {"topic": "second"})
    await bob.join(room)
    await bob.say(room, "hello")
    for name, state in (await readings(bob, room)).items():
        own, topic = state[MEMBER, bob.user_id], state[TOPIC, ""]
        assert (own["prev_content"]["is_direct"], own["prev_sender"]) == (True, ada.user_id), name
        replaced = {"prev_content": {"topic": "first"}, "prev_sender": ada.user_id}
        expected = replaced | {"replaces_state": first} if visibility == "shared" else {}
        assert topic == expected, name

    await ada.call("PUT", "rooms", room, "redact", first, "1", body={})
    await ada.call("PUT", "rooms", room, "redact", own["replaces_state"], "2", body={})
    await bob.say(room, "again")
    for name, state in (await readings(bob, room)).items():
        assert state[MEMBER, bob.user_id]["prev_content"] == {"membership": "invite"}, name
        assert state[TOPIC, ""].get("prev_content", {}) == {}, name
