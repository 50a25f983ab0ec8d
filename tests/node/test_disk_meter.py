"""A node's disk, of which some folders cannot be read."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from cairn.node.directories import NodeDirectory
from cairn.node.disk import DiskMeter
from cairn.node.set_aside import _set_aside
from tests.node.test_charter_damage import home  # noqa: F401
from tests.rigs.waiting import eventually


@pytest.fixture
def closed(monkeypatch):
    """Names of folders that cannot be listed. Modes would not stop a test that runs as root."""
    names, real = set(), os.scandir

    def scandir(path):
        if not isinstance(path, int) and Path(path).name in names:
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return real(path)

    monkeypatch.setattr(os, "scandir", scandir)
    return names


def fill(folder):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "data").write_bytes(os.urandom(1 << 20))


async def test_a_file_systems_own_folder_hides_nothing(tmp_path, closed):
    fill(tmp_path / "log")
    for disk in (tmp_path, tmp_path / "log"):
        (disk / "lost+found").mkdir()
    closed.add("lost+found")
    meter = DiskMeter(tmp_path)
    assert (await meter.parts())["log"] >= 1 << 20
    assert not meter.failure


async def test_a_file_among_the_engines_is_not_theirs(tmp_path):
    fill(tmp_path / "engines/0")
    before = await DiskMeter(tmp_path).parts()
    fill(tmp_path / "engines/0.copy")
    (tmp_path / "engines/7").write_bytes(os.urandom(1 << 20))
    after = await DiskMeter(tmp_path).parts()
    assert after["engines"] == before["engines"]
    assert after["other"] >= before["other"] + (2 << 20)


async def test_what_cannot_be_read_is_named_and_counts_as_before(tmp_path, closed):
    fill(tmp_path / "engines/0")
    meter = DiskMeter(tmp_path)
    before = await meter.parts()
    closed.add("0")
    fill(tmp_path / "log")

    async def has_grown():
        return (await meter.parts())["log"] >= 1 << 20

    await eventually(has_grown, 10)
    assert (await meter.parts())["engines"] == before["engines"]
    assert "engines/0" in meter.failure


async def test_what_a_lost_node_sets_aside_counts_once_until_it_is_deleted(home):  # noqa: F811
    async def holds(mib):
        return sum((await meter.parts()).values()) >> 20 == mib

    meter = DiskMeter((directory := NodeDirectory(home, "a")).path)
    fill(directory.log)
    fill(directory.vault)
    _set_aside(directory)
    await eventually(lambda: holds(3))  # The log is copied, and the vault is linked.
    shutil.rmtree(directory.log)
    shutil.rmtree(directory.vault)
    await eventually(lambda: holds(2))
    shutil.rmtree(directory.set_aside)
    await eventually(lambda: holds(0))
