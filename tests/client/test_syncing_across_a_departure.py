"""A membership that changes more than once between two syncs loses nothing and repeats nothing."""

import pytest

from tests.client.readers import bodies, keys, section, timeline
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_sync import shared_room


async def kicked_and_invited(ada, bob, room):
    await ada.say(room, "while in")
    await ada.act(room, "kick", user_id=bob.user_id)
    await ada.say(room, "while out")
    await ada.act(room, "invite", user_id=bob.user_id)


def memberships(events):
    return [event["content"]["membership"] for event in events if "state_key" in event]


async def test_an_invite_after_a_kick_comes_with_the_messages_before_it(ada, bob):
    room = await shared_room(ada, bob)
    await bob.now()
    await kicked_and_invited(ada, bob, room)
    reply = await bob.now()
    events = timeline(reply, room, "leave")
    assert (bodies(events), memberships(events)) == (["while in"], ["leave", "invite"])
    assert section(reply, room, "invite")
    assert reply["device_lists"]["left"] == [ada.user_id]
    assert "rooms" not in await bob.now()


async def test_sliding_sync_gives_them_too(ada, bob):
    room = await shared_room(ada, bob)
    connection = Connection(bob, lists=window(5, timeline_limit=10))
    await connection.next()
    await kicked_and_invited(ada, bob, room)
    news = (await connection.next())["rooms"][room]
    assert bodies(news["timeline"]) == ["while in"]
    assert memberships(news["invite_state"][-1:]) == ["invite"]


async def test_an_invite_from_another_server_follows_the_departure(ada, enrol, start_synapse):
    sam = await enrol(start_synapse(), "sam")
    room = await sam.create_room(invite=[ada.user_id])
    await ada.join(room)
    await ada.now()
    (said,) = await sam.say(room, "while in")
    await ada.wait_for_event(room, said)
    await ada.act(room, "leave")
    await sam.until(lambda reply: "leave" in memberships(timeline(reply, room)[-1:]))
    await sam.act(room, "invite", user_id=ada.user_id)
    reply = await ada.now()
    events = timeline(reply, room, "leave")
    assert (bodies(events), memberships(events)) == (["while in"], ["leave", "invite"])
    assert section(reply, room, "invite")


async def test_an_ignored_users_invite_is_left_out_but_not_the_departure(ada, bob):
    room = await shared_room(ada, bob)
    connection = Connection(bob, lists=window(5, timeline_limit=10))
    await connection.next()
    ignored = {"ignored_users": {ada.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)
    await bob.now()
    await kicked_and_invited(ada, bob, room)
    news, reply = (await connection.next())["rooms"][room], await bob.now()
    assert (memberships(news["timeline"]), "invite_state" in news) == (["leave"], False)
    assert memberships(timeline(reply, room, "leave")) == ["leave"]
    assert not section(reply, room, "invite")


@pytest.mark.parametrize("syncs_between", [False, True])
async def test_a_member_who_comes_back_is_sent_no_event_again(ada, bob, syncs_between):
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await ada.say(room, "old")
    await bob.now()
    await bob.act(room, "leave")
    if syncs_between:
        await bob.now()
    await bob.join(room)
    await ada.say(room, "new")
    news = section(await bob.now(), room)
    events = news["timeline"]["events"]
    assert bodies(events) == ["new"]
    assert memberships(events) == (["join"] if syncs_between else ["leave", "join"])
    assert news["timeline"]["limited"] == syncs_between
    assert ("m.room.create", "") in keys(news["state"]["events"])


@pytest.mark.parametrize("is_invited", [False, True])
async def test_one_who_comes_back_and_is_kicked_is_sent_no_event_again(ada, bob, is_invited):
    room = await ada.create_room(preset="public_chat")
    await bob.join(room)
    await ada.say(room, "old")
    await bob.now()
    await bob.act(room, "leave")
    if is_invited:
        await ada.act(room, "invite", user_id=bob.user_id)
    await bob.now()
    await bob.join(room)
    await ada.act(room, "kick", user_id=bob.user_id)
    shown = section(await bob.now(), room, "leave")["timeline"]
    assert (bodies(shown["events"]), shown["limited"]) == ([], True)
    assert memberships(shown["events"]) == ["join", "leave"]
