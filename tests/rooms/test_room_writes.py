import random
from collections import Counter
from functools import partial
from itertools import count, islice

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms import upkeep
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Verdict
from cairn.rooms.registry import open_room, room_for_import
from cairn.rooms.resolution.replay import Replay
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.schema import STAGED
from cairn.rooms.write import current
from tests.rigs.local import LocalCluster
from tests.rooms.room_benchmark import churn, user
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    crash_at_pause,
    full_resolution,
    new_room,
    receive,
    say,
    state_ids,
    whole_timeline,
)
from tests.rooms.whole_state import state_and_chain

EVE, FAR = "@eve:b.test", "@far:c.test"


def test_a_refused_event_of_ours_stores_nothing(on_shard):
    def work(shard):
        room = new_room(shard)
        with pytest.raises(MatrixError) as refusal:
            say(room, sender=BEN)
        assert (refusal.value.status, room.last_number) == (403, 4)

    on_shard(work)


def test_our_events_form_one_line_however_many_extremities_there_are(on_shard):
    def work(shard):
        room = new_room(shard)
        root, ours = say(room), say(room)
        for turn in range(3):
            receive(room, *(Branch(room, root).say(body=f"{turn} {n}") for n in range(25)))
            previous, ours = ours, say(room)
            assert len(ours.event.prev_events) == 10
            assert previous.event.event_id in ours.event.prev_events
        upkeep.merge_extremities(shard)
        assert len(room.extremities) == 1

    on_shard(work)


@pytest.mark.parametrize("is_redaction_first", [False, True])
@pytest.mark.parametrize(
    ("redactor", "applies"), [(ADA, True), ("@y:b.test", True), ("@x:c.test", False)]
)
def test_redactions_apply_in_either_order(on_shard, is_redaction_first, redactor, applies):
    def work(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, branch.member(EVE), branch.member("@y:b.test"), branch.member("@x:c.test"))
        target = branch.say(EVE, "secret")
        redaction = Branch(room).event(redactor, "m.room.redaction", {"redacts": target.event_id})
        receive(room, *([redaction, target] if is_redaction_first else [target, redaction]))
        entry = room.lookup(target.event_id).entry
        assert (b"secret" not in entry.event.json) == applies
        assert (b"secret" not in room.events.read(entry.number)[1]) == applies
        assert entry.redacted_by == applies * room.lookup(redaction.event_id).entry.number

    on_shard(work)


def test_an_event_that_dodges_a_ban_is_soft_failed(on_shard):
    def work(shard):
        room = new_room(shard)
        receive(room, (main := Branch(room)).member(EVE))
        dodge = Branch(room).say(EVE)
        assert receive(room, main.member(EVE, "ban", ADA), dodge)[1].verdict is Verdict.SOFT_FAILED
        assert room.extremities == main.parents
        assert list(room.members("ban")) == [(EVE, 6)]
        assert dict(room.joined_servers) == {"cairn.test": 1}

    on_shard(work)


def whole(room):
    state, chain = state_and_chain(room, room.current)
    return [room.event(number) for number in sorted({*state, *chain})]


def test_a_state_and_its_chain_can_be_paged_after_the_room_moves_on(on_shard):
    def work(shard):
        room = new_room(shard)
        changes = churn(Branch(room), random.Random(1), 0, 30)
        receive(room, *islice(changes, 100))
        state = room.current
        receive(room, *islice(changes, 600))
        numbers = sorted(number for _, number in room.state_items(state))
        chain = room.auth_chain([room.event(number) for number in numbers])
        assert state_and_chain(room, state) == (numbers, chain)

    on_shard(work)


