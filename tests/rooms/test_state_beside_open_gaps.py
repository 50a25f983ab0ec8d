"""A gap that stays open makes an ancestor look like a fork. That must not change the state."""

from functools import partial

import pytest

from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.level import take_up_level
from cairn.federation.fetch.shard.own_line import note_own_line, own_line
from cairn.federation.fetch.shard.successions import doubted_successions, note_succession
from cairn.rooms import upkeep
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.model import Verdict
from cairn.rooms.write import overtaking, provisional
from cairn.runtime.clock import now_ms
from tests.oracle.graphs import Author
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    facts,
    new_room,
    receive,
    room_of,
    say,
    state_ids,
    without_overtaking,
)
from tests.rooms.test_gaps_end_as_the_whole_graph import Story, contested_graph


def passes_for_a_losing_fork(story, event):
    """It replaces a value that it could cite and does not, or that would beat it.

    Inside a gap, nothing tells it from an event that never saw that value.
    """
    if event.state_key is None or event.event_id in story.oracle.rejected:
        return False
    if event.type == "m.room.member" or event.key == (LEVELS, ""):
        replaced = story.oracle.state_before[event.event_id].get(event.key)
        return replaced not in (None, *event.auth_events)
    states = (story.oracle.state_after[n] for n, e in story.events.items() if e.depth < event.depth)
    pairs = ([state, state | {event.key: event.event_id}] for state in states if event.key in state)
    return any(story.oracle.resolve_states(p).get(event.key) != event.event_id for p in pairs)


def first_wrong_step(story, has_latecomers, shard, spares=passes_for_a_losing_fork):
    """A fifth of the events are withheld. The state must be that after the newest one taken."""
    events, chance, newest = list(story.events.values()), story.chance, None
    withheld = [event for event in events[8:-1] if chance.random() < 0.2]
    withheld = [event for event in withheld if not spares(story, event)]
    order = [event for event in events if event not in withheld]
    for event in withheld if has_latecomers else ():
        if chance.random() < 0.5:
            order.insert(chance.randint(min(event.depth, len(order)), len(order)), event)
    for event in order:
        story.push(event, True, shard)
        room = room_of(shard, story.graph)
        is_taken = facts(room, event.event_id)[0] is Verdict.ACCEPTED
        if is_taken and (newest is None or event.depth > newest.depth):
            newest = event
        if state_ids(room) != story.oracle.state_after[newest.event_id]:
            return event.depth
        if chance.random() < 0.05:
            compact_room(shard, room.room_id, chance.choice([0, 3]))
    assert verify_room(shard, room.room_id, every_digest=True).problems == []
    return None


@pytest.mark.parametrize("has_latecomers", [False, True])
@pytest.mark.parametrize("version", ["1", "6", "10", "12"])
async def test_a_room_with_no_fork_has_its_true_state_after_each_event(
    tmp_path, monkeypatch, version, has_latecomers
):
    monkeypatch.setattr(Author, "_choose_parents", lambda self: [self.tips[-1]])
    authors = {(a := contested_graph(seed, version)).graph.room_id: (a, seed) for seed in range(25)}
    async with LocalCluster(tmp_path, shards=1) as local:
        wrong = {}
        for author, seed in authors.values():
            story = Story(author, seed, lies=False)
            if depth := await local.on_shard(0, partial(first_wrong_step, story, has_latecomers)):
                wrong[seed] = depth
    assert wrong == {}


MODERATOR, SPAMMER, DAVE, ADMIN = (f"@{name}:b.test" for name in ("mod", "spam", "dave", "admin"))
LEVELS, RULES = "m.room.power_levels", "m.room.join_rules"


