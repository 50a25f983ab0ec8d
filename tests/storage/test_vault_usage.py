"""The vault's use of disk is counted, not walked. `du` is the oracle."""

import asyncio
import os
import random
import shutil
import subprocess
import threading

import pytest

from cairn.node.disk import DiskMeter
from cairn.storage.vault import usage
from cairn.storage.vault.fragment import Fragment, Stripe
from cairn.storage.vault.fragment_files import FragmentFiles


@pytest.fixture
def root(tmp_path):
    return tmp_path / "vault"


@pytest.fixture
def start(root):
    started = []
    yield lambda: started.append(FragmentFiles(root)) or started[-1]
    for files in started:
        files.close()


def du(path):
    return int(subprocess.check_output(["du", "-sB1", path]).split()[0])


async def store(files, name, size=5000):
    await files.store(name, Fragment(Stripe(0, 1, size, 7), 0), bytes(size))


def hold_counts(monkeypatch):
    """Each count of a folder stops after its walk, until it is let go."""
    walked, go, real = threading.Event(), threading.Event(), usage._sizes_in

    def sizes_in(directory):
        sizes = real(directory)
        walked.set()
        assert go.wait(60)
        return sizes

    monkeypatch.setattr(usage, "_sizes_in", sizes_in)
    return walked, go


async def test_a_reading_is_right_and_lists_no_folder(root, start, monkeypatch):
    files, rng, listed, real = start(), random.Random(1), [], os.scandir
    monkeypatch.setattr(os, "scandir", lambda path: listed.append(str(path)) or real(path))
    for _ in range(150):
        number = rng.randrange(12)
        name = f"s{number % 4}/{number}"
        await (
            store(files, name, number * 3000) if rng.random() < 0.6 else files.remove([name], None)
        )
        assert files.usage.read() == du(root)
    meter = DiskMeter(root.parent)
    meter.counters = {"vault": files.usage.read}
    assert (await meter.parts())["vault"] == du(root)
    assert listed
    assert not [path for path in listed if path.startswith(f"{root}/s")]


async def test_a_start_counts_what_a_crash_left_before_it_stores_more(root, start, monkeypatch):
    await store(start(), "s0/a")
    (root / ".incoming/half").write_bytes(bytes(9000))
    walked, go = hold_counts(monkeypatch)
    files = start()
    before = du(root)
    storing = asyncio.gather(store(files, "s0/b"), store(files, "s1/c"))
    assert await asyncio.to_thread(walked.wait, 60)
    assert du(root) == before
    go.set()
    await storing
    assert files.usage.read() == du(root) > before


async def test_what_other_programs_do_is_noticed(root, start):
    files = start()
    for name in ("s0/a", "s0/b", "s1/c", "s2/d"):
        await store(files, name)
    stamp = (root / "s0").stat().st_ctime_ns
    while (root / "s0").stat().st_ctime_ns == stamp:  # The file system's clock is coarse.
        (root / "s0").touch()
    (root / "s0/stray").write_bytes(bytes(50_000))
    (root / "stray").write_bytes(bytes(50_000))
    await store(files, "s0/e")
    shutil.copytree(root / "s1", root / "copy/of/s1")
    shutil.rmtree(root / "s1")
    assert files.usage.read() == du(root)
    (root / "s0/stray").write_bytes(bytes(90_000))
    await files.scrub_folder("s0", 1e12)
    assert files.usage.read() == du(root)
    shutil.rmtree(root)
    await store(files, "s2/f", 20_000)
    assert files.usage.read() == du(root)


async def test_files_come_and_go_during_a_recount(root, start, monkeypatch):
    files = start()
    await store(files, "s0/a")
    await store(files, "s0/b", 30_000)
    walked, go = hold_counts(monkeypatch)
    recount = asyncio.create_task(asyncio.to_thread(files.usage.of("s0").recount))
    assert await asyncio.to_thread(walked.wait, 60)
    await files.remove(["s0/a"], None)
    await store(files, "s0/c", 70_000)
    assert files.usage.read() == du(root)
    go.set()
    await recount
    assert files.usage.read() == du(root)
