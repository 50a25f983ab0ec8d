"""A server whose path a cut has broken is led to our extremities, and no state changes."""

from contextlib import suppress
from functools import partial

import msgspec
import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.cluster.tasks.queue import SCHEDULED, Task
from cairn.federation.receive.shard.receiving import receive_events
from cairn.federation.send.shard import loose_ends
from cairn.federation.send.shard.bridges import LOOK, Watch
from cairn.federation.send.shard.pulls import answer_pull
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.names import MEMBER, MERGE_EVENT, SPAN_EVENT, SPAN_TYPES
from cairn.rooms.compaction.growth import set_frozen
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.model import Verdict
from cairn.rooms.outbox import copies, debts
from cairn.rooms.outbox.outlines import NEWEST
from cairn.rooms.store.skeletons import SKELETONS
from cairn.rooms.write import after_restore
from tests.rooms.room_rig import ADA, BEN, Branch, crash_at_pause, facts, receive, state_ids
from tests.rooms.test_state_beside_open_gaps import ADMIN, LEVELS, MODERATOR, play


def go_on(scene, stages):
    """In each, the moderator bans someone and is demoted. Gives a message from each."""
    line, said = scene.line, []
    receive(scene.room, *scene.missed)
    for stage in range(stages):
        receive(
            scene.room,
            line.event(ADMIN, LEVELS, {"users": {ADMIN: 100, MODERATOR: 50}}, ""),
            line.event(ADMIN, "m.room.join_rules", {"join_rule": "public"}, ""),
            line.member(f"@new{stage}:b.test"),
            line.member(f"@spam{stage}:b.test", "ban", MODERATOR),
            message := line.say(ADMIN),
            line.event(ADMIN, "m.room.join_rules", {"join_rule": "invite"}, ""),
            line.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, ""),
        )
        said.append(message.event_id)
    receive(scene.room, *(line.say(ADMIN) for _ in range(NEWEST + 8)))
    compact_room(scene.room.shard, scene.room.room_id)
    return said


def pull(scene, earliest, limit=10):
    """The spans in the answer."""
    room = scene.room
    given = answer_pull(room.shard, room.room_id, "b.test", earliest, scene.line.parents, limit, 0)
    assert len(given.events) <= limit
    return [
        event for event in given.events if event.type in SPAN_TYPES and event.sender in (ADA, BEN)
    ]


def cited_by_ours(room):
    """All that our new events cite, from the only extremity back."""
    [tip], found = room.extremities, set()
    pending = [tip]
    while pending:
        entry = getattr(room.lookup(pending.pop()), "entry", None)
        if entry and entry.number > room.head.cut:
            found.update(entry.event.prev_events)
            pending += entry.event.prev_events
    return found


def is_sound(scene, ends):
    problems = verify_room(scene.room.shard, scene.room.room_id, every_digest=True).problems
    return scene.is_right() and set(ends) <= cited_by_ours(scene.room) and not problems


@pytest.mark.parametrize("stages", [1, 4, 20])
@pytest.mark.parametrize("has_many", [False, True])
async def test_its_extremities_are_cited_and_the_state_stays(tmp_path, stages, has_many):
    def story(scene):
        said = go_on(scene, stages)
        ends, spans = [scene.old, *(said if has_many else ())], []
        while more := pull(scene, [spans[-1].event_id] if spans else ends, 2):
            spans += more
        assert set(ends) <= {parent for span in spans for parent in span.prev_events}
        assert {facts(scene.room, span.event_id)[0] for span in spans} == {Verdict.SOFT_FAILED}
        assert is_sound(scene, ends)
        head = scene.room.head
        assert list(copies.own_events(scene.room, head.cut + 1, head.last)) == [head.last]

    await play(tmp_path, story)


async def test_we_leave_our_own_line_only_to_avoid_a_reset(tmp_path):
    def story(scene):
        go_on(scene, 0)
        assert pull(scene, [scene.old]) == [] and is_sound(scene, [scene.old])
        span = scene.room.entry(scene.room.head.cut + 1).event
        assert set(span.prev_events) == {scene.old, *scene.line.parents}

    await play(tmp_path, story)


async def test_a_server_gets_one_for_each_cut_however_it_asks(tmp_path):
    def story(scene):
        said = go_on(scene, 3)
        pull(scene, [scene.old])
        last = scene.room.head.last
        assert not any(pull(scene, [each]) for each in said)
        pull(scene, [scene.old])
        assert scene.room.head.last == last

    await play(tmp_path, story)


