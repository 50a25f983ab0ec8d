"""No soft failure is lifted past a ban or a muting that the room has not itself taken back."""

import random

import pytest

from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.rooms import upkeep
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import restating
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from cairn.rooms.repair import old_verdicts
from cairn.rooms.store.schema import DISPUTED
from cairn.rooms.write import moments, parking
from tests.rooms.room_rig import ADA, Branch, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TROLL, across, peopled
from tests.rooms.test_link_behind_a_cut import NEW, NOBODY, verdicts


def muting(room):
    """Each case gives a sender whom the room has silenced, and a fork on which that is not so."""
    fork = Branch(room)
    receive(room, Branch(room).event(MOD, LEVELS, {"users": {ADA: 100, MOD: 50, EVE: -1}}, ""))
    return EVE, fork


def muting_undone_by_a_banned_moderator(room):
    muting(room)
    fork = Branch(room)
    receive(room, Branch(room).member(MOD, "ban", ADA))
    receive(room, fork.event(MOD, LEVELS, {"users": {ADA: 100, MOD: 50}}, ""))
    return EVE, fork


def ban_undone_by_a_demoted_moderator(room):
    receive(room, Branch(room).member(EVE, "ban", ADA))
    fork = Branch(room)
    receive(room, Branch(room).event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
    receive(room, fork.member(EVE, "leave", MOD), fork.member(EVE))
    return EVE, fork


def join_after_the_room_was_closed(room):
    fork = Branch(room)
    receive(room, Branch(room).event(ADA, "m.room.join_rules", {"join_rule": "invite"}, ""))
    receive(room, fork.member(NEW))
    return NEW, fork


SILENCINGS = pytest.mark.parametrize(
    "silence",
    [
        muting,
        muting_undone_by_a_banned_moderator,
        ban_undone_by_a_demoted_moderator,
        join_after_the_room_was_closed,
    ],
)


@SILENCINGS
@pytest.mark.parametrize("fate", ["merged", "behind a rejected event"])
def test_though_many_forks_had_parked_its_extremity(on_shard, silence, fate):
    def check(shard):
        start = (room := peopled(shard)).entry(room.last_number)
        # The first continues our own last event, and so is never parked.
        receive(room, *(Branch(room, start).say(TROLL, body) for body in ("ours", "theirs")))
        sender, fork = silence(room)
        aside = Branch(room)
        crowd = [Branch(room, start).say(TROLL, str(n)) for n in range(parking.MAX_TIPS + 1)]
        receive(room, *crowd)
        assert parking.parked_among(room, [room.events.require(*aside.parents)])
        parent = fork.say(NOBODY, also=[crowd[-1].event_id])
        across(room, said := fork.say(sender), state_of(room, fork))
        if fate == "merged":
            upkeep.merge(room)
            receive(room, parent)
        else:
            other = aside.say(NOBODY)
            across(room, aside.say(NOBODY), room.current)
            receive(room, other)
        assert verdicts(room, said) == {Verdict.SOFT_FAILED}

    on_shard(check)


def test_though_the_extremity_whose_state_is_corrected_is_parked(on_shard):
    def check(shard):
        start = (room := peopled(shard)).entry(room.last_number)
        sender, fork = muting(room)
        parent = (branch := Branch(room)).say(NOBODY)
        across(room, branch.say(TROLL), start.state_after)
        receive(room, *(Branch(room, start).say(TROLL, str(n)) for n in range(parking.MAX_TIPS)))
        receive(room, said := fork.say(sender), parent)
        assert verdicts(room, said) == {Verdict.SOFT_FAILED}

    on_shard(check)


def state_of(room, branch):
    with room.writing():
        return room.state_from_ids(branch.state.values())


@SILENCINGS
def test_though_format_5_did_not_mark_a_state_as_disputed(on_shard, monkeypatch, silence):
    """The parent follows the silencing, but its own gap keeps it from correcting its child."""

    def check(shard):
        sender, fork = silence(room := peopled(shard))
        with monkeypatch.context() as old:
            old.setattr(moments, "note", lambda *_: False)
            parent = Branch(room).say(TROLL, also=[Branch(room).say(TROLL, "lost").event_id])
            fork.parents = [parent.event_id]
            across(room, fork.say(TROLL), state_of(room, fork))
            receive(room, said := fork.say(sender))
            across(room, parent, room.current)
        assert verdicts(room, said) == {Verdict.SOFT_FAILED}
        [(key, _)] = DISPUTED.under(shard)
        DISPUTED.delete(shard, key)
        room.head.has_old_verdicts = True
        old_verdicts.judge_again(room)
        assert verdicts(room, said) == {Verdict.SOFT_FAILED}

    on_shard(check)


STORIES = {
    "a disputed state passes for a newer one": "e2? t4? cut n1 e3",
    "a correction cannot reach a compacted descendant": "e3? t5? cut e2? n1 t4",
    "nor one that was stranded": "t3! cut e2? t3 t4 n1",
    "an extremity is stale only by way of a disputed state": "t4? e0 t2 n3 n1",
}
"""Events 1 to 5 form a line after the silencing, and 0 is on the sender's fork.

Each is sent by the silenced user (e), by another member (t), or by an outsider (n). For a missing
parent it comes with the true state, the fork's (?), or none (!).
"""


@SILENCINGS
@pytest.mark.parametrize("story", STORIES)
def test_though(on_shard, silence, story):
    on_shard(lambda shard: tell(shard, silence, STORIES[story]))


def tell(shard, silence, story):
    sender, fork = silence(room := peopled(shard))
    true, false, events = state_ids(room), state_of(room, fork), {}
    steps, senders = story.split(), {"e": sender, "t": TROLL, "n": NOBODY}
    for place, who in sorted({(step[1], step[0]) for step in steps if step != "cut"}):
        fork.parents = room.extremities if place == "1" else fork.parents
        events[who + place] = fork.say(senders[who], place)
    for step in steps:
        if step == "cut":
            compact_room(shard, room.room_id, 0)
        elif step.endswith("!"):
            with room.writing():
                assert strand(room, events[step[:2]])
        else:
            across(room, events[step[:2]], false if step.endswith("?") else room.current)
    assert state_ids(room) == true
    upkeep.correct_false_states(shard)
    assert state_ids(room) == true
    assert Verdict.ACCEPTED not in verdicts(room, *(events[k] for k in events if k[0] == "e"))


@pytest.mark.parametrize("story", ["n2? n1 t3 e4", "n4? cut e2? t5 n1 n3"])
def test_though_a_long_correction_is_under_way(on_shard, monkeypatch, story):
    monkeypatch.setattr(restating, "MAX_EVENTS", 0)
    on_shard(lambda shard: tell(shard, muting, story))


def strand(room, event):
    waiting = stranded.Waiting(room, lambda _: None)
    return stranded.show(waiting, stranded.Candidate(event, "evil.test"))


def defy(shard, silence, seed):
    """The sender's server makes any graph, and gives it in any order with true or false states."""
    chance, room = random.Random(seed), peopled(shard, name=f"{seed}")
    start = room.entry(room.last_number)
    sender, fork = silence(room)
    true, states = state_ids(room), [room.current, state_of(room, fork)]
    known, events = [start.event.event_id, *fork.parents, *room.extremities], []
    for number in range(10):
        among = known[-chance.choice([1, 2, 20]) :]
        fork.parents = sorted(set(chance.choices(among, k=chance.choice([1, 1, 2]))))
        events.append(fork.say(chance.choice([sender, sender, TROLL, NOBODY]), str(number)))
        known.append(events[-1].event_id)
    for event in [*chance.sample(events, len(events)), *events]:
        given = {parent: chance.choice(states) for parent in room.missing_for([event]).parents}
        with room.writing():
            if chance.random() < 0.3:
                room.backfill([event], given)
            if not (given and chance.random() < 0.3 and strand(room, event)):
                room.receive(event, given)
        judge_stranded(shard)
        if chance.random() < 0.15:
            compact_room(shard, room.room_id, chance.randrange(3))
        assert state_ids(room) == true, seed
        said = (room.events.find(each.event_id) for each in events if each.sender == sender)
        assert Verdict.ACCEPTED not in {each.verdict for each in said if each}, seed


@SILENCINGS
def test_whatever_the_senders_server_does(on_shard, silence):
    on_shard(lambda shard: [defy(shard, silence, seed) for seed in range(10)])
