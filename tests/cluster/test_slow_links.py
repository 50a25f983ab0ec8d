"""A link that carries heartbeats, and little else."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster.ownership import heartbeat, links
from cairn.cluster.ownership.links import LinkWatch
from cairn.node import shard_worker
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

SLOW_S = 0.4


class Network:
    """A watch a name. A call takes `delay(caller, callee, padding)`, or fails if that is None."""

    def __init__(self, delay, names):
        self.delay, self.tasks, self.now = delay, Tasks(), 0.0
        self.watches = {name: self._watch(name, names) for name in names}

    def _watch(self, own, names):
        network = self

        class Dialer:
            async def connect(self, address):
                pass

            async def call(self, address, function, caller, padding, is_alarm):
                if (seconds := network.delay(own, address, padding)) is None:
                    raise Unavailable("No answer")
                if padding and seconds > links.TRIAL_S:
                    raise TimeoutError
                network.now += seconds
                return await function.function(network.watches[address], caller, padding, is_alarm)

        peers = {name: name for name in names if name != own}
        return LinkWatch(Dialer(), self.tasks, own, own, lambda: peers)

    async def blamed_after(self, rounds):
        for _ in range(rounds):
            for watch in self.watches.values():
                began = self.now
                await watch.probe()
                await asyncio.sleep(0)
                self.now = began
            self.now += links.ROUND_S
            await asyncio.sleep(0)
        return "".join(name for name, watch in self.watches.items() if watch.verdict.is_slow)


@pytest.fixture
def network(monkeypatch, request):
    network = Network(lambda *_: 0.001, getattr(request, "param", "abcde"))
    monkeypatch.setattr(links, "elapsed_s", lambda: network.now)
    return network


@pytest.mark.parametrize(
    ("delay", "blamed"),
    [
        (lambda one, other, _: SLOW_S * (one != other and "a" in (one, other)), "a"),
        (lambda one, other, _: SLOW_S * (one != other and bool({one, other} & {"a", "b"})), "ab"),
        (lambda one, other, _: SLOW_S * (one != other), ""),
        (lambda one, other, _: SLOW_S * ({one, other} == {"a", "b"}), ""),
        (lambda one, other, _: SLOW_S * ("a" in (one, other)), ""),
        (lambda one, other, _: SLOW_S * (2 if one == "a" != other else 1), ""),
        (lambda one, other, _: 0.001 if (one in "ab") == (other in "ab") else None, ""),
    ],
    ids=["one", "minority", "all", "one-pair", "busy-process", "starved-machine", "partition"],
)
async def test_only_a_node_whose_own_link_is_slow_is_blamed(network, delay, blamed):
    assert await network.blamed_after(3) == ""
    network.delay = delay
    assert await network.blamed_after(links.ROUNDS_TO_BLAME - 1) == ""
    assert await network.blamed_after(2) == blamed
    assert await network.blamed_after(40) == blamed


@pytest.mark.parametrize(
    ("dead", "cut", "blamed"),
    [("", "ab ac ad", "a"), ("", "ab ac", ""), ("de", "ab", "ab"), ("cde", "", "")],
    ids=["reaches-one", "reaches-a-majority", "beside-an-outage", "majority-is-dead"],
)
async def test_a_node_that_misses_a_majority_which_is_there_is_blamed(network, dead, cut, blamed):
    def delay(one, other, _):
        is_cut = "".join(sorted(one + other)) in cut.split()
        return None if is_cut or one in dead or other in dead else 0.001

    assert await network.blamed_after(3) == ""
    network.delay = delay
    assert await network.blamed_after(20) == blamed
    assert await network.blamed_after(40) == blamed
    network.delay = lambda *_: 0.001
    assert await network.blamed_after(links.FIRST_ROUNDS_TO_TRIAL + 2) == ""


async def test_a_node_that_can_call_but_cannot_be_called_is_blamed(network):
    network.delay = lambda one, other, _: None if other == "a" != one else 0.001
    assert await network.blamed_after(20) == "a"
    assert await network.blamed_after(40) == "a"
    network.delay = lambda *_: 0.001
    assert await network.blamed_after(links.FIRST_ROUNDS_TO_TRIAL + 3) == ""


@pytest.mark.parametrize(("shut", "blamed"), [("a", "a"), ("abcde", "")], ids=["one", "all"])
async def test_a_node_that_reaches_no_peer_learns_of_the_majority_from_heartbeats(
    network, tmp_path, monkeypatch, shut, blamed
):
    # One exchange a round, as a loop that spins can keep the interpreter from other threads.
    turns = {node: asyncio.Queue() for node in "ab"}

    async def call(node, function, *args):
        if function is links.is_link_slow:
            await turns[node].get()
        else:
            turns[node].task_done()
        return await function.function(network.watches[node], *args)

    async def blamed_after(rounds):
        for _ in range(rounds):
            for each in local.running.values():
                await each.worker.beat()
            for turn in turns.values():
                turn.put_nowait(None)
                await turn.join()
            found = await network.blamed_after(1)
        return found

    monkeypatch.setattr(shard_worker, "ROUND_S", 0)
    async with LocalCluster(tmp_path, workers=2) as local, asyncio.timeout(60):
        for node, each in zip("ab", local.running.values(), strict=True):
            access = SimpleNamespace(node=node, supervisor_of=str)
            access.dialer = SimpleNamespace(call=call)
            access.charter = SimpleNamespace(is_local=True)
            network.tasks.spawn(shard_worker._heed_supervisor(each.worker, access, None))
        try:
            assert await blamed_after(3) == ""
            network.delay = lambda a, b, _: None if a != b and {a, b} & set(shut) else 0.001
            assert await blamed_after(40) == blamed
            network.delay = lambda *_: 0.001
            assert await blamed_after(3 * links.FIRST_ROUNDS_TO_TRIAL) == ""
        finally:
            network.tasks.cancel()


@pytest.mark.parametrize(
    ("network", "shut", "blamed"),
    [("abc", "ab", "c"), ("abcde", "abc", "de"), ("ab", "a", "b")],
    indirect=["network"],
)
async def test_heartbeats_blame_only_nodes_that_can_call_no_majority(network, shut, blamed):
    assert await network.blamed_after(3) == ""
    network.delay = lambda one, other, _: None if one != other and other in shut else 0.001
    ever_blamed = set()
    for _ in range(60):
        watches = network.watches.values()
        for watch in watches:
            is_heard = any(other.reaches_majority() for other in watches if other is not watch)
            await links.compare_reach.function(watch, is_heard)
        ever_blamed.update(found := await network.blamed_after(1))
    assert (found, ever_blamed) == (blamed, set(blamed))


async def test_a_view_that_is_no_longer_renewed_vouches_for_no_majority(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local:
        one, other = (each.worker for each in local.running.values())
        other.reaches_majority = True
        await eventually(one.hears_of_majority)
        assert not other.hears_of_majority()
        one.halt()
        await eventually(lambda: not one.hears_of_majority())


async def test_only_peers_that_answer_and_vote_could_elect_another_leader(network):
    for name in "abc":
        network.watches[name].is_voting = lambda: True
    network.delay = lambda one, other, _: None if other == "c" else 0.001
    await network.blamed_after(2)
    assert network.watches["a"].count_voting_peers() == 1


async def test_a_narrow_link_is_not_trusted_for_being_quick_while_idle(network):
    network.delay = lambda one, other, _: SLOW_S * (one != other and "a" in (one, other))
    assert await network.blamed_after(10) == "a"
    network.delay = lambda one, other, padding: len(padding) / 125_000
    assert await network.blamed_after(2 * links.LAST_ROUNDS_TO_TRIAL) == "a"
    network.delay = lambda *_: 0.001
    assert await network.blamed_after(links.LAST_ROUNDS_TO_TRIAL) == ""


async def test_shards_leave_a_worker_that_can_commit_only_heartbeats(tmp_path, monkeypatch):
    monkeypatch.setattr(heartbeat, "AFTERMATH_S", 0)
    async with LocalCluster(tmp_path, workers=2, shards=4) as local, asyncio.timeout(60):
        await local.call(ledger.add, "a", 1)
        name = local.owner_of("a")
        slow = local.running[name]
        commit = slow.link.commit

        async def commit_only_heartbeats(changes):
            if not all(change.put and change.put[0][0].startswith(b"c/w/") for change in changes):
                raise Unavailable("The log did not answer")
            return await commit(changes)

        slow.link.commit = commit_only_heartbeats
        slow.worker.heed_link(is_slow=True)
        assert await local.call(ledger.add, "a", 1) == 2
        await local.settled()
        assert all(name not in (seat.owner, seat.standby) for seat in local.cluster.view.plan)

        slow.link.commit = commit
        slow.worker.heed_link(is_slow=False)
        await eventually(lambda: len(local.cluster.view.workers[name].serving) == 2)
        assert await local.call(ledger.balance, "a") == 2


async def test_blamed_workers_inherit_only_while_no_other_is_left(tmp_path, monkeypatch):
    def serving():
        return {name for name, each in local.cluster.view.workers.items() if each.serving}

    async def heed():
        for name in blamed:
            local.running[name].worker.heed_link(is_slow=True)

    monkeypatch.setattr(heartbeat, "AFTERMATH_S", 0)
    blamed, tasks = {"w0", "w1"}, Tasks()
    async with LocalCluster(tmp_path, workers=3, shards=4) as local:
        tasks.repeat(heed, 0.1)
        try:
            await eventually(lambda: serving() == {"w2"}, 60)
            await local.call(ledger.add, "a", 1)
            await local.crash("w2")
            await eventually(lambda: serving() == blamed, 60)
            assert await local.call(ledger.add, "a", 1) == 2
            await local.start_worker("w2")
            await eventually(lambda: serving() == {"w2"}, 60)
            assert await local.call(ledger.balance, "a") == 2
        finally:
            tasks.cancel()


async def test_the_only_worker_keeps_its_shards_however_slow_its_link(tmp_path):
    async with LocalCluster(tmp_path) as local:
        worker = local.running["w0"].worker
        worker.heed_link(is_slow=True)
        beat = local.cluster.view.workers["w0"].beat
        while local.cluster.view.workers["w0"].beat < beat + 5:
            assert worker.has_lease()
            await asyncio.sleep(0.05)


@pytest.mark.parametrize(
    ("shut", "is_running", "blamed"),
    [
        ("a:1", True, "a"),
        ("a:1", False, ""),
        ("", True, ""),
        ("a a:1", True, ""),
        ("a:1 b:1 c:1 d:1 e:1", True, ""),
    ],
    ids=["firewall", "worker-has-ended", "open", "no-new-connection-at-all", "every-node"],
)
async def test_a_node_whose_workers_ports_are_shut_is_blamed(
    network, monkeypatch, shut, is_running, blamed
):
    async def accepts_connections(address):
        return address not in shut.split()

    async def blamed_after(rounds, running="abcde"):
        for _ in range(rounds):
            for name in running:
                await links.is_link_slow.function(network.watches[name], f"{name}:1")
            found = await network.blamed_after(1)
        return found

    monkeypatch.setattr(links, "accepts_connections", accepts_connections)
    assert await blamed_after(1) == ""
    assert await blamed_after(40, "abcde" if is_running else "bcde") == blamed
    shut = ""
    assert await blamed_after(3 * links.FIRST_ROUNDS_TO_TRIAL) == ""


@pytest.mark.parametrize("network", ["ab"], indirect=True)
@pytest.mark.parametrize(("shut", "blamed"), [("a:1", "a"), ("a:1 b:1", ""), ("a a:1 b b:1", "")])
async def test_one_of_two_nodes_is_blamed_if_only_its_workers_ports_are_shut(
    network, monkeypatch, shut, blamed
):
    async def accepts_connections(address):
        return address not in shut.split()

    monkeypatch.setattr(links, "accepts_connections", accepts_connections)
    ever_blamed = set()
    for _ in range(60):
        for name, watch in network.watches.items():
            await links.is_link_slow.function(watch, f"{name}:1")
        ever_blamed.update(found := await network.blamed_after(1))
    assert (found, ever_blamed) == (blamed, set(blamed))


TWELVE = pytest.mark.parametrize("network", ["abcdefghijkl"], indirect=True)
CALM_AFTER = links.ALERT_ROUNDS + 5


@TWELVE
@pytest.mark.parametrize("dead", ["", "bdfhj"])
async def test_calm_nodes_probe_few_peers_in_a_round_and_still_know_of_the_majority(network, dead):
    answered = []

    def delay(one, other, _):
        if one in dead or other in dead:
            return None
        answered.append(one != other)
        return 0.001

    network.delay = delay
    await network.blamed_after(CALM_AFTER)
    living = [watch for name, watch in network.watches.items() if name not in dead]
    for _ in range(12):
        answered.clear()
        assert await network.blamed_after(1) == ""
        assert sum(answered) <= 4 * len(living)
        assert all(watch.reaches_majority() for watch in living)


@TWELVE
@pytest.mark.parametrize("calm_rounds", [3, *range(CALM_AFTER, CALM_AFTER + links.ROUNDS_IN_TURN)])
@pytest.mark.parametrize(
    ("delay", "rounds"),
    [
        (lambda one, other, _: 0.16 * (one != other and "e" in (one, other)), 4),
        (lambda one, other, _: None if other == "e" != one else 0.001, 12),
        (lambda one, other, _: None if one == "e" and other not in "ef" else 0.001, 11),
    ],
    ids=["slow", "cannot-be-called", "reaches-only-the-next"],
)
async def test_calm_nodes_find_trouble_as_soon_as_alert_ones(network, calm_rounds, delay, rounds):
    assert await network.blamed_after(calm_rounds) == ""
    network.delay = delay
    assert await network.blamed_after(rounds) == "e"
