"""What marks a room as read, and that every device and gateway is told the same count."""

import asyncio

import pytest

from tests.client.readers import ephemeral, room_filter, section, timeline
from tests.client.test_push import add_pusher, counts, gateway, mention, room
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_what_members_keep import compact, redact

__all__ = ["gateway", "room"]


async def chatter(member, room):
    """More events than are counted one by one, none of which notifies."""

    async def some():
        for _ in range(21):
            await member.send(room, {"msgtype": "m.notice", "body": "quiet"})

    await asyncio.gather(*[some() for _ in range(10)])


async def test_an_answered_mention_stays_read(ada, bob, room):
    await ada.send(room, mention(bob))
    (answer,) = await bob.say(room, "seen")
    (await redact(ada, room, answer)).ok()
    assert await counts(bob, room) == (0, 0)
    await chatter(ada, room)
    assert await counts(bob, room) == (0, 0)


async def test_a_message_stays_unread_behind_silent_events(ada, bob, room):
    await ada.say(room, "who is coming?")
    await chatter(ada, room)
    assert await counts(bob, room) == (1, 0)


async def test_neither_a_new_name_nor_a_redaction_reads_anything(ada, bob, room):
    (own,) = await bob.say(room, "mine")
    await ada.send(room, mention(bob))
    assert await counts(bob, room) == (1, 1)
    content = {"membership": "join", "displayname": "Robert"}
    await bob.call("PUT", "rooms", room, "state", "m.room.member", bob.user_id, body=content)
    assert await counts(bob, room) == (1, 1)
    (await redact(bob, room, own)).ok()
    assert await counts(bob, room) == (1, 1)


@pytest.mark.parametrize("cleared_by", ["a receipt", "a reaction"])
async def test_a_count_that_falls_is_sent_with_no_other_news(ada, bob, room, cleared_by):
    (last,) = await ada.say(room, "hello")
    wanted = room_filter(timeline={"types": ["m.room.message"]}, ephemeral={"types": []})
    connection = Connection(bob, lists=window(1))
    assert (await connection.next())["rooms"][room]["notification_count"] == 1
    assert section(await bob.now(wanted), room)["unread_notifications"]["notification_count"] == 1
    if cleared_by == "a receipt":
        await bob.act(room, "receipt", "m.read", last)
    else:
        relation = {"m.relates_to": {"rel_type": "m.annotation", "event_id": last, "key": "x"}}
        await bob.call("PUT", "rooms", room, "send", "m.reaction", "r", body=relation)
    assert (await connection.next())["rooms"][room]["notification_count"] == 0
    assert section(await bob.now(wanted), room)["unread_notifications"]["notification_count"] == 0


async def test_the_badge_counts_quiet_rooms_after_a_change_of_rules(ada, bob, room, gateway):
    url, received = gateway
    other = await bob.join(await ada.create_room())
    (await add_pusher(bob, url, bob.user_id)).ok()
    async with asyncio.timeout(30):
        await ada.say(room, "one")
        assert (await received.get())["counts"] == {"unread": 1}
        rule = {"pattern": "cake", "actions": ["notify"]}
        await bob.call("PUT", "pushrules", "global", "content", "cake", body=rule)
        await ada.say(other, "two")
        assert (await received.get())["counts"] == {"unread": 2}


async def test_compacted_messages_stop_counting(cairn, ada, bob, room):
    await ada.say(room, "one", "two")
    assert await counts(bob, room) == (2, 0)
    cairn.run("compact", "--room", room, "--keep-newest", "0")
    connection = Connection(bob, lists=window(1))
    news = (await connection.next())["rooms"][room]
    assert news["notification_count"] == 0
    await bob.act(room, "receipt", "m.read", news["timeline"][-1]["event_id"])
    assert await counts(bob, room) == (0, 0)


async def test_compacted_mentions_stop_counting_on_every_device(cairn, ada, bob, room):
    for _ in range(5):
        await ada.send(room, mention(bob))
    connection = Connection(bob, lists=window(1))
    assert (await connection.next())["rooms"][room]["highlight_count"] == 5
    await bob.now()
    cairn.run("compact", "--room", room, "--keep-newest", "0")
    await ada.send(room, mention(bob))
    assert (await connection.next())["rooms"][room]["highlight_count"] == 1
    assert await counts(bob, room) == (1, 1)


async def test_receipts_on_compacted_events_only_move_forward(cairn, ada, bob, room):
    async def after_reading(event_id):
        await bob.act(room, "receipt", "m.read", event_id)
        ada.since = None
        (receipts,) = ephemeral(await ada.now(), room, "m.receipt")
        return list(receipts)

    older, old = await ada.say(room, "older", "old")
    await compact(cairn, ada, room, older, old)
    new = timeline(await ada.now(), room)[-1]["event_id"]
    for event_id, expected in ((older, older), (old, old), (older, old), (new, new), (old, new)):
        assert await after_reading(event_id) == [expected]


async def test_ignoring_a_sender_clears_their_mentions_at_once(ada, bob, room):
    await ada.send(room, mention(bob))
    connection = Connection(bob, lists=window(1))
    assert (await connection.next())["rooms"][room]["highlight_count"] == 1
    assert await counts(bob, room) == (1, 1)
    ignored = {"ignored_users": {ada.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)
    assert (await connection.next())["rooms"][room]["highlight_count"] == 0
    assert await counts(bob, room) == (0, 0)


@pytest.mark.parametrize("change", ["ignoring", "muting"])
async def test_a_count_that_fell_by_a_setting_reaches_a_device_with_no_session(
    ada, bob, room, change
):
    await ada.say(room, "hello")
    connection = Connection(bob, lists=window(1))
    assert (await connection.next())["rooms"][room]["notification_count"] == 1
    assert await counts(bob, room) == (1, 0)
    since, pos = bob.since, connection.pos
    if change == "ignoring":
        path = "user", bob.user_id, "account_data", "m.ignored_user_list"
        await bob.call("PUT", *path, body={"ignored_users": {ada.user_id: {}}})
    else:
        await bob.call("PUT", "pushrules", "global", "room", room, body={"actions": []})
    # Another filter ends the session, and the same token again is as after a lost reply.
    for limit in (7, 7, 8):
        bob.since, connection.pos = since, pos
        told = section(await bob.now(room_filter(timeline={"limit": limit})), room)
        assert told["unread_notifications"]["notification_count"] == 0
        assert (await connection.next())["rooms"][room]["notification_count"] == 0
    assert not section(await bob.now(), room)


async def test_a_count_that_rises_by_unmuting_is_sent_at_once(ada, bob, room):
    rule = "pushrules", "global", "room", room
    await bob.call("PUT", *rule, body={"actions": []})
    await ada.say(room, "hello")
    connection = Connection(bob, lists=window(1))
    assert (await connection.next())["rooms"][room]["notification_count"] == 0
    assert await counts(bob, room) == (0, 0)
    await bob.call("DELETE", *rule)
    assert (await connection.next())["rooms"][room]["notification_count"] == 1
    assert section(await bob.now(), room)["unread_notifications"]["notification_count"] == 1


async def test_a_count_goes_on_past_a_hundred(ada, bob, room):
    for total in (60, 120, 180):
        await asyncio.gather(*[ada.say(room, *"012345") for _ in range(10)])
        told = section(await bob.now(), room)
        assert told["unread_notifications"]["notification_count"] == total
