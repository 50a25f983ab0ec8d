"""Opening old data shuts out a machine that a release before 0.6.0 only dropped from the roster."""

import pytest
import uvloop
from msgspec.structs import replace

from cairn.cli.connect import with_access
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.roster_edits import edit_roster
from cairn.cluster.directory import LEVEL_KEY
from cairn.node.directories import NodeDirectory
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
from tests.operations.old_secrets import admin_status
from tests.operations.test_removed_machines import said_by
from tests.operations.test_shutting_out_without_a_node import add_front
from tests.rigs.basics import until
from tests.rigs.machines import Machines


@pytest.mark.parametrize(
    ("was_removed", "was_renewed"), [(True, False), (True, True), (False, False)]
)
def test_old_secrets_stop_working_only_after_a_removal(world, was_removed, was_renewed):
    cluster = Machines(world, "a").up()
    home = Home(cluster.home("a"))
    if was_renewed:
        cluster.kill("a")
        said_by(cluster, "a", "key", "replace-secrets")
        cluster.start("a")
        cluster.wait()
    secret = home.admin_secret()
    nodes = home.read_charter().roster.nodes
    if was_removed:
        add_front(cluster, "x", via="a")
        with_access(
            home.path, lambda access: edit_roster(access, lambda r: replace(r, nodes=nodes))
        )
    cluster.kill("a")
    home.write_charter(replace(home.read_charter(), format=6))
    uvloop.run(stamp_as_format_6(NodeDirectory(home, "a").log))
    cluster.up()
    assert until(lambda: home.read_charter().roster.revocation is None, 60)
    assert home.read_charter().format == 7
    assert admin_status(nodes[0], secret) == (401 if was_removed else 200)


async def stamp_as_format_6(path):
    log = EmbeddedLog(path, 1 << 30)
    await log.commit([Change(put=[(LEVEL_KEY, b"6")])])
    await log.close()
