"""A node that is sick or has been replaced gives up its part, and holds no other node back."""

import asyncio
import errno
import itertools
import os
import shutil
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.reports import gather_reports
from cairn.cluster.roster import NodeEntry, Roster
from cairn.cluster.settings import Settings
from cairn.node import identity
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import joining, pulse, standing, wal
from cairn.node.etcd.member import Member
from cairn.node.etcd.recovery import Generation
from cairn.node.etcd.seats import Seat
from cairn.node.etcd.standing import Phase, Standing
from cairn.node.etcd.warden import Warden
from cairn.node.founding import Founding, found
from cairn.node.supervisor import Supervisor
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.storage.logs.etcd import is_leader
from sim.servers.ports import free_port
from tests.node.notes import healthy, says, status_when
from tests.node.test_node_old_disks import control_of
from tests.rigs.waiting import eventually

NODES = [NodeEntry(name, f"127.0.0.{n}", 7400, 8008, 8448) for n, name in enumerate("ab", 1)]
DYING_DISK = """
import errno, os

def utime(path, *args, real=os.utime, **options):
    if os.path.exists(os.path.join(path, "dead")):
        raise OSError(errno.EIO, "Input/output error")
    return real(path, *args, **options)

os.utime = utime
"""


@pytest.fixture
def directory(tmp_path):
    made = NodeDirectory(Home(tmp_path), "a")
    made.etcd.mkdir(parents=True)
    return made


