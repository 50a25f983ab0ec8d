"""The governor weighs a room by what it takes on disk, from a new owner's first answer on."""

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.store.schema import MESSAGES
from cairn.services.budget import owned
from tests.budget.floods import noise
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_floods_of_rows import (
    counted_room,
    no_rest,  # noqa: F401
    no_tidying,  # noqa: F401
)
from tests.budget.test_frozen_rooms import send
from tests.rooms.room_rig import ADA, new_room, say

pytestmark = pytest.mark.usefixtures("no_tidying")


def weights(shard):
    return {ages.room_id: ages.packed_bytes for ages in message_ages(shard, 0)}


def talk(room, texts):
    for each in texts:
        say(room, each)
        room.shard.pause()


async def test_messages_that_pack_well_weigh_little(tmp_path):
    def work(shard):
        dull, noisy = new_room(shard, "11"), new_room(shard, "12")
        talk(dull, ["All is well. " * 2000] * 100)
        talk(noisy, [noise(26_000) for _ in range(100)])
        settle(shard)
        found = weights(shard)
        assert found[dull.room_id] < found[noisy.room_id] / 10
        assert sum(found.values()) == pytest.approx(live_bytes(shard)[MESSAGES.name], rel=0.1)

    await on_small_server(tmp_path, work)


@pytest.mark.parametrize("is_sealed", [True, False])
async def test_a_cut_counts_at_once(tmp_path, is_sealed):
    """Until its bytes are erased, the next cut would otherwise fall on the same room."""

    def work(shard):
        talk(room := new_room(shard), [noise(26_000 if is_sealed else 500) for _ in range(100)])
        if is_sealed:
            settle(shard)
        before = weights(shard)[room.room_id]
        compact_room(shard, room.room_id, 25)
        assert weights(shard)[room.room_id] == pytest.approx(before / 4, rel=0.1)

    await on_small_server(tmp_path, work)


async def test_the_first_answer_is_measured_like_later_ones(tmp_path):
    def work(shard):
        room = counted_room(shard)
        for number in range(100):
            send(room, ADA, "org.example.list", {"list": ["same"] * 3000, "number": number}, "")
            shard.pause()
        settle(shard)
        [first] = message_ages(shard, 0)
        owned.survey(shard, 0)
        [later] = message_ages(shard, 0)
        assert first.floor_bytes == pytest.approx(later.floor_bytes, rel=0.1)

    await on_small_server(tmp_path, work)


async def test_a_room_whose_length_is_far_too_low_is_still_offered_for_a_cut(tmp_path):
    def work(shard):
        talk(room := new_room(shard), [noise(26_000) for _ in range(100)])
        settle(shard)
        room.head.message_bytes = 100
        [ages] = message_ages(shard, 0)
        assert ages.stretch_bytes * len(ages.ends_ms) > 0.9 * ages.packed_bytes

    await on_small_server(tmp_path, work)
