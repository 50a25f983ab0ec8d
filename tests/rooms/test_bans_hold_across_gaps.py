"""No depth, gap or state that a banned user's server chooses gets them heard, or unbanned."""

import pytest

from cairn.federation.fetch.shard.gaps import cross
from cairn.federation.judge.shard.judging import verdict_on
from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from cairn.rooms.write.arrival import WHOLE
from tests.oracle.graphs import USERS, Author
from tests.rooms.room_rig import ADA, Branch, receive, room_of, say, state_ids
from tests.rooms.test_closing_gaps import EVE, MOD, TOPIC, TROLL, across, ban, fill, peopled
from tests.rooms.test_gaps_end_as_the_whole_graph import Story

MEMBER = "m.room.member"


def verdict_of(room, event):
    return room.lookup(event.event_id).entry.verdict


@pytest.mark.parametrize("is_passed_over", [False, True])
def test_a_deep_join_from_before_the_ban_is_not_written_into_a_later_state(
    on_shard, is_passed_over
):
    def check(shard):
        room = peopled(shard)
        old = Branch(room)
        ban(room)
        branch = Branch(room)
        old.depth, branch.depth = branch.depth + 1, branch.depth + 5
        stale = old.member(TROLL, displayname="stale")
        parent = branch.say(EVE, also=[stale.event_id] * is_passed_over)
        across(room, branch.say(EVE), room.current)
        with room.writing():
            room.backfill([parent], {}, [stale] * is_passed_over)
        receive(room, stale)
        branch.state[stale.key], branch.parents = stale.event_id, [parent.event_id]
        assert receive(room, branch.member(TROLL))[0].verdict is Verdict.REJECTED

    on_shard(check)


@pytest.mark.parametrize("membership", ["ban", "leave"])
def test_a_state_without_the_removal_excuses_nothing(on_shard, membership):
    """Resolution would drop the removal, since the moderator has left."""

    def check(shard):
        room = peopled(shard, "11")
        branch = Branch(room)
        joined = branch.state[MEMBER, TROLL]
        receive(room, branch.member(TROLL, membership, MOD), branch.member(MOD, "leave"))
        branch.state[MEMBER, TROLL] = joined
        with room.writing():
            false = room.state_from_ids(branch.state.values())
        branch.say(TROLL, "withheld")
        assert across(room, branch.say(TROLL), false).verdict is Verdict.SOFT_FAILED
        assert room.membership(TROLL) == membership

    on_shard(check)


def test_someone_who_was_unbanned_inside_the_gap_is_heard(on_shard):
    def check(shard):
        room = peopled(shard)
        ban(room)
        branch = Branch(room)
        missed = [branch.member(TROLL, "leave", MOD), branch.member(TROLL)]
        with room.writing():
            room.add_outliers(missed)
            true = room.state_from_ids(branch.state.values())
        assert across(room, branch.say(TROLL), true).verdict is Verdict.ACCEPTED

    on_shard(check)


@pytest.mark.parametrize("unban", ["of a second ban", "from before ours", "by one since demoted"])
def test_an_unban_need_not_cite_our_own_ban(on_shard, unban):
    def check(shard):
        room = peopled(shard)
        branch = Branch(room)
        branch.clock += 60_000
        missed = [branch.member(TROLL, kind, MOD) for kind in ("ban", "leave")]
        missed.append(branch.member(TROLL))
        if unban == "from before ours":
            receive(room, *missed)
        ban(room)
        with room.writing():
            if unban == "by one since demoted":
                room.send(ADA, "m.room.power_levels", {"users": {ADA: 100}}, "")
            room.add_outliers(missed)
            theirs = room.state_from_ids(branch.state.values())
        branch.say(TROLL, "missed")
        is_heard = across(room, branch.say(TROLL), theirs).verdict is Verdict.ACCEPTED
        assert is_heard == (unban == "of a second ban")

    on_shard(check)