class Scene:
    """Our room, and the line of a peer that goes on from it behind a message that we miss."""

    def __init__(self, shard):
        take_up_level(shard)
        self.room = room = new_room(shard)
        self.set(LEVELS, {"users": {ADMIN: 100, MODERATOR: 50}})
        receive(room, *map(Branch(room).member, (ADMIN, MODERATOR, SPAMMER)))
        receive(room, Branch(room).say(ADMIN))
        self.begin()

    def set(self, kind, content, key=""):
        with self.room.writing():
            return self.room.send(ADA, kind, content, key).event

    def begin(self):
        self.old, self.line = self.room.extremities[-1], Branch(self.room)
        self.missed = [self.line.say(ADMIN, "missed")]

    def cross(self, event=None, state=None, is_answered=False, then=None):
        """If `is_answered`, the peer says that it has gone on from our only extremity, and
        that each doubted value follows that of the current state, or of `then`."""
        event = event or self.line.say(ADMIN)
        with self.room.writing():
            self.room.add_outliers([each for each in self.missed if each.state_key is not None])
            word = self.room.state_from_ids((state or self.line.state).values())
            if is_answered:
                answer = self.room.head.own_tip.event_id, "b.test", [event.event_id], [word]
                note_own_line(*(ask := (self.room.shard, self.room.room_id)), *answer)
                for doubt in doubted_successions(*ask, "b.test", [word]):
                    note_succession(*ask, doubt, then or self.room.current)
            return self.room.receive(event, dict.fromkeys(event.prev_events, word))

    def fragile(self):
        """Resolution with the state from before these voids the first two."""
        return [
            self.line.member(SPAMMER, "ban", MODERATOR),
            self.line.member(DAVE),
            self.line.event(ADMIN, RULES, {"join_rule": "invite"}, ""),
            self.line.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, ""),
        ]

    def is_right(self):
        return state_ids(self.room) == self.line.state


async def play(tmp_path, story):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: story(Scene(shard)))


@pytest.mark.parametrize("is_first_refused", [False, True])
async def test_one_who_joined_in_the_gap_is_heard(tmp_path, is_first_refused):
    def story(scene):
        scene.missed += scene.fragile()
        if is_first_refused:
            assert scene.cross(scene.line.say("@nobody:b.test")).verdict is Verdict.REJECTED
        assert scene.cross(scene.line.say(DAVE)).verdict is Verdict.ACCEPTED
        assert scene.is_right()

    await play(tmp_path, story)


@pytest.mark.parametrize("would_reset", [False, True])
@pytest.mark.parametrize("is_ours", [False, True])
async def test_we_cite_the_old_extremity_only_if_that_is_harmless(tmp_path, would_reset, is_ours):
    def story(scene):
        if is_ours:
            say(scene.room)
            scene.begin()
        scene.cross()
        receive(scene.room, *(scene.fragile() if would_reset else ()))
        assert (scene.old in say(scene.room).event.prev_events) != would_reset
        assert scene.is_right() and bool(scene.room.head.overtaken) == would_reset

    await play(tmp_path, story)


async def test_an_event_of_ours_that_is_newer_than_the_gap_stays_on_our_line(tmp_path):
    def story(scene):
        ours = say(scene.room).event
        scene.line.clock = ours.origin_server_ts - 1000
        scene.missed += scene.fragile()
        scene.cross()
        assert ours.event_id in say(scene.room).event.prev_events

    await play(tmp_path, story)


@pytest.mark.parametrize("why", ["no word", "it would be soft-failed", "a reply is refused"])
async def test_our_line_goes_on_unless_it_is_known_to_lie_behind_the_gap(tmp_path, why):
    """What follows our last event counts too, though it comes after the gap was crossed."""

    def story(scene):
        room, ask = scene.room, (scene.room.shard, scene.room.room_id)
        receive(room, Branch(room).member(BEN))
        scene.begin()
        ours, replies = say(room, sender=BEN).event, Branch(room)
        scene.line.clock = ours.origin_server_ts + 1000
        scene.missed += [scene.line.member(BEN, "ban", ADMIN)] if "soft" in why else []
        scene.missed += scene.fragile()
        receive(room, *[replies.say(SPAMMER)] if "reply" in why else [])
        with room.writing():
            room.add_outliers([each for each in scene.missed if each.state_key is not None])
            words = [room.state_from_ids(scene.line.state.values())]
        if line := own_line(*ask, "b.test", words):
            theirs = ["$newest", ours.event_id] if why == "a reply is refused" else []
            note_own_line(*ask, line.event_id, "b.test", theirs, words)
        scene.cross()
        receive(room, reply := replies.event(ADMIN, "x", {}, ""))
        assert reply.event_id in say(room).event.prev_events

    await play(tmp_path, story)


