"""What root sets aside for a stopped node is left to the user who runs that node."""

import os

import pytest

from cairn.cluster.deployment.home import Home
from cairn.node.directories import NodeDirectory
from cairn.node.set_aside import _set_aside


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_its_folders_belong_to_the_service(tmp_path):
    directory = NodeDirectory(Home(tmp_path), "a")
    directory.etcd.mkdir(parents=True)
    os.chown(directory.path, 4321, 4321)
    kept = _set_aside(directory)
    assert {path.stat().st_uid for path in (kept.parent, kept, *kept.rglob("*"))} == {4321}
