"""An engine's memory shrinks with what is spare, and its rows stay."""

import pytest

from cairn.runtime import spare_memory
from cairn.runtime.memory import MIB
from cairn.storage.engines import ENGINES, open_engine
from cairn.storage.engines.buffers import BUFFERS


def buffered_bytes(engine, kind):
    if kind == "sqlite":
        return -1024 * engine._query("PRAGMA cache_size")[0][0]
    return engine._figure("cur-size-active-mem-table") + engine._figure("block-cache-capacity")


@pytest.mark.parametrize("kind", ENGINES)
async def test_buffers_shrink_and_grow_again(tmp_path, monkeypatch, kind):
    async def fit(spare_bytes):
        monkeypatch.setattr(spare_memory, "_spare_bytes", lambda: [spare_bytes])
        for _ in range(4):
            await spare_memory.Fitter().fit_classes()

    monkeypatch.setattr(spare_memory, "CLASSES", {BUFFERS.name: BUFFERS})
    engine = open_engine(kind, tmp_path / "engine", 4 << 30)
    rows = [(b"%05d" % number, bytes(10_000)) for number in range(1200)]
    try:
        await fit(MIB)
        for row in rows:
            engine.write([row])
        assert buffered_bytes(engine, kind) <= 8 * MIB
    finally:
        await fit(10_000 * MIB)
    assert buffered_bytes(engine, kind) >= 32 * MIB
    assert engine.scan(b"", b"a", 2000) == rows
    engine.close()
