"""After a power cut, two sound nodes of three do not serve while the third stays dead.

In the control, all three return.
"""

from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.node.notes import says, status_when


@known_bug("dead-machine-at-start")
async def test_dead_machine_keeps_the_cluster_down(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    *sound, dead = nodes = server.nodes()
    server.kill(*nodes)
    server.restart(*(nodes if CONTROL else sound))
    is_stuck = says(f"waiting for {dead.name}")
    status = await status_when(server, lambda s: s["ready"] or (is_stuck(s) and not CONTROL))
    bug_unless(status["ready"])
