"""What a cut leaves of a refused event has no text, and follows redactions and the level."""

from collections import Counter

import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.protocol.events import parent_hashes
from cairn.rooms.compaction.growth import floor_growth, thaw
from cairn.rooms.compaction.measuring import FloorSurvey
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.intake.local_events import send_span
from cairn.rooms.model import Compacted
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.store.skeletons import SKELETONS
from cairn.rooms.write import kept_hashes, links
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say
from tests.rooms.test_closing_gaps import EVE, TOPIC, TROLL, across, ban, peopled

REDACTION = "m.room.redaction"


def with_a_gap(shard, version="10"):
    """Also gives a line on which the troll has not been banned, and the parent that is missing."""
    unaware = Branch(room := peopled(shard, version))
    ban(room)
    missing = (branch := Branch(room)).say(EVE)
    across(room, branch.say(EVE), room.current)
    return room, unaware, missing


def cut(room):
    for _ in range(5):  # The newest bodies stay.
        say(room)
    compact_room(room.shard, room.room_id, 0)


def held(shard):
    return b"".join(body for _, body in SKELETONS.under(shard))


@pytest.mark.parametrize("version", ["1", "10", "11"])
def test_a_refused_message_or_redaction_keeps_no_text(on_shard, version):
    def check(shard):
        room, unaware, _ = with_a_gap(shard, version)
        said = unaware.say(TROLL, "secret")
        content = {"redacts": said.event_id, "reason": "secret"}
        receive(room, said, redaction := unaware.event(TROLL, REDACTION, content))
        cut(room)
        for event in said, redaction:
            assert isinstance(room.lookup(event.event_id), Compacted)
            kept = room.events.outline(room.events.require(event.event_id)).event
            assert (kept.event_id, kept.redacts) == (event.event_id, event.redacts)
        assert redaction.redacts == said.event_id and b"secret" not in held(shard)

    on_shard(check)


def test_a_redaction_reaches_a_rejected_state_event(on_shard):
    def check(shard):
        room, _, _ = with_a_gap(shard)
        receive(room, topic := Branch(room).event(EVE, TOPIC, {"topic": "secret"}, ""))
        cut(room)
        assert b"secret" in held(shard)
        with room.writing():
            room.send(ADA, REDACTION, {"redacts": topic.event_id})
        assert topic.event_id.encode() in held(shard) and b"secret" not in held(shard)
        assert isinstance(room.lookup(topic.event_id), Compacted)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


@pytest.mark.parametrize("end", ["the gap closes", "the horizon passes"])
def test_skeletons_count_as_growth_until_they_go(on_shard, monkeypatch, end):
    monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: None)  # No server is away.

    def growth(room):
        FloorSurvey(room.shard).finish(Counter(), lambda size: size.sealed)
        return floor_growth(room)

    def check(shard):
        room, unaware, missing = with_a_gap(shard)
        thaw(shard, room.room_id)
        receive(room, *(unaware.say(TROLL) for _ in range(100)))
        before = growth(room)
        cut(room)
        assert growth(room) > before + 100 * 50
        if end == "the gap closes":
            receive(room, missing)
            cut(room)
        else:
            expire_anchors(shard, room.room_id, 1 << 60)
        assert not held(shard)

    on_shard(check)


def test_level_7_keeps_none(on_shard):
    def check(shard):
        LEVEL.put(shard, value=7)
        room, unaware, _ = with_a_gap(shard)
        receive(room, said := unaware.say(TROLL))
        room.events.keep_skeleton(room.events.require(said.event_id))
        cut(room)
        assert not held(shard) and not any(links.UNLINKED.under(shard))

    on_shard(check)


@pytest.mark.parametrize("level", [7, 8])
def test_a_compacted_parent_is_cited_by_its_hash_where_ids_are_chosen(on_shard, level):
    def check(shard):
        LEVEL.put(shard, value=level)
        parent = say(room := new_room(shard, "2")).event
        tips = list(room.head.tips)
        cut(room)
        assert isinstance(room.lookup(parent.event_id), Compacted)
        with room.writing():
            dummy = send_span(room, ADA, "org.matrix.dummy_event", tips, is_aside=False)
        cited = parent_hashes(room.entry(dummy.number).event)
        assert cited == {parent.event_id: kept_hashes.of_event(room, parent).own}

    on_shard(check)
