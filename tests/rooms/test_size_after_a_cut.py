"""The governor's figure for a room's messages follows what a cut really drops."""

import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.weighing import OLDER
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


def test_a_figure_that_an_earlier_release_left_too_low_does_not_run_out(on_shard):  # noqa: F811
    """The governor would then see nothing to cut."""

    def check(shard):
        room = new_room(shard)
        for text in SHORT + LONG:
            say(room, text)
        compact_room(shard, room.room_id, 10)
        OLDER.delete(shard, room.room_id)
        room.head.message_bytes //= 10
        before = room.head.message_bytes
        for keep in (8, 5):
            compact_room(shard, room.room_id, keep)
            assert room.head.message_bytes == pytest.approx(before * keep / 10, abs=2)
        said = [say(room, text) for text in SHORT]
        compact_room(shard, room.room_id, 150)
        assert room.head.message_bytes == size_of(said[-150:])

    on_shard(check)
