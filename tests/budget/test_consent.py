"""History's room shrinks only by a consent that is stored with the change."""

import asyncio
import random
from contextlib import AsyncExitStack, suppress
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.backup.fitting import restored_entitlement
from cairn.cluster.budget.terms import RECKONING, Entitlement, read_terms
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.roster_edits import edit_roster
from cairn.cluster.deployment.total import set_budget
from cairn.cluster.directory import (
    BUDGET_KEY,
    ROOM_KEY,
    SHARES_KEY,
    declaration_key,
    encode,
)
from cairn.cluster.settings import Settings
from cairn.move.space import Holdings, adopt_shares, shortage
from cairn.node.changes import add_node, remove_nodes, replace_node
from cairn.node.consent import NO_CONSENT, Consent, CostsHistory
from cairn.node.eviction import with_evictions
from cairn.rooms.compaction.surveying import Ages
from cairn.services.budget.declaring import own_shares
from cairn.services.budget.loss import loss_at
from cairn.services.budget.owned import Rows, Survey
from cairn.services.budget.policy import Gauge
from cairn.services.budget.sharing import Sharing
from cairn.storage.log import Change
from tests.budget.scripted_cluster import MB, Process, node_named, scripted_cluster

SHARES = own_shares(Settings({}))


@pytest.fixture
def scripted(tmp_path, monkeypatch):
    return partial(scripted_cluster, tmp_path, monkeypatch)


async def begin_eviction(cluster, names):
    edit = partial(with_evictions, names=list(names), is_leaving=True)
    await edit_roster(Process(cluster), edit, NO_CONSENT.judge)


async def end_evictions(cluster):
    def edit(old):
        return replace(old, nodes=[n for n in old.nodes if n.name not in old.being_evicted()])

    await edit_roster(Process(cluster), edit)


async def call_off_evictions(cluster):
    def edit(old):
        return with_evictions(old, old.being_evicted(), is_leaving=False)

    await edit_roster(Process(cluster), edit)


async def test_a_leaving_node_counts_neither_in_the_logs_nor_in_the_parity(scripted):
    async with scripted("abcd", 1600 * MB) as cluster:
        stored = await cluster.fill(0.97)
        await begin_eviction(cluster, "d")
        await cluster.front.settle()
        room = cluster.front.meter.gauge().room()
        await end_evictions(cluster)
        await cluster.front.settle()
        assert (cluster.message_bytes, cluster.front.meter.gauge().room()) == (stored, room)


async def test_of_two_nodes_that_return_together_only_the_one_that_fits_is_added(scripted):
    async with scripted("abcde") as cluster:
        await begin_eviction(cluster, "de")
        await end_evictions(cluster)
        stored = await cluster.fill(0.6)
        both_judged = asyncio.Barrier(2)

        class Slow(Consent):
            async def judge(self, *rosters):
                verdict = await NO_CONSENT.judge(*rosters)
                await both_judged.wait()
                return verdict

        returns = [add_node(Process(cluster), node_named(n), consent=Slow()) for n in "de"]
        outcomes = await asyncio.gather(*returns, return_exceptions=True)
        (late,) = [name for name, error in zip("de", outcomes, strict=True) if error]
        with pytest.raises(CostsHistory):
            await add_node(Process(cluster), node_named(late))
        await cluster.front.settle()
        assert cluster.message_bytes == stored


async def test_replacing_an_evicted_node_takes_a_consent_to_those_very_terms(scripted):
    async with scripted("abcd", 1700 * MB) as cluster:
        await begin_eviction(cluster, "d")
        await end_evictions(cluster)
        stored = await cluster.fill(0.8)
        with pytest.raises(CostsHistory, match="Keeping them takes") as asked:
            await replace_node(Process(cluster), "d", None)
        await set_budget(cluster.front, 1650 * MB)
        with pytest.raises(CostsHistory) as asked_again:
            await replace_node(Process(cluster), "d", None, Consent(asked.value.terms))
        await cluster.front.settle()
        assert cluster.message_bytes == stored
        await replace_node(Process(cluster), "d", None, Consent(asked_again.value.terms))
        await cluster.front.settle()
        assert cluster.message_bytes < 0.9 * stored


async def test_a_withheld_cut_waits_for_consent_while_cuts_for_growth_go_on(scripted):
    async with scripted("abcd", 1600 * MB) as cluster:
        await begin_eviction(cluster, "d")
        stored = await cluster.fill(0.99)
        await call_off_evictions(cluster)
        await cluster.front.settle()
        assert cluster.message_bytes == stored
        for _ in range(5):
            cluster.message_bytes += stored // 10
            await Process(cluster).settle()
            assert 0.97 * stored < cluster.message_bytes < stored
        await set_budget(cluster.front, 1600 * MB, SHARES)
        await cluster.front.settle()
        assert cluster.message_bytes < 0.8 * stored
        assert cluster.front.meter.gauge().kept_room == 0


