import psutil
import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.engines import open_engine
from cairn.storage.engines.rocksdb import BUSY_ROWS
from tests.storage.test_engines import allocated, fill


def test_rocksdb_keeps_its_filters_when_it_is_reopened(tmp_path):
    for _ in range(2):
        engine = open_engine("rocksdb", tmp_path, 1 << 30)
        engine.write([(b"key", b"value")])
        engine.close()
        newest = max(tmp_path.rglob("OPTIONS-*"))
        assert "filter_policy=bloomfilter" in newest.read_text()


@pytest.mark.parametrize(("allowance", "is_put_off"), [(1 << 30, True), (8 << 20, False)])
async def test_a_busy_engine_with_room_keeps_deleted_rows_until_a_lull(
    tmp_path, allowance, is_put_off
):
    engine = open_engine("rocksdb", tmp_path, allowance)
    rows = fill(engine, 2 * BUSY_ROWS)
    engine.close()
    engine = open_engine("rocksdb", tmp_path, allowance)
    engine.write((key, None) for key, _ in rows)
    await engine.reclaim()
    assert (allocated(tmp_path) > 256 << 10) == is_put_off
    await engine.reclaim()
    assert allocated(tmp_path) < 256 << 10
    engine.close()


@pytest.mark.parametrize(("allowance", "is_put_off"), [(32 << 20, True), (8 << 20, False)])
async def test_rows_that_stay_do_not_make_a_busy_engine_compact_until_it_is_full(
    tmp_path, monkeypatch, allowance, is_put_off
):
    monkeypatch.setattr("cairn.storage.engines.rocksdb.COMPACTION_REST_FACTOR", 0)
    engine, compactions = open_engine("rocksdb", tmp_path, allowance), []
    fill(engine, 24_000)
    engine.write((b"absent %d" % number, None) for number in range(12_000))
    engine.clear(b"000000", b"000100")
    await engine.reclaim()
    monkeypatch.setattr(engine, "_flush", lambda then_compact: compactions.append(then_compact))
    engine.write((b"gone %d" % number, None) for number in range(12_000))
    await engine.reclaim()
    assert (True not in compactions) == is_put_off
    engine.close()


def test_a_reader_of_the_files_fails_on_damage_and_then_holds_none_open(tmp_path):
    engine = open_engine("rocksdb", tmp_path, 1 << 30)
    rows, poll = fill(engine), engine.watch_files()
    assert poll() is None
    engine._flush(then_compact=False)
    files = poll()
    engine.close()
    with files.opened() as scan:
        assert scan(b"", b"z", len(rows) + 1) == rows
    with next(tmp_path.rglob("*.sst")).open("r+b") as table:
        table.seek(1 << 20)
        table.write(bytes(100))
    with pytest.raises(Unavailable) as failure, files.opened() as scan:
        scan(b"", b"z", len(rows) + 1)
    assert "checksum" in str(failure.value)
    assert not [f for f in psutil.Process().open_files() if f.path.startswith(str(tmp_path))]
