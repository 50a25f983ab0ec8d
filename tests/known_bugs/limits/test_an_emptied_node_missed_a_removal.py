"""A node is down while a machine is shut out, and returns with an empty disk."""

import shutil

from tests.operations.test_shutting_out_without_a_node import add_front
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.machines import Machines


@known_bug("emptied-node-missed-a-removal", slow=True)
def test_it_comes_back_by_itself(world):
    cluster = Machines(world).up()
    add_front(cluster, "x")
    cluster.kill("c")
    cluster.wait("ready")
    said = cluster.run("b", "node", "remove", "x", timeout=300)[1]
    need("no longer let anyone in" in said, said)
    if not CONTROL:
        shutil.rmtree(cluster.data("c"))
    cluster.start("c")
    until(lambda: cluster.processes["c"].poll() is not None or cluster.status("b")["healthy"], 120)
    bug_unless(cluster.processes["c"].poll() is None)
