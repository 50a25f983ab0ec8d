"""A long walk's rows last for as long as the walk can go on, and no longer."""

import json

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.history.pages import Walk, read_messages
from cairn.rooms.history.trails import MAX_STRETCHES, TRAILS
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from tests.rooms.room_rig import ADA, Branch, receive, say
from tests.rooms.test_closing_gaps import EVE, across, peopled

CHAINS = 2 * MAX_STRETCHES + 1


def page_from(room, token, limit):
    walk = Walk(token, None, True, limit, EventFilter(), crosses_gap=True)
    chunk = read_messages(room.shard, room.room_id, Viewer(ADA), walk)
    return [json.loads(event)["content"].get("body") for event in chunk.events], chunk.end


def links_withheld(room, count):
    """Of each `first <- link <- last`, the room gets the last and then the first."""
    root = say(room, "root")
    chains = [
        [branch.say(EVE, f"{kind} {n}") for kind in ("first", "link", "last")]
        for n, branch in enumerate(Branch(room, root) for _ in range(count))
    ]
    firsts, links, lasts = zip(*chains, strict=True)
    for last in lasts:
        across(room, last, room.current)
    receive(room, *firsts)
    return links


def test_only_a_cut_that_passes_a_walk_deletes_its_rows(on_shard):
    def check(shard):
        room, token = peopled(shard), None
        for _ in range(5):
            say(room, "old")
        for link in reversed(links_withheld(room, CHAINS)):
            _, token = page_from(room, token, 1)
            receive(room, link)
        assert len(rows := list(TRAILS.under(shard))) == 2

        compact_room(shard, room.room_id, 3 * CHAINS + 1)
        assert list(TRAILS.under(shard)) == rows
        rest = [f"{kind} {n}" for n in reversed(range(CHAINS)) for kind in ("last", "link")]
        assert page_from(room, token, 100) == ([*rest, "root"], None)

        say(room, "new")
        compact_room(shard, room.room_id, 1)
        assert list(TRAILS.under(shard)) == []
        assert page_from(room, token, 100) == ([], None)

    on_shard(check)


def test_a_walk_that_has_crossed_the_gap_gives_neither_the_link_nor_a_repeat(on_shard):
    def check(shard):
        say(room := peopled(shard), "old")
        links, token = links_withheld(room, 1), None
        for body in ("first 0", "last 0", "root"):
            shown, token = page_from(room, token, 1)
            assert shown == [body]
        receive(room, *links)
        assert [*filter(None, page_from(room, token, 100)[0])] == ["old"]
        assert page_from(room, None, 4)[0] == ["last 0", "link 0", "first 0", "root"]

    on_shard(check)
