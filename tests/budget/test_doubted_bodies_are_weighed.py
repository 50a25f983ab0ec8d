"""The governor weighs doubted messages with their room's, so they go when their space is needed."""

import base64
import random
from copy import copy

import pytest

from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms.compaction import growth
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.store.doubted import DOUBTED
from cairn.services.budget import owned, recounting
from cairn.services.budget.policy import Gauge
from cairn.services.budget.sharing import Sharing
from tests.budget.test_cuts_that_would_grow import pin
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import receive, say
from tests.rooms.test_room_expired_history import BOB, drop_hashes, expire, shared_room

MB, COUNT, SIZE = 1_000_000, 40, 30_000


@pytest.fixture
async def local(tmp_path, monkeypatch):
    drop_hashes(monkeypatch)
    monkeypatch.setattr(recounting, "REST_FACTOR", 0)
    async with LocalCluster(tmp_path, shards=1, budget=30 * MB) as local:
        yield local


def noise(rng):
    return base64.b64encode(rng.randbytes(SIZE)).decode()


def flooded(shard):
    room, branch = shared_room(shard)
    rng = random.Random(0)
    held = [copy(branch).say(BOB, noise(rng)) for _ in range(COUNT)]
    receive(room, branch.say(BOB), branch.say(BOB))
    expire(room)
    growth.begin_counting(room)
    owned.survey(shard, 0)
    for event in held:
        receive_events(shard, 0, "far.test", [event])
    assert len([*DOUBTED.under(shard)]) == COUNT
    return room


def govern(room, excess):
    """`excess` is a part of what the room's messages take."""
    [ages] = message_ages(room.shard, 0)
    room_left = Gauge(100 * MB, 0).room() - ages.packed_bytes
    gauge = Gauge(
        100 * MB, 0, ages.packed_bytes, outage=room_left + int(excess * ages.packed_bytes)
    )
    sharing = Sharing([ages], {room.room_id: 1}, gauge, ages.packed_bytes, 0, 2**60)
    for room_id, before_ms in sharing.due().items():
        compact_room(room.shard, room_id, None, before_ms)


async def test_they_count_as_messages_and_not_towards_freezing_the_room(local):
    def work(shard):
        room = flooded(shard)
        [ages] = message_ages(shard, 0)
        assert min(ages.packed_bytes, ages.message_rows) > COUNT * SIZE
        assert ages.floor_growth < SIZE
        compact_room(shard, room.room_id)
        assert message_ages(shard, 0)[0].packed_bytes < SIZE

    await local.on_shard(0, work)


@pytest.mark.parametrize("excess", [-0.5, 0.5])
async def test_they_go_only_for_space_and_cost_no_later_message(local, monkeypatch, excess):
    def work(shard):
        room = flooded(shard)
        for minute in range(1, 21):
            pass_time(monkeypatch, minute * 60)
            for _ in range(20):
                say(room, "later")
            shard.pause()
        govern(room, excess)
        assert len([*DOUBTED.under(shard)]) == (0 if excess > 0 else COUNT)
        assert room.head.last - room.head.cut >= 400

    await local.on_shard(0, work)


async def test_a_cut_that_frees_them_pays_for_its_pins(local):
    def work(shard):
        room, rng = flooded(shard), random.Random(1)
        pin(room, [say(room, noise(rng)).event.event_id for _ in range(3)])
        message_ages(shard, 0)
        compact_room(shard, room.room_id)
        assert not any(DOUBTED.under(shard))

    await local.on_shard(0, work)
