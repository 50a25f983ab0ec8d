"""Members get a whole count or none, and a room's rule reaches the bodies held for servers."""

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.shard.level import LEVEL
from cairn.rooms import pins, relations
from cairn.rooms.compaction import retention
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.history.relations import Query, read_relations
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.views.news import Viewer
from tests.rooms.room_rig import ADA, new_room, say


def vote(room, poll):
    with room.writing():
        about = {"m.relates_to": {"rel_type": "m.reference", "event_id": poll}}
        room.send(ADA, "m.poll.response", about)


def count(room, poll):
    query = Query(None, None, True, 100, "m.reference")
    listed, absent = read_relations(room.shard, room.room_id, Viewer(ADA), poll, query)
    return len(listed.events) if listed else absent.checkpoint.number and "compacted"


@pytest.mark.parametrize(("first_level", "counted"), [(8, 61), (7, "compacted")])
def test_a_pinned_poll_is_counted_whole_or_not_at_all(on_shard, first_level, counted):
    def work(shard):
        LEVEL.put(shard, value=first_level)
        poll = say(room := new_room(shard)).event.event_id
        with room.writing():
            room.send(ADA, "m.room.pinned_events", {"pinned": [poll]}, "")
        for _ in range(2):
            [shard.pause() or vote(room, poll) for _ in range(30)]
            compact_room(shard, room.room_id)
            expire_anchors(shard, room.room_id, 1 << 60)
            settle(shard)
            relations.CHILDREN.sweep(shard)
            LEVEL.put(shard, value=8)
        vote(room, poll)
        assert count(room, poll) == counted

    on_shard(work)


@pytest.mark.parametrize(
    ("is_anyone_away", "is_in_log"), [(False, False), (True, False), (False, True)]
)
def test_a_rule_empties_what_is_held_for_servers(on_shard, monkeypatch, is_anyone_away, is_in_log):
    def work(shard):
        pinned = say(room := new_room(shard), "pinned")
        with room.writing():
            room.send(ADA, "m.room.pinned_events", {"pinned": [pinned.event.event_id]}, "")
        [say(room, "secret") for _ in range(5)]
        if is_anyone_away:
            debts.owe(shard, 0, "away.test", {room.room_id: room.head.last})
        compact_room(shard, room.room_id)
        if is_in_log:  # As in a busy room at any time, since events are confirmed late.
            monkeypatch.setattr(OutboundLog, "oldest_event", lambda *_: room.head.last + 1)
        retention.RULES.put(shard, room.room_id, value=retention.RoomRule(max_age_ms=1000))
        ago_ms = retention.ago_ms
        monkeypatch.setattr(retention, "ago_ms", lambda shard, ms: ago_ms(shard, ms) + 60_000)
        retention.apply_rules(shard)
        bodies = [room.entry(number).event.content.get("body") for number in pins.held(room)]
        assert bodies == ["pinned", *["secret" if is_anyone_away else None] * 3]
        assert say(room) and not verify_room(shard, room.room_id).problems

    on_shard(work)


@pytest.mark.parametrize("backwards", [False, True])
def test_a_page_of_kept_votes_does_not_read_the_whole_poll(on_shard, monkeypatch, backwards):
    def work(shard):
        def counted(value, decode=relations._decode_child):
            read.append(value)
            return decode(value)

        LEVEL.put(shard, value=8)
        poll = say(room := new_room(shard)).event.event_id
        with room.writing():
            room.send(ADA, "m.room.pinned_events", {"pinned": [poll]}, "")
        [shard.pause() or vote(room, poll) for _ in range(400)]
        compact_room(shard, room.room_id)
        monkeypatch.setattr(relations, "_decode_child", counted)
        query, votes, read = Query(None, None, backwards, 40, "m.reference"), [], []
        while not votes or query.start:
            read.clear()
            listed, _ = read_relations(shard, room.room_id, Viewer(ADA), poll, query)
            votes, query.start = votes + listed.events, listed.next
            assert len(read) <= query.limit + 1 + relations.MAX_REFERENCES
        assert len(votes) == len(set(votes)) == 400

    on_shard(work)
