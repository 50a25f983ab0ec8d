"""The etcd of a node that was declared lost takes the others' database, and the node is killed
before its supervisor has heard them. The old database is gone. In the control it is not killed.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.node.test_node_declared_lost_returns import has_set_the_row_aside, wake_only_etcd


@known_bug("paused-node-lost", slow=True)
async def test_lost_node_restarts_after_its_etcd_returned(start_cairn, tmp_path):
    server = start_cairn(nodes=5, shards=1)
    away = await wake_only_etcd(server, tmp_path)
    if CONTROL:
        server.resume(away)
    else:
        server.kill(away)
        server.restart(away)
    bug_unless(await has_set_the_row_aside(server, away))
