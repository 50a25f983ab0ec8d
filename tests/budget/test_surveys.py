"""Watching a server must not read more of a room as the room grows."""

import random
from itertools import pairwise

from cairn.monitoring.survey import name_of, survey_shard
from cairn.rooms.compaction import surveying
from cairn.rooms.compaction.operations import compact_room
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say


def test_surveys_of_a_growing_room_ask_about_the_same_events():
    chance, cut, last, asked = random.Random(1), 12_345, 312_345, set()
    for _ in range(50):
        cut, last = cut + chance.randrange(500), last + chance.randrange(500)
        ends = surveying._stretch_ends(cut, last - cut)
        stretch = (last - cut) / len(ends)
        assert all(before < after for before, after in pairwise([cut, *ends]))
        assert all(abs(end - cut - n * stretch) <= stretch / 2 for n, end in enumerate(ends, 1))
        assert ends[-1] == last
        asked.update(ends[:-1])
    assert len(asked) < 2 * surveying.MAX_SAMPLES


async def test_status_reads_one_record_of_a_room_and_no_body(tmp_path, monkeypatch):
    def work(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.name", {"name": "Kettles"}, "")
        [say(room) for _ in range(100)]
        assert surveying.newest_cut_ms(shard, 0) == 0
        compact_room(shard, room.room_id, 50)
        assert name_of(shard, room.room_id) == "Kettles"
        read, record = [], room.events.record
        arrived_ms = record(room.head.cut).received_s * 1000
        monkeypatch.setattr(room.events, "record", lambda at: read.append(at) or record(at))
        monkeypatch.setattr(room, "state_event", None)
        for _ in range(2):
            assert surveying.newest_cut_ms(shard, 0) == arrived_ms
            assert survey_shard(shard, 0).largest[0].events == 105
        assert read == [room.head.cut]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)
