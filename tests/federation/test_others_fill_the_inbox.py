"""Whoever keeps a share of the inbox full must not hold up the servers that did not fill it."""

import pytest

from cairn.cluster.budget.reservations import held, release
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS
from cairn.federation.fetch.shard.fetch_plans import Answer
from cairn.federation.receive.shard import receiving
from cairn.federation.receive.shard.receiving import hold_unverified
from cairn.protocol.errors import MatrixError
from cairn.rooms.inbox import unsaved
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.inbox.rows import EVENTS
from tests.federation.test_passing_faults_give_no_errors import (
    fill,
    is_put_off,
    outcome_of,
    patient_scene,
    scene,
)
from tests.federation.test_stranded_messages import CAROL, branch_in, is_shown
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive

__all__ = ["patient_scene", "scene"]

either_share = pytest.mark.parametrize(
    ("origin", "share"), [("a.test", INBOX), ("new.test", STRANGERS)]
)


@pytest.fixture(autouse=True)
def impatient(monkeypatch):
    monkeypatch.setattr(receiving, "FETCH_PATIENCE_S", 0.01)


def waiting(scene):
    def read(shard):
        return [each for b in shard.local(Inbox).backlogs.values() for each in b.waiters]

    return scene.run(read)


async def waits_unsaved(scene, origin, event):
    async def attempt():
        return await is_put_off(scene, origin, event) and event.event_id in await waiting(scene)

    await eventually(attempt)


async def held_up(scene, origin, share, answer=None):
    """A missing parent, and its child that has found no space."""
    branch = await branch_in(scene, answer)
    parent, child = branch.say(CAROL), branch.say(CAROL)
    await fill(scene, share)
    await waits_unsaved(scene, origin, child)
    return branch, parent, child


@either_share
async def test_the_parent_is_fetched_with_no_space_and_the_repeat_is_taken(scene, origin, share):
    _, parent, child = await held_up(scene, origin, share)
    await eventually(lambda: (origin, parent.event_id) in scene.asked())
    assert await scene.run(lambda s: (held(s, share, origin), list(EVENTS.under(s)))) == (0, [])
    assert await scene.pull(origin, parent, parent)
    await scene.reaches(child)
    await scene.push(origin, child)
    assert unsaved.MEMORY.held_by(origin) == 0


@either_share
async def test_every_gap_in_a_transaction_is_pursued_at_once(scene, origin, share):
    branch, *_ = await held_up(scene, origin, share)
    events = [branch.say(CAROL) for _ in range(10)]
    with pytest.raises(MatrixError, match="Too many"):
        await scene.push(origin, *events[1::2])
    wanted = {(origin, each.event_id) for each in events[::2]}
    await eventually(lambda: wanted <= set(scene.asked()))


@either_share
async def test_a_repeat_is_saved_once_there_is_space(scene, origin, share):
    _, parent, child = await held_up(scene, origin, share)
    await fill(scene, share, release)
    assert await outcome_of(scene, origin, child) == [{}]
    assert unsaved.MEMORY.held_by(origin) == 0
    await scene.local.reopen(0)
    await scene.attend()
    await scene.push("a.test", parent)
    await scene.reaches(child)


@either_share
async def test_a_repeat_of_what_is_saved_needs_no_space(scene, origin, share):
    branch = await branch_in(scene, None)
    _, child = branch.say(CAROL), branch.say(CAROL)

    async def send():
        await scene.push(origin, child)
        keyless = scene.room_id, origin, "$keyless", child.json
        assert await scene.run(lambda shard: hold_unverified(shard, *keyless)) == ""

    await send()
    await fill(scene, share)
    await send()


async def test_a_new_owner_has_forgotten_it_and_takes_it_again(scene):
    _, parent, child = await held_up(scene, "a.test", INBOX)
    await scene.local.reopen(0)
    await eventually(lambda: unsaved.MEMORY.held_by("a.test") == 0)
    await scene.attend()
    await waits_unsaved(scene, "a.test", child)
    await scene.push("a.test", parent)
    await scene.reaches(child)


async def test_a_message_that_is_shown_without_its_parent_is_acknowledged_and_kept(scene):
    branch = await branch_in(scene, Answer.REFUSED)
    parent, child = branch.say(CAROL), branch.say(CAROL)
    await fill(scene, INBOX)
    assert await outcome_of(scene, "a.test", child) == [{}]
    await scene.local.reopen(0)
    await is_shown(scene, child)
    await scene.push("a.test", parent)
    await scene.reaches(child)


async def test_a_saved_child_outlasts_an_unsaved_parent_and_has_it_fetched(scene, monkeypatch):
    monkeypatch.setattr(unsaved, "STAY_S", 0.5)
    branch, _, parent = await held_up(scene, "new.test", STRANGERS)
    await scene.push("a.test", child := branch.say(CAROL))
    await eventually(lambda: ("a.test", parent.event_id) in scene.asked())
    assert await waiting(scene) == [child.event_id]


async def test_many_names_take_bounded_memory_and_keep_nobody_out(scene, monkeypatch):
    monkeypatch.setattr(unsaved.MEMORY, "limit_bytes", 100_000)
    monkeypatch.setattr(unsaved.MEMORY, "owner_bytes", 25_000)
    branch, *_ = await held_up(scene, "new.test", STRANGERS)
    for origin in [*(f"{number}.test" for number in range(60)), *["one.test"] * 30, "last.test"]:
        _, event = branch.say(CAROL), branch.say(CAROL)
        with pytest.raises(MatrixError, match="Too many"):
            await scene.push(origin, event)
    assert unsaved.MEMORY.used_bytes <= 100_000
    assert 0 < unsaved.MEMORY.held_by("one.test") <= 25_000
    assert event.event_id in (left := await waiting(scene))
    assert len(left) < 30


@pytest.mark.parametrize("lacking", ["parent", "key"])
async def test_strangers_take_no_space_from_a_server_that_is_in_another_room(scene, lacking):
    def join_another(shard):
        room = new_room(shard, name="another")
        receive(room, Branch(room).member("@dan:new.test"))

    async def awaits_key():
        try:
            place = scene.room_id, "new.test", child.event_id
            return await scene.run(lambda shard: hold_unverified(shard, *place, child.json)) == ""
        except MatrixError as refusal:
            assert refusal.status == 429

    await scene.run(join_another)
    branch = await branch_in(scene, None)
    _, child = branch.say(CAROL), branch.say(CAROL)
    await fill(scene, STRANGERS)
    if lacking == "key":
        await eventually(awaits_key)
    else:
        assert await outcome_of(scene, "new.test", child) == [{}]
    assert await scene.run(lambda shard: held(shard, INBOX, "new.test")) > 0
