import asyncio

import pytest

from tests.client.readers import LAZY, bodies, ephemeral, keys, room_filter, section, timeline

MEMBER = "m.room.member"


async def shared_room(owner, *guests, **options):
    room = await owner.create_room(**options)
    for guest in guests:
        await guest.join(room)
    return room


async def test_first_sync_gives_the_end_of_the_timeline_and_the_state_before_it(ada):
    room = await ada.create_room(name="Kiln")
    await ada.say(room, *"abcde")
    await ada.set_state(room, "m.room.name", {"name": "Forge"})
    found = section(await ada.now(room_filter(timeline={"limit": 3})), room)
    assert bodies(found["timeline"]["events"]) == ["d", "e"]
    assert found["timeline"]["limited"]
    assert found["timeline"]["events"][-1]["unsigned"]["prev_content"] == {"name": "Kiln"}
    names = [e["content"] for e in found["state"]["events"] if e["type"] == "m.room.name"]
    assert names == [{"name": "Kiln"}]
    earlier = await ada.read(room, "messages", dir="b", from_=found["timeline"]["prev_batch"])
    assert bodies(earlier.ok()["chunk"]) == ["c", "b", "a"]


async def test_a_long_poll_waits_for_news_and_a_repeat_gives_it_again(ada, bob):
    room = await shared_room(ada, bob)
    await bob.now()
    since = bob.since
    assert "rooms" not in await bob.sync(200)
    poll = asyncio.create_task(bob.sync())
    await ada.say(room, "hello")
    assert bodies(timeline(await poll, room)) == ["hello"]
    bob.since = since
    assert bodies(timeline(await bob.sync(), room)) == ["hello"]
    assert "rooms" not in await bob.now()


@pytest.mark.parametrize("source", ["tail", "shard"])
async def test_a_limited_sync_carries_the_state_of_its_gap(ada, bob, eve, source):
    room = await shared_room(ada, bob)
    short = room_filter(timeline={"limit": 2}, state=LAZY)
    await bob.now(short)
    since = bob.since
    await ada.say(room, "a")
    await eve.join(room)
    await ada.set_state(room, "m.room.topic", {"topic": "glaze"})
    await ada.say(room, "b", "c", "d")
    if source == "shard":
        # A new filter makes a new session, which has to ask.
        short = room_filter(timeline={"limit": 2}, state=LAZY, include_leave=True)
    found = section(await bob.now(short), room)
    assert bodies(found["timeline"]["events"]) == ["c", "d"]
    assert found["timeline"]["limited"]
    assert keys(found["state"]["events"]) >= {("m.room.topic", ""), (MEMBER, eve.user_id)}
    assert found["summary"]["m.joined_member_count"] == 3
    gap = await bob.read(room, "messages", dir="b", from_=found["timeline"]["prev_batch"], to=since)
    assert bodies(gap.ok()["chunk"]) == ["b", "a"]
    assert len(gap.ok()["chunk"]) == 4


async def test_members_are_loaded_lazily_and_once(ada, bob, eve):
    room = await shared_room(ada, bob, eve, name="Named, so it has no heroes")
    await ada.say(room, "a")
    lazy = room_filter(timeline={"limit": 1}, state=LAZY)

    async def members():
        state = section(await bob.now(lazy), room)["state"]["events"]
        return {key for kind, key in keys(state) if kind == MEMBER}

    assert await members() == {ada.user_id, bob.user_id}
    await eve.say(room, "b")
    assert await members() == {eve.user_id}
    await eve.say(room, "c")
    assert await members() == set()


async def test_only_the_sending_device_sees_the_transaction_id(ada, bob):
    room = await shared_room(ada, bob)
    await ada.now(), await bob.now()
    event_id = await ada.send(room, {"msgtype": "m.text", "body": "x"}, transaction_id='say "x"')
    assert timeline(await ada.now(), room)[0]["unsigned"]["transaction_id"] == 'say "x"'
    assert "transaction_id" not in timeline(await bob.now(), room)[0]["unsigned"]
    stored = (await ada.read(room, "event", event_id)).ok()
    assert stored["unsigned"]["transaction_id"] == 'say "x"'


async def test_a_room_goes_from_invite_to_join_to_leave(ada, bob):
    room = await ada.create_room(preset="private_chat", name="Kiln")
    await bob.now()
    await ada.invite(room, bob.user_id)
    stripped = section(await bob.sync(), room, "invite")["invite_state"]["events"]
    assert keys(stripped) >= {("m.room.name", ""), ("m.room.create", ""), (MEMBER, bob.user_id)}
    await bob.join(room)
    found = section(await bob.sync(), room)
    assert ("m.room.create", "") in keys(found["state"]["events"] + found["timeline"]["events"])
    assert found["timeline"]["limited"]
    await ada.say(room, "before")
    await ada.act(room, "kick", user_id=bob.user_id)
    await ada.say(room, "after")
    reply = await bob.now()
    assert section(reply, room) is None
    assert bodies(timeline(reply, room, "leave")) == ["before"]
    assert timeline(reply, room, "leave")[-1]["content"]["membership"] == "leave"
    await ada.say(room, "later")
    assert "rooms" not in await bob.now()


