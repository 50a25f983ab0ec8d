"""Nodes that return with an old, empty or damaged disk."""

import asyncio
import shutil

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd.control import Control
from cairn.node.etcd.copy_files import known_generation
from cairn.node.etcd.seats import Remove
from cairn.runtime.retrying import persist
from cairn.storage.logs.etcd import is_leader
from tests.node.notes import Notes, healthy, says, status_when


def copy_disk(server, node, target):
    server.pause(node)
    shutil.copytree(node.directory, target, ignore=shutil.ignore_patterns("run", "0.tmp", "1.tmp"))
    server.resume(node)


def roll_back(node, copy):
    shutil.rmtree(node.directory)
    shutil.move(copy, node.directory)


def control_of(server, node):
    access = Access(Home(server.data), node.name)
    return Control(access.entry().log_address, access.credentials)


async def test_a_write_survives_the_schedule_on_which_stock_etcd_loses_it(start_cairn, tmp_path):
    server = start_cairn(nodes=3)
    notes = await Notes(server).register()
    a, b, c = server.nodes()
    copy_disk(server, b, tmp_path / "old")
    server.kill(c)
    await notes.write()
    server.kill(a, b)
    roll_back(b, tmp_path / "old")

    server.restart(b, c)
    await status_when(server, says(f"waiting for {a.name}"))
    await asyncio.sleep(3)
    status = server.status()
    assert not status["ready"]
    assert [node["log"] for node in status["nodes"][1:]] == [f"waiting for {a.name}"] * 2

    server.restart(a)
    await healthy(server)
    await notes.check()


async def test_an_old_disk_catches_up_before_it_votes(start_cairn, tmp_path):
    server = start_cairn(nodes=3)
    notes = await Notes(server).register()
    a, b, _ = server.nodes()
    copy_disk(server, b, tmp_path / "old")
    await notes.write()
    server.kill(b)
    roll_back(b, tmp_path / "old")
    server.restart(b)
    await healthy(server)

    server.erase(a)
    await notes.write()
    await notes.check()


async def test_half_that_never_stopped_need_not_wait_for_everyone(start_cairn, tmp_path):
    server = start_cairn(nodes=4)
    notes = await Notes(server).register()
    a, b, *_ = server.nodes()
    copy_disk(server, a, tmp_path / "old")
    await notes.write()
    server.kill(a, b)
    roll_back(a, tmp_path / "old")
    server.restart(a)
    await status_when(server, lambda status: status["ready"])
    await notes.check()


async def test_all_nodes_die_and_one_is_declared_lost(start_cairn):
    server = start_cairn(nodes=3)
    notes = await Notes(server).register()
    await notes.write()
    a, b, c = server.nodes()
    server.kill(a, b, c)
    server.erase(c)
    server.restart(a, b)
    await status_when(server, says(f"waiting for {c.name}"))

    assert "not more" in server.run("node", "lost", b.name, c.name, check=False).stderr
    assert "is running" in server.run("node", "lost", b.name, check=False).stderr
    server.run("node", "lost", c.name)
    await notes.check()

    server.run("node", "replace", c.name)
    assert server.status()["healthy"]


@pytest.mark.parametrize("count", [3, 5])
async def test_the_log_is_rebuilt_when_a_minority_is_lost_while_a_seat_is_empty(start_cairn, count):
    """With one node between seats, a minority of the nodes is half of the voters."""
    server = start_cairn(nodes=count)
    notes = await Notes(server).register()
    *voters, joiner = server.nodes()
    own, other = control_of(server, joiner), control_of(server, voters[0])
    seat = (await own.status()).header.member_id
    server.kill(joiner)
    await notes.write()
    # That needed only ledgers, so the log may still be electing a leader.
    await persist(lambda: other.read(ROSTER_KEY), 0.1, 60)
    await other.take(Remove(seat))
    await notes.write()
    leads = [is_leader(await control_of(server, node).status()) for node in voters]
    # The leader goes, so that those who are left may not know that the last write was committed.
    victims = sorted(voters, key=lambda node: not leads[voters.index(node)])[: count // 2]
    server.erase(*victims)
    server.restart(joiner, *victims)
    await healthy(server)
    await notes.check()
    assert known_generation(joiner.directory / "log/etcd").number > 1


async def test_flipped_bytes_in_one_copy_of_the_log(start_cairn):
    server = start_cairn(nodes=3)
    notes = await Notes(server).register()
    await notes.write()
    nodes = server.nodes()
    server.kill(*nodes)
    with next(nodes[2].directory.glob("log/etcd/member/wal/*.wal")).open("r+b") as file:
        file.seek(5000)
        file.write(b"\xff" * 64)
    server.restart(*nodes)
    await healthy(server)
    await notes.check()


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_a_corrupt_engine_is_rebuilt(start_cairn, engine):
    server = start_cairn(engine=engine)
    notes = await Notes(server).register()
    for _ in range(5):
        await notes.write(padding=20_000)
    server.stop()
    files = [p for p in server.data.glob("nodes/*/engines/*/data/*") if p.stat().st_size > 50_000]
    assert files
    for path in files:
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(bytes(range(256)) * 8)
    server.start()
    await notes.check()
    await healthy(server)


@pytest.mark.parametrize("gone", [["vault"], ["vault", "engines"]])
async def test_a_log_and_a_vault_that_do_not_fit_are_named(start_cairn, gone):
    server = start_cairn(shards=2)
    notes = await Notes(server).register()
    (node,) = server.nodes()
    for _ in range(10):
        await notes.write(padding=40_000)
    await asyncio.to_thread(server.run, "compact")
    server.kill(node)
    for part in gone:
        shutil.rmtree(node.directory / part)
    server.restart(node)
    status = await status_when(server, says("need blobs that the vault lacks"), timeout_s=60)
    assert not status["ready"]


async def test_a_single_node_refuses_to_start_over_on_top_of_its_fragments(start_cairn):
    server = start_cairn()
    notes = await Notes(server).register()
    (node,) = server.nodes()
    while not any(node.directory.glob("vault/[!.]*/*")):
        await notes.write(padding=20_000)
    server.kill(node)
    shutil.rmtree(node.directory / "log")
    result = server.run("node", "run", check=False)
    assert result.returncode == 1
    assert "is gone" in result.stderr
