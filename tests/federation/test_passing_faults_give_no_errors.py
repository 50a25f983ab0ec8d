"""A sender never repeats an event that got an error, so no passing fault may cause one."""

from types import SimpleNamespace

import pytest

from cairn.cluster.budget.reservations import charge, most_for_one, release
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.fetch.shard.fetch_plans import Answer, Blocked, Errand
from cairn.federation.fetch.shard.gaps import Survey
from cairn.federation.receive.front import gap_filler
from cairn.federation.verify.front.reserving import NoSpace
from cairn.protocol.errors import MatrixError, retry_later
from cairn.rooms.inbox import expiry
from cairn.rooms.inbox.inbox import DEAD_END, Inbox
from cairn.rooms.model import Missing
from cairn.rooms.registry import require_room
from cairn.runtime import clock
from tests.federation.test_inbox_trays import Scene, errors
from tests.federation.test_stranded_messages import CAROL, branch_in, hold_at_most, is_shown
from tests.federation.test_stranded_messages import scene as patient_scene
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch

__all__ = ["patient_scene"]


@pytest.fixture
async def scene(patient_scene, tmp_path):
    async with LocalCluster(tmp_path / "small", shards=1, budget=100_000_000) as local:
        yield Scene(local)


async def stuck_in(scene, answer=Answer.REFUSED, count=1, origin="a.test"):
    """A branch whose first event is missing, and whose next ones wait and cannot be shown."""

    def is_offered(shard):
        backlog = shard.local(Inbox).backlogs[scene.room_id]
        return backlog.overdue() and backlog.offered_at > 0

    branch = await branch_in(scene, answer)
    _, *waiting = (branch.member(CAROL, x=str(number) * 2000) for number in range(count + 1))
    await scene.push(origin, *waiting)
    await eventually(lambda: scene.run(is_offered))
    return branch


def fill(scene, budget_class, change=charge):
    def work(shard):
        for owner in "b.test", "c.test", "d.test", "e.test", "f.test":
            change(shard, budget_class, owner, most_for_one(shard, budget_class))

    return scene.run(work)


async def is_put_off(scene, origin, event):
    """More than once, as the first refusal may come before the lender has answered."""
    for _ in range(3):
        with pytest.raises(MatrixError) as refusal:
            await errors(scene, origin, event)
        assert refusal.value.status == 429
    return True


def outcome_of(scene, origin, event):
    async def attempt():
        try:
            return [await errors(scene, origin, event)]
        except MatrixError as refusal:
            assert refusal.status == 429

    return eventually(attempt)


@pytest.mark.parametrize(("origin", "share"), [("a.test", INBOX), ("new.test", STRANGERS)])
async def test_others_shortage_is_never_final(scene, monkeypatch, origin, share):
    event = (await stuck_in(scene, origin=origin)).member(CAROL, x="more")
    await fill(scene, share)
    real_s = clock.monotonic_s
    for hours in range(3):
        monkeypatch.setattr(clock, "monotonic_s", lambda hours=hours: real_s() + hours * 3600)
        assert await is_put_off(scene, origin, event)
    await fill(scene, share, release)
    assert await outcome_of(scene, origin, event) == [{}]


async def test_a_strangers_own_dead_events_do_not_hold_it_up(scene):
    def fill_its_own(shard):
        charge(shard, STRANGERS, "new.test", most_for_one(shard, STRANGERS))

    event = (await stuck_in(scene, origin="new.test")).member(CAROL, x="more")
    await scene.run(fill_its_own)
    assert await outcome_of(scene, "new.test", event) == [{event.event_id: DEAD_END}]


