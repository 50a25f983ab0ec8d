"""A machine is replaced with no `--export`. Its heir is not started. In the control it is."""

import shutil

from cairn.cluster.deployment.home import Home
from tests.operations.old_secrets import admin_status
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.machines import Machines


@known_bug("unstarted-node-delays-shutting-out")
def test_the_old_machines_token_stops_working(world):
    cluster = Machines(world, "a").up()
    front = f"x={cluster.host('x')}", "--front", *cluster.ports
    need(cluster.run("a", "node", "add", *front, "--export", cluster.home("x"))[0] == 0, "add")
    need(cluster.run("a", "node", "replace", "x")[0] == 0, "replace")
    data = shutil.ignore_patterns("nodes", "run")
    shutil.copytree(cluster.home("a"), cluster.home("y"), ignore=data)
    if CONTROL:
        cluster.start("y", name="x")
    old = Home(cluster.home("x"))
    node = old.read_charter().roster.find("a")
    bug_unless(until(lambda: admin_status(node, old.admin_secret()) == 401, 25, 1))
