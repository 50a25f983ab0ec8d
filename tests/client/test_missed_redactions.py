"""A device whose timelines leave a redaction out is still told to drop the text."""

import asyncio

import pytest

from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from cairn.rooms.write.redaction_targets import targets_from
from tests.client.readers import SLIDING, room_filter, section, timeline
from tests.federation.scenes import crash
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say
from tests.rooms.test_closing_gaps import across

EVE, REDACTION = "@eve:a.test", "m.room.redaction"
RENAMED = {"membership": "join", "displayname": "Robert"}


def redact(room, entry):
    with room.writing():
        room.send(ADA, REDACTION, {"redacts": entry.event.event_id})


def bury(room):
    for _ in range(8):
        say(room, "later")
    compact_room(room.shard, room.room_id, 3)


def told(room, since, view=None, user=ADA, has_left=False):
    want = Want(room.room_id, standing_of(room, user).position, has_left)
    answer = catch_up(room.shard, 0, Question(Viewer(user), [view or View(1)], [want], since))
    (news,) = answer.left if has_left else answer.joined
    return [each.target_id for each in news.redactions]


def test_only_of_those_that_applied_were_missed_and_are_gone(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(EVE))
        known, secret, safe, recent = (say(room, str(number)) for number in range(4))
        redact(room, known)
        since = shard.position
        redact(room, unsynced := say(room, "perhaps pushed"))
        redact(room, secret)
        receive(room, Branch(room).event(EVE, REDACTION, {"redacts": safe.event.event_id}))
        assert told(room, since) == [unsynced.event.event_id]
        bury(room)
        redact(room, recent)
        assert told(room, since) == [unsynced.event.event_id, secret.event.event_id]
        assert told(room, None) == []

    on_shard(check)


def test_one_who_has_left_hears_of_none_that_came_later(on_shard):  # noqa: F811
    def check(shard):
        room, user = new_room(shard), "@cy:" + shard.server_name
        with room.writing():
            room.send(user, "m.room.member", {"membership": "join"}, user)
        before, after = say(room, "before"), say(room, "after")
        since = shard.position
        redact(room, before)
        with room.writing():
            room.send(user, "m.room.member", {"membership": "leave"}, user)
        redact(room, after)
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "ban"}, user)
        bury(room)
        assert told(room, since, user=user, has_left=True) == [before.event.event_id]
        expire_anchors(shard, room.room_id, 2**50)
        assert not list(targets_from(room, 0))

    on_shard(check)


def test_one_that_is_fetched_into_a_gap_which_the_device_has_passed(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, branch.member(EVE), secret := branch.say(EVE))
        redaction = branch.event(EVE, REDACTION, {"redacts": secret.event_id})
        across(room, branch.say(EVE), room.current)
        since = shard.position
        with room.writing():
            room.backfill([redaction])
        assert told(room, since) == [secret.event_id]

    on_shard(check)


@pytest.mark.parametrize("is_one_page", [False, True])
def test_one_that_is_fetched_after_its_target_in_the_same_gap(on_shard, is_one_page):  # noqa: F811
    def check(shard):
        branch = Branch(room := new_room(shard))
        receive(room, branch.member(EVE))
        secret = branch.say(EVE)
        redaction = branch.event(EVE, REDACTION, {"redacts": secret.event_id})
        across(room, branch.say(EVE, also=[secret.event_id]), room.current)
        with room.writing():
            room.backfill([] if is_one_page else [secret])
            since = shard.position
            room.backfill([secret, redaction])
        say(room)
        assert told(room, since) == ([] if is_one_page else [secret.event_id])

    on_shard(check)


def test_past_the_horizon_the_device_is_told_of_the_cut(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        secret, since = say(room, "my address"), shard.position
        redact(room, secret)
        bury(room)
        expire_anchors(shard, room.room_id, 2**50)
        wants = [Want(room.room_id, standing_of(room, ADA).position)]
        (news,) = catch_up(shard, 0, Question(Viewer(ADA), [View(100)], wants, since)).joined
        assert news.is_limited and news.cut

    on_shard(check)


def targets(reply, room):
    return [event["redacts"] for event in timeline(reply, room) if event["type"] == REDACTION]


@pytest.mark.parametrize("is_from_shard", [False, True])
async def test_one_in_a_gap_has_a_stand_in_unless_filtered_out(ada, bob, is_from_shard):
    await bob.join(room := await ada.create_room())
    (secret,) = await ada.say(room, "my address")
    since = (await bob.now())["next_batch"]
    await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
    await ada.say(room, *"abcdefghijk")
    if is_from_shard:
        await bob.call("PUT", "rooms", room, "state", "m.room.member", bob.user_id, body=RENAMED)
    assert targets(await bob.now(), room) == [secret]
    assert targets(await bob.now(), room) == []
    bob.since = since
    assert targets(await bob.now(room_filter(timeline={"types": ["m.room.message"]})), room) == []


@pytest.mark.parametrize("is_cut", [False, True])
async def test_more_than_a_reply_takes_come_in_the_next(cairn, ada, bob, is_cut):
    await bob.join(room := await ada.create_room())
    parts = await asyncio.gather(*[ada.say(room, *"x" * 77) for _ in range(13)])
    await bob.now()

    async def redact_all(secrets):
        for secret in secrets:
            await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})

    await asyncio.gather(*map(redact_all, parts))
    await ada.say(room, *"abcdefghijk")
    if is_cut:
        cairn.run("compact", "--room", room, "--keep-newest", "0")
    replies = [targets(await bob.now(), room) for _ in range(3)]
    assert list(map(len, replies)) == [1000, 1, 0]
    assert set().union(*replies) == set().union(*parts)


async def test_both_syncs_give_the_stand_in_ahead_of_the_notice(start_cairn, enrol):
    ada = await enrol(cairn := start_cairn(), "ada")
    room = await ada.create_room()
    (secret,) = await ada.say(room, "my address")
    await ada.now()
    body = {"room_subscriptions": {room: {"timeline_limit": 5}}}
    position = (await ada.ask("POST", SLIDING, body)).ok()["pos"]
    await ada.call("PUT", "rooms", room, "redact", secret, "1", body={})
    await ada.say(room, *"abc")
    cairn.run("compact", "--room", room, "--keep-newest", "0")
    crash(cairn)  # A front would still have the redaction in its memory.
    ada.close()
    synced = section(await ada.now(), room)["timeline"]
    slid = (await ada.ask("POST", SLIDING, body, pos=position)).ok()
    for events in (synced["events"], slid["rooms"][room]["timeline"]):
        assert [e["redacts"] for e in events if e["type"] == REDACTION] == [secret]
        assert [event["type"] for event in events] == [REDACTION, "m.room.message"]
