"""No device or gateway is told a count that is too low, and no unread keyword goes unpushed."""

import asyncio

from cairn.rooms.notifications.verdicts import EVENTS_PER_CALL
from tests.client.readers import section, timeline
from tests.client.test_badges_and_refusals import gateway, ids
from tests.client.test_push import add_pusher, counts
from tests.client.test_sync import shared_room
from tests.rigs.waiting import eventually

__all__ = ["gateway"]

LONG = 4800


async def test_a_count_that_takes_several_calls_is_told_only_whole(start_cairn, enrol, gateway):
    assert LONG > EVENTS_PER_CALL + 300
    server = await asyncio.to_thread(start_cairn)
    ada, bob = await enrol(server, "ada"), await enrol(server, "bob")
    room = await shared_room(ada, bob)
    await bob.call("PUT", "pushrules", "global", "sender", "@bot:far.test", body={"actions": []})
    await asyncio.gather(*[ada.say(room, *"x" * (LONG // 30)) for _ in range(30)])

    def count_in(reply):
        return (section(reply, room) or {}).get("unread_notifications")

    assert count_in(await bob.now())["notification_count"] == LONG
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    await ada.say(room, "one more")
    await eventually(lambda: {"unread": LONG + 1} in [each["counts"] for each in gateway.taken], 60)
    await bob.now()
    await asyncio.to_thread(server.stop)
    await asyncio.to_thread(server.start)
    (last,) = await ada.say(room, "two more")
    assert count_in(await bob.until(count_in))["notification_count"] == LONG + 2
    await eventually(lambda: gateway.taken[-1]["counts"] == {"unread": LONG + 2}, 60)
    assert last in ids(gateway.taken)
    assert {each["counts"].get("unread") for each in gateway.taken} <= {None, LONG + 1, LONG + 2}


async def test_a_keyword_behind_much_chatter_reaches_a_gateway_that_returns(ada, bob, gateway):
    room = await shared_room(ada, bob)
    await bob.call("PUT", "pushrules", "global", "room", room, body={"actions": []})
    rule = {"pattern": "cake", "actions": ["notify"]}
    await bob.call("PUT", "pushrules", "global", "content", "cake", body=rule)
    (await add_pusher(bob, gateway.url, bob.user_id)).ok()
    gateway.takes = lambda _: False
    (keyword,) = await ada.say(room, "cake")
    for _ in range(2):
        await asyncio.gather(*[ada.say(room, *"x" * 10) for _ in range(20)])
        assert await counts(bob, room) == (1, 0)
    gateway.takes = lambda _: True
    listed = (await bob.call("GET", "notifications"))["notifications"]
    await eventually(lambda: keyword in ids(gateway.taken), 40)
    assert [each["event"]["event_id"] for each in listed] == [keyword]


async def test_a_total_follows_more_threads_than_are_listed(ada, bob):
    async def reply(root):
        link = {"rel_type": "m.thread", "event_id": root}
        return await ada.send(room, {"msgtype": "m.text", "body": "x", "m.relates_to": link})

    room = await ada.create_room()
    roots = await ada.say(room, *"x" * 110)
    await bob.join(room)
    await bob.now()
    for root in roots:
        await reply(root)
    assert await counts(bob, room) == (110, 0)
    last = await reply(roots[0])
    await bob.until(lambda news: timeline(news, room))
    await bob.act(room, "receipt", "m.read", last, thread_id=roots[0])
    assert await counts(bob, room) == (109, 0)