async def test_left_rooms_are_in_a_first_sync_only_on_request_and_until_forgotten(ada, bob):
    room = await shared_room(ada, bob)
    assert (await bob.request("POST", f"/rooms/{room}/forget", {})).status == 400
    await bob.act(room, "leave")
    await ada.set_state(room, "m.room.topic", {"topic": "secret"})

    async def archived(**parts):
        bob.since = None
        return section(await bob.now(room_filter(**parts)), room, "leave")

    assert await archived() is None
    assert (await bob.read(room, "messages", dir="f", from_=bob.since)).ok()["chunk"] == []
    state = (await archived(include_leave=True, timeline={"limit": 0}))["state"]["events"]
    assert (MEMBER, bob.user_id) in keys(state)
    assert ("m.room.topic", "") not in keys(state)
    await bob.act(room, "forget")
    assert await archived(include_leave=True) is None
    assert (await bob.read(room, "messages", dir="b")).status == 403


async def test_declining_an_invite_shows_nothing_of_the_room(ada, bob):
    room = await ada.create_room(preset="private_chat", invite=[bob.user_id])
    await bob.now()
    await ada.say(room, "private")
    await bob.act(room, "leave")
    found = section(await bob.now(), room, "leave")
    assert [e["content"] for e in found["timeline"]["events"]] == [{"membership": "leave"}]
    assert found["state"]["events"] == []


async def test_a_knock_has_its_own_section(ada, bob):
    rule = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
    room = await ada.create_room(preset="private_chat", initial_state=[rule])
    await bob.call("POST", "knock", room, body={})
    stripped = section(await bob.now(), room, "knock")["knock_state"]["events"]
    assert stripped[-1]["content"]["membership"] == "knock"


async def test_nothing_sent_after_a_ban_reaches_a_long_poll(ada, bob):
    for _ in range(10):
        room = await shared_room(ada, bob)
        await bob.now()
        already, seen = len(await ada.history(room)), []

        def is_out(reply, room=room, seen=seen):
            seen += timeline(reply, room) + timeline(reply, room, "leave")
            return section(reply, room, "leave")

        poll = asyncio.create_task(bob.until(is_out))
        await asyncio.gather(ada.say(room, *"abcd"), ada.act(room, "ban", user_id=bob.user_id))
        await poll
        history = [event["event_id"] for event in await ada.history(room)]
        assert seen[-1]["content"]["membership"] == "ban"
        assert [e["event_id"] for e in seen] == history[already:][: len(seen)]


