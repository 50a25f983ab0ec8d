"""Once a gap has closed, an event has the verdict that it would have had without the gap."""

import random
from unittest.mock import patch

import pytest

from cairn.rooms.gaps import cited_hashes, late_extremities
from cairn.rooms.model import ACCEPTED, SOFT_FAILED
from tests.rooms.room_rig import ADA, Branch, receive
from tests.rooms.test_closing_gaps import EVE, MOD, TROLL, WAYS, across, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import state_of
from tests.rooms.test_link_behind_a_cut import NOBODY, verdicts
from tests.rooms.test_parent_that_differs_from_its_cited_hash import TRUE_OR_FALSE, citing, twins


def ban_beside_a_leave(room):
    """The ban holds, but is dropped if the leave's state is resolved with the merge's again."""
    main, old = Branch(room), Branch(room)
    ban, leave = main.member(TROLL, "ban", MOD), old.member(MOD, "leave")
    return main, old, (ban, leave, main.say(EVE, also=old.parents))


@WAYS
@pytest.mark.parametrize("version", ["2", "11"])
@pytest.mark.parametrize(
    ("merger", "expected"), [(EVE, ACCEPTED), (TROLL, SOFT_FAILED), (NOBODY, SOFT_FAILED)]
)
def test_only_an_accepted_merge_lets_the_sender_back_in(on_shard, way, version, merger, expected):
    def check(shard):
        main, old, events = ban_beside_a_leave(room := peopled(shard, version))
        receive(room, *events)
        missed = main.say(EVE), old.say(merger, also=main.parents)
        assert across(room, said := old.say(TROLL), state_of(room, old)).verdict is SOFT_FAILED
        fill(room, way, *missed)
        assert verdicts(room, said) == {expected}

    on_shard(check)


@WAYS
def test_a_late_ancestor_of_an_extremity_is_no_fork(on_shard, way):
    def check(shard):
        main, old, (ban, leave, merge) = ban_beside_a_leave(room := peopled(shard))
        receive(room, ban)
        with room.writing():
            room.add_outliers([leave])
        across(room, merge, state_of(room, old))
        receive(room, main.say(EVE))
        across(room, said := old.say(TROLL), state_of(room, old))
        fill(room, way, leave)
        assert verdicts(room, said) == {SOFT_FAILED}

    on_shard(check)


def test_nor_is_a_banned_users_own_history_that_nothing_builds_on(on_shard):
    def check(shard):
        _, old, (ban, leave, merge) = ban_beside_a_leave(room := peopled(shard))
        receive(room, leave)
        parent = old.say(TROLL)
        across(room, old.say(NOBODY), state_of(room, old))
        receive(room, ban, merge, said := old.say(TROLL))
        fill(room, "scrollback", parent)
        assert verdicts(room, parent) == {ACCEPTED}
        assert verdicts(room, said) == {SOFT_FAILED}

    on_shard(check)


def compare_with_order(shard, seed):
    """The banned user's message comes last in one room, and first in its twin."""
    found = []
    for is_in_order in (True, False):
        chance, room = random.Random(seed), peopled(shard, name=f"{seed}{is_in_order}")
        _, old, events = ban_beside_a_leave(room)
        receive(room, *events)
        for sender in (*chance.choices([EVE, TROLL, NOBODY], k=4), TROLL):
            old.parents = sorted({each.event_id for each in (events[-1], chance.choice(events))})
            events += (old.say(sender),)
        *missed, said = events[3:]
        if not is_in_order:
            across(room, said, state_of(room, old))
        receive(room, *missed, said)
        found.append(verdicts(room, said) == {ACCEPTED})
    return tuple(found)


def test_in_any_graph_a_banned_user_gains_and_loses_nothing_by_a_gap(on_shard):
    def check(shard):
        outcomes = {compare_with_order(shard, seed) for seed in range(40)}
        assert outcomes == {(True, True), (False, False)}

    on_shard(check)


@WAYS
@TRUE_OR_FALSE
def test_an_outlier_proves_the_age_of_its_parent(on_shard, way, is_true, expected):
    def check(shard):
        true, false = twins(room := peopled(shard, "2"))
        (branch := Branch(room)).parents = [true.event_id]
        outlier = citing(room, branch.member(EVE, displayname="Eve"), [true])
        with room.writing():
            room.add_outliers([outlier])
            cited_hashes.note_doubt(room)
        across(room, citing(room, branch.say(EVE), [outlier]), state_of(room, branch))
        receive(room, branch.member(TROLL, "ban", ADA))
        fill(room, way, true if is_true else false, outlier)
        assert verdicts(room, true) == {expected}

    on_shard(check)


def test_a_chain_in_which_each_event_needs_the_last_is_lifted_in_one_pass(on_shard):
    def check(shard):
        branch = Branch(room := peopled(shard))
        receive(room, branch.event(ADA, "m.room.join_rules", {"join_rule": "invite"}, ""))
        receive(room, branch.member(TROLL, "leave"), branch.member(TROLL, "invite", EVE))
        receive(room, branch.member(TROLL))
        _, old, events = ban_beside_a_leave(room)
        receive(room, *events)
        missed, chain, inviter = old.say(EVE), [], TROLL
        across(room, old.say(TROLL), state_of(room, old))
        for guest in (f"@u{number}:evil.test" for number in range(20)):
            chain += old.member(guest, "invite", inviter), old.member(guest)
            inviter = guest
        receive(room, *chain)
        assert verdicts(room, *chain) == {SOFT_FAILED}
        with patch.object(late_extremities, "find", wraps=late_extremities.find) as find:
            receive(room, missed)
        assert verdicts(room, *chain) == {ACCEPTED}
        assert sum(len(call.args[1]) for call in find.call_args_list) < 3 * len(chain)

    on_shard(check)