def leave_after(kind, content):
    def depart(room):
        with room.writing():
            room.send(ADA, kind, content, "")
        receive(room, Branch(room).member(TROLL, "leave"))

    return depart


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize(
    "depart",
    [
        ban,
        leave_after("m.room.join_rules", {"join_rule": "invite"}),
        leave_after("m.room.power_levels", {"users": {TROLL: -1}}),
    ],
    ids=["banned", "left a closed room", "left when muted"],
)
def test_an_earlier_gap_excuses_only_what_proves_to_lie_in_it(on_shard, is_older, depart):
    def check(shard):
        room = peopled(shard)
        then, start = room.current, say(room)
        trolls, first = Branch(room, start), Branch(room, start)
        said = trolls.say(TROLL)
        between = (trolls if is_older else first).say(EVE, "between")
        first.parents, first.depth = [between.event_id], between.depth
        across(room, first.say(EVE), then)
        depart(room)
        across(room, Branch(room).say(EVE, also=[said.event_id]), then)
        fill(room, "scrollback", said)
        assert verdict_of(room, said) is Verdict.SOFT_FAILED
        fill(room, "scrollback", between)
        assert (verdict_of(room, said) is Verdict.ACCEPTED) == is_older

    on_shard(check)


def test_a_leavers_message_from_before_our_join_is_shown_when_scrollback_reaches_it(on_shard):
    author, (admin, leaver, ours) = Author(0, "10"), USERS[:3]
    line = []
    for event in (
        (admin, "m.room.create", "", {"room_version": "10", "creator": admin}),
        (admin, MEMBER, admin, {"membership": "join"}),
        *((admin, MEMBER, user, {"membership": "invite"}) for user in (leaver, ours)),
        (leaver, MEMBER, leaver, {"membership": "join"}),
        (leaver, "m.room.message", None, {}),
        (leaver, MEMBER, leaver, {"membership": "leave"}),
        (ours, MEMBER, ours, {"membership": "join"}),
    ):
        line.append(author.send(*event, line[-1:]))
    line.append(author.send(admin, "m.room.message", None, {}, [line[5], line[7]]))
    story = Story(author, 0, lies=False)
    said, leave, join, late = (story.events[name] for name in line[5:])

    def check(shard):
        story.rejoin(join, shard)
        story.push(late, True, shard)
        room = room_of(shard, story.graph)
        for event, verdict in (said, Verdict.SOFT_FAILED), (leave, Verdict.ACCEPTED):
            with room.writing():
                room.backfill([event], story.word_for(room, [event]))
            assert verdict_of(room, said) is verdict

    on_shard(check)


@pytest.mark.parametrize("way", ["pushed", "scrollback", "a walk"])
@pytest.mark.parametrize("who", ["a leaver", "one who came and left", "one banned before"])
def test_what_came_live_is_judged_again_once_it_proves_to_lie_in_a_gap(on_shard, way, who):
    def check(shard):
        room = peopled(shard)
        branch, user = Branch(room), "@new:evil.test" if who == "one who came and left" else TROLL
        if who == "one banned before":
            ban(room)
        early, link = [branch.member(user), branch.say(user, "early")], branch.say(user, "link")
        leave = branch.member(user, "leave")
        with room.writing():
            room.add_outliers([early[0], leave])
            true = room.state_from_ids(branch.state.values())
        branch.parents = [link.event_id, leave.event_id]
        across(room, branch.say(EVE), true)
        receive(room, *early)
        assert verdict_of(room, early[1]) is Verdict.SOFT_FAILED
        if way == "a walk":
            with room.writing():
                verdict_on(room, "evil.test", link, leads_to=[link.event_id])
        else:
            fill(room, way, link)
        is_heard = who != "one banned before"
        verdicts = {verdict_of(room, event) for event in (early[1], link)}
        assert verdicts == {Verdict.ACCEPTED if is_heard else Verdict.SOFT_FAILED}

    on_shard(check)


