"""What claims to be older than our join is shown ahead of it, and gains nothing else by that."""

import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Verdict
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive, say, whole_timeline

BOB, TROLL = "@bob:far.test", "@troll:far.test"


class Story:
    """Ben's join stands for ours. The branch leaves the room just before it."""

    def __init__(self, shard):
        self.room = room = new_room(shard)
        self.branch = Branch(room)
        self.branch.clock -= 60_000
        receive(room, self.branch.member(BOB), self.branch.member(TROLL))
        self.then = room.current
        for _ in range(10):
            say(room, "filler")
        with room.writing():
            self.join = room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        say(room, "new")

    def open_gap(self):
        late = self.branch.say(BOB, "late")
        with self.room.writing():
            self.room.receive(late, dict.fromkeys(late.prev_events, self.then))

    def fetch(self, *page):
        states = dict.fromkeys(self.room.missing_for(page).parents, self.then)
        with self.room.writing():
            outcomes = self.room.backfill(page, states, join=self.room.entry(self.join.number))
        return [outcomes[event.event_id].verdict for event in page]

    def shown(self):
        assert verify_room(self.room.shard, self.room.room_id).problems == []
        accepted = (e for e in whole_timeline(self.room)[0] if e.verdict is Verdict.ACCEPTED)
        said = (entry.event.content.get("body") for entry in accepted)
        return [body for body in said if body not in (None, "filler")]


@pytest.mark.parametrize("oldest_is", ["fetched", "pushed"])
@pytest.mark.parametrize("is_cut", [False, True])
def test_pages_go_ahead_in_order(on_shard, is_cut, oldest_is):
    def check(shard):
        story = Story(shard)
        if is_cut:
            compact_room(shard, story.room.room_id, 1)
        old = [story.branch.say(BOB, str(number)) for number in range(5)]
        story.open_gap()
        story.fetch(*old[3:])
        story.fetch(*old[1:3])
        story.fetch(old[0]) if oldest_is == "fetched" else receive(story.room, old[0])
        assert story.shown() == [*"01234", "new", "late"]

    on_shard(check)


def test_nothing_goes_ahead_at_level_7(on_shard):
    def check(shard):
        LEVEL.put(shard, value=7)
        old = (story := Story(shard)).branch.say(BOB, "old")
        story.open_gap()
        story.fetch(old)
        assert story.shown() == ["new", "old", "late"]

    on_shard(check)


def test_an_old_ancestor_that_came_late_goes_along(on_shard):
    def check(shard):
        story = Story(shard)
        old = [story.branch.say(BOB, str(number)) for number in range(3)]
        receive(story.room, old[0])
        story.open_gap()
        story.fetch(old[2])
        story.fetch(old[1])
        assert story.shown() == [*"012", "new", "late"]

    on_shard(check)


def test_a_banned_user_does_not_speak_behind_an_event_that_went_ahead(on_shard):
    def check(shard):
        story = Story(shard)
        with story.room.writing():
            story.room.send(ADA, "m.room.member", {"membership": "ban"}, TROLL)
        spam, cover = story.branch.say(TROLL, "spam"), story.branch.say(BOB, "cover")
        story.open_gap()
        story.fetch(cover)
        assert story.fetch(spam) == [Verdict.SOFT_FAILED]
        assert story.shown() == ["cover", "new", "late"]

    on_shard(check)


def test_a_false_depth_drags_no_newer_message_back(on_shard):
    """There the next cut would take it."""

    def check(shard):
        room = (story := Story(shard)).room
        newest = say(room, "newest")
        link = story.branch.say(BOB, "link", also=[newest.event.event_id])
        bait = story.branch.say(BOB, "bait")
        story.open_gap()
        story.fetch(bait)
        story.fetch(link)
        assert room.order.cursor_of(newest.number) == newest.cursor

    on_shard(check)
