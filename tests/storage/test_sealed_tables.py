import asyncio
import random
import sys
from functools import partial

import pytest

from cairn.cluster.sealed import (
    ColumnCodec,
    SealedTable,
    reclaiming,
    rewriting,
    settle,
    upkeep,
    usage,
)
from cairn.cluster.sealed.cache import BLOCKS, INDEXES, NEW_BLOBS
from cairn.cluster.sealed.policy import Limits
from cairn.cluster.shard.blobs import listed_blobs
from cairn.cluster.shard.tables import Keep, Retention, key_of
from cairn.runtime.errors import Unavailable
from tests.rigs.local import LocalCluster

RULE = Retention(Keep.COMPACTED, "Only tests write here.")
TINY = ColumnCodec(block_rows=8)
PLAIN = SealedTable(16, "test plain", RULE, TINY, is_filtered=True)
TIMELINE = SealedTable(17, "test timeline", RULE, TINY, group_bytes=8, is_expiring=True)
DEAD = {"test": None}
ANCHORS = SealedTable(18, "test anchors", RULE, is_filtered=True, dead_rows=lambda _: DEAD["test"])


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as cluster:
        cluster.do = partial(cluster.on_shard, 0)
        yield cluster


@pytest.fixture
def small_parts(monkeypatch):
    """Many parts to a run, and caches that forget almost everything."""
    monkeypatch.setattr(Limits, "of", lambda *_: Limits(4000, 700, 5000))
    monkeypatch.setattr("cairn.cluster.sealed.policy.SMALL_RUN_BYTES", 500)
    monkeypatch.setattr(rewriting, "MAX_PART_ROWS", 60)
    monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 5000)
    monkeypatch.setattr(NEW_BLOBS.memory, "limit_bytes", 5000)
    monkeypatch.setattr(INDEXES.memory, "limit_bytes", 20_000)
    # The log's thread shares this process with a loop that is never idle.
    usual = sys.getswitchinterval()
    sys.setswitchinterval(0.0002)
    yield
    sys.setswitchinterval(usual)


def some_key(rng):
    return key_of(rng.randrange(4), rng.randrange(150))


def write_something(shard, table, model, rng):
    key, value, dice = some_key(rng), rng.randbytes(rng.choice([0, 4, 4, 30])), rng.random()
    if dice < 0.01:
        end = key_of(key[7], key[15] + rng.randrange(60))
        table.drop(shard, key, end)
        for each in [each for each in model if key <= each < end]:
            del model[each]
    elif dice < 0.2:
        table.delete(shard, key)
        model.pop(key, None)
    else:
        (table.overwrite if dice < 0.25 else table.put)(shard, key, value)
        model[key] = value


def check_something(shard, table, model, rng):
    """The model is consulted after each read, which must be current when it returns."""
    key, end = some_key(rng), rng.choice([some_key(rng), None])
    assert table.get(shard, key) == model.get(key)
    limit, reverse = rng.choice([1, 3, 40]), rng.random() < 0.5
    found = table.scan(shard, key, end, limit, reverse)
    inside = [row for row in model.items() if key <= row[0] and (end is None or row[0] < end)]
    assert found == sorted(inside, reverse=reverse)[:limit]
    window = table.window(shard, key, end := key_of(key[7], key[15] + 30))
    inside = {each: value for each, value in model.items() if key <= each < end}
    assert {each: value for each, value in window.items() if value is not None} == inside
    rows, reached = table.leading(shard, key, end, limit)
    inside = {each: value for each, value in model.items() if key <= each < reached}
    assert key < reached <= end
    assert {each: value for each, value in rows.items() if value is not None} == inside


def write_all(shard, table, rows):
    for key, value in rows:
        table.put(shard, key, value)
        shard.pause()
    settle(shard)


def everything(table, shard):
    return dict(table.under(shard))


