import ctypes
import mmap

from cairn.node.huge_pages import HUGE_BYTES, Heap


def test_only_memory_in_use_is_collapsed_and_it_keeps_its_contents():
    with mmap.mmap(-1, 8 * HUGE_BYTES, mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_NOHUGEPAGE)
        base = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        start, contents = -base % HUGE_BYTES, bytes(range(256)) * (2 * HUGE_BYTES // 256)
        memory[start : start + len(contents)] = contents
        memory[start + 3 * HUGE_BYTES] = 1
        heap, tried = Heap(), []
        while some := heap.collapse_some():
            tried += [address - base for address in some if 0 <= address - base < len(memory)]
        assert tried == [start, start + HUGE_BYTES]
        assert memory[start : start + len(contents)] == contents
