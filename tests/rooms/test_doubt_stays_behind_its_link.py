"""In room versions 1 and 2, a message is cited with its true hash, and comes after its sender has
been banned. Meanwhile an unrelated link is put in doubt.
"""

import random
from types import SimpleNamespace

import pytest

from cairn.federation.fetch.shard.stranding import show_stranded
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import EVE, MOD, TROLL, WAYS, across, ban, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import strand
from tests.rooms.test_link_behind_a_cut import verdicts
from tests.rooms.test_parent_that_differs_from_its_cited_hash import (
    TRUE_OR_FALSE,
    ban_after_gap,
    child_of,
    citing,
    twins,
    under_id_of,
)


def a_hash_differs(room):
    true, other = Branch(room).say(MOD), Branch(room).say(MOD, "another")
    across(room, child_of(room, true), room.current)
    receive(room, under_id_of(true, other))


def a_grandparent_is_stranded(room):
    branch = Branch(room)
    _, grandparent, _, child = (branch.say(EVE, str(number)) for number in range(4))
    descendants = (across(room, child, room.current).number,)
    candidate = stranded.Candidate(grandparent, "evil.test", descendants=descendants)
    with room.writing():
        assert stranded.show(stranded.Waiting(room, lambda _: None), candidate)


@WAYS
@pytest.mark.parametrize("trigger", [a_hash_differs, a_grandparent_is_stranded])
def test_doubt_elsewhere_hides_nothing(on_shard, trigger, way):
    def judge(shard):
        honest = Branch(room := peopled(shard, "2")).say(TROLL, "before the ban")
        before, child = room.current, child_of(room, honest)
        trigger(room)
        across(room, child, before)
        ban(room)
        fill(room, way, honest)
        assert verdicts(room, honest) == {Verdict.ACCEPTED}

    on_shard(judge)


def deliver_honest_graph(shard, seed):
    """The graph comes in any order after the ban. A false parent elsewhere may cite part of it."""
    chance, room = random.Random(seed), peopled(shard, "12"[seed % 2], f"{seed}")
    branch, before = Branch(room), room.current
    events = [room.entry(room.last_number).event]
    for _ in range(8):
        parents = {each.event_id: each for each in (events[-1], chance.choice(events))}
        branch.parents = list(parents)
        event = branch.say(chance.choice([EVE, TROLL]))
        events.append(citing(room, event, parents.values()) if chance.random() < 0.8 else event)
    late, other = events[1:], Branch(room).say(MOD)
    false = under_id_of(other, child_of(room, chance.choice(late)))
    for child in [child_of(room, late[-1]), child_of(room, other)]:
        across(room, child, before)
    ban(room)
    is_doubted = chance.random() < 0.8
    across(room, false if is_doubted else other, before)
    states = dict.fromkeys((each.event_id for each in late), before)

    def deliver(way, page):
        fill(room, way, *page, states=states)
        proven = {late[-1].event_id}
        for event in reversed(late):
            if event.event_id in proven and (record := room.events.find(event.event_id)):
                proven.update(event.prev_events)
                # A cut may have freed it while its proof was yet to come.
                assert record.verdict is Verdict.ACCEPTED or not room.entry(record.number), seed

    for event in [*chance.sample(late, 5), *reversed(late)]:
        page = [event, *chance.sample(late, chance.randrange(3))]
        deliver(chance.choice(["pushed", "scrollback"]), page)
        if chance.random() < 0.1:
            compact_room(shard, room.room_id, 0)
    deliver("pushed", late)
    assert room.head.has_doubtful_parent == is_doubted, seed


def test_doubt_hides_nothing_in_any_honest_graph(on_shard):
    on_shard(lambda shard: [deliver_honest_graph(shard, seed) for seed in range(30)])


@TRUE_OR_FALSE
def test_a_stranded_message_is_dated_by_its_childs_hash(on_shard, is_true, expected):
    def check(shard):
        first, second = Branch(room := peopled(shard, "2")), Branch(room)
        first.parents = second.parents = ["$lost:evil.test"]
        ban_after_gap(room, true := first.say(TROLL))
        event = true if is_true else under_id_of(true, second.say(TROLL, "after the ban"))
        with room.writing():
            assert bool(strand(room, event)) == (expected is Verdict.ACCEPTED)

    on_shard(check)


def test_a_copy_does_not_share_the_wait_of_another_body(on_shard):
    def check(shard):
        true, false = twins(room := peopled(shard, "2"))
        inbox, before = shard.local(Inbox), room.current
        inbox.store("evil.test", true, before)
        ban(room)
        inbox.store("other.test", false, room.current)
        copies = [("evil.test", true.depth), ("other.test", false.depth)]
        waiter = SimpleNamespace(event_id=true.event_id, copies=copies)
        assert inbox.state_at_receipt(room.room_id, waiter, true) == before
        assert inbox.state_at_receipt(room.room_id, waiter, false) == room.current

    on_shard(check)


@pytest.mark.parametrize("is_true", [True, False])
def test_a_stranded_message_is_dated_through_a_waiting_state_event(on_shard, is_true):
    def check(shard):
        first, second = Branch(room := peopled(shard, "2")), Branch(room)
        first.parents = second.parents = ["$lost:evil.test"]
        true = first.say(TROLL)
        ban_after_gap(room, link := citing(room, first.member(EVE, displayname="Eve"), [true]))
        event = true if is_true else under_id_of(true, second.say(TROLL, "after the ban"))
        inbox = shard.local(Inbox)
        for each in (event, link):
            waiter = inbox.add("evil.test", each, room.current)
            (backlog := inbox.backlogs[room.room_id]).note(waiter, each.prev_events, "evil.test")
        backlog.note_overdue(backlog.holes["$lost:evil.test"])
        show_stranded(shard, room.room_id)
        assert (room.events.find(true.event_id) is not None) == is_true

    on_shard(check)