async def keep_doing(local, work):
    while True:
        await local.do(work)
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("table", [PLAIN, TIMELINE], ids=lambda table: table.name)
@pytest.mark.parametrize("seed", range(3))
async def test_agrees_with_a_dict_while_it_is_sealed_and_merged(local, small_parts, table, seed):
    rng, model = random.Random(seed), {}

    def write(shard):
        for _ in range(rng.randrange(12)):
            write_something(shard, table, model, rng)

    def seal(shard):
        rewriting.seal(table.tree(shard))

    for _ in range(3):
        chores = [seal, settle, *[lambda shard: check_something(shard, table, model, rng)] * 3]
        background = [asyncio.create_task(keep_doing(local, work)) for work in chores]
        for _ in range(200):
            await local.do(write)
        for task in background:
            assert not task.done(), task.exception()
            task.cancel()
        # Whatever the chores were in the middle of is cut short, as by a crash.
        await local.reopen(0)
        assert await local.do(partial(everything, table)) == model
    await local.do(table.sweep)
    await local.do(settle)
    assert await local.do(partial(everything, table)) == model
    assert (await local.do(usage))[table.name].sealed_rows == len(model)
    assert await local.do(lambda shard: table.tree(shard).manifest.drops) == []


@pytest.mark.parametrize("fatal_put", range(1, 9))
async def test_a_crash_at_any_step_of_a_merge_loses_nothing(local, small_parts, fatal_put):
    rng, model = random.Random(fatal_put), {}
    for _ in range(3):
        rows = {some_key(rng): rng.randbytes(9) for _ in range(200)}
        await local.do(lambda shard, rows=rows: write_all(shard, PLAIN, rows.items()))
        model |= rows
    real_put, puts = local.vault.put, []

    async def put(name, data):
        await real_put(name, data)
        puts.append(name)
        # From here on, as a snapshot or a background merge may be the one to make this put.
        if len(puts) >= fatal_put:
            raise Unavailable("Crashed")

    local.vault.put = put
    with pytest.raises(Unavailable):
        await local.do(PLAIN.sweep)
    await local.reopen(0)
    local.vault.put = real_put
    assert await local.do(partial(everything, PLAIN)) == model
    await local.do(PLAIN.sweep)
    assert await local.do(partial(everything, PLAIN)) == model


async def test_a_dropped_range_frees_whole_parts_without_a_rewrite(local, small_parts):
    rng = random.Random(0)
    rows = [(key_of(room, n), rng.randbytes(50)) for n in range(400) for room in range(3)]
    for start in range(0, 1200, 150):
        await local.do(partial(write_all, table=TIMELINE, rows=rows[start : start + 150]))
    before = await local.do(listed_blobs)

    def drop(shard):
        for room in range(3):
            TIMELINE.drop(shard, key_of(room), key_of(room, 200))
        settle(shard)

    await local.do(drop)
    after = await local.do(listed_blobs)
    assert after.keys() < before.keys()
    assert sum(after.values()) < 0.55 * sum(before.values())
    assert await local.do(partial(everything, TIMELINE)) == dict(rows[600:])


async def test_reading_a_rooms_recent_rows_skips_old_runs(local, monkeypatch):
    monkeypatch.setattr(NEW_BLOBS.memory, "limit_bytes", 0)
    rows = [(key_of(room, number), b"old") for room in range(3) for number in range(5)]
    await local.do(partial(write_all, table=TIMELINE, rows=rows))
    monkeypatch.setattr(local.vault, "read", None)

    def read(shard):
        TIMELINE.put(shard, key_of(0, 5), b"new")
        newest = TIMELINE.scan(shard, key_of(0), key_of(1), 1, reverse=True)
        return newest, TIMELINE.scan(shard, key_of(0, 5), key_of(1), 10)

    assert await local.do(read) == ([(key_of(0, 5), b"new")],) * 2


