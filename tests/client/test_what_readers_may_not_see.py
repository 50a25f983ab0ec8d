"""What is embedded in an event is judged for each reader, like the event itself."""

import json

from tests.client.readers import SLIDING
from tests.client.test_sync import shared_room
from tests.client.test_what_state_replaced import MEMBER, TOPIC, readings


async def relate(member, room, target, rel_type, body):
    relation = {"rel_type": rel_type, "event_id": target}
    return await member.send(room, {"msgtype": "m.text", "body": body, "m.relates_to": relation})


async def unsigned_of(member, room, event_id):
    return (await member.read(room, "event", event_id)).ok()["unsigned"]


async def everything(member, room):
    body = {"room_subscriptions": {room: {"timeline_limit": 20, "required_state": []}}}
    replies = [
        await member.ask("POST", SLIDING, body),
        await member.ask("GET", "/_matrix/client/v3/sync"),
        await member.read(room, "messages", dir="b"),
        await member.ask("GET", f"/_matrix/client/v1/rooms/{room}/threads"),
    ]
    return json.dumps([reply.ok() for reply in replies])


async def test_a_banned_user_learns_nothing_from_what_later_relates_to_an_event(ada, bob):
    room = await shared_room(ada, bob)
    spam, root = await bob.say(room, "spam", "root")
    await relate(ada, room, root, "m.thread", "early")
    await ada.act(room, "ban", user_id=bob.user_id)
    redaction = await ada.call("PUT", "rooms", room, "redact", spam, "1", body={"reason": "SECRET"})
    reference = await relate(ada, room, root, "m.reference", "SECRET")
    await relate(ada, room, root, "m.thread", "SECRET")

    seen = await everything(bob, room)
    assert not any(each in seen for each in ("SECRET", reference, redaction["event_id"]))
    assert (await unsigned_of(bob, room, spam))["redacted_because"]["sender"] != ada.user_id
    assert (await unsigned_of(bob, room, root))["m.relations"]["m.thread"]["count"] == 1
    assert (await unsigned_of(ada, room, spam))["redacted_because"]["content"]["reason"] == "SECRET"
    assert (await unsigned_of(ada, room, root))["m.relations"]["m.thread"]["count"] == 2


async def test_an_ignored_user_is_left_out_of_summaries(ada, bob, eve):
    room = await shared_room(ada, bob, eve)
    (root,) = await bob.say(room, "root")
    reply = await relate(ada, room, root, "m.thread", "welcome")
    await relate(eve, room, root, "m.thread", "UNWELCOME")
    reference = await relate(eve, room, root, "m.reference", "UNWELCOME")
    ignored = {"ignored_users": {eve.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)

    seen = await everything(bob, room)
    assert "UNWELCOME" not in seen
    assert reference not in seen
    thread = (await unsigned_of(bob, room, root))["m.relations"]["m.thread"]
    assert (thread["count"], thread["latest_event"]["event_id"]) == (1, reply)
    assert (await unsigned_of(ada, room, root))["m.relations"]["m.thread"]["count"] == 2


async def test_a_newcomer_is_not_told_what_a_hidden_member_event_said(ada, bob):
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
    room = await ada.create_room(preset="public_chat", initial_state=[setting])
    await ada.set_state(room, TOPIC, {"topic": "now"})
    await ada.now()
    for name in ("SECRET", "Ada"):
        content = {"membership": "join", "displayname": name}
        await ada.call("PUT", "rooms", room, "state", MEMBER, ada.user_id, body=content)
    await bob.join(room)
    await ada.say(room, "hello")
    for name, state in (await readings(bob, room)).items():
        assert "SECRET" not in json.dumps(list(state.values())), name
    assert "SECRET" not in json.dumps((await bob.read(room, "members")).ok())
