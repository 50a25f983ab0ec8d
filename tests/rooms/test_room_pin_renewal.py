from cairn.rooms.compaction import pins
from cairn.rooms.compaction.operations import compact_room
from tests.rooms.room_rig import new_room, say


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
