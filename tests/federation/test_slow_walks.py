"""What a gap may cost when it closes slowly. The chain is that of `test_walks_that_end_early`."""
# ruff: noqa: F811

import pytest

from cairn.federation.fetch.shard import long_gaps
from cairn.federation.fetch.shard.gaps import Step, stash
from cairn.federation.fetch.shard.long_gaps import Page, take_page
from cairn.rooms.inbox.inbox import Inbox
from tests.federation.test_links_that_wait import version  # noqa: F401
from tests.federation.test_stranded_messages import (  # noqa: F401
    in_room,
    is_shown,
    last_events,
    scene,
)
from tests.federation.test_walks_that_end_early import HELD, chain, walk  # noqa: F401


def backlog_of(room):
    return room.shard.local(Inbox).backlogs[room.room_id]


async def give(scene, chain, event, how, after_s):
    """Whether the messages behind the gap are then due to be shown."""

    def age(room):
        for hole in backlog_of(room).holes.values():
            hole.since -= after_s

    def take(shard):
        place, wanted = (shard, scene.room_id, "a.test"), event.event_id
        if how == "stored":
            return stash(*place, [event], [wanted], Step(20, False))
        return take_page(*place, chain[-2].event_id, wanted, [event], False)

    await in_room(scene, age)
    await (scene.push("a.test", event) if how == "pushed" else scene.run(take))
    return await in_room(scene, lambda room: bool(backlog_of(room).overdue()))


@pytest.mark.parametrize("how", ["passed", "stored", "pushed"])
async def test_a_parent_a_minute_holds_a_message_for_ten_minutes(scene, chain, how):
    due = [await give(scene, chain, event, how, 59) for event in chain[-2:0:-1]]
    assert due == [False] * 10 + [True] * 2
    await is_shown(scene, chain[-1])
    if how == "passed":
        assert await walk(scene, chain) is Page.TAKEN
    else:
        await scene.push("a.test", chain[0])
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])
    assert await in_room(scene, lambda room: room.head.moves) == 0


@pytest.mark.parametrize("how", ["passed", "stored", "pushed"])
async def test_an_outage_does_not_use_up_a_walks_time(scene, chain, how):
    assert not await give(scene, chain, chain[-2], how, 3600)


async def test_a_walk_that_waits_for_space_goes_on_where_it_stopped(scene, chain, monkeypatch):
    monkeypatch.setattr(long_gaps, "AFTER_SILENCE_S", 3600)
    trail, asked = [], []
    assert await walk(scene, chain[1:], trail) is Page.MUST_WAIT
    assert await walk(scene, chain[1:], trail, asked) is Page.MUST_WAIT
    assert set(asked) <= {event.event_id for event in chain[: HELD + 2]}
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    assert await walk(scene, chain[1:], trail) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])


async def test_an_event_that_came_during_the_wait_is_met_before_giving_up(
    scene, chain, monkeypatch
):
    trail = []
    with monkeypatch.context() as patch:
        patch.setattr(long_gaps, "AFTER_SILENCE_S", 3600)
        assert await walk(scene, chain[1:], trail) is Page.MUST_WAIT
    await scene.push("a.test", chain[7])
    backlog = await in_room(scene, backlog_of)
    backlog.note_overdue(backlog.holes[chain[0].event_id])
    assert await walk(scene, chain[1:], trail) is Page.DEAD_END
    assert backlog.waiters[chain[7].event_id].leads_to == (chain[-2].event_id,)
