"""Someone who is ignored cannot reach a user by withdrawing an invite, or by a ban."""

import json

import pytest

from tests.client.readers import bodies, section, timeline
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_sync import shared_room


async def ignore(member, *others):
    body = {"ignored_users": {other.user_id: {} for other in others}}
    await member.call(
        "PUT", "user", member.user_id, "account_data", "m.ignored_user_list", body=body
    )


@pytest.mark.parametrize("steps", ["invite kick", "invite ban unban", "ban"])
async def test_nothing_that_they_wrote_is_shown(ada, bob, steps):
    await ignore(bob, ada)
    connection = Connection(bob, lists=window(5))
    await connection.next()
    await bob.now()
    room = await ada.create_room(name="ABUSE")
    for step in steps.split():
        await ada.act(room, step, user_id=bob.user_id, reason="ABUSE")
        shown = json.dumps([(await bob.now()).get("rooms"), await connection.next()])
        assert "ABUSE" not in shown and ada.user_id not in shown
    bob.since = None
    assert "rooms" not in await bob.now()
    assert (await Connection(bob, lists=window(5)).next())["lists"] == {"all": {"count": 0}}


async def test_an_invite_from_before_the_ignoring_still_ends(ada, bob):
    room = await ada.create_room(invite=[bob.user_id])
    connection = Connection(bob, lists=window(5))
    assert section(await bob.now(), room, "invite") and room in (await connection.next())["rooms"]
    await ignore(bob, ada)
    await ada.act(room, "kick", user_id=bob.user_id, reason="ABUSE")
    sliding = (await connection.next())["rooms"][room]["timeline"]
    for events in (timeline(await bob.now(), room, "leave"), sliding):
        assert [event["content"] for event in events] == [{"membership": "leave"}]


async def test_a_member_whom_they_kick_is_told_so(ada, bob, eve):
    room = await shared_room(ada, bob, eve)
    await ignore(bob, ada)
    await bob.now()
    await eve.say(room, "while in")
    await ada.act(room, "kick", user_id=bob.user_id)
    await ada.invite(room, bob.user_id)
    await ada.act(room, "kick", user_id=bob.user_id, reason="ABUSE")
    events = timeline(await bob.now(), room, "leave")
    assert bodies(events) == ["while in"] and "ABUSE" not in json.dumps(events)
    assert events[1]["sender"] == ada.user_id


async def test_their_invite_comes_once_they_are_no_longer_ignored(ada, bob):
    await ignore(bob, ada)
    await bob.now()
    room = await ada.create_room(invite=[bob.user_id])
    assert "rooms" not in await bob.now()
    await ignore(bob)
    assert section(await bob.now(), room, "invite")
    assert "rooms" not in await bob.now()
