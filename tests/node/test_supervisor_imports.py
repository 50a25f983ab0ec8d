"""A supervisor runs for as long as its node, so it loads nothing that only workers need."""

import subprocess
import sys


def test_the_command_that_runs_a_node_loads_no_shard_code():
    script = "import sys, cairn.cli.main, cairn.cli.commands.node; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "cairn.node.supervisor" in loaded
    assert not loaded & {"numpy", "cairn.cluster.sealed"}
