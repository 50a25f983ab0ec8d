"""A class grows only into memory that the process can get."""

import resource

import pytest

from cairn.net.http.connection import CONNECTIONS
from cairn.runtime import memory, spare_memory
from cairn.runtime.cache import Cache, GenerationalCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

PLENTY, REPLY = 100_000 * MIB, 6 * MIB


@pytest.mark.parametrize("limited_by", ["the machine", "the process", "a parent group"])
async def test_a_class_stops_short_of_the_limit_and_recovers(tmp_path, monkeypatch, limited_by):
    monkeypatch.setattr(memory, "CLASSES", {})
    monkeypatch.setattr(spare_memory, "CLASSES", memory.CLASSES)
    monkeypatch.setattr(spare_memory, "PROC", tmp_path)
    monkeypatch.setattr(spare_memory, "CGROUPS", tmp_path)
    for folder in ("self", "slice/unit"):
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "self/cgroup").write_text("0::/slice/unit\n")
    (tmp_path / "slice/unit/memory.max").write_text("max\n")
    replies = MemoryClass("replies", 256 * MIB, owner_bytes=256 * MIB)

    async def fill(cap):
        """Gives what the process takes once the class refuses."""
        machine, process, group = (
            cap if each == limited_by else PLENTY
            for each in ("the machine", "the process", "a parent group")
        )
        limits = {resource.RLIMIT_DATA: process, resource.RLIMIT_AS: resource.RLIM_INFINITY}
        monkeypatch.setattr(resource, "getrlimit", lambda kind: (limits[kind],) * 2)
        (tmp_path / "slice/memory.max").write_text(f"{group}\n")
        while True:
            used = 140 * MIB + replies.used_bytes
            (tmp_path / "meminfo").write_text(f"MemAvailable: {(machine - used) >> 10} kB\n")
            (tmp_path / "self/status").write_text(f"Groups:\nVmData:\t{used >> 10} kB\n")
            (tmp_path / "slice/memory.stat").write_text(f"anon {used}\nfile {group}\nshmem 0\n")
            await spare_memory.Fitter().fit_classes()
            if replies.try_reserve("reader", REPLY) is None:
                return used

    assert 200 * MIB < await fill(300 * MIB) < 300 * MIB - spare_memory.MARGIN_BYTES
    assert await fill(PLENTY) == 140 * MIB + 256 * MIB // REPLY * REPLY


async def test_connections_are_kept_when_caches_have_taken_what_was_spare(monkeypatch):
    monkeypatch.setattr(CONNECTIONS, "limit_bytes", CONNECTIONS.limit_bytes)
    monkeypatch.setattr(spare_memory, "CLASSES", {CONNECTIONS.name: CONNECTIONS})
    monkeypatch.setattr(spare_memory, "_spare_bytes", lambda: [spare_memory.MARGIN_BYTES])
    await spare_memory.Fitter().fit_classes()
    assert CONNECTIONS.limit_bytes == CONNECTIONS.most_bytes
    monkeypatch.setattr(spare_memory, "_spare_bytes", lambda: [spare_memory.MARGIN_BYTES // 4])
    await spare_memory.Fitter().fit_classes()
    assert CONNECTIONS.limit_bytes == 32 * MIB


async def test_full_caches_of_every_kind_make_way_for_what_cannot_be_dropped(monkeypatch):
    def spare():
        entries = sum(each.get(key) is not None for each in caches for key in range(100))
        return cap - entries * MIB - sum(each.used_bytes for each in buffers) - outside

    async def fill():
        for key in range(100):
            for cache in caches:
                cache.put(key, 1) if hasattr(cache, "put") else cache.update({key: 1})
            await fit()
            assert spare() > 0

    monkeypatch.setattr(memory, "CLASSES", {})
    monkeypatch.setattr(spare_memory, "CLASSES", memory.CLASSES)
    monkeypatch.setattr(spare_memory, "_spare_bytes", lambda: [spare()])
    caches = [Cache(MemoryClass(f"cache {n}", 64 * MIB), lambda *_: MIB) for n in range(10)]
    caches.append(GenerationalCache(MemoryClass("generations", 64 * MIB), lambda _: MIB))
    caches.append(fixed_cache(MemoryClass("fixed", 64 * MIB), MIB))
    buffers = [MemoryClass(f"buffers {n}", 128 * MIB) for n in range(3)]
    cap, outside, fit = 300 * MIB, 0, spare_memory.Fitter().fit_classes
    await fill()
    for _ in range(32):
        assert all(each.try_reserve("anyone", MIB) for each in buffers)
        outside += 3 * MIB  # As an engine grows.
        await fit()
        assert spare() > 0
    await fill()
    cap = PLENTY
    await fill()
    assert len(caches[0]) == len(caches[-1]) == 63