@pytest.mark.parametrize("taken", [0, 2])
async def test_an_answer_that_was_lost_is_given_again(tmp_path, taken):
    def story(scene):
        go_on(scene, 20)
        spans = pull(scene, [scene.old])
        ends = [spans[taken - 1].event_id] if taken else [scene.old]
        assert pull(scene, ends)[: len(spans) - taken] == spans[taken:]

    await play(tmp_path, story)


async def test_a_server_that_takes_no_span_still_gets_its_events(tmp_path):
    def story(scene):
        go_on(scene, 20)
        counts = [len(pull(scene, [scene.old], 4)) for _ in range(8)]
        assert counts[:2] == [4, 4] and counts[-2:] == [2, 2]

    await play(tmp_path, story)


async def test_a_member_who_has_left_since_sends_the_spans_of_their_time(tmp_path):
    def story(scene):
        line = scene.line
        receive(scene.room, *scene.missed, *scene.fragile())
        receive(scene.room, line.member(BEN, "invite", ADMIN), line.member(BEN))
        receive(scene.room, line.member(ADA, "leave"))
        go_on(scene, 0)
        assert pull(scene, [scene.old]) and is_sound(scene, [scene.old])

    await play(tmp_path, story)


def contents(room, state=None):
    return {key: room.event(number).content for key, number in room.state_items(state)}


@pytest.mark.parametrize("has_renamed", [False, True])
@pytest.mark.parametrize(
    ("barred", "used"), [((MERGE_EVENT,), SPAN_EVENT), ((MERGE_EVENT, SPAN_EVENT), MEMBER)]
)
async def test_it_is_made_of_what_our_members_may_send(tmp_path, barred, used, has_renamed):
    def story(scene):
        room, levels = scene.room, {"users": {ADMIN: 100}, "events": dict.fromkeys(barred, 50)}
        scene.set(LEVELS, levels | {"users": {ADMIN: 100, MODERATOR: 50}})
        receive(room, *((first := Branch(room)).member(BEN), first.member(ADA, "leave")))
        receive(room, first.say(ADMIN))
        scene.begin()
        line = scene.line
        scene.missed.append(line.member("@spam:b.test", "ban", MODERATOR))
        scene.missed += [line.member(BEN, displayname="Benjamin")] if has_renamed else []
        scene.missed.append(line.event(ADMIN, LEVELS, levels, ""))
        go_on(scene, 0)
        before = contents(room)
        assert {span.type for span in pull(scene, [scene.old])} == {used}
        assert contents(room) == before and scene.old in cited_by_ours(room)
        assert not verify_room(room.shard, room.room_id, every_digest=True).problems
        assert list(copies.own_events(room, room.head.cut + 1, room.head.last)) == [room.head.last]

    await play(tmp_path, story)


async def test_a_back_dated_topic_costs_no_ban_and_we_sign_no_change(tmp_path, caplog):
    def story(scene):
        room, topic = scene.room, ("m.room.topic", "")
        scene.set(topic[0], {"topic": "old"})
        receive(room, Branch(room).say(ADMIN))
        scene.begin()
        scene.line.clock -= 60_000
        scene.missed.append(scene.line.event(ADMIN, topic[0], {"topic": "new"}, ""))
        scene.line.clock += 60_000
        go_on(scene, 3)
        top = room.lookup(pull(scene, [scene.old], 100)[-1].event_id).entry.state_after
        with room.writing():
            merged = state_ids(room, room.resolvers.resolve({top, room.current}))
        assert {key for key, _ in merged.items() ^ scene.line.state.items()} == {topic}
        assert scene.is_right() and room.extremities == scene.line.parents
        assert "may reset" in caplog.text

    await play(tmp_path, story)


async def test_an_extremity_past_the_horizon_is_anchored_again_and_cited(tmp_path):
    def story(scene):
        room, shard = scene.room, scene.room.shard
        old = room.lookup(scene.old).entry
        debts.owe(shard, 0, "b.test", {room.room_id: old.number + 1})
        go_on(scene, 3)
        expire_anchors(shard, room.room_id, 1 << 60)
        assert loose_ends.unknown_ends(shard, room.room_id, "b.test", [scene.old]) == [scene.old]
        take = partial(loose_ends.take_expired_end, shard, room.room_id, "b.test")
        assert take(old.event, old.state_before)
        assert room.extremities == scene.line.parents and not room.head.gaps
        assert pull(scene, [scene.old]) and is_sound(scene, [scene.old])
        new = scene.line.say(ADMIN)
        assert not take(new, room.current)
        assert room.events.find(new.event_id) is None

    await play(tmp_path, story)


