"""The governor's figure for a room's messages follows what a cut really drops."""

import pytest

from cairn.rooms.compaction.operations import compact_room
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import new_room, say

SHORT, LONG = ["a"] * 200, ["b" * 20_000] * 10


def size_of(entries):
    return sum(len(entry.event.json) for entry in entries)


@pytest.mark.parametrize(("older", "newer"), [(SHORT, LONG), (LONG, SHORT)], ids=["short", "long"])
def test_what_is_left_counts_for_its_own_length(on_shard, older, newer):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        said = [say(room, text) for text in older + newer]
        for keep in (len(newer) + 5, len(newer), 3):
            compact_room(shard, room.room_id, keep)
            assert room.head.message_bytes == size_of(said[-keep:])

    on_shard(check)


@pytest.mark.parametrize("factor", [0, 0.5, 3])
def test_a_wrong_figure_goes_with_the_messages_that_it_was_for(on_shard, factor):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        for text in LONG:
            say(room, text)
        room.head.message_bytes = int(room.head.message_bytes * factor)
        compact_room(shard, room.room_id, 5)
        said = [say(room, text) for text in SHORT]
        compact_room(shard, room.room_id, 150)
        assert room.head.message_bytes == size_of(said[-150:])

    on_shard(check)
