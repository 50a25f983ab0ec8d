"""A folder's upkeep costs what has changed, and misses nothing."""

import asyncio
import random
import shutil

import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.vault import caretaker, fragment_files, pace
from cairn.storage.vault.fragment import Fragment, Stripe
from cairn.storage.vault.placement import Placement, redundancy_if_sound, stripes
from tests.storage.test_vault import DATA, make_nodes, scrub  # noqa: F401


class Owner:
    def __init__(self, nodes):
        self.nodes, self.vault = nodes, nodes.vault()
        self.live, self.staged, self.judged = set(), set(), []
        self._tend = self.vault.caretaker("s0", self._judge)

    async def _judge(self, names):
        self.judged += names
        garbage = [name for name in names if name not in self.live | self.staged]
        return [name for name in names if name in self.live], garbage

    async def keep(self, *names, data=b"small"):
        for name in names:
            self.live.add(name)
            await self.vault.put(name, data)

    async def round(self):
        """Gives the blobs that it looked at."""
        while self.vault._writing.shunned - self.nodes.down:
            await asyncio.sleep(0.01)
        self.judged.clear()
        self.nodes.calls.clear()
        await self._tend()
        return set(self.judged)

    def on_disk(self):
        return {f"s0/{path.name.partition('.')[0]}" for path in self.nodes.paths()}


@pytest.fixture
async def owner(make_nodes, monkeypatch):  # noqa: F811
    monkeypatch.setattr(caretaker, "PAGE_NAMES", 4)
    for module in ("peers", "mender", "writer"):  # No node is taken for silent by being slow.
        monkeypatch.setattr(f"cairn.storage.vault.{module}.STRAGGLER_GRACE_S", 50)
    owner = Owner(make_nodes(5))
    await owner.keep(*(f"s0/{stem}{end}" for stem in "1a-" for end in ("", "-", "-1", "0", "a")))
    assert await owner.round() == owner.live == await owner.vault.names("s0")
    return owner


async def test_a_round_looks_only_at_what_is_new(owner):
    assert await owner.round() == set()
    assert {method for _, method in owner.nodes.calls} == {"arrivals"}
    await owner.keep("s0/new")
    assert await owner.round() == {"s0/new"}
    assert "names" not in {method for _, method in owner.nodes.calls}
    owner.nodes.down = {"n0", "n1"}
    for _ in range(5):
        assert await owner.round() == set()


@pytest.mark.parametrize("remembered", [1, 1024])
async def test_garbage_goes_whoever_wrote_it(owner, monkeypatch, remembered):
    monkeypatch.setattr(fragment_files, "REMEMBERED_ARRIVALS", remembered)
    for files in owner.nodes.files.values():
        files.close()
    owner.nodes.files.clear()
    await owner.round()
    owner.staged.add("s0/staged")
    for name in ("s0/staged", "s0/deposed", "s0/late"):
        await owner.nodes.vault().put(name, DATA)
    await owner.round()
    assert owner.on_disk() == owner.live | owner.staged
    owner.staged.clear()
    assert await owner.round() == {"s0/staged"}
    assert owner.on_disk() == owner.live


@pytest.mark.parametrize("rounds", [0, 1, 5])
async def test_a_node_that_returns_gets_what_it_missed(owner, rounds):
    await owner.keep("s0/gone", data=DATA)
    await owner.round()
    owner.nodes.down = {"n0"}
    owner.live.remove("s0/gone")
    await owner.vault.delete(["s0/gone"])
    await owner.keep("s0/narrow", data=DATA)
    for _ in range(rounds):
        await owner.round()
    owner.nodes.down = set()
    seen = await owner.round()
    assert seen == {"s0/gone", *(owner.live if rounds == 5 else ["s0/narrow"])}
    assert owner.on_disk() == owner.live
    assert sum("narrow" in path.name for path in owner.nodes.paths()) == 5
    await owner.round()
    assert await owner.round() == set()


async def test_a_node_that_is_silent_for_the_pass_that_it_caused_gets_another(owner):
    async def lose_the_majority():
        if nodes.calls[-1][1] == "names":
            nodes.down = set(nodes.names)

    nodes, usual = owner.nodes, owner.nodes.before_call
    await nodes.files["n0"].store("s0/unpublished", Fragment(Stripe(0, 1, 1, 7), 0), b"x")
    nodes.files.pop("n0").close()
    nodes.before_call = lose_the_majority
    with pytest.raises(Unavailable):
        await owner.round()
    nodes.before_call, nodes.down = usual, {"n0"}
    await owner.round()
    nodes.down = set()
    await owner.round()
    assert owner.on_disk() == owner.live