async def test_rows_just_sealed_are_read_without_the_vault(local, monkeypatch):
    rows = {key_of(number): b"new" for number in range(50)}
    await local.do(partial(write_all, table=PLAIN, rows=rows.items()))
    monkeypatch.setattr(local.vault, "read", None)
    assert await local.do(partial(everything, PLAIN)) == rows


async def test_an_overwritten_value_leaves_the_vault_unprompted(local, monkeypatch):
    rng = random.Random(0)
    rows = [(key_of(0, n), rng.randbytes(200)) for n in range(100)]
    await local.do(partial(write_all, table=TIMELINE, rows=rows))

    async def is_stored():
        blobs = await local.do(listed_blobs)
        return any([rows[50][1] in await local.vault.read(name) for name in blobs])

    await local.do(lambda shard: TIMELINE.overwrite(shard, rows[50][0], b"redacted"))
    assert await is_stored()
    monkeypatch.setattr(reclaiming, "ERASE_AFTER_MS", 0)
    await local.reopen(0)
    async with asyncio.timeout(30):
        while await local.do(lambda shard: TIMELINE.tree(shard).manifest.drops):
            await asyncio.sleep(0.05)
    assert not await is_stored()
    assert await local.do(partial(everything, TIMELINE)) == dict(rows) | {rows[50][0]: b"redacted"}


async def test_anchors_are_dense_cheap_to_miss_and_can_expire(local, monkeypatch):
    monkeypatch.setattr(NEW_BLOBS.memory, "limit_bytes", 0)
    rng = random.Random(0)
    rows = {rng.randbytes(10): number.to_bytes(6) for number in range(40_000)}
    await local.do(partial(write_all, table=ANCHORS, rows=rows.items()))
    assert (await local.do(usage))[ANCHORS.name].sealed_bytes < 13 * len(rows)
    monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 0)
    real_read, reads = local.vault.read, []
    local.vault.read = lambda *arguments: reads.append(arguments) or real_read(*arguments)
    assert not await local.do(lambda s: any(ANCHORS.get(s, rng.randbytes(10)) for _ in range(5000)))
    assert len(reads) < 40
    monkeypatch.setitem(DEAD, "test", bytes.__lt__)
    await local.do(ANCHORS.sweep)
    survivors = {key: value for key, value in rows.items() if key >= value}
    monkeypatch.setitem(DEAD, "test", bytes.__gt__)
    assert await local.do(partial(everything, ANCHORS)) == survivors
    await local.do(ANCHORS.sweep)
    assert (await local.do(usage))[ANCHORS.name].sealed_bytes == 0


async def test_a_quiet_shard_seals_what_is_worth_a_blob(local):
    await local.do(lambda shard: [PLAIN.put(shard, key_of(n), bytes(100)) for n in range(400)])
    await local.do(lambda shard: TIMELINE.put(shard, key_of(0, 0), b"little"))
    for expected in (0, 400):
        await local.do(upkeep.seal_when_quiet)
        found = await local.do(usage)
        assert (found[PLAIN.name].sealed_rows, found[TIMELINE.name].sealed_rows) == (expected, 0)


async def test_hot_rows_are_sealed_unprompted(local, small_parts):
    rows = {key_of(0, n): bytes(100) for n in range(200)}
    await local.do(lambda shard: [PLAIN.put(shard, *row) for row in rows.items()])
    async with asyncio.timeout(30):
        while (await local.do(usage))[PLAIN.name].hot_bytes:
            await asyncio.sleep(0.05)
    assert await local.do(lambda shard: PLAIN.tree(shard).hot_page(b"", None, 9, False)) == []
    assert await local.do(partial(everything, PLAIN)) == rows


