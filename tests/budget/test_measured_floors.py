"""A floor is charged to the room and the engine that really hold it."""

import base64
import random

import pytest

from cairn.accounts import backups
from cairn.cluster.sealed import settle
from cairn.rooms import upkeep
from cairn.rooms.compaction import growth
from cairn.rooms.registry import require_room
from cairn.rooms.write import parking
from cairn.services.budget import owned, recounting
from cairn.storage.engines import open_engine
from tests.budget.test_frozen_rooms import send
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive

NO_LIMITS = {"limits": {"rate": False}}


@pytest.fixture(autouse=True)
def no_rest(monkeypatch):
    monkeypatch.setattr(recounting, "REST_FACTOR", 0)


def counted_room(shard, name):
    growth.begin_counting(room := new_room(shard, name=name))
    owned.survey(shard, 0)
    return room


def join(room, users):
    for user in users:
        send(room, user, "m.room.member", {"membership": "join"}, user)
        room.shard.pause()


def long_ids(rng, count):
    return [f"@{rng.randbytes(115).hex()}:far.test" for _ in range(count)]


async def test_state_that_packs_to_nothing_hides_no_other_rooms_flood(tmp_path):
    def work(shard):
        rng, (decoy, flooded) = random.Random(0), [counted_room(shard, name) for name in "ab"]
        for number in range(200):
            send(decoy, ADA, "x", {"a": "a" * 60_000}, str(number))
            if number % 5 == 0:
                send(flooded, ADA, "x", {"a": base64.b64encode(rng.randbytes(45_000)).decode()}, "")
            shard.pause()
        settle(shard)
        owned.survey(shard, 0)
        return growth.floor_growth(decoy), growth.floor_growth(flooded)

    async with LocalCluster(tmp_path, shards=1, settings=NO_LIMITS) as local:
        assert await local.on_shard(0, work) == pytest.approx((0, 40 * 45_000), abs=300_000)


async def test_forks_that_nobody_may_merge_are_growth_until_a_thaw(tmp_path, monkeypatch):
    def work(shard):
        start = send(room := counted_room(shard, "a"), ADA, "x", {}, "")
        receive(room, *(Branch(room, start).event(ADA, "x", {}, str(n)) for n in range(400)))
        owned.survey(shard, 0)
        assert growth.floor_growth(room) > 50 * parking.STATE_BYTES
        growth.thaw(shard, room.room_id)
        owned.survey(shard, 0)
        assert growth.floor_growth(room) == 0

    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)
    async with LocalCluster(tmp_path, shards=1, settings=NO_LIMITS) as local:
        await local.on_shard(0, work)


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_a_room_pays_for_the_rows_of_its_members(tmp_path, engine):
    def total(shard):
        settle(shard)
        survey = owned.survey(shard, 0)
        in_engine = survey.rows.plain if engine == "sqlite" else 2 * survey.rows.compressed
        return (
            survey.sealed_bytes + min(survey.rows.plain, in_engine) + 1.5 * survey.rows.compressed
        )

    def work(shard):
        room = counted_room(shard, "a")
        before = total(shard)
        join(room, long_ids(random.Random(0), 1000))
        return total(shard) - before, growth.floor_growth(room)

    async with LocalCluster(tmp_path, shards=1, settings=NO_LIMITS, engine=engine) as local:
        gained, charged = await local.on_shard(0, work)
    assert charged == pytest.approx(gained, rel=0.25)


async def test_a_costly_floor_that_was_accepted_is_no_growth_and_hides_none(tmp_path):
    def accept(shard):
        room = counted_room(shard, "a")
        join(room, long_ids(random.Random(0), 500))
        settle(shard)
        growth.thaw(shard, room.room_id)
        owned.survey(shard, 0)
        assert growth.floor_growth(room) == 0
        for number in range(100):
            send(room, ADA, "x", {"a": "a" * 60_000}, str(number))
            shard.pause()
        return room.room_id

    def grown(shard):
        settle(shard)
        owned.survey(shard, 0)
        return growth.floor_growth(require_room(shard, room_id))

    async with LocalCluster(tmp_path, shards=1, settings=NO_LIMITS) as local:
        room_id = await local.on_shard(0, accept)
        await local.reopen(0)
        assert await local.on_shard(0, grown) < 100_000


@pytest.mark.parametrize("size", [1500, 2100, 5000, 8000, 8500, 11_000])
async def test_rows_count_for_about_what_they_take_in_sqlite(tmp_path, size):
    rng = random.Random(0)
    rows = [(rng.randbytes(20), bytes(size)) for _ in range(300)]
    engine = open_engine("sqlite", tmp_path / "alone", 1 << 30)
    engine.write(rows)
    engine.close()
    on_disk = sum(path.stat().st_size for path in (tmp_path / "alone").rglob("rows.sqlite"))

    def work(shard):
        before = owned.survey(shard, 0).rows.plain
        for key, value in rows:
            backups.ROOM_KEYS.table.put(shard, key, value)
        return owned.survey(shard, 0).rows.plain - before

    async with LocalCluster(tmp_path, shards=1, engine="sqlite") as local:
        assert 0.6 * on_disk < await local.on_shard(0, work) < on_disk


async def test_padding_that_an_upgrade_finds_is_no_growth(tmp_path):
    def work(shard):
        for number in range(300):
            backups.ROOM_KEYS.table.put(shard, b"%d" % number, bytes(2100))
        return owned.survey(shard, 0).rows.plain

    async with LocalCluster(tmp_path, shards=1, engine="sqlite") as local:
        assert await local.on_shard(0, work) < 300 * 2200


async def test_a_floor_that_costs_more_in_another_cluster_is_no_growth(tmp_path, monkeypatch):
    def accept(shard):
        room = counted_room(shard, "a")
        join(room, [f"@{'a' * 200}{number}:far.test" for number in range(500)])
        settle(shard)
        growth.thaw(shard, room.room_id)
        owned.survey(shard, 0)
        return room.room_id

    def grown(shard):
        owned.survey(shard, 0)
        return growth.floor_growth(require_room(shard, room_id))

    async with LocalCluster(tmp_path, shards=1, settings=NO_LIMITS) as local:
        room_id = await local.on_shard(0, accept)
        monkeypatch.setattr(type(local.running["w0"].engine), "COMPRESSES", False)
        await local.reopen(0)
        assert await local.on_shard(0, grown) < 5000
