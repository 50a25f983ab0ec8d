from msgspec.structs import replace

from cairn.cluster.deployment import health
from cairn.cluster.deployment.health import Health, after_handovers
from cairn.cluster.deployment.reports import NodeReport
from cairn.cluster.directory import PLAN_KEY, Seat, View, WorkerInfo, encode, worker_key
from cairn.cluster.ownership.placement import is_resizing
from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.changes import _departure_obstacles
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


def view(seat, serving, **changes):
    """One shard, of which both workers have a copy. `changes` are to the worker b."""
    workers = {
        name: WorkerInfo(name, name, "", "", "", 500, 1, False, [0], {}, []) for name in "ab"
    }
    for name in serving:
        workers[name] = replace(workers[name], serving={0: 1})
    workers["b"] = replace(workers["b"], **changes)
    return View(workers, [seat])


def is_ready(view):
    roster = Roster(1, [NodeEntry(name, name, 1, 2, 3) for name in "ab"])
    reports = {
        name: NodeReport(1, "", "", {}, 1 << 40, True, "", [name], [], True) for name in "ab"
    }
    return Health(roster, reports, view).is_ready()


def five_nodes(leaving="", **counts):
    roster = Roster(1, [NodeEntry(n, n, 1, 2, 3, is_leaving=n in leaving) for n in "abcde"])
    reports = {n: NodeReport(1, "", "", {}, 1 << 40, True, "", [], [], True) for n in "abcde"}
    return Health(roster, reports, view(Seat("a"), serving="a"), ledgers={}, **counts)


class Showing:
    """A log that shows each view once, and the last for ever."""

    def __init__(self, *views):
        self.views = list(views)

    async def read(self, spans):
        shown = self.views.pop(0) if len(self.views) > 1 else self.views[0]
        workers = [(worker_key(name), encode(each)) for name, each in shown.workers.items()]
        return [[(PLAN_KEY, encode(shown.plan)), *workers]]


def test_a_move_by_load_leaves_the_cluster_ready():
    assert is_ready(view(Seat("a", "b", True), serving="a"))


def test_a_worker_that_comes_or_goes_is_waited_for():
    assert not is_ready(view(Seat("a", "b", True), serving="a", beat=3))
    assert not is_ready(view(Seat("b", "a", True), serving="b", is_draining=True))


async def test_a_newcomer_is_waited_for_before_the_plan_names_it(tmp_path):
    def keep_plan(worker):
        async def commit(changes):
            if any(key == PLAN_KEY for change in changes for key, _ in change.put):
                return [False]
            return await local.log.commit(changes)

        local.running[worker].link.commit = commit

    def newcomer():
        return local.cluster.view.workers.get("w1")

    async with LocalCluster(tmp_path, shards=4) as local:
        keep_plan("w0")
        await local.start_worker("w1")
        keep_plan("w1")
        await eventually(lambda: newcomer() and newcomer().beat > 5)
        assert is_resizing(local.cluster.view)
        del local.running["w1"].link.commit
        await eventually(lambda: any(seat.is_moving for seat in local.cluster.view.plan))
        del local.running["w0"].link.commit
        await eventually(lambda: not is_resizing(local.cluster.view))
        heirs = [seat.standby if seat.is_moving else seat.owner for seat in local.cluster.view.plan]
        assert heirs.count("w1") == 2


async def test_the_pause_of_a_handover_is_waited_out(monkeypatch):
    monkeypatch.setattr(health, "HANDOVER_PATIENCE_S", 60.0)
    released, closed, opened = (view(Seat("b", "a"), serving) for serving in ("a", "", "b"))
    assert not is_ready(closed)
    assert is_ready(await after_handovers(Showing(closed, opened), released))


async def test_a_shard_that_stays_closed_is_reported(monkeypatch):
    monkeypatch.setattr(health, "HANDOVER_PATIENCE_S", 0.2)
    closed = view(Seat("b", "a"), serving="")
    assert not is_ready(await after_handovers(Showing(closed), closed))


async def test_a_restore_from_the_vault_is_reported_at_once():
    cold, opened = view(Seat("b"), serving="", warm=[]), view(Seat("b"), serving="b")
    assert not is_ready(await after_handovers(Showing(opened), cold))


def test_shards_that_were_not_counted_promise_nothing():
    assert five_nodes(unrepaired=0).spare_nodes() == 2
    assert five_nodes().spare_nodes() == 0
    assert not five_nodes().is_healthy()
    assert _departure_obstacles(five_nodes("e"), ["e"])
    assert not _departure_obstacles(five_nodes("e", unrepaired=0), ["e"])


def test_a_node_that_is_leaving_is_no_spare():
    unfinished = five_nodes("e", unrepaired=0)
    assert unfinished.spare_nodes() == 1
    assert "cairn node remove e" in " ".join(unfinished.problems())
