import random
import subprocess
import sys
from pathlib import Path

import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.engines import ENGINES, open_engine
from cairn.storage.engines.directory import is_condemned
from cairn.storage.errors import EngineCorrupt

pytestmark = pytest.mark.parametrize("kind", ENGINES)
ALLOWANCE = 8 << 20
EVERYTHING = (b"", b"\xff" * 9, 10**9)


def allocated(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


def fill(engine, count=4000):
    rng = random.Random(0)
    rows = [(b"%06d" % number, rng.randbytes(500)) for number in range(count)]
    engine.write(rows)
    return rows


def test_agrees_with_a_dict(kind, tmp_path):
    rng, model = random.Random(1), {}
    engine = open_engine(kind, tmp_path, ALLOWANCE)

    def some_key():
        return bytes(rng.choices(b"\0\1ab\xff", k=rng.randint(1, 4)))

    for step in range(1500):
        writes = [(some_key(), rng.choice([None, b"", rng.randbytes(99)])) for _ in range(9)]
        engine.write(iter(writes))
        model = {k: v for k, v in (model | dict(writes)).items() if v is not None}
        start, end, limit = some_key(), some_key(), rng.choice([0, 1, 5, 1000])
        inside = sorted(row for row in model.items() if start <= row[0] < end)
        assert engine.get(start) == model.get(start)
        assert engine.scan(start, end, limit) == inside[:limit]
        assert engine.scan(start, end, limit, reverse=True) == inside[::-1][:limit]
        if step % 50 == 0:
            engine.clear(start, end)
            model = {k: v for k, v in model.items() if not start <= k < end}
        if step % 500 == 0:
            engine.close()
            engine = open_engine(kind, tmp_path, ALLOWANCE)
    assert engine.scan(*EVERYTHING) == sorted(model.items())


async def test_gives_space_back(kind, tmp_path):
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    assert allocated(tmp_path) < 256 << 10
    rows = fill(engine)
    engine.close()
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    assert 2_000_000 < allocated(tmp_path) < 3_000_000
    engine.write((key, None) for key, _ in rows)
    await engine.reclaim()
    assert allocated(tmp_path) < 256 << 10


@pytest.mark.parametrize("seed", range(8))
def test_damage_never_gives_a_wrong_answer(kind, tmp_path, seed):
    rng = random.Random(seed)
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    rows = fill(engine)
    engine.close()
    files = sorted(p for p in tmp_path.rglob("*") if p.is_file() and p.stat().st_size)
    largest = max(files, key=lambda path: path.stat().st_size)
    for path in {largest, *rng.sample(files, seed % 3)}:
        data = bytearray(path.read_bytes())
        data[rng.randrange(len(data))] ^= 0x55
        path.write_bytes(data)
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    try:
        assert engine.scan(*EVERYTHING) in ([], rows)
    except EngineCorrupt:
        assert is_condemned(tmp_path)
        with pytest.raises(EngineCorrupt):
            engine.get(b"any")
        engine.close()
        assert open_engine(kind, tmp_path, ALLOWANCE).scan(*EVERYTHING) == []


def test_a_crash_leaves_a_prefix_of_whole_writes(kind, tmp_path):
    script = f"""
import os, pathlib
from cairn.storage.engines import open_engine
engine = open_engine({kind!r}, pathlib.Path({str(tmp_path)!r}), {ALLOWANCE})
for n in range(5000):
    engine.write([(b"a%06d" % n, os.urandom(500)), (b"b%06d" % n, b"")])
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    keys = [key for key, _ in open_engine(kind, tmp_path, ALLOWANCE).scan(*EVERYTHING)]
    assert keys == [b"%c%06d" % (side, n) for side in b"ab" for n in range(len(keys) // 2)]


def test_a_second_opener_is_refused_and_harms_nothing(kind, tmp_path):
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    rows = fill(engine, 10)
    with pytest.raises(Unavailable):
        open_engine(kind, tmp_path, ALLOWANCE)
    engine.close()
    assert open_engine(kind, tmp_path, ALLOWANCE).scan(*EVERYTHING) == rows


def test_scans_down_across_many_deleted_rows(kind, tmp_path):
    engine = open_engine(kind, tmp_path, ALLOWANCE)
    rows = fill(engine, 1000)
    kept = [rows[10], rows[500], rows[700]]
    engine.write((key, None) for key, value in rows if (key, value) not in kept)
    assert engine.scan(b"000100", b"000999", 9, reverse=True) == [rows[700], rows[500]]
    assert engine.scan(b"000100", b"000400", 9, reverse=True) == []


def test_a_failure_is_known_even_if_the_disk_keeps_the_stamp(kind, tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError("Input/output error")

    engine = open_engine(kind, tmp_path, ALLOWANCE)
    with monkeypatch.context() as dead_disk:
        dead_disk.setattr(Path, "unlink", refuse)
        engine._home.condemn("a write failed")
    assert is_condemned(tmp_path)