async def test_so_it_does_if_we_speak_between_the_answer_and_the_crossing(tmp_path):
    """The peer's clock is a minute fast."""

    def story(scene):
        room, asked = scene.room, say(scene.room).event
        scene.begin()
        scene.line.clock = asked.origin_server_ts + 60_000
        scene.missed += scene.fragile()
        crossing = scene.line.say(ADMIN)
        with room.writing():
            room.add_outliers([each for each in scene.missed if each.state_key is not None])
            words = [room.state_from_ids(scene.line.state.values())]
        answer = asked.event_id, "b.test", [crossing.event_id], words
        note_own_line(room.shard, room.room_id, *answer)
        ours = say(room).event
        scene.cross(crossing)
        assert ours.event_id in say(room).event.prev_events

    await play(tmp_path, story)


@pytest.mark.parametrize("is_cut", [False, True])
async def test_a_true_fork_counts_again_when_the_gap_closes(tmp_path, is_cut):
    def story(scene):
        receive(scene.room, fork := Branch(scene.room).say(MODERATOR, "elsewhere"))
        scene.cross()
        assert fork.event_id not in scene.room.extremities
        if is_cut:
            compact_room(scene.room.shard, scene.room.room_id)
            expire_anchors(scene.room.shard, scene.room.room_id, now_ms() - DAY_MS)
        receive(scene.room, *scene.missed)
        assert fork.event_id in scene.room.extremities and not scene.room.head.overtaken

    await play(tmp_path, story)


async def test_however_many_forks_were_overtaken_all_count_again(tmp_path):
    def story(scene):
        room = scene.room
        forks = [Branch(room).say(MODERATOR, str(number)) for number in range(100)]
        scene.missed.append(scene.line.say(ADMIN))
        scene.cross()
        receive(room, *forks)
        assert len(room.extremities) == 1
        compact_room(room.shard, room.room_id)
        receive(room, *scene.missed)
        numbers = [room.events.require(each.event_id) for each in forks]
        assert all(provisional.is_extremity(room, each) for each in numbers)
        assert not room.head.overtaken
        compact_room(room.shard, room.room_id)
        upkeep.merge(room)
        assert len(room.extremities) == 1 and not room.head.parked
        assert verify_room(room.shard, room.room_id).problems == []

    await play(tmp_path, story)


@pytest.mark.parametrize(
    ("kind", "key", "old", "new"),
    [
        ("m.room.member", SPAMMER, {"membership": "leave"}, {"membership": "ban"}),
        ("m.room.server_acl", "", {"allow": ["*"]}, {"allow": ["*"], "deny": ["evil.test"]}),
        (LEVELS, "", {"users": {ADMIN: 100, SPAMMER: 50}}, {"users": {ADMIN: 100}}),
    ],
)
@pytest.mark.parametrize("lie", ["drops", "replays"])
async def test_a_false_word_takes_nothing_away(tmp_path, kind, key, old, new, lie):
    def story(scene):
        with scene.room.writing():
            replaced, held = (
                scene.room.send(ADA, kind, content, key, now_ms() + ahead_ms).event
                for content, ahead_ms in ((old, 1000), (new, 2000))
            )
        (shallow := Branch(scene.room)).depth = 0
        receive(scene.room, shallow.say(ADMIN))
        scene.begin()
        word = scene.line.state | {held.key: replaced.event_id}
        scene.cross(state={k: v for k, v in word.items() if lie == "replays" or k != held.key})
        assert state_ids(scene.room)[held.key] == held.event_id

    await play(tmp_path, story)


async def test_a_deeper_kick_does_not_replace_a_ban_that_it_never_saw(tmp_path):
    def story(scene):
        scene.missed.append(kick := scene.line.member(SPAMMER, "leave", MODERATOR))
        (fork := Branch(scene.room)).clock = kick.origin_server_ts
        receive(scene.room, fork.member(SPAMMER, "ban", MODERATOR))
        scene.cross()
        assert scene.room.membership(SPAMMER) == "ban"

    await play(tmp_path, story)


