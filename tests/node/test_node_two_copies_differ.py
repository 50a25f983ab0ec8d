"""One node of three has lost its log, and another's database is damaged. No third copy decides."""

import os
import shutil
import signal

import pytest

from cairn.node.etcd import wal
from cairn.node.etcd.copy_files import BASE, GENERATION_KEY, read_copy
from cairn.runtime.retrying import persist
from cairn.storage.log import Change
from cairn.storage.logs.etcd_requests import OPEN_KEY
from tests.node.notes import healthy, status_when
from tests.node.test_node_damaged_database import (
    KEY,
    VALUE,
    damage,
    is_sound,
    outrun_followers,
    store_row,
    value_on,
)
from tests.node.test_node_log_restarts import supervisors_paused
from tests.node.test_node_old_disks import control_of
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("part", [VALUE, KEY], ids=["changed", "hidden"])
async def test_a_row_that_was_damaged_at_rest_comes_back(start_cairn, part):
    """Both copies are damaged, and one of them came as a snapshot, so it needs a fetched base."""
    server = start_cairn(nodes=3, shards=1)
    await store_row(server)
    emptied, *damaged = server.nodes()
    await outrun_followers(server, emptied)
    server.kill(damaged[-1])
    server.restart(damaged[-1])
    await healthy(server)
    assert (damaged[-1].directory / "log/etcd/member/base").exists()

    server.kill(*(nodes := server.nodes()))
    shutil.rmtree(emptied.directory / "log")
    for path in [node.directory / "log/etcd/member/snap/db" for node in damaged]:
        assert part in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(part, bytes([part[0] ^ 1]) + part[1:]))
    server.restart(*nodes)
    await healthy(server)
    assert [await value_on(server, node) for node in nodes] == [VALUE] * 3


async def test_two_running_members_settle_it_while_the_third_is_down(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    sound, damaged, dead = server.nodes()
    server.kill(dead)
    with supervisors_paused(server):  # So that no audit has seen the row.
        await store_row(server)
        await damage(server, damaged)
    await eventually(lambda: is_sound(server, damaged), 120)
    await status_when(server, lambda status: status["ready"])
    assert await is_sound(server, sound)


async def test_a_copy_from_before_format_6_is_checked_against_the_others(start_cairn):
    """Those have no base and no generation, so their rows come from the databases."""
    server = start_cairn(nodes=3, shards=1, budget="1200MB")
    await store_row(server)
    nodes = server.nodes()
    folders = {node.name: node.directory / "log/etcd" for node in nodes}
    control, first_files = control_of(server, nodes[0]), [wal.files(d)[0] for d in folders.values()]
    filler = Change([(b"t/never", b"")], [(b"t/never", bytes(1 << 19))])
    while any(path.exists() for path in first_files):
        await persist(lambda: control.commit(filler), 0.1, 60)
    for node in nodes:
        os.kill(node.pid, signal.SIGSTOP)  # Only its supervisor.
    unnaming = Change(delete=[(key, key + b"\0") for key in (GENERATION_KEY, OPEN_KEY)])
    await persist(lambda: control.commit(unnaming, is_loading=True), 0.1, 60)
    await control.close()
    server.kill(*nodes)
    for data in folders.values():
        (data / BASE).unlink()
    copies = {name: read_copy(data).summary for name, data in folders.items()}
    assert not any(copy.is_verified for copy in copies.values())
    best = max(
        copies, key=lambda name: (copies[name].generation.number, copies[name].position, name)
    )
    path = folders[best] / "member/snap/db"
    path.write_bytes(path.read_bytes().replace(VALUE, VALUE.upper()))
    assert read_copy(folders[best]).rows[KEY] != VALUE
    server.restart(*nodes)
    await healthy(server)
    assert [await value_on(server, node) for node in nodes] == [VALUE] * 3
