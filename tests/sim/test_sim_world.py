"""The world and its traffic have the shape that the workloads promise."""

import random
import statistics
from collections import Counter
from dataclasses import replace
from types import SimpleNamespace

import pytest

from sim.workloads import schedule
from sim.workloads.spec import Stage
from sim.workloads.world import Census, Health, World, draw_round_trips, is_online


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


@pytest.mark.parametrize("scale", [0.001, 0.1])
def test_a_crowd_joins_a_public_room_in_its_cell_and_changes_nothing_else(scale):
    census = Census.at(scale, crowd=2000, devices=3)
    rooms = World(census, seed=7).rooms
    [crowded] = [room for room in rooms if room.crowd]

    assert [replace(room, crowd=()) for room in rooms] == World(Census.at(scale), seed=7).rooms
    assert len(set(crowded.crowd) - {*crowded.speakers, *crowded.listeners}) == 2000
    assert {census.cell_of_server(server) for server in crowded.crowd} == {crowded.cell}
    assert not crowded.private


def test_most_of_a_crowd_speaks(rooms):
    for room in rooms:
        room.crowd = []
    assert not list(schedule.crowd(random.Random(1), rooms, Stage(1, 500, 10, 0)))

    rooms[0].crowd = [SimpleNamespace(room=rooms[0], link=server) for server in range(2000)]
    sends = [work[0] for _, work in schedule.crowd(random.Random(1), rooms, Stage(1, 500, 10, 0))]
    assert len(sends) == pytest.approx(5000, rel=0.02)
    assert len({send.voice.link for send in sends}) > 1750


def test_round_trips_are_uneven_around_their_median():
    round_trips = draw_round_trips(Census.at(1), 7, 0.1)
    shortest, *_, longest = statistics.quantiles(round_trips, n=10)

    assert statistics.median(round_trips) == pytest.approx(0.1)
    assert (shortest, longest) == pytest.approx((0.02, 0.3), rel=0.15)


def test_bursts_move_events_without_changing_them_or_their_order(rooms):
    even = list(schedule.everyday(random.Random(1), rooms, Stage(1, 1000, 30, 0)))
    moved = list(schedule.in_bursts(even, 5, 30))
    dues = [due for due, _ in moved]
    tenths = Counter(int(due * 10) for due in dues)

    assert [id(work) for _, work in moved] == [id(work) for _, work in even]
    assert dues == [(work[0] if isinstance(work, list) else work).due for _, work in moved]
    assert dues == sorted(due for due in dues if 0 <= due <= 30)
    assert sum(count > 400 for count in tenths.values()) == pytest.approx(30, abs=3)
    assert statistics.median(tenths.values()) == pytest.approx(56, abs=3)


def test_more_large_rooms_than_their_usual_spacing_allows():
    census = replace(Census.at(0.1), large_rooms=500)
    assert sum(room.large for room in World(census, seed=7).rooms) == 500