def test_so_is_what_we_fetched_though_the_link_is_sent_to_us(on_shard):
    def check(shard):
        room = peopled(shard)
        branch = Branch(room)
        said, leave, link = branch.say(TROLL), branch.member(TROLL, "leave"), branch.say(MOD)
        with room.writing():
            room.add_outliers([leave])
            true = room.state_from_ids(branch.state.values())
        across(room, branch.say(EVE), true)
        with room.writing():
            for event in (said, leave):
                verdict_on(room, "peer.test", event, leads_to=[leave.event_id])
        assert verdict_of(room, said) is Verdict.SOFT_FAILED
        receive(room, link)
        assert verdict_of(room, said) is Verdict.ACCEPTED

    on_shard(check)


@pytest.mark.parametrize("ban_ends", ["by resolution", "by an unban"])
def test_a_ban_that_lost_its_force_inside_a_gap_hides_nothing_there(on_shard, ban_ends):
    def check(shard):
        room = peopled(shard)
        branch, mods = Branch(room), Branch(room)
        receive(room, mods.member(TROLL, "ban", MOD))
        levels = {"users": {ADA: 100} | ({} if ban_ends == "by resolution" else {MOD: 50})}
        missed = [branch.event(ADA, "m.room.power_levels", levels, ""), branch.say(TROLL)]
        with room.writing():
            room.add_outliers(missed[:1])
            true = room.state_from_ids(branch.state.values())
        across(room, branch.say(EVE), true)
        if ban_ends == "by an unban":
            receive(room, mods.member(TROLL, "leave", MOD), mods.member(TROLL))
        assert room.membership(TROLL) == "join"
        fill(room, "scrollback", *missed)
        assert (verdict_of(room, missed[1]) is Verdict.ACCEPTED) == (ban_ends == "by resolution")

    on_shard(check)


@pytest.mark.parametrize("source", ["admin.test", "peer.test"])
def test_a_merged_state_is_taken_as_it_is_only_from_the_most_powerful(on_shard, source):
    """Resolved again with the moderator's fork, it would gain their topic."""

    def check(shard):
        room, admin = peopled(shard), "@admin:admin.test"
        receive(room, Branch(room).member(admin))
        with room.writing():
            levels = {"users": {ADA: 100, admin: 100, MOD: 50}}
            start = room.send(ADA, "m.room.power_levels", levels, "")
        old, lost, known = state_ids(room)[TOPIC, ""], Branch(room, start), Branch(room, start)
        lost.member(MOD, "leave", admin), lost.say(admin)
        receive(room, known.event(MOD, TOPIC, {}, ""), known.member(MOD, displayname="Mod"))
        known.state[TOPIC, ""] = old
        with room.writing():
            merged = room.state_from_ids(known.state.values())
        merge = known.say(admin, also=lost.parents)
        receive_events(shard, 0, source, [merge])
        states = dict.fromkeys([*lost.parents, WHOLE], merged)
        assert cross(shard, room.room_id, merge.event_id, states, {}, False, source)
        assert (state_ids(room)[TOPIC, ""] == old) == (source == "admin.test")

    on_shard(check)


@pytest.mark.parametrize("has_state_event", [False, True])
def test_a_pardon_reaches_through_what_a_cut_has_passed(on_shard, has_state_event):
    def check(shard):
        branch = Branch(room := peopled(shard))
        said = branch.say(TROLL)
        fetched = [branch.member(EVE, displayname="Eve")] if has_state_event else []
        link, leave, later = branch.say(EVE), branch.member(TROLL, "leave"), branch.say(EVE)
        with room.writing():
            assert stranded.show(
                stranded.Waiting(room, {e.event_id: e for e in fetched}.get),
                stranded.Candidate(link, "evil.test"),
            )
            room.backfill(fetched, {said.event_id: room.current})
            compact_room(shard, room.room_id, 0)
            room.add_outliers([leave])
            across(room, later, room.state_from_ids(branch.state.values()))
        assert receive(room, said, link, leave)[0].verdict is Verdict.SOFT_FAILED
        assert verdict_of(room, said) is Verdict.ACCEPTED

    on_shard(check)
