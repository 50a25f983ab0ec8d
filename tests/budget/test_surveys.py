"""Watching a server must not read more of a room as the room grows."""

import random
from itertools import pairwise

from cairn.monitoring.survey import name_of, survey_shard
from cairn.rooms.compaction import stretches, surveying
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.store import milestones
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say


def test_surveys_of_a_growing_room_ask_about_the_same_events():
    chance, cut, last, asked = random.Random(1), 12_345, 312_345, set()
    for _ in range(50):
        cut, last = cut + chance.randrange(500), last + chance.randrange(500)
        ends = stretches.stretch_ends(cut, last - cut)
        stretch = (last - cut) / len(ends)
        assert all(before < after for before, after in pairwise([cut, *ends]))
        assert all(abs(end - cut - n * stretch) <= stretch / 2 for n, end in enumerate(ends, 1))
        assert ends[-1] == last
        asked.update(ends[:-1])
    assert len(asked) < 2 * milestones.MAX_SAMPLES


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


async def test_a_new_owner_finds_ages_without_reading_a_record_for_each(tmp_path, monkeypatch):
    def fill(shard):
        room = new_room(shard)
        for number in range(2500):
            room.head.received_s += 1
            say(room)
            shard.pause()
            if number == 700:
                compact_room(shard, room.room_id, 500)
        ends = stretches.stretch_ends(room.head.cut, room.head.last - room.head.cut)
        assert len(milestones.MILESTONES.get(shard, room.room_id)) <= 2 * samples + 1
        return [1000 * room.events.record(end).received_s for end in ends]

    monkeypatch.setattr("cairn.cluster.shard.ages.TOLERANCE_MS", 3_600_000)  # The stamps run ahead.
    samples, read, real = 8, [], surveying._arrival_ms
    for module in (stretches, milestones):
        monkeypatch.setattr(module, "MAX_SAMPLES", samples)
    monkeypatch.setattr(surveying, "_arrival_ms", lambda room, n: read.append(n) or real(room, n))
    async with LocalCluster(tmp_path, shards=1) as local:
        truth = await local.on_shard(0, fill)
        await local.reopen(0)
        (ages,) = await local.call(surveying.message_ages, 0)
    assert ages.ends_ms == truth
    assert len(set(truth)) == samples
    assert len(set(read)) == 2  # The oldest anchor and the newest event.
