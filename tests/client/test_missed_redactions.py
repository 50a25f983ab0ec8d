"""A device that is offline until a redaction is compacted is still told to drop the text."""

from msgspec.json import decode

from cairn.rooms.client.catch_up import Question, Want, catch_up
from cairn.rooms.client.filters import EventFilter
from cairn.rooms.client.news import View, Viewer
from cairn.rooms.client.standing import standing_of
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.store.schema import REDACTION_TARGETS
from tests.client.readers import SLIDING, section
from tests.federation.scenes import crash
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

EVE, REDACTION = "@eve:a.test", "m.room.redaction"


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
    return [decode(each)["content"]["redacts"] for each in news.redactions]


def test_only_of_those_that_applied_were_missed_and_are_gone(on_shard):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(EVE))
        known, secret, safe, recent = (say(room, str(number)) for number in range(4))
        redact(room, known)
        since = shard.position
        redact(room, say(room, "never held"))
        redact(room, secret)
        receive(room, Branch(room).event(EVE, REDACTION, {"redacts": safe.event.event_id}))
        assert told(room, since) == []
        bury(room)
        redact(room, recent)
        assert told(room, since) == [secret.event.event_id]
        assert told(room, since, View(1, EventFilter(types=("m.room.message",)))) == []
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
        assert not list(REDACTION_TARGETS.under(shard))

    on_shard(check)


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
