import random
import tracemalloc

import pytest

from cairn.protocol.errors import MatrixError
from cairn.runtime.cache import ENTRY_BYTES, Cache, cached
from cairn.runtime.memory import MIB, MemoryClass


def test_an_owner_is_refused_past_its_share_and_others_are_not():
    memory = MemoryClass("test", 1000)
    with memory.reserve("greedy", 250) as held:
        with pytest.raises(MatrixError) as refusal:
            memory.reserve("greedy", 1)
        assert refusal.value.status == 429
        assert not held.resize(251)
        memory.reserve("other", 250).release()
    assert memory.used_bytes == memory.held_by("greedy") == 0


def test_a_light_owner_takes_room_from_the_heaviest():
    memory, evicted = MemoryClass("test", 1000), []
    for owner, size in enumerate([200, 250, 200, 200, 150]):
        memory.reserve(owner, size, lambda owner=owner: evicted.append(owner))
    assert memory.try_reserve("as heavy", 250) is None
    assert memory.try_reserve("light", 10)
    assert evicted == [1]
    assert memory.used_bytes == 760


def test_what_is_pinned_is_not_evicted():
    memory = MemoryClass("test", 100, owner_bytes=100)
    memory.reserve("heavy", 100, pytest.fail).pin()
    assert memory.try_reserve("light", 1) is None


def test_the_least_recently_used_goes_first():
    cache = Cache(MemoryClass("test", 3 * (ENTRY_BYTES + 100)), lambda _, value: value)
    cache["a"] = cache["b"] = cache["c"] = 100
    cache.get("a")
    cache["d"] = 100
    assert [key for key, _ in cache.items()] == ["d", "a", "c"]
    cache["a"] = 10_000
    assert "a" not in cache
    cache.charge("d", 2 * ENTRY_BYTES)
    assert [key for key, _ in cache.items()] == ["d"]


def test_caches_share_their_class_and_none_is_starved():
    memory, draw = MemoryClass("test", MIB), random.Random(1)
    caches = [Cache(memory) for _ in range(4)]
    for cache in caches:
        for key in range(2000):
            cache[key] = bytes(draw.randrange(2000))
            assert memory.used_bytes <= MIB
    assert min(cache.used_bytes for cache in caches) > MIB // 8
    assert memory.used_bytes == sum(cache.used_bytes for cache in caches)
    del cache, caches
    assert memory.used_bytes == 0


@pytest.mark.parametrize("width", [0, 10, 1000])
def test_what_is_counted_is_near_what_is_allocated(width):
    @cached(MemoryClass("test", MIB))
    def parse(number):
        return {"rooms": [f"!{number}-{k}:example.org" for k in range(width)]}

    tracemalloc.start()
    for number in range(30_000 // (width + 5)):
        parse(number)
    allocated, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert 0.5 * MIB < allocated < 1.2 * MIB