def rename_beside_a_lifted_ban(scene, is_merged):
    """Resolution keeps the new name over the ban and its lifting, but not over the ban alone."""
    receive(scene.room, Branch(scene.room).member(DAVE))
    scene.begin()
    receive(scene.room, rename := Branch(scene.room).member(DAVE, displayname="new"))
    scene.missed.append(scene.line.member(DAVE, "ban", ADMIN))
    scene.missed.append(scene.line.say(ADMIN, also=[rename.event_id] * is_merged))
    scene.missed.append(scene.line.member(DAVE, "leave", ADMIN))


def ban_and_demotion(scene):
    ban = scene.line.member(SPAMMER, "ban", MODERATOR)
    return [ban, scene.line.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, "")]


@pytest.mark.parametrize("voids_a_ban", [False, True])
async def test_a_true_fork_counts_if_it_beats_the_newest_membership(tmp_path, voids_a_ban):
    def story(scene):
        rename_beside_a_lifted_ban(scene, is_merged=False)
        scene.missed += ban_and_demotion(scene) if voids_a_ban else []
        scene.cross()
        assert scene.room.membership(DAVE) == "join"
        receive(scene.room, *scene.missed)
        assert scene.room.membership(DAVE) == "join"

    await play(tmp_path, story)


async def test_a_later_and_deeper_value_that_would_lose_sets_no_fork_aside(tmp_path):
    """Resolution applies the more powerful sender's join rule first, so the other's stands."""

    def story(scene):
        rule = Branch(scene.room).event(MODERATOR, RULES, {"join_rule": "invite"}, "")
        receive(scene.room, rule)
        scene.missed.append(scene.line.event(ADMIN, RULES, {"join_rule": "public"}, ""))
        scene.cross()
        assert state_ids(scene.room)[rule.key] == rule.event_id

    await play(tmp_path, story)


async def test_a_fork_counts_again_once_a_merge_drops_what_replaced_its_value(tmp_path):
    def story(scene):
        admins, demoting = Branch(scene.room), Branch(scene.room)
        receive(scene.room, topic := admins.event(ADMIN, "m.room.topic", {}, ""))
        scene.missed.append(scene.line.event(MODERATOR, "m.room.topic", {}, ""))
        scene.cross()
        assert state_ids(scene.room)[topic.key] != topic.event_id
        receive(scene.room, demoting.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, ""))
        assert state_ids(scene.room)[topic.key] == topic.event_id

    await play(tmp_path, story)


async def test_but_an_ancestor_that_looks_the_same_voids_no_other(tmp_path):
    def story(scene):
        rename_beside_a_lifted_ban(scene, is_merged=True)
        scene.missed += ban_and_demotion(scene)
        scene.cross(is_answered=True)
        assert scene.is_right()

    await play(tmp_path, story)


async def test_a_topic_from_a_fast_clock_voids_no_ban(tmp_path):
    def story(scene):
        (fast := Branch(scene.room)).clock += 60_000
        receive(scene.room, fast.event(MODERATOR, "m.room.topic", {"topic": "old"}, ""))
        scene.begin()
        scene.line.clock -= 60_000
        scene.missed += [scene.line.event(ADMIN, "m.room.topic", {}, ""), *scene.fragile()]
        scene.cross(is_answered=True)
        assert scene.is_right()

    await play(tmp_path, story)


