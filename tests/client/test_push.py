import asyncio

import pytest
from aiohttp import web

from cairn.rooms.views.default_rules import default_rules
from cairn.rooms.views.push_rules import Occasion, Rules
from tests.client.readers import room_filter, section


def mention(member):
    return {"msgtype": "m.text", "body": "look", "m.mentions": {"user_ids": [member.user_id]}}


async def counts(member, room):
    """What a running sync says, which a first sync must say too."""
    live = section(await member.now(), room)["unread_notifications"]
    member.since = None
    assert section(await member.now(), room)["unread_notifications"] == live
    return live["notification_count"], live["highlight_count"]


@pytest.fixture
async def room(ada, bob):
    room = await ada.create_room(name="Kiln")
    await ada.say(room, "before bob joined")
    await bob.join(room)
    await bob.now()
    return room


@pytest.fixture
async def gateway():
    received = asyncio.Queue()

    async def notify(request):
        notification = (await request.json())["notification"]
        keys = [device["pushkey"] for device in notification["devices"]]
        if "failing" in keys[0]:
            return web.Response(status=507)
        received.put_nowait(notification)
        if "squeamish" in keys[0] and "SECRET" in str(notification):
            return web.Response(status=502)
        if "terse" in keys[0]:
            return web.json_response({"rejected": None})
        return web.json_response({"rejected": [key for key in keys if "stale" in key]})

    application = web.Application()
    application.router.add_post("/_matrix/push/v1/notify", notify)
    runner = web.AppRunner(application)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    yield f"http://127.0.0.1:{runner.addresses[0][1]}/_matrix/push/v1/notify", received
    await runner.cleanup()


async def add_pusher(member, url, pushkey, **data):
    body = {"kind": "http", "app_id": "test", "pushkey": pushkey, "data": {"url": url, **data}}
    body |= {"app_display_name": "Test", "device_display_name": "Phone", "lang": "en"}
    return await member.request("POST", "/pushers/set", body)


def shows(member, **content):
    return lambda reply: any(
        event["sender"] == member.user_id and content.items() <= event["content"].items()
        for event in reply.get("presence", {}).get("events", ())
    )


async def pushkeys(member):
    return [pusher["pushkey"] for pusher in (await member.call("GET", "pushers"))["pushers"]]


@pytest.mark.parametrize(
    ("pattern", "body", "expected"),
    [
        ("ex*ple", "An example event.", True),
        ("ex*ple", "exple", True),
        ("ex*ple", "An exciting triple-whammy", True),
        ("ex*ple", "examples", False),
        ("cake", "pancake CAKE", True),
        ("cake", "pancake", False),
        ("c?ke", "coke", True),
        ("a*" * 100 + "b", "a " * 30_000, False),
    ],
    ids=range(8),
)
def test_keywords_match_whole_words(pattern, body, expected):
    rule = {"rule_id": "k", "default": False, "enabled": True, "actions": ["notify"]}
    rules = Rules(default_rules("@a:b") | {"content": [rule | {"pattern": pattern}]})
    event = {"room_id": "!r:b", "type": "other", "content": {"body": body}}
    assert bool(rules.actions(Occasion(event, 3, may_call_room=False))) == expected


async def test_counts_rise_with_messages_and_fall_with_receipts(ada, bob, room):
    first, _ = await ada.say(room, "a", "b")
    await ada.send(room, {"msgtype": "m.notice", "body": "quiet"})
    assert await counts(bob, room) == (2, 0)
    last = await ada.send(room, mention(bob))
    assert await counts(bob, room) == (3, 1)
    await bob.act(room, "receipt", "m.read", first)
    assert await counts(bob, room) == (2, 1)
    await ada.call("PUT", "rooms", room, "redact", last, "1", body={})
    assert await counts(bob, room) == (1, 0)
    await bob.say(room, "speaking counts as reading")
    assert await counts(bob, room) == (0, 0)


async def test_a_mention_outlasts_the_newest_events(ada, bob, room):
    await ada.send(room, mention(bob))
    await asyncio.gather(*[ada.say(room, *"0123456789") for _ in range(25)])
    assert await counts(bob, room) == (251, 1)


