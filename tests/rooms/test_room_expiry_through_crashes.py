from itertools import count

from cairn.rooms.compaction import expiry
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Found, Unknown
from cairn.rooms.store import schema
from cairn.rooms.store.head import load_head
from tests.rooms.room_rig import ADA, crash_at_pause, new_room, say, state_ids

SWEPT = (schema.COVERED, schema.REDACTED_BY, schema.REDACTION_TARGETS, schema.WAITING_REDACTIONS)
SWEPT += schema.CUT_REDACTED_BY, schema.CUT_TARGETS


def send(room, kind, content, state_key=None):
    with room.writing():
        return room.send(ADA, kind, content, state_key).event.event_id


def test_a_crash_at_any_step_loses_no_event_and_leaves_no_row(on_shard):
    def work(shard):
        rows_left = set()
        for number in count():
            room = new_room(shard, name=f"room{number}")
            topics = [send(room, "m.room.topic", {"topic": str(n)}, "") for n in range(3)]
            old = [say(room).event.event_id for _ in range(2)]
            for target in (topics[0], *old):
                send(room, "m.room.redaction", {"redacts": target})
            newest = [say(room).event.event_id for _ in range(3)][-1]
            compact_room(shard, room.room_id, 1)
            state = state_ids(room)

            def expire(_, room=room):
                expiry.expire(room, expiry.choose_horizon(room, 2**62))

            has_ended = crash_at_pause(number, expire, shard)
            assert load_head(shard, room.prefix).horizon == room.head.horizon
            assert verify_room(shard, room.room_id, True).problems == []
            expire(shard)
            assert state_ids(room) == state
            assert [room.lookup(each).entry.event.content for each in topics] == [
                {},
                {"topic": "1"},
                {"topic": "2"},
            ]
            assert room.lookup(topics[0]).entry.redacted_by
            assert [type(room.lookup(each)) for each in (*old, newest)] == [Unknown, Unknown, Found]
            rows_left.add(tuple(len([*table.under(shard, room.prefix)]) for table in SWEPT))
            if has_ended:
                break
        assert number >= 3 and len(rows_left) == 1

    on_shard(work)