async def test_a_hung_etcd_is_named_and_then_started_again(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    for node in server.nodes():
        if not is_leader(await control_of(server, node).status(30)):
            break
    (etcd,) = [each for each in psutil.Process(node.pid).children() if each.name() == "etcd"]
    etcd.suspend()
    status = await status_when(server, says(f"{node.name} is not voting"), timeout_s=60)
    assert (status["healthy"], status["can_lose"]) == (False, 0)
    await healthy(server)
    assert not etcd.is_running()


async def test_a_silent_etcd_stops_counting_as_a_vote_before_it_is_ended():
    async def status(_):
        raise Unavailable("No answer")

    member = object.__new__(Member)
    member._phase, member._process = Phase.VOTING, SimpleNamespace(is_running=True)
    member._pulse = pulse.Pulse(SimpleNamespace(status=status, is_defragmenting=False))
    for _ in range(pulse.PROBES_TO_DOUBT):
        assert member.is_voting
        await member._pulse.probe(may_lag=False)
    assert (member.is_voting, member._pulse.is_hung) == (False, False)
    assert member.state == "its etcd does not answer"


async def test_a_node_whose_disk_has_died_stops(start_cairn, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(DYING_DISK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    server = start_cairn(shards=2)
    (node,) = server.nodes()
    (node.directory / "run" / "dead").touch()
    await eventually(lambda: "cannot be written to: Input/output" in server.log.read_text())
    await eventually(lambda: not server.nodes()[0].up)


async def test_a_node_whose_supervisor_hangs_gives_up_its_shards(start_cairn):
    server = start_cairn(nodes=3, shards=3)
    *_, node = server.nodes()

    def has_seat(status):
        return any(node.name in (seat["owner"], seat["standby"]) for seat in status["placement"])

    await status_when(server, has_seat)
    (supervisor := psutil.Process(node.pid)).suspend()
    try:
        await status_when(server, lambda status: status["placement"] and not has_seat(status))
    finally:
        supervisor.resume()
    await status_when(server, lambda status: status["healthy"] and has_seat(status))


def test_a_full_disk_is_not_a_dead_one(directory, monkeypatch):
    def refuse(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "utime", refuse)
    directory.require_usable()


async def test_a_joiner_keeps_its_seat_and_copy_until_it_has_room(directory, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=66_000_000))
    await joining.Joining(directory).require_ready(1_000_000)
    with pytest.raises(Unavailable, match="too full"):
        await joining.Joining(directory).require_ready(5_000_000)


async def test_a_joiner_that_receives_nothing_new_stalls_and_then_rests(directory, monkeypatch):
    now_s, joiner = 0.0, joining.Joining(directory)
    monkeypatch.setattr(joining, "monotonic_s", lambda: now_s)
    joiner.begin()
    for size, is_stalled in [(1, False), (2, False), (3, False), (0, False), (3, True)]:
        now_s += 0.6 * joining.STALL_S
        (directory.etcd / "db").write_bytes(os.urandom(size << 16))
        await joiner.note_progress(0)
        assert joiner.is_stalled == is_stalled
    joiner.note_failure("etcd did not start")
    with pytest.raises(Unavailable, match="etcd did not start"):
        await joiner.require_ready(0)
    now_s += joining.FIRST_REST_S
    await joiner.require_ready(0)


async def test_a_learner_that_waits_for_a_slow_leader_has_not_stalled(directory, monkeypatch):
    now_s, indexes, member = 0.0, itertools.count(1), object.__new__(Member)
    monkeypatch.setattr(joining, "monotonic_s", lambda: now_s)
    monkeypatch.setattr(joining, "STALL_S", 0.1)
    monkeypatch.setattr(wal, "read", lambda _: SimpleNamespace(last_index=next(indexes)))

    async def require_base():
        nonlocal now_s
        now_s += 2 * joining.STALL_S
        await eventually(lambda: not member._joining.is_stalled)
        raise Unavailable("no base yet")

    member._directory, member._joining = directory, joining.Joining(directory)
    member._copy = SimpleNamespace(require_base=require_base)
    with pytest.raises(Unavailable, match="no base yet"):
        await member._earn_vote(standing.Admission(1, {}, 1))


async def test_the_warden_waits_for_no_learner_that_has_stalled():
    roster = Roster(1, NODES)
    answer = Standing(Phase.LEARNING, False, False, roster)

    async def call(*_):
        return answer

    charter = SimpleNamespace(budget_bytes=10**10, roster=roster, has_etcd=True)
    access = SimpleNamespace(charter=charter, dialer=SimpleNamespace(call=call))
    warden = Warden(access, None, bool, None, None)
    seats = [Seat(1, NODES[1].log_peer_address, True)]
    with pytest.raises(Unavailable, match="b is joining first"):
        await warden._check_turn(NODES[0], roster, seats)
    answer = replace(answer, is_stalled=True)
    await warden._check_turn(NODES[0], roster, seats)


async def test_one_nodes_error_is_only_its_own_silence():
    async def call(address, *_):
        if address == NODES[0].address():
            raise MatrixError(500, "M_UNKNOWN", "Internal server error")
        return "well"

    charter, dialer = SimpleNamespace(roster=Roster(1, NODES)), SimpleNamespace(call=call)
    access = SimpleNamespace(charter=charter, dialer=dialer, address_of=NodeEntry.address)
    assert await gather_reports(access) == {"a": None, "b": "well"}
    assert await standing.ask_each(NODES, call) == {"b": "well"}


def test_a_replaced_machine_refuses_to_run_at_every_boot(directory):
    identity.require_not_replaced(directory, NODES[0])
    elsewhere = replace(NODES[0], host="192.0.2.1", generation=1)
    for _ in range(2):
        with pytest.raises(SetupError, match="has been replaced"):
            identity.require_not_replaced(directory, elsewhere)
    identity.require_not_replaced(directory, replace(NODES[0], generation=1))
    shutil.rmtree(directory.path)
    directory.path.mkdir()
    identity.require_not_replaced(directory, elsewhere)


async def test_a_supervisor_makes_that_check_before_it_opens_a_port(tmp_path):
    elsewhere = NodeEntry("a", "192.0.2.1", free_port(), free_port(), free_port(), generation=1)
    founding = Founding("a.test", "sqlite", 1, 10**9, [elsewhere], False, False)
    found(home := Home(tmp_path), founding, {})
    (directory := NodeDirectory(home, "a")).run.path.mkdir(parents=True)
    identity.require_not_replaced(directory, NODES[0])
    with pytest.raises(SetupError, match="has been replaced"):
        Supervisor(home, "a", directory, Settings({}), None)


async def test_a_joiner_makes_sure_of_room_before_it_asks_for_a_seat(directory):
    roster, member = Roster(1, NODES), object.__new__(Member)

    async def nothing(_):
        pass

    member._access = SimpleNamespace(charter=SimpleNamespace(roster=roster))
    member._process = SimpleNamespace(choose_program=nothing)
    member._origin = SimpleNamespace(require_same=nothing)
    member._joining = joining.Joining(directory)
    leader = Standing(Phase.VOTING, True, True, roster, "", 1 << 60, generation=Generation())
    with pytest.raises(Unavailable, match="too full"):
        await member._join({"b": leader})


async def test_a_second_process_under_a_running_nodes_name_takes_nothing(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=3)
    node = server.nodes()[0]
    seat = (await control_of(server, node).status(30)).header.member_id
    twin = tmp_path / "twin"
    shutil.copytree(server.data, twin, ignore=shutil.ignore_patterns("nodes", "run"))
    charter = Home(twin).read_charter()
    nodes = [
        replace(n, port=free_port(), federation_port=free_port()) for n in charter.roster.nodes
    ]
    Home(twin).write_charter(replace(charter, roster=Roster(1, nodes)))
    (own := twin / "nodes" / node.name).mkdir(parents=True)
    server.restart(SimpleNamespace(directory=own))
    await eventually(lambda: "is already running at" in server.log.read_text(), 60)

    access = Access(Home(twin), node.name)
    for other in access.charter.roster.nodes:
        with pytest.raises(Unavailable, match="cannot reach this process"):
            await access.dialer.call(other.address(), standing.admit, access.entry(), "twin")
    await access.close()
    assert (await control_of(server, node).status(30)).header.member_id == seat
    await asyncio.to_thread(server.wait_ready)
