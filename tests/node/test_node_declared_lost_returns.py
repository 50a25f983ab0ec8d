"""A node that was declared lost comes back, and may have the only copy of acknowledged writes."""

import shutil
from asyncio import to_thread

import psutil
import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.node.changes import replace_node
from cairn.node.etcd.copy_files import read_copy
from tests.node.notes import Notes, healthy, says, status_when
from tests.node.test_node_damaged_database import KEY, VALUE, outrun_followers, store_row
from tests.node.test_node_declared_lost_is_shut_out import age_disks, go_on_without


def files_in(directory):
    found = [*directory.glob("log/ledger/*"), *directory.glob("log/etcd/member/*/*")]
    found += directory.glob("vault/[!.]*/*")
    return {p.relative_to(directory): p.read_bytes() for p in found if p.suffix != ".tmp"}


async def test_it_erases_nothing_that_it_held_and_says_so(start_cairn):
    server = start_cairn(nodes=3, shards=2)
    notes = await Notes(server).register(4)
    away, *others = server.nodes()
    while not notes.saved or not any(away.directory.glob("vault/[!.]*/*")):
        await notes.write(padding=20_000)
    server.kill(away, *others)
    held = files_in(away.directory)
    server.restart(*others)
    await status_when(server, says(f"waiting for {away.name}"))
    await to_thread(server.run, "node", "lost", away.name)

    server.restart(away)
    status = await healthy(server)
    await notes.check()
    (kept,) = away.directory.glob("set-aside/*")
    assert says(str(kept))(status)
    now = files_in(kept)
    assert [name for name, content in held.items() if now.get(name) != content] == []

    shutil.rmtree(kept)
    server.kill(away)
    server.restart(away)
    assert not says("declared lost")(await healthy(server))


async def test_so_does_one_whose_machine_was_only_suspended(start_cairn):
    """The command refuses a node that is paused on its own machine, so its word is sent here."""
    server = start_cairn(nodes=3, shards=1)
    server.pause(away := server.nodes()[0])
    await go_on_without(server, away)
    server.resume(away)
    await status_when(server, says(f"{away.name} came back"))
    assert any(away.directory.glob("set-aside/*/log/etcd/member/wal/*.wal"))


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_so_does_one_whose_etcd_wakes_first(start_cairn, tmp_path, is_restarted):
    """Its member hears nothing of the new generation, and misleads no node that joins meanwhile."""
    server = start_cairn(nodes=5, shards=1)
    away, others = await age_disks(server, tmp_path, lambda *_: store_row(server))
    await go_on_without(server, away)
    await outrun_followers(server, others[0])

    (etcd,) = [each for each in psutil.Process(away.pid).children() if each.name() == "etcd"]
    etcd.resume()
    server.kill(joiner := server.nodes()[-1])
    server.restart(joiner)
    await status_when(server, lambda status: status["nodes"][-1]["log"] == "voting")
    if is_restarted:
        server.kill(away)
        server.restart(away)
    else:
        server.resume(away)
    await status_when(server, says(f"{away.name} came back"))
    (kept,) = away.directory.glob("set-aside/*/log/etcd")
    assert read_copy(kept).rows[KEY] == VALUE
    await healthy(server)


@pytest.mark.parametrize("way", ["return, remove", "remove", "replace", "replace elsewhere"])
async def test_neither_removing_nor_replacing_it_erases_the_copy(start_cairn, tmp_path, way):
    server = start_cairn(nodes=3, shards=1)
    *others, away = server.nodes()
    server.kill(away, *others)
    held = files_in(away.directory)
    assert held
    server.restart(*others)
    await status_when(server, says(f"waiting for {away.name}"))
    await to_thread(server.run, "node", "lost", away.name)

    if way == "return, remove":
        server.restart(away)
        await healthy(server)
    if way.endswith("remove"):
        said = await to_thread(server.run, "node", "remove", away.name, "--yes")
        assert f"{away.directory} is left" in said.stdout
        assert [path.name for path in away.directory.iterdir()] == ["set-aside"]
    else:
        access = Access(Home(server.data))
        if way == "replace elsewhere":  # As from a machine that does not have the node's disk.
            access.home.nodes = tmp_path / "no nodes"
        await replace_node(access, away.name, None)
        await access.close()
        server.restart(away)
        await healthy(server)
    (kept,) = away.directory.glob("set-aside/*")
    now = files_in(kept)
    assert [name for name, content in held.items() if now.get(name) != content] == []


async def test_the_declaration_outlives_the_disks_of_those_that_heard_it(start_cairn):
    server = start_cairn(nodes=5, shards=1)
    *others, away = server.nodes()
    server.kill(away, *others)
    server.restart(*others)
    await status_when(server, says(f"waiting for {away.name}"))
    await to_thread(server.run, "node", "lost", away.name)

    def is_whole(status):
        return status["ready"] and sum(node["log"] == "voting" for node in status["nodes"]) == 4

    for name in [node.name for node in others]:
        (node,) = [each for each in server.nodes() if each.name == name]
        await status_when(server, is_whole)
        server.kill(node)
        shutil.rmtree(node.directory)
        server.restart(node)
    await status_when(server, is_whole)
    access = Access(Home(server.data))
    await replace_node(access, away.name, None)
    await access.close()
    assert any(away.directory.glob("set-aside/*/log/etcd/member/wal/*.wal"))