async def test_ignored_users_are_not_heard(ada, bob, eve):
    room = await shared_room(ada, bob, eve)
    await bob.now()
    ignored = {"ignored_users": {eve.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)
    await eve.say(room, "spam")
    await ada.say(room, "ham")
    await eve.create_room(invite=[bob.user_id])
    reply = await bob.now()
    assert bodies(timeline(reply, room)) == ["ham"]
    assert "invite" not in reply["rooms"]
    assert {"type": "m.ignored_user_list", "content": ignored} in reply["account_data"]["events"]
    assert bodies(await bob.history(room)) == ["ham"]


async def test_filters_choose_rooms_and_types_and_hidden_state_still_arrives(ada):
    room, other = await ada.create_room(), await ada.create_room()
    wanted = await ada.upload_filter(
        {"room": {"not_rooms": [other], "timeline": {"types": ["m.room.mess*"]}}}
    )
    assert list((await ada.now(wanted))["rooms"]["join"]) == [room]
    await ada.say(other, "no")
    await ada.say(room, "yes")
    await ada.set_state(room, "m.room.topic", {"topic": "glaze"})
    reply = await ada.now(wanted)
    assert list(reply["rooms"]["join"]) == [room]
    assert [e["type"] for e in timeline(reply, room)] == ["m.room.message"]
    assert keys(section(reply, room)["state"]["events"]) == {("m.room.topic", "")}


async def test_a_redaction_is_served_at_once(ada, bob):
    room = await shared_room(ada, bob)
    await bob.now()
    (event_id,) = await ada.say(room, "oops")
    await ada.call("PUT", "rooms", room, "redact", event_id, "1", body={})
    first, second = timeline(await bob.now(), room)
    assert first["content"] == {}
    assert first["unsigned"]["redacted_because"]["event_id"] == second["event_id"]


async def test_typing_starts_and_times_out(ada, bob, eve):
    room = await shared_room(ada, bob)
    await bob.now()
    body = {"typing": True, "timeout": 1000}
    await ada.call("PUT", "rooms", room, "typing", ada.user_id, body=body)
    assert ephemeral(await bob.sync(), room, "m.typing") == [{"user_ids": [ada.user_id]}]
    assert ephemeral(await bob.sync(), room, "m.typing") == [{"user_ids": []}]
    for user in (ada, eve):
        refused = await eve.request("PUT", f"/rooms/{room}/typing/{user.user_id}", body)
        assert refused.status == 403


async def test_receipts_only_advance_and_private_ones_stay_private(ada, bob):
    room = await shared_room(ada, bob)
    first, second = await ada.say(room, "a", "b")
    await ada.now(), await bob.now()
    await bob.act(room, "receipt", "m.read", second)
    await bob.act(room, "receipt", "m.read", first)
    await bob.act(room, "read_markers", **{"m.read.private": second, "m.fully_read": first})
    for _ in ("live", "first sync"):
        (seen,) = ephemeral(await ada.now(), room, "m.receipt")
        assert {event: list(kinds) for event, kinds in seen.items()} == {second: ["m.read"]}
        own = await bob.now()
        assert set(ephemeral(own, room, "m.receipt")[0][second]) == {"m.read", "m.read.private"}
        marker = {"type": "m.fully_read", "content": {"event_id": first}}
        assert section(own, room)["account_data"]["events"] == [marker]
        ada.since = bob.since = None


async def test_to_device_messages_repeat_until_acknowledged(ada, bob):
    await bob.now()
    since = bob.since
    body = {"messages": {bob.user_id: {"*": {"n": 1}}}}
    await ada.call("PUT", "sendToDevice", "test", "1", body=body)
    for _ in range(2):
        bob.since = since
        assert [e["content"] for e in (await bob.sync())["to_device"]["events"]] == [{"n": 1}]
    assert "to_device" not in await bob.sync(100)
    bob.since = None
    assert "to_device" not in await bob.now()


async def test_a_large_room_tracks_devices_only_once_it_is_encrypted(cairn, enrol, ada, bob):
    crowd = [await enrol(cairn, "member") for _ in range(16)]
    room = await shared_room(ada, *crowd, bob)
    await ada.now()
    await bob.call("PUT", "devices", bob.device_id, body={"display_name": "Phone"})
    assert "device_lists" not in await ada.now()
    await ada.set_state(room, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"})
    await ada.until(lambda reply: bob.user_id in reply.get("device_lists", {}).get("changed", ()))


async def test_device_lists_follow_shared_rooms(ada, bob):
    encrypted = [{"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}]
    rooms = [await ada.create_room(initial_state=encrypted) for _ in range(2)]
    await ada.now(), await bob.now()
    for room in rooms:
        await bob.join(room)
    assert (await ada.now())["device_lists"]["changed"] == [bob.user_id]
    assert ada.user_id in (await bob.now())["device_lists"]["changed"]
    since = ada.since
    await bob.call("PUT", "devices", bob.device_id, body={"display_name": "Phone"})
    assert (await ada.now())["device_lists"]["changed"] == [bob.user_id]
    changes = await ada.ask("GET", "/_matrix/client/v3/keys/changes", from_=since, to=ada.since)
    assert changes.ok() == {"changed": [bob.user_id], "left": []}
    await bob.act(rooms[0], "leave")
    assert "device_lists" not in await ada.now()
    await bob.now()
    await bob.act(rooms[1], "leave")
    assert (await ada.now())["device_lists"]["left"] == [bob.user_id]
    assert (await bob.now())["device_lists"]["left"] == [ada.user_id]


@pytest.mark.parametrize(
    "query",
    [
        {"since": "nonsense"},
        {"since": "s1_w"},
        {"filter": "404"},
        {"filter": "{"},
        {"filter": '{"room": {"timeline": {"limit": -1}}}'},
        {"timeout": "soon"},
    ],
)
async def test_bad_requests_are_refused(ada, query):
    assert (await ada.ask("GET", "/_matrix/client/v3/sync", **query)).status == 400
    assert "next_batch" in await ada.now()


async def test_key_changes_notice_a_room_that_was_quiet_and_rooms_come_and_gone(ada, bob):
    async def changes(since):
        path = "/_matrix/client/v3/keys/changes"
        return (await ada.ask("GET", path, from_=since, to=(await ada.now())["next_batch"])).ok()

    room = await bob.create_room()
    outside = (await ada.now())["next_batch"]
    await ada.join(room)
    assert bob.user_id in (await changes(outside))["changed"]
    inside = ada.since
    assert await changes(inside) == {"changed": [], "left": []}
    await bob.call("PUT", "devices", bob.device_id, body={"display_name": "Phone"})
    assert await changes(inside) == {"changed": [bob.user_id], "left": []}
    inside = ada.since
    await ada.act(room, "leave")
    assert await changes(inside) == {"changed": [], "left": [bob.user_id]}


async def test_a_stale_device_does_not_move_the_read_marker_back(ada, bob):
    room = await shared_room(ada, bob)
    events = await ada.say(room, *"abcdef")
    await asyncio.gather(
        *(bob.act(room, "read_markers", **{"m.fully_read": each}) for each in reversed(events))
    )
    await bob.act(room, "receipt", "m.fully_read", events[0])
    marker = {"type": "m.fully_read", "content": {"event_id": events[-1]}}
    assert section(await bob.now(), room)["account_data"]["events"] == [marker]
