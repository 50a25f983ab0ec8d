"""A cut that lets many pins go does not hold its room for all of them."""

from itertools import pairwise

from cairn.rooms import pins
from cairn.rooms.compaction import cutting
from cairn.rooms.compaction.operations import compact_room
from tests.rooms.room_rig import new_room, say


def test_they_go_in_batches_and_one_that_is_needed_again_stays(on_shard, monkeypatch):
    def check(shard):
        room = new_room(shard)
        said = [say(room) for _ in range(40)]
        with monkeypatch.context() as patch:
            patch.setattr(pins, "OWED", [lambda *_: [each.number for each in said]])
            compact_room(shard, room.room_id, 1)
        for _ in range(10):
            say(room)
        holding, held = cutting._holding, []

        def noted(room):
            held.append(len(pins.held(room)))
            if held[-1] < held[0]:
                pins.add(room, [said[30].event.event_id], 60)
            return holding(room)

        monkeypatch.setattr(cutting, "UNPINNED_AT_ONCE", 8)
        monkeypatch.setattr(cutting, "_holding", noted)
        compact_room(shard, room.room_id, 1)
        held.append(len(pins.held(room)))
        assert max(before - after for before, after in pairwise(held)) == 8
        assert room.entry(said[30].number) and not room.entry(said[35].number)

    on_shard(check)