async def test_so_is_one_of_which_only_a_copy_is_left(tmp_path):
    def story(scene):
        room, old = scene.room, scene.room.lookup(scene.old).entry
        go_on(scene, 3)
        copies.store(room.shard, copies.Copy(0, old))
        expire_anchors(room.shard, room.room_id, 1 << 60)
        assert room.events.find(scene.old) is None
        assert pull(scene, [scene.old]) and is_sound(scene, [scene.old])

    await play(tmp_path, story)


async def test_an_extremity_that_stays_loose_gets_one_bridge_with_no_pull(tmp_path, monkeypatch):
    def story(scene):
        room, ends = scene.room, [scene.old]
        go_on(scene, 2)
        ends, made = ends + scene.line.parents, []
        tasks = [Task(LOOK, room.room_id, msgspec.msgpack.encode(Watch("b.test")))]
        monkeypatch.setattr(loose_ends, "finish_task", lambda *_: True)
        monkeypatch.setattr(loose_ends, "schedule_task", lambda _, task, __: tasks.append(task))
        brief = Task(LOOK, room.room_id, msgspec.msgpack.encode(Watch("b.test", is_brief=True)))
        loose_ends.end_look(room.shard, room.room_id, brief, scene.line.parents)
        assert len(tasks) == 1
        for _ in range(2 * loose_ends.LOOKS):
            last = room.head.last
            loose_ends.end_look(room.shard, room.room_id, tasks.pop(), ends)
            made.append(room.head.last > last)
        assert made == [False, True] + [False] * (2 * loose_ends.LOOKS - 2)
        assert is_sound(scene, [scene.old]) and pull(scene, ends)

    await play(tmp_path, story)


@pytest.mark.parametrize("is_frozen", [False, True])
async def test_only_a_freeze_bounds_its_length(tmp_path, monkeypatch, is_frozen):
    monkeypatch.setattr("cairn.federation.send.shard.spans.MAX_SPANS_IF_FROZEN", 1)

    def story(scene):
        ends = [scene.old, *go_on(scene, 9)]
        set_frozen(scene.room.shard, scene.room.room_id, is_frozen)
        pull(scene, ends)
        assert scene.is_right() and is_sound(scene, ends) != is_frozen

    await play(tmp_path, story)


@pytest.mark.parametrize("obstacle", ["level 7", "a freeze"])
async def test_no_join_is_repeated_under(tmp_path, obstacle, caplog):
    def story(scene):
        room, levels = scene.room, {"users": {ADMIN: 100}, "events_default": 50}
        scene.set(LEVELS, levels | {"users": {ADMIN: 100, MODERATOR: 50}})
        receive(room, *((first := Branch(room)).member(BEN), first.member(ADA, "leave")))
        scene.begin()
        scene.missed.append(scene.line.member("@spam:b.test", "ban", MODERATOR))
        scene.missed.append(scene.line.event(ADMIN, LEVELS, levels, ""))
        if obstacle == "level 7":
            LEVEL.put(room.shard, value=7)
        go_on(scene, 0)
        set_frozen(room.shard, room.room_id, obstacle == "a freeze")
        assert not pull(scene, [scene.old]) and room.head.last == room.head.cut
        assert "may reset" in caplog.text and not any(SCHEDULED.under(room.shard, LOOK))
        assert any(SKELETONS.under(room.shard)) <= (obstacle != "level 7")

    await play(tmp_path, story)


async def test_a_frozen_room_gets_one_too(tmp_path):
    def story(scene):
        go_on(scene, 2)
        set_frozen(scene.room.shard, scene.room.room_id, True)
        assert pull(scene, [scene.old]) and is_sound(scene, [scene.old])

    await play(tmp_path, story)


async def test_a_pull_fails_while_the_room_catches_up_after_a_restore(tmp_path, monkeypatch):
    def hold(room):
        raise retry_later("The room is catching up", 1000)

    def story(scene):
        go_on(scene, 2)
        with monkeypatch.context() as restored:
            restored.setattr(after_restore, "refuse_if_held", hold)
            with suppress(MatrixError):
                pull(scene, [scene.old])
                raise AssertionError("It was answered with no bridge")
        assert pull(scene, [scene.old]) and is_sound(scene, [scene.old])

    await play(tmp_path, story)


async def test_our_only_member_who_may_is_found_among_many(tmp_path):
    def story(scene):
        with scene.room.writing():
            for user in (f"@a{number}:cairn.test" for number in range(25)):
                scene.room.send(user, "m.room.member", {"membership": "join"}, user)
        scene.set(LEVELS, {"users": {ADMIN: 100}, "events_default": 50})
        scene.begin()
        go_on(scene, 0)
        assert pull(scene, [scene.old]) == [] and is_sound(scene, [scene.old])

    await play(tmp_path, story)


