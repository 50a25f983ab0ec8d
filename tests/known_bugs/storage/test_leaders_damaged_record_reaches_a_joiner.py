"""A record that is damaged on the leader is copied to a joiner, and so has a majority.

The record is of a shard that does not exist, so that it stays for as long as the test needs. In
the control no bit flips.
"""

import asyncio

from cairn.cluster.ownership.directory import record_key
from cairn.storage.log import Change
from cairn.storage.logs.etcd import is_leader
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.node import test_node_damaged_database as rows
from tests.node.notes import healthy
from tests.node.test_node_old_disks import control_of

WRITES_BEFORE_A_SNAPSHOT_IS_SENT = 6400


@known_bug("lone-copy-damage", strict=False, slow=True)
async def test_leaders_damaged_record_reaches_a_joiner(start_cairn, monkeypatch):
    monkeypatch.setattr(rows, "KEY", record_key(249, 1))
    server = start_cairn(nodes=3, shards=1)
    await rows.store_row(server)
    roles = {is_leader(await control_of(server, node).status(30)): node for node in server.nodes()}
    leader, joiner = roles[True], roles[False]
    control = control_of(server, leader)
    for _ in range(WRITES_BEFORE_A_SNAPSHOT_IS_SENT // 100):
        await asyncio.gather(*[control.commit(Change(put=[(b"t/n", b"")])) for _ in range(100)])
    if not CONTROL:
        await rows.damage(server, leader)
    server.kill(joiner)
    server.restart(joiner)
    await healthy(server)
    bug_unless(await rows.is_sound(server, joiner))
