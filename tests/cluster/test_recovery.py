"""What a shard waits for between losing its owner and being served again."""

import asyncio
from collections import Counter

import pytest

from cairn.cluster import directory
from cairn.cluster.commit import archiver, replica
from cairn.cluster.commit.replica import Replica
from cairn.cluster.directory import LoadReport, Seat, WorkerInfo
from cairn.cluster.ownership import early_calls, heartbeat
from cairn.cluster.ownership.controller import read_recent
from cairn.cluster.ownership.placement import replan
from cairn.runtime.errors import Unavailable
from cairn.storage.engines import open_engine
from cairn.storage.log import Change, single
from tests.cluster import ledger
from tests.rigs.local import ALLOWANCE_BYTES, LocalCluster
from tests.rigs.waiting import eventually


class WatchedVault:
    """Counts the reads that are open together. `before_read` may hold or fail one."""

    def __init__(self, vault):
        self.vault = vault
        self.open_reads = self.most_open_reads = 0
        self.before_read = lambda name: asyncio.sleep(0.001)

    async def read(self, name):
        self.open_reads += 1
        self.most_open_reads = max(self.most_open_reads, self.open_reads)
        try:
            await self.before_read(name)
            return await self.vault.read(name)
        finally:
            self.open_reads -= 1


@pytest.fixture
async def archived(tmp_path, monkeypatch):
    """One shard with a snapshot, 20 segments of 10 small records, and a tail in the log."""
    monkeypatch.setattr(archiver.Archiver, "start", lambda self: None)
    async with LocalCluster(tmp_path, shards=1) as local:
        controller = local.running["w0"].worker.controllers[0]
        for number in range(215):
            await local.call(ledger.put_note, f"n{number % 7}", b"%d" % number)
            if number == 10:
                await controller.archiver._snapshot()
            if number % 10 == 0:
                await controller.archiver._trim(controller.owned.sequence)
        local.running["w0"].worker.halt()
        yield local, controller.replica


@pytest.fixture(params=["rocksdb", "sqlite"])
def engine(request, tmp_path):
    engine = open_engine(request.param, tmp_path / "copy", ALLOWANCE_BYTES)
    yield engine
    engine.close()


def contents(copy):
    return copy.sequence, copy.digest, copy.page(replica.FIRST_KEY)


async def test_a_restore_waits_neither_for_each_blob_nor_for_each_record(archived, engine):
    local, original = archived
    vault, steps = WatchedVault(local.vault), []
    copy = Replica(0, engine, local.log, vault)
    copy.on_replay = steps.append
    await copy.catch_up()
    assert contents(copy) == contents(original)
    assert vault.most_open_reads == replica.BLOBS_AHEAD
    assert len(steps) < original.sequence / 5


async def test_a_restore_that_fails_or_stops_early_goes_on_from_there(archived, engine):
    local, original = archived
    (rows,) = await local.log.read([single(directory.manifest_key(0))])
    segments, vault = directory.parse_manifest(rows).segments, WatchedVault(local.vault)
    copy = Replica(0, engine, local.log, vault)
    await copy.catch_up(through=segments[2].first + 3)
    assert copy.sequence == segments[2].first + 3

    async def fail_one_and_hold_the_rest(name):
        if name == segments[5].blob:
            raise Unavailable("Too few fragments")
        if name in [segment.blob for segment in segments[6:]]:
            await asyncio.Event().wait()

    vault.before_read = fail_one_and_hold_the_rest
    with pytest.raises(Unavailable):
        await copy.catch_up()
    assert (copy.sequence, vault.open_reads) == (segments[4].last, 0)
    reopened = Replica(0, engine, local.log, local.vault)
    await reopened.catch_up()
    assert contents(reopened) == contents(original)


def test_an_orphan_goes_to_no_worker_that_would_only_pass_it_on():
    def worker(name, serving, pace_s=1.0):
        load = LoadReport(pace_s)
        return WorkerInfo(name, name, "", "", "", 0, 1, False, [], serving, [], load=load)

    workers = {"a": worker("a", {0: 1}), "b": worker("b", {1: 1}), "slow": worker("slow", {}, 3.0)}
    seats = [Seat("a", "b"), Seat("b", "a"), Seat("x", "y"), Seat("y", "x")]
    plan = replan(seats, workers, 4, dict.fromkeys(range(4), 0.1))
    assert sorted(seat.owner for seat in plan) == ["a", "a", "b", "b"]


def test_a_shard_moves_once_when_workers_return_one_after_another():
    plan, moves = [Seat("old")] * 12, Counter()
    for beat in range(60):
        ages = {"old": 1000, "a": beat, "b": beat - 5, "c": beat - 10}
        workers = {
            name: WorkerInfo(name, name, "", "", "", age, 1, False, [*range(12)], {}, [])
            for name, age in ages.items()
            if age >= 0
        }
        plan, earlier = replan(plan, workers, 12, {}), plan
        moves.update(index for index in range(12) if plan[index].owner != earlier[index].owner)
    assert set(Counter(seat.owner for seat in plan).values()) == {3}
    assert list(moves.values()) == [1] * 9