async def test_a_governor_that_has_not_heard_of_a_raise_cuts_nothing(scripted):
    async with scripted() as cluster:
        await cluster.fill(0.99)
        await set_budget(Process(cluster), 4000 * MB)
        stored = cluster.message_bytes = 2 * cluster.message_bytes
        await cluster.front.tick()
        assert cluster.message_bytes == stored


@pytest.mark.parametrize("declared", ["", "abcd"])
async def test_an_upgrade_from_a_release_that_reckoned_more_room_cuts_nothing(scripted, declared):
    """The nodes of 0.5.0 declared no settings, and those of 0.6.0 recorded no room."""
    async with scripted() as cluster:
        await cluster.put({SHARES_KEY: encode(SHARES)})
        for name in declared:
            await cluster.put({declaration_key(name): encode({})})
        await cluster.front.look()
        await (meter := cluster.front.meter).survey()
        stored = cluster.message_bytes = int(meter.gauge().room() / meter.parity_cost())
        await cluster.front.settle()
        assert cluster.message_bytes == stored


async def test_a_release_that_reckons_otherwise_says_so(scripted):
    """If these figures fall for the room, or rise for history, raise `RECKONING`."""
    async with scripted() as cluster:
        await cluster.front.settle()
        meter = cluster.front.meter
        meter.surveys = [Survey(100 * MB, 50, MB, Rows(60 * MB, 20 * MB), 0, {"uploads": 200 * MB})]
        gauge = meter.at_rest(meter.terms())
        assert (RECKONING, gauge.room() // MB, gauge.lasting() // MB) == (1, 260, 295)


@pytest.mark.parametrize("part", [0.3, 1.05])
async def test_a_move_to_a_smaller_budget_cuts_nothing(scripted, part):
    async with scripted() as cluster:
        await cluster.front.look()
        await (meter := cluster.front.meter).survey()
        stored = cluster.message_bytes = int(part * meter.gauge().room() / meter.parity_cost())
        await adopt_shares(cluster.front, SHARES, 7000 * MB)
        await cluster.front.look()
        assert cluster.front.view.granted_shares == SHARES
        await cluster.front.settle()
        assert cluster.message_bytes == stored


@pytest.mark.parametrize("seed", range(8))
async def test_nothing_is_cut_without_growth_or_consent(scripted, tmp_path, monkeypatch, seed):
    """Two changes at once on a nearly full server, whose governor hears of each in any order."""
    rng, names = random.Random(seed), (f"n{number}" for number in range(1000))

    async def change():
        desk = Process(cluster)
        await desk.look()
        await desk.catch_up()
        roster, budget_bytes = desk.charter.roster, desk.view.budget_bytes
        spare = [n.name for n in roster.nodes if n.name not in "abc" and not n.is_leaving]
        evicted = [node for node in roster.evicted if roster.find_evicted(node.name)]
        steps = [
            lambda: add_node(desk, node_named(next(names), rng.random() < 0.7)),
            lambda: set_budget(desk, budget_bytes + rng.choice([0, 1, 100, 700]) * MB),
            lambda: lower_budget(desk),
            lambda: end_evictions(cluster),
            lambda: call_off_evictions(cluster),
            Process(cluster, "b", {"shares": {"uploads": rng.choice([0.2, 0.21, 0.5])}}).declare,
        ]
        if spare:
            steps.append(lambda: remove_nodes(desk, [rng.choice(spare)], print))
            steps += [lambda: begin_eviction(cluster, [rng.choice(spare)])] * 2
        if evicted:
            steps.append(lambda: add_node(desk, rng.choice(evicted)))
            steps.append(lambda: replace_node(desk, rng.choice(evicted).name, None))
        with suppress(CostsHistory, SetupError):
            await rng.choice(steps)()

    async def govern():
        front = cluster.front
        for step in rng.choices([front.look, front.catch_up, front.tick], k=4):
            await step()

    async def lower_budget(desk):
        terms, _ = await read_terms(desk.log)
        size = terms.budget_bytes - rng.choice([1, 5, 100]) * MB
        if not await loss_at(desk, budget_bytes=size):
            await set_budget(desk, size, judged=terms.digest())

    async def move(clusters):
        """To other nodes, and to about the smallest budget that the move does not refuse."""
        path = tmp_path / next(names)
        made = scripted_cluster(path, monkeypatch, "abcdef"[: rng.randint(3, 6)], 1000 * MB)
        new = await clusters.enter_async_context(made)
        await new.front.declare()
        while await shortage(new.front, Holdings(cluster.front.meter.surveys)):
            await new.put({BUDGET_KEY: b"%d" % (new.front.view.budget_bytes * 1.03)})
            await new.front.look()
        view = cluster.front.view
        await adopt_shares(new.front, view.granted_shares, view.budget_bytes)
        new.message_bytes = cluster.message_bytes
        return new

    async with AsyncExitStack() as clusters:
        cluster = await clusters.enter_async_context(scripted("abcde", 2400 * MB))
        for _ in range(25):
            stored = await cluster.fill(rng.uniform(0.97, 0.999))
            if rng.random() < 0.2:
                await cluster.front.settle()
                cluster = await move(clusters)
            for _ in range(3):
                await asyncio.gather(change(), change(), govern())
            if rng.random() < 0.3:
                cluster.front = Process(cluster)
            await cluster.front.settle()
            assert cluster.message_bytes == stored


async def test_a_budget_is_not_set_under_other_terms_than_were_judged(scripted):
    async with scripted("abcd", 3000 * MB) as cluster:
        stored, (terms, _) = await cluster.fill(0.6), await read_terms(cluster.log)
        assert await loss_at(Process(cluster), budget_bytes=2500 * MB) is None
        await add_node(Process(cluster), node_named("e"))
        with pytest.raises(SetupError, match="changed meanwhile"):
            await set_budget(Process(cluster), 2500 * MB, judged=terms.digest())
        await cluster.front.settle()
        assert cluster.message_bytes == stored
        assert await loss_at(Process(cluster), budget_bytes=2500 * MB)


@pytest.mark.parametrize(("estimate", "is_cut"), [(100 * MB, False), (2000 * MB, True)])
async def test_a_restore_cuts_only_if_its_estimate_said_so(scripted, estimate, is_cut):
    point = SimpleNamespace(
        archived_bytes=int, catalogued_bytes=lambda: estimate, blobs=list, archived_by_shard=list
    )
    async with scripted() as cluster:
        stored = await cluster.fill(1.7)
        await cluster.put(dict([(await restored_entitlement(cluster.front, point)).row()]))
        await Process(cluster).settle()
        assert (cluster.message_bytes < stored) is is_cut


@pytest.mark.parametrize("part", [0.98, 0.999, 1.0])
async def test_added_fronts_cut_nothing(scripted, part):
    async with scripted("abc", 1200 * MB) as cluster:
        stored = await cluster.fill(part)
        for name in "vwxyz":
            await add_node(Process(cluster), node_named(name, is_storage=False))
            await cluster.front.settle()
        assert cluster.message_bytes == stored


async def test_room_that_was_kept_can_be_filled_again_after_a_cut_by_hand(scripted):
    async with scripted("abcd", 1600 * MB) as cluster:
        await begin_eviction(cluster, "d")
        stored = await cluster.fill(0.99)
        await call_off_evictions(cluster)
        for size in stored, stored // 2, stored:
            cluster.message_bytes = size
            await cluster.front.settle()
        assert cluster.message_bytes == stored


async def fill_under_guesses(cluster, part, is_recorded):
    """As 0.6.0 leaves it, with no record, or 0.7.0 before its upgrade was finalized."""
    stored = await cluster.fill(part)
    if is_recorded:
        terms, _ = await read_terms(cluster.log)
        await cluster.put(dict([Entitlement(terms, is_guessed=True).row()]))
    else:
        await cluster.log.commit([Change(delete=[(ROOM_KEY, ROOM_KEY + b"\0")])])
    return stored


@pytest.mark.parametrize("is_recorded", [True, False])
@pytest.mark.parametrize("is_heard", [True, False])
async def test_old_data_loses_nothing_that_a_guess_had_excused(scripted, is_heard, is_recorded):
    """The scripted rooms excuse nothing, like those whose floors have just been measured."""
    async with scripted() as cluster:
        stored = await fill_under_guesses(cluster, 1.15, is_recorded)
        if not is_heard:
            await cluster.front.tick()
        await cluster.front.settle()
        assert cluster.message_bytes == stored
        cluster.message_bytes += stored // 10
        await Process(cluster).settle()
        assert 0.97 * stored < cluster.message_bytes < 1.01 * stored
        await set_budget(cluster.front, 2000 * MB, SHARES)
        await cluster.front.settle()
        assert cluster.message_bytes < 0.9 * stored


async def test_old_data_keeps_no_room_for_history_that_fits(scripted):
    async with scripted() as cluster:
        await fill_under_guesses(cluster, 0.99, is_recorded=True)
        await cluster.front.settle()
        assert cluster.front.meter.gauge().kept_room == 0


def test_idle_shares_that_history_has_kept_excuse_no_flood_as_well():
    def most_held(kept_room):
        gauge = Gauge(1000, 900, normal=900, shares=300, kept_room=kept_room)
        rooms = [
            Ages("!flood", False, 0, [], None, 0, 800, 800),
            Ages("!quiet", False, 0, [], None),
        ]
        return gauge.room() + Sharing(rooms, {"!flood": 1, "!quiet": 9}, gauge, 0, 800, 0).excused()

    assert [most_held(kept) for kept in (0, 750, 850)] == [825, 825, 850]
