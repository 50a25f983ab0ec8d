"""First <- link <- last, where the link is a state event that waits in the inbox."""
# ruff: noqa: F811

from functools import partial

import pytest

from cairn.federation.fetch.shard.releasing import sort_trays
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.inbox import ordering
from tests.federation.test_inbox_trays import errors
from tests.federation.test_stranded_messages import (  # noqa: F401
    CAROL,
    branch_in,
    in_room,
    is_shown,
    last_events,
    scene,
)
from tests.rooms.room_rig import ADA, Branch, new_room, receive
from tests.rooms.test_closing_gaps import across


@pytest.fixture(autouse=True, params=["1", "2", None], ids=["1", "2", "default"])
def version(request, monkeypatch):
    if request.param:
        old_room = partial(new_room, version=request.param)
        monkeypatch.setattr("tests.federation.test_stranded_messages.new_room", old_room)


def topic(branch, also=()):
    return branch.event(ADA, "m.room.topic", {"topic": "link"}, "", also)


@pytest.mark.parametrize("case", ["the link comes first", "the link comes last", "a failover"])
async def test_an_ancestor_is_listed_first_while_the_link_still_waits(scene, case):
    branch = await branch_in(scene)
    withheld = (await in_room(scene, Branch)).say(CAROL, "withheld")
    first, link, last = branch.say(CAROL), topic(branch, [withheld.event_id]), branch.say(CAROL)
    early, late = (first, link) if case == "the link comes last" else (link, first)
    await errors(scene, "a.test", last)
    await is_shown(scene, last)
    await errors(scene, "a.test", early)
    if case == "a failover":
        await scene.local.reopen(scene.room_id)
        await in_room(scene, lambda room: sort_trays(room.shard, room.room_id))
    end = await in_room(scene, lambda room: room.end)
    await errors(scene, "a.test", late)
    assert await last_events(scene, 2) == ([first, last], [[link.event_id]])
    is_limited = await in_room(scene, lambda room: room.timeline(end, 9, backwards=False).vacated)
    assert is_limited

    await errors(scene, "a.test", withheld)
    await is_shown(scene, link)
    (*parents, _, _), gaps = listed = await last_events(scene, 4)
    assert (listed[0][2:], gaps) == ([link, last], [])
    assert {each.event_id for each in parents} == {first.event_id, withheld.event_id}


async def test_a_long_chain_of_links_is_walked_once_and_nothing_moves(scene, monkeypatch):
    read, copy_of = [], ordering.copy_of
    monkeypatch.setattr(ordering, "copy_of", lambda *a, **k: read.append(a) or copy_of(*a, **k))
    branch = await branch_in(scene)
    first, links, last = branch.say(CAROL), [topic(branch) for _ in range(200)], branch.say(CAROL)
    await errors(scene, "a.test", last)
    await is_shown(scene, last)
    for event in (*links, first):
        await errors(scene, "a.test", event)
    await is_shown(scene, links[-1])
    assert await last_events(scene, 202) == ([first, *links, last], [])
    assert len(read) <= 3 * len(links)
    assert await in_room(scene, lambda room: room.head.moves) == 0


@pytest.mark.parametrize("length", [1, 2, 5])
async def test_an_ancestor_follows_a_descendant_that_moves_ahead(scene, length):
    branch = await branch_in(scene)
    withheld = (await in_room(scene, Branch)).say(CAROL, "withheld")
    first = branch.say(CAROL)
    links = [topic(branch, [withheld.event_id]) for _ in range(length)]
    middle, late_link, last = branch.say(CAROL), topic(branch), branch.say(CAROL)
    for *waiting, message in ([last], [first], [*links, middle]):
        await errors(scene, "a.test", *waiting, message)
        await is_shown(scene, message)
    await errors(scene, "a.test", late_link)
    assert (await last_events(scene, 3))[0] == [first, middle, last]


async def test_the_sync_is_limited_if_the_descendant_is_compacted(scene):
    branch = await branch_in(scene)
    withheld = (await in_room(scene, Branch)).say(CAROL, "withheld")
    first, link, last = branch.say(CAROL), topic(branch, [withheld.event_id]), branch.say(CAROL)
    await errors(scene, "a.test", link, last)
    await is_shown(scene, last)

    def cut(room):
        receive(room, Branch(room).say(ADA))
        compact_room(room.shard, room.room_id, 0)
        assert room.events.find(last.event_id).number <= room.head.cut
        return room.end

    end = await in_room(scene, cut)
    await errors(scene, "a.test", first)
    assert (await last_events(scene, 1))[0] == [first]
    assert await in_room(scene, lambda room: room.timeline(end, 9, backwards=False).vacated)


@pytest.mark.parametrize("is_link_first", [True, False])
async def test_it_goes_ahead_of_what_descends_through_a_compacted_event(scene, is_link_first):
    branch = await branch_in(scene)
    withheld = (await in_room(scene, Branch)).say(CAROL, "withheld")
    first, link = branch.say(CAROL), topic(branch, [withheld.event_id])
    compacted, last = branch.say(CAROL), branch.say(CAROL)

    def go_on(room):
        across(room, compacted, room.current)
        receive(room, last)
        compact_room(room.shard, room.room_id, 1)

    await in_room(scene, go_on)
    for event in (link, first) if is_link_first else (first, link):
        await errors(scene, "a.test", event)
    assert (await last_events(scene, 9))[0] == [first, last]