@pytest.mark.parametrize("delay_ms", [0, 1, 2])
async def test_a_repeated_join_passes_for_a_span_only_if_it_is_dated_like_one(tmp_path, delay_ms):
    def story(scene):
        old = Branch(room := scene.room)
        receive(room, *scene.missed, *scene.fragile())
        old.clock = room.state_event((MEMBER, ADMIN)).origin_server_ts + delay_ms - 1
        join, child = old.member(ADMIN), old.say(ADMIN)
        for event in child, join:
            receive_events(room.shard, 0, "b.test", [event])
        assert (facts(room, join.event_id)[0] is Verdict.SOFT_FAILED) == (delay_ms <= 1)

    await play(tmp_path, story)


async def test_another_servers_spans_change_no_state_even_for_a_moment(tmp_path):
    def story(scene):
        old = Branch(room := scene.room)
        receive(room, *scene.missed, *(steps := scene.fragile()))
        cited = [], [steps[1].event_id], [steps[-1].event_id]
        spans, before = (
            [old.event(ADMIN, MERGE_EVENT, {}, also=each) for each in cited],
            room.current,
        )
        for span in reversed(spans):
            receive_events(room.shard, 0, "b.test", [span])
        assert room.events.find(spans[0].event_id) and room.current == before

    await play(tmp_path, story)


async def test_one_that_is_cut_short_has_no_effect(tmp_path):
    def story(scene):
        ends, pause = [scene.old, *go_on(scene, 2)], 0
        while not crash_at_pause(pause, lambda _: pull(scene, ends), scene.room.shard):
            assert scene.is_right()
            pause += 1
        assert pause and is_sound(scene, ends)

    await play(tmp_path, story)


async def test_a_ban_straight_after_the_message_that_it_asks_about_is_not_skipped(tmp_path):
    def story(scene):
        room, line = scene.room, scene.line
        receive(room, *scene.missed, *(line.say(ADMIN) for _ in range(NEWEST + 8)))
        compact_room(room.shard, room.room_id)
        receive(
            room,
            goal := line.say(ADMIN),
            line.member("@spam0:b.test", "ban", MODERATOR),
            line.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, ""),
        )
        answer_pull(room.shard, room.room_id, "b.test", [scene.old], [goal.event_id], 10, 0)
        assert is_sound(scene, [scene.old])

    await play(tmp_path, story)


def merge(scene, fork):
    """The next event of the line follows both."""
    receive(room := scene.room, *scene.missed, *fork)
    scene.missed, scene.line.state = [], state_ids(room)
    scene.line.parents = list(room.extremities)


@pytest.mark.parametrize("has_the_other", [False, True])
@pytest.mark.parametrize("is_ban_first", [False, True])
async def test_a_ban_beside_another_state_event_is_not_lost(tmp_path, is_ban_first, has_the_other):
    def story(scene):
        side = Branch(scene.room)
        ban, join = scene.line.member("@spam:b.test", "ban", MODERATOR), side.member("@eve:b.test")
        merge(scene, [ban, join] if is_ban_first else [join, ban])
        scene.missed.append(scene.line.event(ADMIN, LEVELS, {"users": {ADMIN: 100}}, ""))
        go_on(scene, 0)
        ends = [scene.old, *[join.event_id] * has_the_other]
        assert pull(scene, ends) and is_sound(scene, ends)

    await play(tmp_path, story)


async def test_repeated_joins_do_not_outdate_a_name_that_was_set_just_after(tmp_path):
    def story(scene):
        room, levels = scene.room, {"users": {ADMIN: 100}, "events_default": 50}
        scene.set(LEVELS, levels | {"users": {ADMIN: 100, MODERATOR: 50}})
        receive(room, *((first := Branch(room)).member(BEN), first.member(ADA, "leave")))
        scene.begin()
        line = scene.line
        scene.missed.append(line.member("@spam:b.test", "ban", MODERATOR))
        scene.missed.append(line.member(BEN, displayname="Benjamin"))
        scene.missed.append(line.event(ADMIN, LEVELS, levels, ""))
        scene.missed += [old := line.member(BEN, displayname="Ben"), line.say(ADMIN)]
        scene.missed.append(line.member(BEN, displayname="B"))
        go_on(scene, 0)
        before, ends = contents(room), [scene.old, old.event_id]
        assert pull(scene, ends) and set(ends) <= cited_by_ours(room)
        assert contents(room) == before

    await play(tmp_path, story)