async def test_only_descendants_of_a_denied_parent_get_errors(scene, monkeypatch):
    hold_at_most(monkeypatch, 2)
    branch = await stuck_in(scene, count=2)
    aside = await scene.run(lambda shard: Branch(require_room(shard, scene.room_id)))
    for event in [branch.member(CAROL, x=str(number)) for number in range(3)]:
        assert await outcome_of(scene, "a.test", event) == [{event.event_id: DEAD_END}]
    scene.answer, parent, child = None, aside.say(CAROL, "parent"), aside.say(CAROL, "child")
    assert await outcome_of(scene, "a.test", child) == [{}]
    assert await scene.pull("a.test", parent, parent)
    await is_shown(scene, child)


async def test_a_server_that_failed_has_not_denied(scene, monkeypatch):
    hold_at_most(monkeypatch, 2)
    event = (await stuck_in(scene, Answer.FAILED, 2)).member(CAROL, x="more")
    assert await is_put_off(scene, "a.test", event)
    assert await scene.run(lambda shard: shard.local(Inbox).backlogs[scene.room_id].dead_ends)


async def test_a_refused_transaction_loses_nothing_and_its_other_rooms_events_are_taken(
    scene, monkeypatch
):
    hold_at_most(monkeypatch, 2)
    branch = await stuck_in(scene, Answer.UNHEARD, 2)
    event = branch.member(CAROL, x="more")
    elsewhere = (await branch_in(scene, Answer.UNHEARD, "other")).say(CAROL)
    with pytest.raises(MatrixError, match="Too many"):
        await scene.push("a.test", event, elsewhere)
    await is_shown(scene, elsewhere)
    hold_at_most(monkeypatch, 3)
    await scene.push("a.test", event, elsewhere)


async def test_a_strangers_event_outlasts_its_lifetime_while_there_is_space(scene, monkeypatch):
    branch = await branch_in(scene, None)
    missing, event = branch.say(CAROL), branch.say(CAROL)
    await scene.push("new.test", event)
    monkeypatch.setattr(expiry, "LIFETIME_MS", -3_600_000)
    await scene.run(expire_all)
    await scene.push("a.test", missing)
    await is_shown(scene, event)


BUSY, OLD_PARENT = Refused("a.test", 429, {}), SimpleNamespace(event_id="$parent", depth=1)


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ({}, Answer.REFUSED),
        ({"gives": [OLD_PARENT]}, Answer.REFUSED),
        ({"others_state": BUSY}, Answer.REFUSED),
        ({"may_cross": False}, Answer.REFUSED),
        ({"state": BUSY}, Answer.FAILED),
        ({"state": BUSY, "level": 7}, Answer.REFUSED),
        ({"state": Unreachable("a.test", "timed out")}, Answer.FAILED),
        ({"others_state": NoSpace(429, "M_LIMIT_EXCEEDED", "")}, Answer.FAILED),
        ({"others_state": retry_later("The room is frozen", 1)}, Answer.FAILED),
        ({"may_yet_find_keys": True}, Answer.FAILED),
        ({"gives": [OLD_PARENT], "may_cross": False}, Answer.FAILED),
        ({"missing": Missing([], ["$auth"]), "may_cross": False}, Answer.FAILED),
    ],
)
async def test_only_its_own_no_is_a_denial(monkeypatch, case, expected):
    class Source:
        is_missing_keys, may_yet_find_keys = False, case.get("may_yet_find_keys", False)

        def __init__(self, front, server, *_):
            self.server = server

        async def events(self, *_):
            return case.get("gives", [])

        async def state_after(self, *_):
            if fault := case.get("state" if self.server == "a.test" else "others_state"):
                raise fault

        missing_events, store_auth_chain, state_before = events, events, state_after

    async def call(*_):
        return False

    monkeypatch.setattr(gap_filler, "Source", Source)
    cluster = SimpleNamespace(call=call, view=SimpleNamespace(level=case.get("level", 8)))
    missing = case.get("missing", Missing(["$parent"], []))
    blocked = Blocked("$child", missing, case.get("may_cross", True), 0.0)
    errand = Errand("!r", "a.test", Survey("12", [], 5, []), [blocked], ["b.test"])
    assert await gap_filler._Run(SimpleNamespace(cluster=cluster), errand).run() is expected