@pytest.mark.parametrize(
    ("kind", "old_ms", "new_ms"),
    [
        ("m.room.topic", 0, -DAY_MS),
        ("org.example.widget", 0, -DAY_MS),
        (RULES, 0, -DAY_MS),
        ("m.room.server_acl", DAY_MS, DAY_MS // 2),
    ],
)
async def test_nor_does_other_state_from_a_wrong_clock(tmp_path, kind, old_ms, new_ms):
    def story(scene):
        (first := Branch(scene.room)).clock += old_ms
        receive(scene.room, first.event(ADMIN, kind, content := {"join_rule": "public"}, ""))
        scene.begin()
        scene.line.clock += new_ms - old_ms
        scene.missed += [scene.line.event(ADMIN, kind, content, ""), *scene.fragile()]
        scene.cross(is_answered=True)
        assert scene.is_right()

    await play(tmp_path, story)


async def test_a_second_gap_does_not_bring_back_a_value_from_a_fast_clock(tmp_path):
    def story(scene):
        (fast := Branch(scene.room)).clock += DAY_MS
        receive(scene.room, fast.event(ADMIN, "x", {}, ""))
        first = scene.room.current
        scene.begin()
        scene.line.clock -= DAY_MS
        scene.missed.append(scene.line.event(ADMIN, "x", {}, ""))
        scene.cross(is_answered=True)
        scene.missed = [scene.line.event(ADMIN, "x", {"number": 2}, ""), *scene.fragile()]
        scene.cross(is_answered=True, then=first)
        assert scene.is_right()

    await play(tmp_path, story)


async def test_an_acl_gives_way_to_none_that_may_be_older(tmp_path):
    def story(scene):
        scene.line.clock -= DAY_MS
        scene.missed += [scene.line.event(ADMIN, "m.room.server_acl", {}, ""), *scene.fragile()]
        receive(scene.room, held := Branch(scene.room).event(ADMIN, "m.room.server_acl", {}, ""))
        scene.cross()
        assert state_ids(scene.room)[held.key] == held.event_id

    await play(tmp_path, story)


@pytest.mark.parametrize("is_signed", [False, True])
async def test_the_upgrade_names_those_whom_a_signed_reset_has_voided(tmp_path, caplog, is_signed):
    def story(scene):
        shard = scene.room.shard
        scene.missed += scene.fragile()
        with without_overtaking():
            scene.cross()
            if is_signed:
                say(scene.room)
        migrate_again(100)(shard)
        caplog.clear()
        migrate_again(152)(shard)

    await play(tmp_path, story)
    named = {user for user in (SPAMMER, DAVE, MODERATOR, ADMIN, ADA) if user in caplog.text}
    assert named == ({SPAMMER, DAVE} if is_signed else set())


async def test_a_false_depth_cannot_hand_the_room_to_an_old_fork(tmp_path):
    def story(scene):
        fork = Branch(scene.room)
        scene.missed.append(scene.line.member(SPAMMER, "ban", MODERATOR))
        scene.cross()
        receive(scene.room, fork.member(DAVE))
        scene.line.depth = 0
        receive(scene.room, scene.line.say(ADMIN))
        with scene.room.writing():
            overtaking.review(scene.room)
        assert scene.room.membership(SPAMMER) == "ban"

    await play(tmp_path, story)


async def test_no_dummy_event_signs_a_state_that_the_gap_may_explain(tmp_path, monkeypatch):
    def story(scene):
        topic = scene.set("m.room.topic", {"topic": "which the word lacks"})
        scene.line.clock = topic.origin_server_ts
        scene.missed += scene.fragile()
        scene.cross()
        for _ in range(3):
            upkeep.merge_extremities(scene.room.shard)
        assert len(scene.room.extremities) == 2

    monkeypatch.setattr(upkeep, "MAX_FORKED_S", 0)
    await play(tmp_path, story)


@pytest.mark.parametrize("is_cut", [False, True])
async def test_the_upgrade_mends_a_state_that_a_stale_extremity_has_reset(tmp_path, is_cut):
    def story(scene):
        shard = scene.room.shard
        with without_overtaking():
            scene.cross()
            receive(scene.room, *scene.fragile())
            if is_cut:
                compact_room(shard, scene.room.room_id)
        assert not (scene.is_right() or scene.room.head.overtaken)
        migrate_again(100)(shard)
        assert scene.is_right()

    await play(tmp_path, story)


async def test_an_overtaken_extremity_does_not_hold_back_the_anchor_horizon(tmp_path):
    def story(scene):
        room, old = scene.room, scene.room.events.require(scene.old)
        scene.cross()
        receive(room, *scene.fragile(), *(scene.line.say(ADMIN) for _ in range(5)))
        compact_room(room.shard, room.room_id)
        expire_anchors(room.shard, room.room_id, 2**50)
        say(room)
        assert room.head.horizon > old and scene.is_right()

    await play(tmp_path, story)
