"""A node that does not answer may still have the only copy of something."""

import shutil

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.node import changes, life_signs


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


async def test_a_node_that_only_this_machine_cannot_reach_is_neither(start_cairn, monkeypatch):
    server = start_cairn(nodes=3, shards=1)
    *_, cut_off = server.nodes()
    access, gather_reports = Access(Home(server.data)), changes.gather_reports

    async def reports_without_it(access):
        return await gather_reports(access) | {cut_off.name: None}

    async def sees_nothing(access, node):
        return False

    monkeypatch.setattr(changes, "gather_reports", reports_without_it)
    monkeypatch.setattr("cairn.cluster.deployment.health.gather_reports", reports_without_it)
    monkeypatch.setattr(life_signs, "_shows_life", sees_nothing)
    with pytest.raises(SetupError, match="is running"):
        await changes.replace_node(access, cut_off.name, None)
    with pytest.raises(SetupError, match="is running but does not answer here"):
        await changes.give_up_on(access, [cut_off.name], print)
    await access.close()


def test_a_stale_copy_of_the_directory_goes_by_the_logs_roster(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=1)
    stale = tmp_path / "another machine"
    shutil.copytree(server.data, stale, ignore=shutil.ignore_patterns("nodes", "run"))
    server.run("node", "add", "edge", "--front")
    server.data = stale
    assert server.nodes()[-1].name == "edge"
    assert "is running" in server.run("node", "replace", "edge", check=False).stderr
