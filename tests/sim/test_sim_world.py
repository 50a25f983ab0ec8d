"""The world and its traffic have the shape that the workloads promise."""

import random
from types import SimpleNamespace

import pytest

from sim.workloads import schedule
from sim.workloads.spec import Stage
from sim.workloads.world import Census, Health, World, is_online


@pytest.mark.parametrize("scale", [0.001, 0.1, 1])
def test_mean_fan_out_is_twenty(scale):
    world = World(Census.at(scale), seed=7)
    members = sum(room.share * sum(map(is_online, room.members)) for room in world.rooms)
    servers = sum(
        room.share * sum(world.health[s] is Health.HEALTHY for s in room.speakers + room.listeners)
        for room in world.rooms
    )
    assert (members, servers) == pytest.approx((20, 20), abs=0.5)
    assert set(world.health) == set(Health)
    for room in world.rooms:
        assert len(set(room.members)) == len(room.members)
        assert {world.census.cell_of_server(s) for s in room.speakers} == {room.cell}


def test_full_scale_is_kettleworth():
    world = World(Census.at(1), seed=7)
    assert world.census == Census(9000, 40, 60_000, 3000, cells=96)
    largest = max(len(room.speakers + room.listeners) for room in world.rooms)
    assert largest == pytest.approx(2000, abs=5)


def test_the_seed_decides_the_world():
    one, again, other = (World(Census.at(0.02), seed).rooms for seed in (1, 1, 2))
    assert one == again != other


@pytest.fixture
def rooms():
    live = [SimpleNamespace(plan=plan) for plan in World(Census.at(0.02), seed=7).rooms]
    for room in live:
        room.voices = [SimpleNamespace(room=room, link=server) for server in room.plan.speakers]
    return live


def test_everyday_mix(rooms):
    slots = list(schedule.everyday(random.Random(1), rooms, Stage(1, 2000, 10, 0)))
    remote = [work[0] for _, work in slots if isinstance(work, list)]
    local = [work for _, work in slots if not isinstance(work, list)]
    withheld = sum(send.twist is schedule.Twist.WITHHELD_PARENT for send in remote)
    chosen = [send.voice.room for send in remote] + [send.room for send in local]
    public = [room for room in chosen if not room.plan.private]

    assert len(slots) + withheld == pytest.approx(20_000, rel=0.005)
    assert [due for due, _ in slots] == sorted(due for due, _ in slots if 0 <= due <= 10)
    assert len(local) / len(slots) == pytest.approx(0.25, abs=0.01)
    assert sum(send.membership for send in remote) / len(public) == pytest.approx(0.25, abs=0.01)


def test_bulk_transactions_are_full_and_keep_the_rooms_shares(rooms):
    batches = [work for _, work in schedule.bulk(random.Random(1), rooms, Stage(1, 10_000, 10, 0))]
    assert len(batches) == pytest.approx(2000, abs=1)
    assert all(len(batch) == 50 and len({s.voice.link for s in batch}) == 1 for batch in batches)
    hottest = sum(send.voice.room is rooms[0] for batch in batches for send in batch)
    assert hottest / 100_000 == pytest.approx(rooms[0].plan.share, rel=0.1)