async def test_threads_are_counted_apart(ada, bob, room):
    (root,) = await ada.say(room, "root")
    in_thread = {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
    reply = await ada.send(room, mention(bob) | in_thread)
    threaded = room_filter(timeline={"unread_thread_notifications": True})
    found = section(await bob.now(threaded), room)
    assert found["unread_notifications"] == {"notification_count": 1, "highlight_count": 0}
    assert found["unread_thread_notifications"][root]["highlight_count"] == 1
    await bob.act(room, "receipt", "m.read", reply, thread_id=root)
    assert await counts(bob, room) == (1, 0)


async def test_rules_are_edited_synced_and_obeyed(ada, bob, room):
    async def put(*path, **body):
        await bob.call("PUT", "pushrules", "global", *path, body=body)

    await put("room", room, actions=[])
    await put("content", "cake", pattern="cake", actions=["notify", {"set_tweak": "highlight"}])
    await put("content", "tea", pattern="tea", actions=["notify"])
    await put("content", "tea", "enabled", enabled=False)
    (synced,) = (await bob.now())["account_data"]["events"]
    assert synced["content"] == await bob.call("GET", "pushrules", "")
    assert [rule["rule_id"] for rule in synced["content"]["global"]["content"]] == ["tea", "cake"]
    for text, expected in (("muted", (0, 0)), ("tea", (0, 0)), ("some cake?", (1, 1))):
        await ada.say(room, text)
        assert await counts(bob, room) == expected
    await bob.call("DELETE", "pushrules", "global", "content", "cake")
    assert (await bob.request("GET", "/pushrules/global/content/cake")).status == 404
    refused = await bob.request("PUT", "/pushrules/global/override/.m.rule.x", {"actions": []})
    assert refused.status == 400


async def test_a_muted_favourite_stays_so_when_it_is_upgraded(ada, bob, room):
    await bob.call("PUT", "pushrules", "global", "room", room, body={"actions": []})
    await bob.call("PUT", "user", bob.user_id, "rooms", room, "tags", "m.favourite", body={})
    successor = (await ada.act(room, "upgrade", new_version="12"))["replacement_room"]
    await bob.join(successor)
    await ada.say(successor, "hello")
    assert await counts(bob, successor) == (0, 0)
    tags = await bob.call("GET", "user", bob.user_id, "rooms", successor, "tags")
    assert tags == {"tags": {"m.favourite": {}}}


async def test_notifications_are_listed_in_pages(ada, bob, room):
    ids = [*await ada.say(room, "a", "b"), await ada.send(room, mention(bob))]
    await bob.act(room, "receipt", "m.read", ids[0])

    async def page(**query):
        reply = (await bob.ask("GET", "/_matrix/client/v3/notifications", **query)).ok()
        listed = [(n["event"]["event_id"], n["read"]) for n in reply["notifications"]]
        return listed, reply.get("next_token")

    newest, token = await page(limit=2)
    assert newest == [(ids[2], False), (ids[1], False)]
    assert await page(from_=token) == ([(ids[0], True)], None)
    assert await page(only="highlight") == ([(ids[2], False)], None)


async def test_a_returning_device_gets_right_counts_for_a_room_that_was_quiet(ada, bob, room):
    await ada.say(room, "one", "two")
    await bob.now()
    other_filter = room_filter(timeline={"limit": 7})
    assert section(await bob.now(other_filter), room) is None
    for count in (3, 4):
        await ada.say(room, "more")
        unread = section(await bob.now(other_filter), room)["unread_notifications"]
        assert unread["notification_count"] == count


async def test_pages_of_notifications_run_across_many_rooms(ada, bob):
    rooms = [await bob.join(await ada.create_room()) for _ in range(60)]
    sent = []
    for batch in (rooms, rooms[:10]):
        sent += [(await ada.say(room, "hello"))[0] for room in batch]
        await asyncio.sleep(1)  # Rooms are passed over by the second of their last event.
    listed, token = [], None
    while token or not listed:
        path = "/_matrix/client/v3/notifications"
        reply = (await bob.ask("GET", path, limit=1 if len(listed) < 12 else 20, from_=token)).ok()
        listed, token = listed + reply["notifications"], reply.get("next_token")
    assert sorted(n["event"]["event_id"] for n in listed) == sorted(sent)
    assert [n["ts"] for n in listed] == sorted((n["ts"] for n in listed), reverse=True)


async def test_a_gateway_hears_of_messages_and_invites(ada, bob, room, gateway):
    url, received = gateway
    await ada.say(room, "before the pusher")
    (await add_pusher(bob, url, bob.user_id)).ok()
    event_id = await ada.send(room, mention(bob))
    async with asyncio.timeout(30):
        pushed = await received.get()
        assert (pushed["event_id"], pushed["room_name"]) == (event_id, "Kiln")
        assert pushed["devices"][0]["tweaks"] == {"sound": "default", "highlight": True}
        assert pushed["counts"] == {"unread": 2}
        await bob.act(room, "receipt", "m.read", event_id)
        assert (await received.get())["counts"] == {"unread": 0}
        (await add_pusher(bob, url, bob.user_id, format="event_id_only")).ok()
        other = await ada.create_room(invite=[bob.user_id])
        invite = await received.get()
        assert invite["room_id"] == other
        assert "content" not in invite


async def test_a_retried_push_is_read_afresh(ada, bob, room, gateway):
    url, received = gateway
    (await add_pusher(bob, url, f"squeamish {room}")).ok()
    secret = await ada.send(room, {"msgtype": "m.text", "body": "SECRET"})
    async with asyncio.timeout(30):
        assert (await received.get())["event_id"] == secret
        await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
        later = await ada.send(room, {"msgtype": "m.text", "body": "later"})
        while (await received.get()).get("event_id") != later:
            pass
    last = await ada.send(room, {"msgtype": "m.text", "body": "last"})
    async with asyncio.timeout(30):
        assert (await received.get())["event_id"] == last


async def test_a_badge_is_cleared_after_a_round_that_was_taken_in_part(ada, bob, room, gateway):
    url, received = gateway
    (await add_pusher(bob, url, f"squeamish {room}")).ok()
    for body in "SECRET", "plain":
        last = await ada.send(room, {"msgtype": "m.text", "body": body})
    async with asyncio.timeout(60):
        while (await received.get()).get("event_id") != last:
            pass
        await bob.act(room, "receipt", "m.read", last)
        while (await received.get())["counts"] != {"unread": 0}:
            pass


@pytest.mark.parametrize("pushkeys", [("failing", "healthy"), ("terse",)])
async def test_a_phone_gets_each_notification_once_whatever_gateways_answer(
    ada, bob, room, gateway, pushkeys
):
    url, received = gateway
    for pushkey in pushkeys:
        (await add_pusher(bob, url, f"{pushkey} {room}")).ok()
    async with asyncio.timeout(30):
        for number in range(3):
            event_id = await ada.send(room, {"msgtype": "m.text", "body": str(number)})
            assert (await received.get())["event_id"] == event_id


async def test_pushers_end_when_rejected_or_taken_over(ada, bob, room, gateway):
    url, _ = gateway
    assert (await add_pusher(bob, "file:///_matrix/push/v1/notify", "key")).status == 400
    for member in (bob, ada):
        (await add_pusher(member, url, room)).ok()
    assert (await pushkeys(ada), await pushkeys(bob)) == ([room], [])
    (await add_pusher(bob, url, "stale")).ok()
    await ada.say(room, "hello")
    async with asyncio.timeout(30):
        while await pushkeys(bob):
            await asyncio.sleep(0.1)


async def test_presence_reaches_only_those_who_share_a_room(ada, bob, eve, room):
    status = {"presence": "unavailable", "status_msg": "firing the kiln"}
    await ada.call("PUT", "presence", ada.user_id, "status", body=status)
    await bob.until(shows(ada, **status))
    await ada.sync(0, presence="online")
    await bob.until(shows(ada, presence="online"))
    seen = await bob.call("GET", "presence", ada.user_id, "status")
    assert seen["status_msg"] == "firing the kiln"
    assert (await eve.request("GET", f"/presence/{ada.user_id}/status")).status == 403
    assert "presence" not in await eve.now()
    await eve.join(room)
    await eve.until(shows(ada, presence="online"))
    await bob.until(shows(eve, presence="offline"))


async def test_the_last_of_a_long_list_of_mentions_is_highlighted(ada, bob, room):
    content = mention(bob)
    server = bob.user_id.partition(":")[2]
    content["m.mentions"]["user_ids"][:0] = [f"@u{n}:{server}" for n in range(1000)]
    await ada.send(room, content)
    assert await counts(bob, room) == (1, 1)
