"""The governor weighs a room by what it takes on disk, from a new owner's first answer on."""

import pytest

from cairn.cluster.ownership import controller
from cairn.cluster.sealed import settle, upkeep
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.rooms.compaction.growth import packed_size
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.packs import EVENTS
from cairn.rooms.store.schema import MESSAGES
from cairn.services.budget import owned, recounting
from tests.budget.floods import noise
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_cuts_that_would_grow import reply
from tests.budget.test_floods_of_rows import (
    counted_room,
    no_rest,  # noqa: F401
    no_tidying,  # noqa: F401
)
from tests.budget.test_frozen_rooms import send
from tests.rooms.room_rig import ADA, new_room, say

pytestmark = pytest.mark.usefixtures("no_tidying")


@pytest.fixture
def no_sealing(monkeypatch, no_tidying):  # noqa: F811
    """A message weighs a little less once it is sealed, which comes at no fixed time."""
    kept = [job for job in controller.JOBS if job.step.__module__ != upkeep.__name__]
    monkeypatch.setattr(controller, "JOBS", kept)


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
@pytest.mark.usefixtures("no_sealing")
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


@pytest.mark.parametrize("is_sealed", [True, False])
@pytest.mark.parametrize("long", [range(40), range(200, 240), range(360, 400), range(0, 400, 10)])
@pytest.mark.usefixtures("no_sealing")
async def test_each_stretch_holds_what_the_governor_is_told(tmp_path, monkeypatch, long, is_sealed):
    def work(shard):
        room, sizes = new_room(shard), {}
        for number in range(400):
            room.head.received_s += 1
            said = say(room, noise((50_000 if is_sealed else 3000) if number in long else 10))
            sizes[1000 * room.head.received_s] = packed_size(len(said.event.json), 1)
            shard.pause()
        if is_sealed:
            settle(shard)
        [ages] = message_ages(shard, 0)
        for count, end_ms in enumerate(ages.ends_ms, 1):
            held = sum(size for at_ms, size in sizes.items() if at_ms <= end_ms)
            told = sum(sizes.values()) * count / len(ages.ends_ms)
            stretch = sum(sizes.values()) / len(ages.ends_ms)
            assert abs(held - told) < stretch + is_sealed * EVENTS.block_bytes

    monkeypatch.setattr("cairn.cluster.shard.ages.TOLERANCE_MS", 3_600_000)  # The stamps run ahead.
    await on_small_server(tmp_path, work)


async def test_a_cut_counts_at_once_for_a_rooms_threads_too(tmp_path, monkeypatch):
    def work(shard):
        room = new_room(shard)
        for _ in range(1500):
            reply(room, ["$" + noise(43)])
            shard.pause()
        settle(shard)
        before = weights(shard)[room.room_id]
        compact_room(shard, room.room_id, 150)
        assert weights(shard)[room.room_id] < before / 5

    monkeypatch.setattr(recounting, "REST_FACTOR", 10**6)  # As on a shard whose pass takes long.
    await on_small_server(tmp_path, work)
