"""A flipped bit in one member's database of etcd is never believed, and never spreads."""

import asyncio
import contextlib
import mmap
import os

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.node.etcd.audit import INTERVAL_S
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_key, single
from cairn.storage.logs.corroboration import NOW
from cairn.storage.logs.etcd import is_leader
from tests.move.moving_rig import patched_program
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


def keep_raising(path, counter, is_done):
    """Set a high bit of the counter, which etcd writes anew from its memory now and then."""
    with path.open("r+b") as file:
        while not is_done():
            with mmap.mmap(file.fileno(), 0) as content:
                at = 0
                # Python 3.11 can read a byte past the end of a search, and crash at a map's end.
                while (at := content.find(counter, at + 1, len(content) - 1)) >= 0:
                    content[at + len(counter) + 4] = 1


async def hand_lead_to(server, node):
    while not is_leader(heir := await status_of(server, node)):
        for control in (control_of(server, each) for each in server.nodes()):
            with contextlib.suppress(Unavailable):
                await control.hand_over(heir.header.member_id)
            await control.close()
    return True


LATE_AUDIT = """
import os
from cairn.node.etcd.audit import Auditor

async def require_sound(self, audit=Auditor.require_sound):
    if os.path.exists({!r}):
        await audit(self)

Auditor.require_sound = require_sound
"""


@pytest.mark.parametrize("counter", [b"consistent_index", b"finishedCompactRev"])
@pytest.mark.parametrize("leads", [True, False])
async def test_a_member_whose_revision_freezes_or_leaps_copies_the_log_afresh(
    start_cairn, tmp_path, counter, leads
):
    """etcd reads those counters only from a database that the leader has sent.

    The audit starts only once the damage has arrived, and the damaged member has its role.
    """
    may_audit = tmp_path / "may-audit"
    program = patched_program(tmp_path / "program", LATE_AUDIT.format(str(may_audit)))
    server = start_cairn(nodes=3, shards=3, program=program)
    await outrun_followers(server, server.nodes()[0])

    async def send_damage():
        """The leader may send its database before the bit is set, and the joiner is then sound."""
        await healthy(server)
        roles = {is_leader(await status_of(server, node)): node for node in server.nodes()}
        if len(roles) < 2:
            return None
        sent, received = (roles[leads].directory / "log/etcd/member" for leads in (True, False))
        server.erase(roles[False])
        server.restart(roles[False])
        await asyncio.to_thread(keep_raising, sent / "snap/db", counter, (received / "base").exists)
        await value_on(server, roles[False])
        await store_row(server)
        return None if await are_in_step(server) else roles[False]

    damaged = await eventually(send_damage, 400)
    if leads:
        await eventually(lambda: hand_lead_to(server, damaged), 120)
    may_audit.touch()
    await eventually(lambda: "copying the log afresh" in server.log.read_text(), 120)
    await store_row(server)
    await eventually(lambda: is_sound(server, damaged), 120)
    await eventually(lambda: are_in_step(server), 120)
    await healthy(server)


async def revision_of(server, node):
    """By a linearizable read, so a sound member that lags still gives the newest."""
    control = control_of(server, node)
    try:
        reply = await persist(lambda: control.read_spans([single(KEY)], NOW), 0.1, 120)
        return reply.header.revision
    finally:
        await control.close()


async def are_in_step(server):
    revisions = [await revision_of(server, node) for node in server.nodes() * 2]
    return revisions == sorted(revisions)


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