@pytest.mark.parametrize("version", ["10", "12"])
def test_a_long_fork_resolves_as_it_would_in_full_but_with_little_work(
    on_shard, monkeypatch, version
):
    judged, judge = Counter(), Replay._judge
    monkeypatch.setattr(Replay, "_judge", lambda *args: judged.update([0]) or judge(*args))

    def work(shard):
        room, chance = new_room(shard, version), random.Random(2)
        history = churn(Branch(room), chance, 0, 300, bans=0.1)
        receive(room, *islice(history, 300))
        branch = Branch(room)
        receive(room, *islice(history, 1000))
        compact_room(shard, room.room_id)
        late = churn(branch, chance, 250, 100, bans=0.1)
        for turn in range(10):
            levels = {"users": {user(turn): 50, **({ADA: 100} if version == "10" else {})}}
            receive(room, *islice(late, 20), *islice(history, 5))
            if turn % 4 == 1:
                receive(room, branch.event(ADA, "m.room.power_levels", levels, ""))
            assert state_ids(room) == full_resolution(room)
            if turn % 3 == 2:
                say(room)
        in_full = 250 * 1000  # each change on either side would judge the whole conflict again
        assert 1000 < judged[0] < in_full / 25

    on_shard(work)


def resident(name, shard):
    """What a join brings, twice over, from a room that changed in between."""
    room, joins = new_room(shard, name=name), []
    branch = Branch(room)
    receive(room, branch.member(ADA, "leave"))
    for turn in range(2):
        receive(room, *islice(churn(branch, random.Random(turn), turn * 9, 9, bans=0), 12))
        before = state_ids(room)
        events = whole(room)
        receive(room, join := branch.member(FAR))
        joins.append((room.version, events[::-1], before, join, state_ids(room)))
        receive(room, branch.member(FAR, "leave"))
    return joins


def import_join(version, events, before, join, _, shard):
    room = room_for_import(shard, join.room_id, version)
    with room.writing():
        room.begin_import(join.event_id)
        room.add_outliers(events)
        for event_id in before.values():
            room.import_state(join.event_id, [event_id])
        room.finish_import(join)


async def test_the_later_of_two_joins_at_once_does_not_undo_the_first(tmp_path):
    def answers(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(ADA, "leave"))
        events = whole(room)
        joins = [Branch(room).member(name) for name in (BEN, "@cy:cairn.test")]
        return [(room.version, events, state_ids(room), join, None) for join in joins]

    def join_both(both, shard):
        for answer in both:
            import_join(*answer, shard)
        upkeep.clear_finished_imports(shard)
        assert list(STAGED.under(shard)) == []
        assert open_room(shard, answer[3].room_id).member_count("join") == 2

    async with LocalCluster(tmp_path) as local:
        await local.on_shard(1, partial(join_both, await local.on_shard(0, answers)))


async def test_joining_and_rejoining_survive_a_crash_at_any_step(tmp_path, monkeypatch):
    monkeypatch.setattr(current, "MAX_STEP_CHANGES", 4)
    seen = {}

    def observe(room, changes):
        seen.setdefault(room.prefix, {}).update((each.key, each.new) for each in changes)

    def recover(answer, earlier, shard):
        *_, join, after = answer
        room = open_room(shard, join.room_id)
        assert (room and state_ids(room)) in (earlier, after)
        import_join(*answer, shard)
        room = open_room(shard, join.room_id)
        assert (state_ids(room), room.extremities) == (after, [join.event_id])
        assert seen[room.prefix] == dict(room.state_items())
        entries, gaps = whole_timeline(room)
        assert (entries[-1].event, gaps[-1].missing) == (join, list(join.prev_events))
        assert verify_room(shard, room.room_id).problems == []

    async with LocalCluster(tmp_path) as local:
        for number in count(0, 7):
            ended, earlier = [], None
            monkeypatch.setattr(INDEXERS.state_changed, "indexers", [])
            answers = await local.on_shard(0, partial(resident, str(number)))
            INDEXERS.state_changed.indexers.append(observe)
            for answer in answers:
                work = partial(crash_at_pause, number, partial(import_join, *answer))
                ended.append(await local.on_shard(1, work))
                await local.reopen(1)
                await local.on_shard(1, partial(recover, answer, earlier))
                earlier = answer[-1]
            if all(ended):
                break
