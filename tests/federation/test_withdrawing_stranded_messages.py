"""A message that was shown before its verdict goes as soon as what we hold rejects it."""

import pytest

from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.inbox import built_on, expiry, inbox
from cairn.rooms.model import Verdict
from tests.federation.test_inbox_trays import verdicts
from tests.federation.test_stranded_messages import (  # noqa: F401
    CAROL,
    branch_in,
    in_room,
    is_shown,
    scene,
)
from tests.rigs.time_passing import expire_all
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA

# ruff: noqa: F811
ACL = "m.room.server_acl", {"allow": ["*"], "deny": ["a.test"]}


async def behind_a_ban(scene):
    """Carol's ban, and a branch that follows it as if she were still in."""
    branch = await branch_in(scene)
    allowed = dict(branch.state)
    ban, branch.state = branch.member(CAROL, "ban", ADA), allowed
    return ban, branch


def set_state(scene, kind, content):
    def send(room):
        with room.writing():
            room.send(ADA, kind, content, "")

    return in_room(scene, send)


def is_rejected(scene, event):
    async def look():
        return await verdicts(scene, event) == [Verdict.REJECTED]

    return eventually(look)


@pytest.mark.parametrize("most", [built_on.MOST_HEIRS, 2])
async def test_an_acl_does_not_drop_the_waiting_events_that_its_verdict_needs(
    scene, monkeypatch, most
):
    monkeypatch.setattr(built_on, "MOST_HEIRS", most)
    ban, branch = await behind_a_ban(scene)
    allowed, names = dict(branch.state), [branch.member(CAROL, x=n) for n in range(3)]
    branch.state = allowed
    said, after = branch.say(CAROL), branch.member(CAROL, x="after")
    await scene.push("a.test", *names, said, after)
    await is_shown(scene, said)
    await set_state(scene, *ACL)
    await scene.local.reopen(0)
    await scene.attend()
    await scene.push("b.test", ban)
    await is_rejected(scene, said)
    await eventually(lambda: scene.run(lambda shard: not any(inbox.EVENTS.under(shard))))
    assert await verdicts(scene, after) == [None]


async def test_nor_the_last_copies_of_its_compacted_ancestors(scene):
    ban, branch = await behind_a_ban(scene)
    await scene.push("a.test", *(said := [branch.say(CAROL) for _ in range(5)]))
    await is_shown(scene, said[-1])
    await scene.run(lambda shard: compact_room(shard, scene.room_id, 1))
    await set_state(scene, *ACL)
    await scene.push("b.test", ban)
    await is_rejected(scene, said[-1])


async def test_one_that_a_cut_keeps_is_still_judged(scene, monkeypatch):
    ban, branch = await behind_a_ban(scene)
    await scene.push("a.test", first := branch.say(CAROL), said := branch.say(CAROL))
    await is_shown(scene, said)
    await set_state(scene, "m.room.pinned_events", {"pinned": [first.event_id, said.event_id]})
    await scene.run(lambda shard: compact_room(shard, scene.room_id, 0))
    monkeypatch.setattr(expiry, "LIFETIME_MS", -3_600_000)
    await scene.run(expire_all)
    await scene.push("b.test", ban)
    await is_rejected(scene, said)


async def test_a_rejected_auth_event_withdraws_it_though_its_parent_is_missing(scene):
    ban, branch = await behind_a_ban(scene)
    name, parent, said = branch.member(CAROL, x=1), branch.say(CAROL), branch.say(CAROL)
    await scene.push("a.test", name, said)
    await is_shown(scene, said)
    await scene.push("a.test", ban)
    await is_rejected(scene, said)
    await scene.push("a.test", parent, last := branch.say(ADA))
    await scene.reaches(last)
    assert await verdicts(scene, said) == [Verdict.REJECTED]
    assert await scene.run(lambda shard: verify_room(shard, scene.room_id).problems) == []


@pytest.mark.parametrize("is_banned", [True, False])
async def test_a_withdrawal_makes_the_next_sync_limited(scene, is_banned):
    def judge(room):
        with room.writing():
            room.add_outliers([ban])
            state = branch.state | ({ban.key: ban.event_id} if is_banned else {})
            end, position = room.end, room.position
            room.receive(said, {ban.event_id: room.state_from_ids(state.values())})
        return room.position > position and room.timeline(end, 1, backwards=False).vacated

    ban, branch = await behind_a_ban(scene)
    await scene.push("a.test", said := branch.say(CAROL))
    await is_shown(scene, said)
    assert bool(await in_room(scene, judge)) == is_banned
    tips = await in_room(scene, lambda room: room.extremities)
    cut = await scene.run(lambda shard: compact_room(shard, scene.room_id, 0))
    assert set(cut.checkpoint.extremities) == set(tips)
