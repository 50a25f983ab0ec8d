"""A front serves these pages from its tail. They must be the ones that the shard would give."""

import json

import pytest

from tests.client.readers import bodies, room_filter, section

SHORT = room_filter(timeline={"limit": 2})
ASKS_THE_SHARD = json.dumps({"not_types": ["org.example.unused"]})


async def fill(reader, room, reply, since, **query):
    """The gap's events, newest first, and who served them: a front adds the room's ID last."""
    start, events = section(reply, room)["timeline"]["prev_batch"], []
    while start:
        page = (await reader.read(room, "messages", dir="b", from_=start, to=since, **query)).ok()
        assert page["chunk"] or "filter" in query, "An end was given with nothing after it"
        events, start = events + page["chunk"], page.get("end")
    topic = next(event for event in events if "state_key" in event)
    return events, "front" if list(topic)[-1] == "room_id" else "shard"


@pytest.fixture
async def gap(ada, bob, eve):
    room = await ada.create_room()
    await bob.join(room), await eve.join(room)
    ignored = {"ignored_users": {eve.user_id: {}}}
    await bob.call("PUT", "user", bob.user_id, "account_data", "m.ignored_user_list", body=ignored)
    await bob.now(SHORT)
    since, sent = bob.since, await ada.say(room, "0", "1", "2")
    await bob.say(room, "own"), await eve.say(room, "ignored")
    await ada.set_state(room, "m.room.topic", {"topic": "new"})
    await ada.say(room, "3", "4", "5")
    return (room, await bob.now(SHORT), since), sent


@pytest.mark.parametrize("limit", [1, 3, 6, 100])
async def test_the_front_and_the_shard_give_the_same_events(bob, gap, limit):
    events, server = await fill(bob, *gap[0], limit=limit)
    assert (bodies(events), server) == (["3", "own", "2", "1", "0"], "front")
    assert (events, "shard") == await fill(bob, *gap[0], limit=limit, filter=ASKS_THE_SHARD)


async def test_a_redaction_shows_at_once(ada, bob, gap):
    (room, _, _), sent = gap
    await ada.call("PUT", "rooms", room, "redact", sent[1], "t", body={})
    assert bodies((await fill(bob, *gap[0]))[0]) == ["3", "own", "2", "0"]


async def test_an_edit_is_bundled(ada, bob, gap):
    (room, _, _), sent = gap
    edit = {"msgtype": "m.text", "body": "zero"}
    relation = {"rel_type": "m.replace", "event_id": sent[0]}
    await ada.send(room, {**edit, "m.new_content": edit, "m.relates_to": relation})
    assert "m.replace" in (await fill(bob, *gap[0]))[0][-1]["unsigned"]["m.relations"]


async def test_nothing_after_a_ban_is_served(ada, bob, gap):
    (room, _, since), _ = gap
    await ada.act(room, "ban", user_id=bob.user_id)
    await ada.say(room, "secret")
    page = await bob.read(room, "messages", dir="b", from_=f"p{2**40}", to=since)
    assert page.status == 403 or "secret" not in bodies(page.ok()["chunk"])