async def test_a_deletion_that_a_node_misses_during_a_survey_is_repeated(owner, monkeypatch):
    async def survey_and_delete(*arguments):
        found = await survey(*arguments)
        owner.nodes.down = {"n0"}
        owner.live.remove("s0/brief")
        await owner.vault.delete(["s0/brief"])
        owner.nodes.down = set()
        return found

    survey = owner.vault._mender.mend_batch
    await owner.keep("s0/brief", data=DATA)
    with monkeypatch.context() as patch:
        patch.setattr(owner.vault._mender, "mend_batch", survey_and_delete)
        await owner.round()
    await owner.round()
    assert owner.on_disk() == owner.live


async def test_a_copy_of_a_fragment_made_by_hand_stops_no_upkeep(owner):
    path, count = owner.nodes.paths()[0], len(owner.nodes.paths())
    path.with_name(f"Copy of {path.name}").write_bytes(path.read_bytes())
    shutil.copytree(path.parent, path.parent.with_suffix(".bak"))
    owner.nodes.files.pop("n0").close()
    owner.nodes.erase(["n1"])
    await owner.round()
    assert len(owner.nodes.paths()) == count + 1
    assert await scrub(owner.nodes.files["n0"]) == 0


@pytest.mark.parametrize("judge", ["caretaker", "health"])
async def test_files_removed_from_a_running_node_are_rebuilt_before_any_scrub(owner, judge):
    async def look():
        await (owner.round() if judge == "caretaker" else owner.vault.mend("s0", [*owner.live]))

    await look()
    paths = owner.nodes.paths()
    folder, stamp = paths[0].parent, paths[0].parent.stat().st_ctime_ns
    while folder.stat().st_ctime_ns == stamp:  # The file system's clock is coarse.
        folder.touch()
    paths[0].unlink()
    shutil.rmtree(paths[-1].parent)
    await look()
    assert len(owner.nodes.paths()) == len(paths)


async def test_an_erased_disk_is_refilled(owner):
    count = len(owner.nodes.paths())
    owner.nodes.erase(["n0", "n1"])
    await owner.round()
    assert len(owner.nodes.paths()) == count


def test_the_short_cut_agrees_with_the_full_plan():
    rng, taken = random.Random(1), 0
    for _ in range(4000):
        nodes = [f"n{number}" for number in range(rng.choice([1, 2, 3, 5, 12]))]
        placement, size = Placement("s0/a", nodes), rng.choice([0, 3000, 27_000, 900_000])
        usable = rng.sample(nodes, rng.choice([placement.spare + 1, len(nodes)]))
        plan = placement.plan_write(Stripe(0, 1, size, 7), {}, usable)
        holdings = {node: [] for node in nodes if rng.random() < 0.85}
        for node, held in holdings.items():
            if node in plan.indexes and rng.random() < 0.95:
                held.append(Fragment(plan.stripe, plan.indexes[node]))
            if rng.random() < 0.03:
                stripe = rng.choice([plan.stripe, Stripe(1, 1, size, 7)])
                held.append(Fragment(stripe, rng.randrange(len(nodes))))
        if sound := redundancy_if_sound(list(holdings.values()), len(nodes)):
            taken += 1
            assert sound == placement.redundancy(holdings)
            assert len(stripes(holdings)) == 1
            assert not placement.plan_repair(holdings, list(holdings)).indexes
    assert 1000 < taken < 3500


@pytest.mark.parametrize(("busy", "rest_s"), [(0.3, 0), (0.9, 9)])
async def test_upkeep_rests_only_on_a_busy_loop(monkeypatch, busy, rest_s):
    async def sleep(seconds):
        clock[0] += seconds

    clock, pacer = [100.0], pace.Pace()
    monkeypatch.setattr(pace.load, "busy_share", lambda: busy)
    monkeypatch.setattr(pace, "monotonic_s", lambda: clock[0])
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "sleep", sleep)
        for _ in range(100):
            await pacer.take_turn(0.01)
    assert clock[0] - 100 == pytest.approx(rest_s)


async def test_the_scrub_reads_small_files_together_at_the_same_pace(tmp_path, monkeypatch):
    async def sleep(seconds):
        rests.append(seconds)

    files, rests, step = fragment_files.FragmentFiles(tmp_path), [], 1 << 20
    for number, size in enumerate([0, *[4000] * 69, 3 * step]):
        await files.store(f"s0/{number:02}", Fragment(Stripe(0, 1, size, 7), 0), bytes(size))
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "sleep", sleep)
        assert await files.scrub_folder("s0", step) == 0
    assert sum(rests) == 70 / 32 + 3
    assert len(rests) <= 6
    assert max(rests) < 2

    paths = sorted((tmp_path / "s0").iterdir())
    damaged = {paths[number] for number in (0, 1, 33, 34, 69, 70)}
    for path in damaged:
        path.write_bytes(path.read_bytes()[:-1] + b"!")
    assert await scrub(files) == len(damaged)
    assert set((tmp_path / "s0").iterdir()) == set(paths) - damaged
    files.close()
