"""Damage to a running SQLite engine's file is an error, and never a row that is not there."""

import os

import apsw
import pytest

from cairn.storage.engines import open_engine
from cairn.storage.engines.sqlite import PAGE_BYTES
from cairn.storage.errors import EngineCorrupt
from tests.storage.test_engines import ALLOWANCE, EVERYTHING, fill

CELL_COUNT_AT = 4


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("part", ["count of cells", "key"])
def test_a_flipped_bit_hides_no_row(tmp_path, part, is_reopened):
    engine = open_engine("sqlite", tmp_path, ALLOWANCE)
    rows = fill(engine, 8000)
    if is_reopened:
        engine.close()
        engine = open_engine("sqlite", tmp_path, ALLOWANCE)
    key, value = rows[100]
    with (tmp_path / "data" / "rows.sqlite").open("r+b") as file:
        content = file.read()
        at = content.rindex(key, 0, content.index(value))
        at = at - at % PAGE_BYTES + CELL_COUNT_AT if part == "count of cells" else at
        os.pwrite(file.fileno(), bytes([content[at] & (content[at] - 1)]), at)
    with pytest.raises(EngineCorrupt):
        assert engine.get(key) == value
        assert [engine.get(key) for key, _ in rows] == [value for _, value in rows]
    engine.close()
    assert open_engine("sqlite", tmp_path, ALLOWANCE).scan(*EVERYTHING) == []


def test_an_engine_with_no_checksums_on_its_pages_is_rebuilt(tmp_path):
    engine = open_engine("sqlite", tmp_path, ALLOWANCE)
    fill(engine)
    engine.close()
    (tmp_path / "format").write_bytes(b"sqlite 1\n")
    assert open_engine("sqlite", tmp_path, ALLOWANCE).scan(*EVERYTHING) == []
    assert apsw.vfs_names()[0] != "cksmvfs"
