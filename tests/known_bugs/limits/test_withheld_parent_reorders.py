"""Withheld <- state events <- last, where the state events are served but do not fit the inbox.

The parent comes after the last event has been shown.
"""
# ruff: noqa: F811

import pytest

from cairn.federation.fetch.front import long_walk
from cairn.federation.fetch.shard import long_gaps
from cairn.federation.fetch.shard.gaps import cross
from cairn.federation.fetch.shard.long_gaps import Page, take_page
from cairn.rooms.inbox.inbox import EVENTS, Inbox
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
from tests.rigs.known_bugs import known_bug, verdict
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
    events = [branch.say(CAROL), *(topic_by(branch, ADA) for _ in range(12)), branch.say(CAROL)]
    await scene.push("a.test", events[-1])
    return events


def walk(scene, served):
    ids = [event.event_id for event in served]

    async def fetch(wanted):
        (event_id,) = wanted
        return served[: ids.index(event_id) + 1][-PAGE:] if event_id in ids else []

    def take(*page):
        return scene.run(lambda shard: take_page(shard, scene.room_id, "a.test", ids[-2], *page))

    return long_walk.walk(ids[-2], ids[-1], fetch, take)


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


@known_bug("withheld-parent-reorders")
async def test_the_withheld_parent_goes_ahead_of_the_shown_message(scene, chain):
    assert await walk(scene, chain[1:]) is Page.DEAD_END
    await show_last(scene, chain)
    await scene.push("a.test", chain[0])
    await is_shown(scene, chain[HELD])
    listed = [*chain[: HELD + 1], chain[-1]]
    shown, _ = await last_events(scene, len(listed))
    verdict(listed, shown, shown == listed)
