"""Finalizing shuts out a machine that a release before 0.6.0 only dropped from the roster."""

import pytest
from msgspec.structs import replace

from cairn.cli.connect import with_access
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.roster_edits import edit_roster
from tests.operations.old_secrets import admin_status
from tests.operations.test_removed_machines import said_by
from tests.operations.test_shutting_out_without_a_node import add_front
from tests.rigs.machines import Machines


@pytest.mark.parametrize(
    ("was_removed", "was_renewed"), [(True, False), (True, True), (False, False)]
)
def test_old_secrets_stop_working_only_after_a_removal(world, was_removed, was_renewed):
    cluster = Machines(world, "a")
    home = Home(cluster.home("a"))
    home.write_charter(replace(home.read_charter(), format=6))
    cluster.up()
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
    assert "now at level" in said_by(cluster, "a", "upgrade", "finalize")
    assert admin_status(nodes[0], secret) == (401 if was_removed else 200)
