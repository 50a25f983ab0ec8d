"""The log starts again whenever the copies that are left allow it, and never over missing disks."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
from functools import partial

import pytest
from aetcd import rpc

from cairn.cluster.deployment.home import Home
from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd import wal
from cairn.node.etcd.copy_files import read_copy
from cairn.node.etcd.seats import Readdress, Remove
from cairn.runtime.retrying import persist
from cairn.storage.logs.etcd import is_leader
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_old_disks import control_of
from tests.rigs.waiting import eventually


async def test_one_disk_is_lost_while_another_node_has_erased_its_copy_to_rejoin(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    notes = await Notes(server).register()
    await notes.write()
    a, b, c = server.nodes()
    seat = (await control_of(server, c).status()).header.member_id
    server.kill(c)
    await persist(lambda: control_of(server, a).read(ROSTER_KEY), 0.1, 60)
    await control_of(server, a).take(Remove(seat))
    shutil.rmtree(c.directory / "log" / "etcd")
    await notes.write()
    server.erase(a)
    server.restart(a, c)
    await healthy(server)
    await notes.check()
    assert b.pid == server.nodes()[1].pid


async def test_a_seat_that_was_given_up_is_known_from_the_files(start_cairn):
    server = start_cairn(nodes=3, shards=3, budget="1200MB")
    a, _, c = server.nodes()
    entries = Home(server.data).read_charter().roster.nodes
    seat = (await control_of(server, c).status()).header.member_id
    server.kill(c)
    control, data = control_of(server, a), a.directory / "log" / "etcd"
    await persist(lambda: control.read(ROSTER_KEY), 0.1, 60)
    assert read_copy(data, entries).summary.placeholders == []
    # The warden would tidy the seat away, so it is held still. etcd is another process.
    with supervisors_paused(server):
        await control.take(Readdress(seat, "127.0.0.1:1"))
        await eventually(lambda: read_copy(data, entries).summary.placeholders == [seat])
        earlier = set(data.glob("member/snap/*.snap"))
        while len(set(data.glob("member/snap/*.snap")) - earlier) < 2:
            await control._channel.stubs.keys.Put(rpc.PutRequest(key=b"t"))
        assert read_copy(data, entries).summary.placeholders == [seat], "from a snapshot"
        assert read_copy(data, entries[:2]).summary.placeholders == [], (
            "a node that left may run on"
        )


@contextlib.contextmanager
def supervisors_paused(server):
    pids = [node.pid for node in server.nodes() if node.pid]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def take_port(address):
    """None until the last thread of a killed process has let go of it."""
    host, port = address.rsplit(":", 1)
    with contextlib.suppress(OSError):
        return socket.create_server((host, int(port)))


async def test_members_that_failed_to_start_for_a_passing_reason_are_tried_again(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    notes = await Notes(server).register()
    await notes.write()
    nodes, entries = server.nodes(), Home(server.data).read_charter().roster.nodes
    server.kill(*nodes)
    with contextlib.ExitStack() as held:
        for entry in entries[:2]:
            held.enter_context(await eventually(partial(take_port, entry.log_address)))
        server.restart(*nodes)
        status = await status_when(server, says("too few members of the log have started"))
        assert not says("restore")(status)
    await healthy(server)
    await notes.check()


async def test_a_file_that_one_node_cannot_read_stops_no_other(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    notes = await Notes(server).register()
    await notes.write()
    nodes = server.nodes()
    server.kill(*nodes)
    # A directory in a file's place cannot be read even by root.
    path = wal.files(nodes[2].directory / "log" / "etcd")[-1]
    path.unlink()
    path.mkdir()
    server.restart(*nodes)
    await healthy(server)
    await notes.check()


async def test_a_cluster_that_was_shrunk_to_one_node_grows_again(start_cairn):
    server = start_cairn(nodes=2, shards=2)
    notes = await Notes(server).register()
    await notes.write()
    # The leader stays, so the only other copy of the log is on a node that has left the roster.
    first, second = server.nodes()
    follower = second if is_leader(await control_of(server, first).status(30)) else first
    await asyncio.to_thread(server.run, "node", "remove", follower.name)
    await asyncio.to_thread(server.run, "node", "add", "--wait")
    assert len((await healthy(server))["nodes"]) == 2
    await notes.check()


@pytest.mark.parametrize("count", [1, 3])
async def test_no_new_log_is_founded_when_every_mount_is_missing(start_cairn, count):
    server = start_cairn(nodes=count, shards=3)
    notes = await Notes(server).register()
    await notes.write()
    await eventually(lambda: Home(server.data).read_charter().has_run)
    nodes = server.nodes()
    server.kill(*nodes)
    (server.data / "nodes").rename(aside := server.directory / "unmounted")
    if count == 1:
        assert "Mount its disk" in server.run("node", "run", check=False, timeout_seconds=30).stderr
    else:
        server.restart(*nodes)
        await status_when(server, says("mount or put back"), timeout_s=60)
        server.kill(*server.nodes())
    shutil.rmtree(server.data / "nodes")
    aside.rename(server.data / "nodes")
    server.restart(*nodes)
    await healthy(server)
    await notes.check()