async def test_workers_that_die_together_leave_together(tmp_path):
    async with LocalCluster(tmp_path, workers=3, shards=3) as local:
        await asyncio.gather(local.crash("w1"), local.crash("w2"))
        link, members = local.running["w0"].link, set()
        commit = link.commit

        async def watch(changes):
            outcomes = await commit(changes)
            members.add(len((await local.log.read([directory.INCARNATION_SPAN]))[0]))
            return outcomes

        # So that it first sees both last heartbeats in one look.
        link.is_cut = True
        await asyncio.sleep(2 * heartbeat.BLIND_S)
        link.commit, link.is_cut = watch, False
        await local.settled()
        assert members == {3, 1}


async def test_new_standbys_and_balancing_wait_for_shards_that_have_no_owner(tmp_path, monkeypatch):
    monkeypatch.setattr(heartbeat, "AFTERMATH_S", 600)
    async with LocalCluster(tmp_path, workers=3, shards=6) as local:

        def cold_standbys():
            view = local.cluster.view
            seats = enumerate(view.plan)
            return {i for i, seat in seats if i not in view.workers[seat.standby].warm}

        await eventually(lambda: not cold_standbys())
        orphan = next(i for i, seat in enumerate(local.cluster.view.plan) if seat.owner == "w2")
        heir = local.running[local.cluster.view.plan[orphan].standby].worker.controllers[orphan]
        catch_up, may_open = heir.replica.catch_up, asyncio.Event()

        async def catch_up_late():
            await may_open.wait()
            await catch_up()

        heir.replica.catch_up = catch_up_late
        await local.crash("w2")
        await eventually(
            lambda: all("w2" not in (s.owner, s.standby) for s in local.cluster.view.plan)
        )
        waiting = cold_standbys()
        await asyncio.sleep(4 * heartbeat.BEAT_INTERVAL_S)
        assert len(waiting) > 1
        assert cold_standbys() == waiting
        may_open.set()
        await eventually(lambda: not cold_standbys())

        uneven = directory.encode([Seat("w0", "w1")] * 6)
        await local.log.commit([Change(put=[(directory.PLAN_KEY, uneven)])])
        await eventually(lambda: len(local.cluster.view.workers["w0"].serving) == 6)
        await asyncio.sleep(4 * heartbeat.BEAT_INTERVAL_S)
        assert directory.encode(local.cluster.view.plan) == uneven
        monkeypatch.setattr(heartbeat, "AFTERMATH_S", 0)
        await eventually(lambda: len(local.cluster.view.workers["w1"].serving) == 3)


async def test_a_worker_that_returns_takes_no_shard_until_it_has_caught_up(tmp_path, monkeypatch):
    monkeypatch.setattr(heartbeat, "AFTERMATH_S", 0)
    async with LocalCluster(tmp_path, workers=2, shards=4) as local:
        away = local.running["w1"]
        await eventually(lambda: len(local.cluster.view.workers["w1"].warm) == 4)
        away.link.is_cut = True
        await eventually(lambda: len(local.cluster.view.workers["w0"].serving) == 4)
        read, may_read = away.link.read, asyncio.Event()

        async def read_records_late(spans):
            if any(span.start.startswith(b"r/") for span in spans):
                await may_read.wait()
            return await read(spans)

        def recent_records_late(caller, number, body):
            caller.refuse(number, Unavailable("Not yet"))

        local.running["w0"].server.handlers[read_recent.name] = recent_records_late
        for name in "abcdefghijklmnop":
            await local.call(ledger.add, name, 1)
        away.link.read, away.link.is_cut = read_records_late, False
        await eventually(lambda: "w1" in local.cluster.view.workers)
        await asyncio.sleep(4 * heartbeat.BEAT_INTERVAL_S)
        assert local.cluster.view.is_served()
        assert {seat.owner for seat in local.cluster.view.plan} == {"w0"}
        may_read.set()
        await eventually(lambda: len(local.cluster.view.workers["w1"].serving) == 2)


@pytest.mark.parametrize(("wait_s", "is_refused"), [(600, False), (0.01, True)])
async def test_a_call_waits_a_while_at_an_owner_that_is_opening(
    tmp_path, monkeypatch, wait_s, is_refused
):
    async with LocalCluster(tmp_path, shards=1) as local:
        monkeypatch.setattr(early_calls, "LONGEST_WAIT_S", wait_s)
        running, arrivals, may_open = local.running["w0"], [], asyncio.Event()
        controller, handler = (
            running.worker.controllers[0],
            running.server.handlers[ledger.add.name],
        )
        catch_up = controller.replica.catch_up

        async def catch_up_late():
            await may_open.wait()
            await catch_up()

        controller.replica.catch_up = catch_up_late
        running.server.handlers[ledger.add.name] = lambda *call: (
            arrivals.append(1),
            handler(*call),
        )
        controller.close()
        adding = asyncio.create_task(local.call(ledger.add, "a", 1))
        await eventually(lambda: len(arrivals) > 2 * is_refused)
        assert is_refused or await eventually(lambda: controller.early_calls._waiting)
        assert not adding.done()
        may_open.set()
        assert await adding == 1
