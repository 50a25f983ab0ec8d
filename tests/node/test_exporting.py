"""The directory that `cairn node add --export` writes for a new machine."""

import os
from pathlib import Path

import pytest

from cairn.cli.commands import node
from cairn.cluster.deployment.home import Home, SetupError
from cairn.node import changes


def test_an_interrupted_export_is_run_again_and_reaches_the_disk(
    start_cairn, tmp_path, monkeypatch
):
    server, target, synced = start_cairn(shards=2), tmp_path / "export", set()

    def add():
        arguments = ["add", "edge", "--front", "--no-wait", "--export", str(target)]
        node.command.main([*arguments, "--dir", str(server.data)], standalone_mode=False)

    def copy_and_die(*arguments, real=changes.shutil.copytree, **options):
        real(*arguments, **options)
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(changes.shutil, "copytree", copy_and_die)
        add()
    monkeypatch.setattr(os, "fsync", lambda file: synced.add(os.fstat(file).st_ino))
    add()
    assert Home(target).read_charter().roster.find("edge")
    assert {path for path in (target, *target.rglob("*")) if not is_in(path, synced)} == set()
    with pytest.raises(SetupError, match="is not empty"):
        add()


def is_in(path: Path, inodes):
    return path.stat().st_ino in inodes
