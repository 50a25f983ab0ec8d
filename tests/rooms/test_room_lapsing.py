"""An old topic keeps its content behind the anchor horizon, as it may become current again."""

from types import SimpleNamespace

import pytest

from cairn.protocol.events import redact_event
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.model import Compacted
from cairn.rooms.packs.form import label
from cairn.rooms.registry import require_room
from cairn.rooms.store.schema import LAPSED, OTHER_STATE
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    full_resolution,
    new_room,
    receive,
    say,
)

TOPIC = ("m.room.topic", "")


def put(room, key, sender=ADA, **content):
    with room.writing():
        return room.send(sender, key[0], content, key[1])


def room_with_a_moderator(shard, version):
    room = new_room(shard, version)
    users = {BEN: 50} | ({} if version == "12" else {ADA: 100})
    put(room, ("m.room.power_levels", ""), users=users)
    put(room, ("m.room.member", BEN), BEN, membership="join")
    return room


@pytest.mark.parametrize("version", ["1", "10", "12"])
@pytest.mark.parametrize("has_lapsed", [False, True])
def test_an_old_topic_that_wins_later(on_shard, version, has_lapsed):
    """A late branch bans whoever set the newer one. Format 4 had kept only its redacted form."""
    story = SimpleNamespace()

    def expire(shard):
        room = room_with_a_moderator(shard, version)
        story.old, story.late = put(room, TOPIC, topic="old"), Branch(room)
        put(room, TOPIC, BEN, topic="new")
        say(room), say(room), say(room)
        compact_room(shard, room.room_id, 2)
        expire_anchors(shard, room.room_id, 2**62)
        assert room.head.horizon > story.old.number
        if has_lapsed:
            key, redacted = (
                room.events.key(story.old.number),
                redact_event(story.old.event, room.version),
            )
            LAPSED.put(shard, key, label(int(version), redacted.event_id) + redacted.json)
            OTHER_STATE.drop(shard, key, key + b"\0")

    def revive(shard):
        room, old = require_room(shard, story.late.room_id), story.old
        assert isinstance(room.lookup(old.event.event_id), Compacted) == has_lapsed
        receive(room, story.late.member(BEN, "ban", ADA))
        assert room.state_number(TOPIC) == old.number
        assert full_resolution(room)[TOPIC] == old.event.event_id
        assert room.state_event(TOPIC).content == ({} if has_lapsed else {"topic": "old"})
        receive(room, old.event)
        assert room.lookup(old.event.event_id).entry.event.content == {"topic": "old"}
        assert verify_room(shard, room.room_id, True).problems == []

    on_shard(expire, revive)
