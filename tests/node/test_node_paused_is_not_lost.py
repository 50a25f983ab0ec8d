"""A node that does not answer may still have the only copy of something."""

import shutil


def test_a_paused_node_is_neither_lost_nor_replaced(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=1)
    *_, paused = server.nodes()
    server.pause(paused)
    here, elsewhere = server.data, tmp_path / "another machine"
    shutil.copytree(here, elsewhere, ignore=shutil.ignore_patterns("nodes", "run"))
    for server.data in (elsewhere, here):
        for command in ("lost", "replace"):
            assert "is running" in server.run("node", command, paused.name, check=False).stderr
    server.kill(paused)
    server.run("node", "lost", paused.name)


def test_a_stale_copy_of_the_directory_goes_by_the_logs_roster(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=1)
    stale = tmp_path / "another machine"
    shutil.copytree(server.data, stale, ignore=shutil.ignore_patterns("nodes", "run"))
    server.run("node", "add", "edge", "--front")
    server.data = stale
    assert server.nodes()[-1].name == "edge"
    assert "is running" in server.run("node", "replace", "edge", check=False).stderr