async def test_the_filters_are_fetched_together_by_a_new_owner(local, monkeypatch):
    monkeypatch.setattr(rewriting, "MAX_PART_ROWS", 100)
    rows = {random.Random(number).randbytes(10): b"anchor" for number in range(3000)}

    def fill(shard):
        for key, value in rows.items():
            ANCHORS.put(shard, key, value)
        settle(shard)
        return len(ANCHORS.tree(shard).manifest.parts())

    parts = await local.on_shard(0, fill)
    assert parts > 5
    await local.reopen(0)
    vault = (await local.shard(0)).host.vault
    read, everyone = vault.read, asyncio.Barrier(parts)
    started = []

    async def read_in_company(*arguments):
        started.append(arguments)
        if len(started) <= parts:
            await everyone.wait()
        return await read(*arguments)

    monkeypatch.setattr(vault, "read", read_in_company)
    async with asyncio.timeout(20):
        key = next(iter(rows))
        assert await local.on_shard(0, lambda shard: ANCHORS.get(shard, key)) == b"anchor"


@pytest.mark.parametrize("spare_share", [upkeep.SPARE_SHARE_OF_BUDGET, 1e-9])
async def test_rooms_cut_one_by_one_cost_one_rewrite_if_there_is_room(
    local, monkeypatch, spare_share
):
    monkeypatch.setattr(upkeep, "SPARE_SHARE_OF_BUDGET", spare_share)
    monkeypatch.setattr(upkeep, "LULL_S", 60)
    rng, rewrites, merge = random.Random(0), [], reclaiming.merge
    rows = {key_of(room, n): rng.randbytes(50) for room in range(20) for n in range(10)}
    await local.do(partial(write_all, table=TIMELINE, rows=rows.items()))
    monkeypatch.setattr(reclaiming, "merge", lambda *what: rewrites.append(1) or merge(*what))

    def cut_all(shard):
        # Keeps the shard's own job out, which would rewrite as soon as it saw a lull.
        with shard.lock((TIMELINE.tree(shard), "merging")):
            for room in range(20):
                monkeypatch.setattr(upkeep, "LULL_S", 60 if room < 19 else 0)
                TIMELINE.drop(shard, key_of(room), key_of(room, 9))
                upkeep.reclaim_dropped(shard)
            return len(rewrites)

    meanwhile = await local.do(cut_all)
    if spare_share < 1e-6:
        assert meanwhile > 5
    else:
        async with asyncio.timeout(30):
            while (await local.do(usage))[TIMELINE.name].sealed_rows > 20:
                await asyncio.sleep(0.05)
        assert (meanwhile, len(rewrites)) == (0, 1)
    left = {key: value for key, value in rows.items() if key[-1] == 9}
    assert await local.do(partial(everything, TIMELINE)) == left


async def test_a_busy_table_keeps_its_dead_rows_until_it_is_quiet(local, monkeypatch):
    monkeypatch.setattr(upkeep, "LULL_S", 0)
    monkeypatch.setattr(upkeep, "QUIET_S", 0)
    await local.do(
        partial(write_all, table=TIMELINE, rows=[(key_of(0, n), b"x") for n in range(9)])
    )

    def work(shard):
        with shard.lock((TIMELINE.tree(shard), "merging")):
            TIMELINE.drop(shard, key_of(0), key_of(0, 5))
            for step in (upkeep.free_dropped, upkeep.reclaim_dropped, upkeep.reclaim_dropped):
                TIMELINE.put(shard, key_of(1, 0), b"new")
                step(shard)
                assert usage(shard)[TIMELINE.name].sealed_rows == 9
            upkeep.reclaim_dropped(shard)
            assert usage(shard)[TIMELINE.name].sealed_rows == 4

    await local.do(work)


async def test_many_small_rows_are_sealed_long_before_they_fill_the_hot_bytes(local, monkeypatch):
    monkeypatch.setattr(upkeep, "MAX_HOT_WRITES", 100)

    def write(shard):
        for number in range(100):
            PLAIN.put(shard, key_of(number), b"")
        TIMELINE.put(shard, key_of(0, 0), bytes(5000))
        upkeep.seal_due_tables(shard)
        return usage(shard)

    tables = await local.do(write)
    assert (tables[PLAIN.name].sealed_rows, tables[TIMELINE.name].sealed_rows) == (100, 0)
