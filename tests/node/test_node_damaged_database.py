"""A flipped bit in one member's database of etcd is never believed, and never spreads."""

import asyncio
import contextlib
import hashlib
import os
import re

import pytest
from aetcd import rpc

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.ownership.directory import VIEW_SPAN, parse_view
from cairn.node.etcd.audit import INTERVAL_S
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_key
from cairn.storage.logs.etcd import is_leader
from tests.node.notes import healthy
from tests.node.test_node_log_restarts import supervisors_paused
from tests.node.test_node_old_disks import control_of
from tests.rigs.waiting import eventually

KEY, VALUE = b"t/row", b"a value that is nowhere else"


async def store_row(server):
    access = Access(Home(server.data))
    await persist(lambda: access.log.commit([Change(put=[(KEY, VALUE)])]), 0.1, 60)
    await access.close()


async def outrun_followers(server, node):
    """Write until the leader can bring a member that is absent up to date only by a snapshot."""
    control, filler = control_of(server, node), Change(put=[(b"t/filler", b"")])
    for _ in range(80):
        await asyncio.gather(*[persist(lambda: control.commit(filler), 0.1) for _ in range(100)])
    await control.close()


async def value_on(server, node):
    control = control_of(server, node)
    try:
        return await persist(lambda: control.read(KEY), 0.1, 120)
    finally:
        await control.close()


async def damage(server, node):
    """etcd maps its file, so it reads the bit at once. It may also be moving the row's page."""
    path = node.directory / "log/etcd/member/snap/db"
    while await value_on(server, node) == VALUE:
        with path.open("r+b") as file:
            content, at = file.read(), -1
            while (at := content.find(VALUE, at + 1)) >= 0:
                os.pwrite(file.fileno(), bytes([VALUE[0] ^ 1]), at)
        await asyncio.sleep(0.05)


async def is_sound(server, node):
    return await value_on(server, node) == VALUE


async def test_a_damaged_member_is_outvoted_and_then_copies_the_log_afresh(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    await store_row(server)
    nodes = server.nodes()
    with supervisors_paused(server):
        await damage(server, nodes[0])
        for node in nodes:
            access = Access(Home(server.data), node.name)
            for _ in range(5):
                assert await persist(lambda log=access.log: read_key(log, KEY), 0.1, 60) == VALUE
            await access.close()
    await eventually(lambda: is_sound(server, nodes[0]), 120)
    await healthy(server)


async def status_of(server, node):
    control = control_of(server, node)
    try:
        return await persist(control.status, 0.05, 120)
    finally:
        await control.close()


async def seat_of(server, node):
    return (await status_of(server, node)).header.member_id


async def hand_lead_to(server, node):
    heir = await status_of(server, node)
    while not is_leader(heir):
        for control in (control_of(server, each) for each in server.nodes()):
            with contextlib.suppress(Unavailable):
                await control.hand_over(heir.header.member_id)
            await control.close()
        heir = await status_of(server, node)


async def workers_of(server):
    access = Access(Home(server.data))
    (rows,) = await persist(lambda: access.log.read([VIEW_SPAN]), 0.1, 60)
    await access.close()
    return parse_view(rows).workers


async def old_database(server, node):
    """One that lacks every worker's last heartbeat, as the file does between two of its syncs."""
    control = control_of(server, node)
    parts = [each.blob async for each in control._maintenance.Snapshot(rpc.SnapshotRequest())]
    await control.close()
    before = await workers_of(server)

    async def all_have_beaten():
        return all(
            worker != before.get(name) for name, worker in (await workers_of(server)).items()
        )

    await eventually(all_have_beaten, 60)
    return bytearray(b"".join(parts)[: -hashlib.sha256().digest_size])


@pytest.mark.parametrize("counter", [b"consistent_index", b"finishedCompactRev"])
@pytest.mark.parametrize("leads", [True, False])
async def test_a_member_whose_revision_freezes_or_leaps_copies_the_log_afresh(
    start_cairn, counter, leads
):
    """Workers read the last heartbeats beside the leader. If those are old, no write succeeds."""
    server = start_cairn(nodes=3, shards=3)
    *_, damaged = nodes = server.nodes()
    path, leader = damaged.directory / "log/etcd/member/snap/db", damaged if leads else nodes[0]

    async def workers_follow():
        await hand_lead_to(server, leader)
        workers = (await workers_of(server)).values()
        return {each.node for each in workers if each.is_beside_leader} == {leader.name}

    await eventually(lambda: counter in path.read_bytes(), 60)
    await eventually(workers_follow, 60)
    seat, content = await seat_of(server, damaged), await old_database(server, damaged)
    server.kill(*nodes)
    for found in re.finditer(counter, bytes(content)):
        content[found.end() + 4] ^= 1
    path.unlink()
    path.write_bytes(content)
    server.restart(*nodes)
    await hand_lead_to(server, leader)

    async def has_new_seat():
        return await seat_of(server, damaged) != seat

    await eventually(has_new_seat, 120)
    await store_row(server)
    assert await is_sound(server, damaged)
    await healthy(server)


@pytest.mark.parametrize("leads", [True, False])
async def test_damage_to_one_of_the_only_two_members_never_reaches_the_third(start_cairn, leads):
    server = start_cairn(nodes=3, shards=3)
    await store_row(server)
    *pair, joiner = nodes = server.nodes()
    server.kill(joiner)
    await asyncio.sleep(2 * INTERVAL_S)  # Each member has now seen the row in an audit.
    await value_on(server, pair[0])
    roles = {is_leader(await control_of(server, node).status()): node for node in pair}
    with supervisors_paused(server):
        await damage(server, roles[leads])
    server.restart(joiner)
    await eventually(lambda: is_sound(server, roles[leads]), 120)
    await healthy(server)
    assert [await value_on(server, node) for node in nodes] == [VALUE] * 3
