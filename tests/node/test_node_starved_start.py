"""Founding a cluster on cores that are far too few."""

import asyncio
import os
import shutil
import struct

from msgspec.structs import replace

from cairn.cluster.deployment.home import Home
from cairn.node.etcd import wal
from cairn.node.etcd.copy_files import read_copy
from tests.node.notes import Notes, healthy

HEADER_FRAMES = 3
HASTY_SUPERVISORS = """
import sys

if "cairn.node.start" in sys.orig_argv:
    from cairn.net.rpc import peers as rpc

    rpc.CONNECT_TIMEOUT_S = 0
"""


async def test_a_cluster_starts_though_no_handshake_is_quick(start_cairn, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HASTY_SUPERVISORS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    await healthy(start_cairn(nodes=3, shards=3))


def test_each_node_of_cairn_up_has_a_sessions_share_of_the_cores(start_cairn):
    nodes = start_cairn(nodes=3, shards=1).nodes()
    assert len({os.getsid(node.pid) for node in nodes}) == len(nodes)


async def test_a_member_stopped_as_it_made_its_files_does_not_bar_the_founding(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    first, *others = nodes = server.nodes()
    await asyncio.to_thread(server.kill, first)
    await asyncio.to_thread(server.erase, *others)
    home = Home(server.data)
    home.write_charter(replace(home.read_charter(), has_run=False))
    shutil.rmtree(first.directory / "vault")
    shutil.rmtree(first.directory / "engines")
    shutil.rmtree((data := first.directory / "log" / "etcd") / "member" / "snap")
    (path,) = wal.files(data)
    content, end = path.read_bytes(), 0
    for _ in range(HEADER_FRAMES):
        (length,) = struct.unpack_from("<Q", content, end)
        end += 8 + (length & 0xFFFFFFFF) + (length >> 56 & 7)

    path.write_bytes(content[:end] + bytes(64) + content[end + 64 :])
    assert read_copy(data).summary is None
    assert read_copy(data).is_torn, "A damaged log must still bar it"

    path.write_bytes(content[:end].ljust(len(content), b"\0"))
    server.restart(*nodes)
    await healthy(server)
    notes = await Notes(server).register(2)
    await notes.write()
    await notes.check()
