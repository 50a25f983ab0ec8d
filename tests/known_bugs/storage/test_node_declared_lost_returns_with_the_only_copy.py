"""A node is declared lost with the only good copy. It keeps that aside, but it is never served.

Of the other two, one missed the writes and one has an old disk. To them, a node that is stopped
looks like one that is cut off. In the control it is waited for.
"""

from asyncio import to_thread

from sim.wire.client import RefusedError
from tests.known_bugs.rigs.marks import CONTROL, BugShown, known_bug
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_old_disks import copy_disk, roll_back


@known_bug("paused-node-lost")
async def test_node_declared_lost_returns_with_the_only_copy(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=2)
    notes = await Notes(server).register()
    away, old, stale = server.nodes()
    server.kill(stale)
    await status_when(server, lambda status: status["ready"])
    copy_disk(server, old, tmp_path / "old")
    await notes.write()
    server.kill(away, old)
    roll_back(old, tmp_path / "old")
    server.restart(old, stale)
    await status_when(server, says(f"waiting for {away.name}"))
    if not CONTROL:
        await to_thread(server.run, "node", "lost", away.name)
        # Until every shard has gone on without it, its ledger could still be heard.
        await notes.write()
    server.restart(away)
    await healthy(server)
    try:
        await notes.check()
    except RefusedError as refusal:
        assert refusal.response.status == 404
        raise BugShown("An acknowledged write is gone") from refusal
