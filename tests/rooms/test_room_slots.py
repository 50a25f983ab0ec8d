"""Blocks of slots and rows of their own read as one timeline."""

import random

import pytest

from cairn.cluster.sealed import settle
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.model import END, START
from cairn.rooms.store import slots
from tests.rooms.room_rig import Branch, new_room, receive


@pytest.mark.parametrize("tip_bytes", [12, slots.MAX_TIP_BYTES])
def test_any_range_and_any_cut_agree_with_what_was_stored(on_shard, monkeypatch, tip_bytes):
    monkeypatch.setattr(slots, "MAX_TIP_BYTES", tip_bytes)

    def check(shard):
        room, chance = new_room(shard), random.Random(1)
        forks, tips_after = [Branch(room) for _ in range(3)], {}
        with room.writing():
            for n in range(300):
                fork = chance.choice(forks)
                if chance.random() < 0.1:
                    receive(room, fork.say("@stranger:other.test"))
                elif chance.random() < 0.05:
                    room.add_outliers([Branch(room).say(body=f"{n} {k}") for k in range(70)])
                else:
                    receive(room, fork.say(body=str(n)))
                tips_after[room.head.last_slot] = sorted(room.extremities)
        settle(shard)
        entries = (room.entry(number) for number in range(1, room.last_number + 1))
        stored = [(entry.cursor, entry.number) for entry in entries if entry.cursor]
        edges = [START, END, *(c[:size] + more for c, _ in stored for size, more in EDGES)]
        for keep in (200, 130, 61, 3):
            for _ in range(200):
                low, high = sorted(chance.sample(edges, 2))
                limit, backwards = chance.choice([1, 5, 64, 1000]), chance.random() < 0.5
                expected = sorted((r for r in stored if low <= r[0] < high), reverse=backwards)
                assert room.order.rows(low, high, limit, backwards) == expected[:limit]
            checkpoint = compact_room(shard, room.room_id, keep).checkpoint
            last_slot, stored = stored[-keep - 1][1], stored[-keep:]
            assert list(checkpoint.extremities) == tips_after[last_slot]

    on_shard(check)


EDGES = [(4, b""), (5, b""), (6, b""), (6, b"\0")]
