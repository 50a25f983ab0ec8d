"""Rows that are kept in memory read as if they were in the engine, and no crash leaves a gap."""

import asyncio
import random
import subprocess
import sys

import pytest

from cairn.storage.engines import ENGINES, open_engine, write_back
from cairn.storage.engines.write_back import MEMORY, WriteBackEngine, empty_partial_shards

SHORT_LIVED = (3, 4, 9)
ALLOWANCE = 8 << 20
EVERYTHING = (b"", b"\xff", 10**9)


class Recorder:
    """An engine that remembers each state it was in, any of which a crash could leave."""

    def __init__(self, rows=()):
        self.rows, self.states = dict(rows), []

    def get(self, key):
        return self.rows.get(key)

    def scan(self, start, end, limit, reverse=False):
        return sorted((r for r in self.rows.items() if start <= r[0] < end), reverse=reverse)[
            :limit
        ]

    def write(self, writes):
        self.rows = {k: v for k, v in (self.rows | dict(writes)).items() if v is not None}
        self.states.append(self.rows)

    def clear(self, start, end):
        self.write((key, None) for key in self.rows if start <= key < end)

    async def reclaim(self):
        pass

    def close(self):
        pass


def of_shard(rows, shard):
    return frozenset(row for row in rows.items() if row[0][0] == shard)


@pytest.mark.parametrize("most_bytes", [3000, 1 << 20])
@pytest.mark.parametrize("seed", range(3))
async def test_agrees_with_a_plain_engine_and_survives_any_crash(monkeypatch, seed, most_bytes):
    small = {"BUSY_ROWS": 30, "QUIET_ROWS": 10, "ROWS_PER_MOVE": 3, "MAX_TABLE_ROWS": 25}
    for name, value in (small | {"EVICTION_S": 0}).items():
        monkeypatch.setattr(write_back, name, value)
    rng, below, model = random.Random(seed), Recorder(), Recorder()
    engine = WriteBackEngine(below, SHORT_LIVED, most_bytes)
    moving, steps_in_memory, shards = None, 0, [0, 1]

    def some_key(shard):
        table = rng.choice([0, 2, 3, 3, 4, 5, 9])
        return bytes([shard, table, *rng.choices(b"\0a\xff", k=rng.randint(0, 3))])

    def some_bound():
        return some_key(rng.randrange(3))[: rng.choice([0, 1, 2, 5, 5, 5])]

    for step in range(1200):
        if step % 100 == 0:
            shards = rng.sample(range(3), rng.randint(1, 2))
        if step % 25 == 0 and (moving is None or moving.done()):
            moving = moving and moving.result()
            moving = asyncio.create_task(engine.reclaim())
        shard = rng.choice(shards)
        writes = [(some_key(shard), rng.choice([None, b"", rng.randbytes(9)])) for _ in range(6)]
        engine.write(iter(writes))
        model.write(writes)
        if step % 90 == 0:
            span = sorted([some_key(shard), some_key(shard)])
            engine.clear(*span)
            model.clear(*span)
        for _ in range(4):
            await asyncio.sleep(0)
            key, scan = some_key(shard), (some_bound(), some_bound(), rng.choice([0, 1, 5, 999]))
            assert engine.get(key) == model.get(key)
            assert engine.scan(*scan) == model.scan(*scan)
            assert engine.scan(*scan, reverse=True) == model.scan(*scan, reverse=True)
        assert MEMORY.held_by(engine) <= most_bytes
        steps_in_memory += bool(model.rows.keys() - below.rows.keys())
    engine.close()
    await moving
    assert steps_in_memory > 300
    assert below.rows == model.rows
    assert MEMORY.held_by(engine) == 0
    for shard in range(3):
        prefixes = {of_shard(state, shard) for state in [{}, *model.states]}
        for state in below.states:
            empty_partial_shards(crashed := Recorder(state))
            assert of_shard(crashed.rows, shard) in prefixes


async def test_only_a_busy_shard_keeps_rows_from_the_engine():
    below = Recorder()
    engine = WriteBackEngine(below, SHORT_LIVED, 1 << 20)
    engine.write([(b"\1\2", b"")] * write_back.BUSY_ROWS)
    await engine.reclaim()
    rows = [(b"\1\2", b"lasting"), (b"\1\3", b"brief"), (b"\2\3", b"of a quiet shard")]
    for row in rows:
        engine.write([row])
    assert below.scan(*EVERYTHING) == [rows[0], rows[2]]
    await engine.reclaim()
    assert below.rows == dict(rows)
    engine.close()


@pytest.mark.parametrize("kind", ENGINES)
@pytest.mark.parametrize("is_closed", [True, False])
def test_a_busy_shard_is_whole_or_empty_after_a_restart(kind, tmp_path, is_closed):
    script = f"""
import asyncio, os, pathlib
from cairn.storage.engines import open_engine
from cairn.storage.engines.write_back import WriteBackEngine
below = open_engine({kind!r}, pathlib.Path({str(tmp_path)!r}), {ALLOWANCE})
engine = WriteBackEngine(below, [3], 1 << 24)
engine.write([(b"\\2\\3", b"quiet")])
engine.write([(b"\\1\\3%05d" % n, b"") for n in range(3000)])
asyncio.run(engine.reclaim())
engine.write([(b"\\1\\0", b"mark")])
(engine if {is_closed} else below).close()
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    busy = [(b"\1\0", b"mark"), *((b"\1\3%05d" % n, b"") for n in range(3000))]
    assert engine.scan(b"", b"\xff" * 3, 9999) == [*(busy * is_closed), (b"\2\3", b"quiet")]
    engine.close()
