import random

from cairn.cluster.sealed import settle
from cairn.rooms import pins
from cairn.rooms.compaction.operations import (
    compact_room,
    expire_anchors,
    reclaim_anchors,
    verify_room,
)
from cairn.rooms.model import Unknown
from cairn.rooms.registry import require_room
from cairn.rooms.store import event_store, horizon
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say


def test_a_pin_renewed_while_a_cut_forgets_old_ones_still_holds(on_shard, monkeypatch):
    def work(shard):
        room = new_room(shard)
        said = [say(room, str(number)) for number in range(20)]
        first, renewed = said[2], said[8]
        room.pin([first.event.event_id, renewed.event.event_id], -60)
        pause = shard.pause

        def renew_once_the_first_is_forgotten():
            if pins.PINS.get(shard, room.events.key(first.number)) is None:
                monkeypatch.setattr(shard, "pause", pause)
                room.pin([renewed.event.event_id], 60)
            pause()

        monkeypatch.setattr(shard, "pause", renew_once_the_first_is_forgotten)
        compact_room(shard, room.room_id)
        assert room.entry(first.number) is None
        assert room.entry(renewed.number) is not None

    on_shard(work)


def test_a_second_cut_reads_no_body_again_for_the_same_pins(on_shard, monkeypatch):
    def work(shard):
        room = new_room(shard)
        said = [say(room) for _ in range(100)]
        room.pin([entry.event.event_id for entry in said[10:90:10]], 60)
        compact_room(shard, room.room_id)
        held, read, entry = pins.held(room), [], room.entry
        say(room)
        monkeypatch.setattr(room, "entry", lambda number: read.append(number) or entry(number))
        compact_room(shard, room.room_id)
        assert (len(held), pins.held(room)[:24]) == (27, held[:24])
        assert min(read) > said[90].number

    on_shard(work)


def test_a_parent_that_turns_up_between_two_cuts_is_pinned_by_the_second(on_shard):
    def work(shard):
        room = new_room(shard)
        branch, state = Branch(room), room.current
        early = say(room)
        parent, child = branch.say(), branch.say()
        with room.writing():
            room.receive(child, {parent.event_id: state})
        room.pin([child.event_id], 60)
        assert compact_room(shard, room.room_id, 1).checkpoint.cut == early.number
        (placed,) = receive(room, parent)
        [say(room) for _ in range(5)]
        compact_room(shard, room.room_id)
        assert placed.number in pins.held(room)

    on_shard(work)


def test_a_pinned_message_outlasts_the_anchor_horizon_and_does_not_hold_it_back(on_shard):
    kept = {}

    def pin(room, *event_ids):
        with room.writing():
            room.send(ADA, "m.room.pinned_events", {"pinned": list(event_ids)}, "")
        [say(room) for _ in range(5)]
        compact_room(room.shard, room.room_id)
        expire_anchors(room.shard, room.room_id, 1 << 60)
        reclaim_anchors(room.shard, 0)

    def first(shard):
        room = new_room(shard)
        pinned, other = (say(room).event.event_id for _ in range(2))
        kept.update(room=room.room_id, pinned=pinned, other=other)
        pin(room, pinned)

    def second(shard):
        room = require_room(shard, kept["room"])
        assert isinstance(room.lookup(kept["other"]), Unknown)
        assert room.lookup(kept["pinned"]).entry.event.content["body"] == "hi"
        assert verify_room(shard, room.room_id).problems == []
        pin(room)
        assert isinstance(room.lookup(kept["pinned"]), Unknown)
        assert not horizon.spared_in(shard, room.prefix)

    on_shard(first, second)


def test_a_cut_pins_the_same_whether_or_not_records_say_how_far_back_parents_lie(on_shard):
    def check(shard):
        room, chance = new_room(shard), random.Random(2)
        forks = [Branch(room) for _ in range(4)]
        for n in range(400):
            fork, other = chance.choices(forks, [20, 10, 3, 1], k=2)
            also = other.parents if other is not fork and chance.random() < 0.3 else ()
            receive(room, fork.say(body=str(n), also=also))
        settle(shard)
        event_store._records.clear()
        cuts = range(1, room.last_number)
        with_reach = [pins.needed_lately(room, cut, []) for cut in cuts]
        records = [room.events.record(number) for number in cuts]
        assert sum(record.reach > 0 for record in records) > 350
        for record in records:
            record.reach = 0
            room.events.save(record)
        assert [pins.needed_lately(room, cut, []) for cut in cuts] == with_reach

    on_shard(check)
