"""Withheld <- state events <- last, where the state events are served but do not fit the inbox.

See the limits of promise 4.
"""
# ruff: noqa: F811

from copy import copy

import pytest

from cairn.cluster.budget.reservations import held
from cairn.cluster.shard.budget_classes import INBOX
from cairn.federation.fetch.front import long_walk
from cairn.federation.fetch.shard import long_gaps
from cairn.federation.fetch.shard.gaps import cross
from cairn.federation.fetch.shard.long_gaps import Page, take_page
from cairn.federation.fetch.shard.releasing import sort_trays
from cairn.rooms.inbox.inbox import EVENTS, LEADS_TO, Inbox
from tests.federation.test_inbox_trays import topic_by
from tests.federation.test_links_that_wait import version  # noqa: F401
from tests.federation.test_stranded_messages import (  # noqa: F401
    CAROL,
    branch_in,
    in_room,
    is_shown,
    last_events,
    scene,
)
from tests.rooms.room_rig import ADA

HELD, PAGE = 3, 4


@pytest.fixture
async def chain(scene, monkeypatch):
    """Only the last event has been pushed. No errand is answered, so the test does the walking."""

    def fits(inbox, *_):
        return len(list(EVENTS.under(inbox._shard))) <= HELD

    monkeypatch.setattr(Inbox, "make_space_for_ancestor", fits)
    monkeypatch.setattr(long_gaps, "AFTER_SILENCE_S", 0)
    branch = await branch_in(scene, None)
    events = [branch.say(CAROL), *(topic_by(branch, ADA) for _ in range(HELD))]
    scene.fork = copy(branch)
    events += [*(topic_by(branch, ADA) for _ in range(12 - HELD)), branch.say(CAROL)]
    await scene.push("a.test", events[-1])
    return events


def walk(scene, served, trail=None, asked=None, size=PAGE):
    ids = [event.event_id for event in served]

    async def fetch(wanted):
        (event_id,) = wanted
        if asked is not None:
            asked.append(event_id)
        return served[: ids.index(event_id) + 1][-size:] if event_id in ids else []

    def take(*page):
        return scene.run(lambda shard: take_page(shard, scene.room_id, "a.test", ids[-2], *page))

    return long_walk.walk(ids[-2], ids[-1], fetch, take, trail)


async def show_last(scene, chain, has_state=False):
    parent, last = (event.event_id for event in chain[-2:])

    def give_up(room):
        backlog = room.shard.local(Inbox).backlogs[room.room_id]
        if has_state:
            cross(room.shard, room.room_id, last, {parent: room.current}, {})
        else:
            backlog.note_overdue(backlog.holes[parent])

    await in_room(scene, give_up)
    await is_shown(scene, chain[-1])
    assert await last_events(scene, 1) == (chain[-1:], [[parent]])


def is_limited(scene, since):
    return in_room(scene, lambda room: room.timeline(since, 99, backwards=False).vacated)


async def test_the_walk_waits_for_space_before_it_gives_up(scene, chain, monkeypatch):
    monkeypatch.setattr(long_gaps, "AFTER_SILENCE_S", 3600)
    assert await walk(scene, chain[1:]) is Page.MUST_WAIT
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    assert await walk(scene, chain[1:]) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])


@pytest.mark.parametrize("case", ["no state", "a peer's state", "a failover"])
async def test_the_withheld_parent_goes_ahead_of_the_shown_message(scene, chain, case):
    assert await walk(scene, chain[1:]) is Page.DEAD_END
    await show_last(scene, chain, has_state=case == "a peer's state")
    if case == "a failover":
        await scene.local.reopen(scene.room_id)
        await in_room(scene, lambda room: sort_trays(room.shard, room.room_id))
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    listed = [*chain[: HELD + 1], chain[-1]]
    assert await last_events(scene, len(listed)) == (listed, [[chain[-2].event_id]])
    if case != "a peer's state":
        assert await walk(scene, chain) is Page.TAKEN
        await scene.reaches(chain[-1])
        assert await last_events(scene, len(chain)) == (chain, [])
    assert await in_room(scene, lambda room: room.head.moves) == 0
    assert await scene.run(lambda shard: list(LEADS_TO.under(shard))) == []


async def test_an_ancestor_beyond_the_longest_walk_moves_once_it_is_linked(
    scene, chain, monkeypatch
):
    def hold_up_others(room):
        backlog = room.shard.local(Inbox).backlogs[room.room_id]
        backlog.stop_waiting_for(backlog.holes[chain[-2].event_id].walk)

    await in_room(scene, hold_up_others)
    with monkeypatch.context() as patch:
        patch.setattr(long_gaps, "MAX_PAGES", 2)
        assert await walk(scene, chain) is Page.DEAD_END
    await show_last(scene, chain)
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[0])
    end = await in_room(scene, lambda room: room.end)
    assert await walk(scene, chain) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await last_events(scene, len(chain)) == (chain, [])
    assert await is_limited(scene, end)


async def test_what_a_walk_notes_is_charged_to_the_origin(scene, chain):
    def stored_and_charged(shard):
        rows = [*EVENTS.under(shard), *LEADS_TO.under(shard)]
        return sum(len(key) + len(row) for key, row in rows), held(shard, INBOX, "a.test")

    assert await walk(scene, chain[1:]) is Page.DEAD_END
    stored, charged = await scene.run(stored_and_charged)
    assert charged == stored > 0
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    assert await walk(scene, chain) is Page.TAKEN
    await scene.reaches(chain[-1])
    assert await scene.run(stored_and_charged) == (0, 0)


async def test_the_withheld_parent_goes_ahead_of_the_hole_once_that_is_crossed_to(scene, chain):
    assert await walk(scene, chain[1:]) is Page.DEAD_END
    await scene.push("a.test", chain[-2])
    parent, hole = (event.event_id for event in chain[-3:-1])
    await in_room(
        scene, lambda room: cross(room.shard, room.room_id, hole, {parent: room.current}, {})
    )
    await is_shown(scene, chain[-1])
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    listed = [*chain[: HELD + 1], *chain[-2:]]
    assert await last_events(scene, len(listed)) == (listed, [[parent]])


async def test_the_withheld_parent_goes_ahead_of_the_messages_behind_many_gaps(scene, chain):
    """Thirty gaps lead to the same state events. The last to be walked is shown first."""
    assert await walk(scene, chain[1:]) is Page.DEAD_END
    branches = [copy(scene.fork) for _ in range(30)]
    forks = [[b.say(CAROL, str(n)), b.say(CAROL)] for n, b in enumerate(branches)]
    for hole, message in forks:
        await scene.push("a.test", message)
        await walk(scene, [*chain[1 : HELD + 1], hole, message])
    await show_last(scene, forks[-1])
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    listed = (await last_events(scene, 99))[0]
    assert listed.index(chain[HELD]) < listed.index(forks[-1][-1])
