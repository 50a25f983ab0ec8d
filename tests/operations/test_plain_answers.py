"""Commands say what is the matter, in words that the operator can act on."""

import errno
from asyncio import to_thread
from unittest.mock import Mock

from click.testing import CliRunner

from cairn.cli.commands import restore
from cairn.cli.main import main
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.services.budget.loss import loss_at
from tests.budget.test_governor import MB, member_of
from tests.budget.test_shares import SMALL, upload


def test_status_does_not_deny_a_node_that_runs_and_is_silent(start_cairn):
    server = start_cairn(shards=1, settings=SMALL)
    (node,) = server.nodes()
    server.pause(node)
    (problem,) = server.status()["problems"]
    server.resume(node)
    assert problem.startswith(f"No node answers, though these run on this machine: {node.name}.")
    server.stop()
    assert server.status()["problems"] == ["No node is running."]


def test_status_does_not_advise_replacing_a_node_that_runs(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    _, paused, killed = server.nodes()
    server.pause(paused)
    server.kill(killed)
    advice = {each.partition(" is down")[0]: each for each in server.status()["problems"]}
    assert "its process runs on this machine" in advice[paused.name]
    assert "cairn node" not in advice[paused.name]
    assert "cairn node run" in advice[killed.name]


def test_a_name_that_the_cluster_lacks_is_not_asked_for_again(cairn):
    assert "gone was removed" in cairn.run("node", "run", "--name", "gone", check=False).stderr


def test_a_restore_explains_a_full_disk(start_cairn, tmp_path, monkeypatch):
    start_cairn(shards=1, settings=SMALL).run("backup", "--to", str(tmp_path / "backups"))
    monkeypatch.setattr(restore, "found", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    argv = ["restore", "--from", str(tmp_path / "backups"), "--dir", str(tmp_path / "new")]
    assert f"The disk of {tmp_path / 'new'} is full" in CliRunner().invoke(main, argv).output


async def test_a_budget_that_uploads_alone_fill_is_said_to_stop_sends(start_cairn):
    server = await to_thread(start_cairn, shards=1, budget="1GB", settings=SMALL)
    ada, _ = await member_of(server, 0)
    for _ in range(25):
        assert (await upload(server, ada, MB)).status == 200
    access = Access(Home(server.data))
    assert "Sends will be refused" in (await loss_at(access, budget_bytes=20 * MB) or "")
    assert await loss_at(access, budget_bytes=200 * MB) is None
    await access.close()
