"""Which etcd runs. Set CAIRN_TEST_ETCDS to programs, oldest first, to try other upgrades."""

import asyncio
import itertools
import os
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from cairn.cluster.deployment.home import SetupError
from cairn.node.etcd import upkeep
from cairn.node.etcd.binary import Release, find_etcd, succession_obstacle
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import Change, read_key, single
from cairn.storage.logs.etcd import EtcdLog
from tests.node.notes import Notes, healthy, says, status_when

UPGRADES = list(filter(None, os.environ.get("CAIRN_TEST_ETCDS", "").split(os.pathsep)))
TOOLS = Path(__file__).parents[2] / ".tools"
if not UPGRADES and (TOOLS / "newer-etcd/usr/bin/etcd").exists():
    UPGRADES = [TOOLS / each / "usr/bin/etcd" for each in ("etcd", "newer-etcd")]


def pretend(directory, version):
    directory.mkdir(exist_ok=True)
    (directory / "etcd").unlink(missing_ok=True)
    (directory / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (directory / "etcd").chmod(0o755)
    return directory


@pytest.fixture
def programs(tmp_path, monkeypatch):
    """A directory whose etcd comes first on the PATH of the servers that a test starts."""
    (directory := tmp_path / "programs").mkdir()
    (directory / "etcd").symlink_to(find_etcd().path)
    (directory / "cairn").symlink_to(Path(sys.executable).parent / "cairn")
    monkeypatch.setattr(sys, "executable", str(directory / "python"))
    return directory


def install(programs, path):
    (programs / "etcd").unlink()
    (programs / "etcd").symlink_to(path)


@pytest.mark.parametrize("version", ["3.3.25", "3.4.9", "3.5.2", "3.7.0", "4.0.0"])
def test_an_unfit_etcd_is_named_and_passed_over(tmp_path, monkeypatch, version):
    monkeypatch.setattr(sys, "executable", str(tmp_path / "beside" / "python"))
    monkeypatch.setenv("PATH", str(pretend(tmp_path / "first", version)))
    with pytest.raises(SetupError, match=f"first/etcd is {version}"):
        find_etcd()
    pretend(tmp_path / "beside", "3.5.16")
    assert find_etcd().release == (3, 5, 16)


@pytest.mark.parametrize(
    ("earlier", "new", "advice"),
    [
        ("3.4.23", "3.5.16", None),
        ("3.5.30", "3.5.16", None),
        ("3.5.30", "3.6.9", None),
        ("3.5.16", "3.4.23", "Install 3.5 again"),
        ("3.4.23", "3.6.9", "First run every node on 3.5"),
        ("3.5.16", "3.6.9", "First run every node on 3.5"),
    ],
)
def test_only_upgrades_that_etcd_supports_are_allowed(earlier, new, advice):
    obstacle = succession_obstacle(Release.parse(earlier), Release.parse(new))
    assert advice in obstacle if advice else obstacle is None


async def test_the_wrong_etcd_touches_nothing(start_cairn, programs, monkeypatch):
    monkeypatch.setenv("ETCD_NAME", "fatal-if-inherited")
    real = find_etcd()
    server = start_cairn(nodes=3, shards=6)
    notes = await Notes(server).register()
    await notes.write()
    node = (await healthy(server)) and server.nodes()[0]
    server.kill(node)
    copy = {path: path.stat().st_mtime_ns for path in node.directory.glob("log/**/*")}
    real_path = Path(real.path).resolve()
    pretend(programs, "3.6.9" if real.release.minor == 4 else "3.4.23")
    server.restart(node)
    await status_when(server, says("etcd cannot go"))
    server.stop()
    assert (
        "etcd cannot go"
        in server.run("up", "--port", str(server.port), *_tls(server), check=False).stderr
    )
    assert copy == {path: path.stat().st_mtime_ns for path in node.directory.glob("log/**/*")}
    install(programs, real_path)
    await asyncio.to_thread(server.start)
    await notes.check()


def _tls(server):
    return "--federation-port", str(server.federation_port)


@pytest.mark.skipif(not UPGRADES, reason="needs scripts/install-test-tools")
@pytest.mark.timeout(900)
@pytest.mark.parametrize("is_rolling", [True, False])
async def test_a_cluster_is_upgraded_in_place(start_cairn, programs, is_rolling):
    install(programs, UPGRADES[0])
    server = start_cairn(nodes=3, shards=6)
    notes = await Notes(server).register()
    for path in UPGRADES:
        install(programs, path)
        if not is_rolling:
            server.stop()
            await asyncio.to_thread(server.start)
            notes.disconnect()
        for node in (await healthy(server)) and server.nodes():
            server.kill(node)
            notes.disconnect()
            await notes.write()
            server.restart(node)
            await healthy(server)
            noted = (node.directory / "log" / "etcd-release").read_text().strip()
            assert noted == str(find_etcd().release)
        await notes.check()


def test_up_ends_when_no_node_can_start(start_cairn):
    server = start_cairn()
    server.stop()
    shutil.rmtree(logs := server.data / "nodes" / "node1" / "process-logs")
    logs.touch()
    result = server.run("up", "--port", str(server.port), *_tls(server), check=False)
    assert result.returncode == 1
    assert "No node could start" in result.stderr


async def test_a_read_from_before_a_commit_is_refused():
    revisions = iter([10, 9, 10])

    async def transact(request, metadata):
        header = SimpleNamespace(cluster_id=1, raft_term=2, revision=next(revisions))
        found = SimpleNamespace(kvs=[SimpleNamespace(key=b"k", value=b"%d" % header.revision)])
        each = SimpleNamespace(response_txn=SimpleNamespace(succeeded=True), response_range=found)
        return SimpleNamespace(header=header, responses=[each], succeeded=True)

    log = EtcdLog(lambda: ["member"], None, 1 << 20)
    log._member = lambda _: SimpleNamespace(transact=transact, status=asyncio.Event().wait)
    await log.commit([Change(put=[(b"k", b"10")])])
    with pytest.raises(Unavailable, match="older"):
        await read_key(log, b"k")
    assert await read_key(log, b"k") == b"10"
    await log.close()


async def test_a_new_generation_is_believed_at_once_and_a_glance_at_an_old_one_never():
    answers, are_local = iter([(1, 500), (2, 7), (1, 501), (2, 8)]), []

    async def transact(request, metadata):
        cluster_id, revision = next(answers)
        are_local.append(request.success[0].request_range.serializable)
        header = SimpleNamespace(cluster_id=cluster_id, raft_term=2, revision=revision)
        found = SimpleNamespace(kvs=[SimpleNamespace(key=b"k", value=b"%d" % revision)])
        each = SimpleNamespace(response_range=found)
        return SimpleNamespace(header=header, responses=[each], succeeded=True)

    log = EtcdLog(lambda: ["member"], None, 1 << 20)
    log._member = lambda _: SimpleNamespace(transact=transact, status=asyncio.Event().wait)
    assert [await read_key(log, b"k") for _ in range(2)] == [b"500", b"7"]
    assert await log.glance([single(b"k")]) == [[(b"k", b"8")]]
    assert are_local == [False, False, True, False]
    await log.close()


async def test_one_members_leap_does_not_bar_every_later_read(monkeypatch):
    revisions = itertools.chain([1 << 24], itertools.count(10))

    async def transact(request, metadata):
        header = SimpleNamespace(cluster_id=1, raft_term=2, revision=next(revisions))
        each = SimpleNamespace(response_range=SimpleNamespace(kvs=[]))
        return SimpleNamespace(header=header, responses=[each], succeeded=True)

    monkeypatch.setattr("cairn.storage.logs.etcd.PAST_ANSWERS_S", 0.05)
    log = EtcdLog(lambda: ["member"], None, 1 << 20)
    log._member = lambda _: SimpleNamespace(transact=transact, status=asyncio.Event().wait)
    await read_key(log, b"k")
    await persist(lambda: read_key(log, b"k"), 0.01, 10)
    await log.close()


@pytest.mark.parametrize(("entries", "rejoins"), [(4999, 0), (5000, 1)])
async def test_a_member_that_may_have_got_a_snapshot_while_shrinking_starts_afresh(
    monkeypatch, entries, rejoins
):
    monkeypatch.setattr(upkeep, "DEFRAGMENT_CHANCE", 1)
    index, calls = 100, []

    class Control:
        async def status(self):
            return SimpleNamespace(dbSize=100, dbSizeInUse=1, raftIndex=index)

        recent_status = status

        async def read(self, key):
            return None

        async def defragment(self):
            nonlocal index
            index += entries

    async def rejoin():
        calls.append(index)

    await upkeep.shrink_database(Control(), 10, rejoin)
    assert len(calls) == rejoins
