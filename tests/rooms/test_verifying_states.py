"""`cairn verify` works out each event's state again, and reads what cuts keep of the graph."""

import msgspec
import pytest

from cairn.rooms.compaction import verifying_states
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.repair.operations import unconfirmed_states
from cairn.rooms.store.schema import CHANGES, LINKS, pack_numbers
from cairn.rooms.store.skeletons import SKELETONS
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, across


def problems(room):
    return verify_room(room.shard, room.room_id, defers_anchors=True).problems


def restate(room, event, state):
    record = room.events.find(event.event_id)
    record.before = record.after = state
    room.events.save(record)


def merged(shard, version="11"):
    """Two forks set the topic. Gives the room, the state after the losing one, and the merge."""
    room = new_room(shard, version)
    one, other = Branch(room), Branch(room)
    topics = [one.event(ADA, "m.room.topic", {"topic": "Tea"}, "")]
    topics.append(other.event(ADA, "m.room.topic", {"topic": "Coffee"}, ""))
    merge = one.say(also=other.parents)
    receive(room, *topics, merge)
    records = [room.events.find(each.event_id) for each in topics]
    [loser] = [r.after for r in records if r.number != room.state_number(("m.room.topic", ""))]
    assert problems(room) == []
    assert unconfirmed_states(shard, room.room_id) == 0
    return room, loser, merge


def open_a_gap(room):
    """Gives the event after it, whose state is a peer's word."""
    branch = Branch(room)
    missing, child = branch.say(), branch.say()
    with room.writing():
        room.receive(child, {missing.event_id: room.current})
    assert room.head.gaps
    return child


@pytest.mark.parametrize("has_gap", [False, True])
def test_a_record_that_names_another_state_is_found(on_shard, has_gap):
    def work(shard):
        room = new_room(shard)
        if has_gap:
            open_a_gap(room)
        said = say(room).event
        assert problems(room) == []
        assert unconfirmed_states(shard, room.room_id) == has_gap
        restate(room, said, 2)
        assert f"The state at {said.event_id} does not follow from its parents'" in problems(room)

    on_shard(work)


@pytest.mark.parametrize("version", ["1", "11", "12"])
def test_a_merge_that_has_the_losing_forks_state_is_found(on_shard, version):
    def work(shard):
        room, loser, merge = merged(shard, version)
        restate(room, merge, loser)
        assert f"The state at {merge.event_id} does not follow from its parents'" in problems(room)

    on_shard(work)


def test_a_merge_that_would_cost_too_much_is_counted(on_shard, monkeypatch):
    def work(shard):
        room, _, _ = merged(shard)
        monkeypatch.setattr(verifying_states, "STEPS_PER_EVENT", -verifying_states.FIRST_STEPS)
        assert problems(room) == []
        assert unconfirmed_states(shard, room.room_id) == 1

    on_shard(work)


def test_a_forks_changed_state_is_found(on_shard):
    def work(shard):
        room = new_room(shard)
        branch = Branch(room)
        with room.writing():
            room.send(ADA, "m.room.name", {"name": "Kettles"}, "")
        receive(room, topic := branch.event(ADA, "m.room.topic", {"topic": "Tea"}, ""))
        record = room.events.find(topic.event_id)
        assert record.after > room.current and problems(room) == []
        row = pack_numbers([room.state_number(("m.room.member", ADA)), record.number])
        CHANGES.put(shard, room.events.key(record.after), row)
        damaged.append(topic)

    def check(shard):
        [topic] = damaged
        found = verify_room(shard, topic.room_id).problems
        assert f"The state after {topic.event_id} does not follow from that before it" in found

    damaged = []
    on_shard(work, check)


def test_an_extremity_with_another_state_is_found(on_shard):
    def work(shard):
        room, loser, merge = merged(shard)
        room.head.tips[0].state = loser
        assert problems(room) == [
            f"The extremity {merge.event_id} has another state than its record"
        ]

    on_shard(work)


@pytest.mark.parametrize("row", [b"\xc1", msgspec.msgpack.encode([10**6])])
def test_a_damaged_link_is_found(on_shard, row):
    def work(shard):
        room, _, merge = merged(shard)
        open_a_gap(room)
        for _ in range(5):
            say(room)
        compact_room(shard, room.room_id, 1)
        key = room.events.key(number := room.events.require(merge.event_id))
        assert LINKS.get(shard, key) and problems(room) == []
        LINKS.put(shard, key, row)
        assert problems(room) == [f"Event {number} has the wrong links to its parents"]

    on_shard(work)


@pytest.mark.parametrize("damage", ["kept its text", "that of another"])
def test_a_damaged_skeleton_is_found(on_shard, damage):
    def work(shard):
        room = new_room(shard)
        first, second = say(room).number, say(room).number
        room.events.keep_skeleton(first)
        assert problems(room) == []
        source = first if damage == "kept its text" else second
        body = room.events.stored_body(room.events.record(source))
        SKELETONS.put(shard, room.events.key(first), body)
        [problem] = problems(room)
        assert damage in problem

    on_shard(work)


@pytest.mark.parametrize("is_row_left", [False, True])
def test_an_event_that_is_renumbered_during_the_check_is_not_missed(
    on_shard, monkeypatch, is_row_left
):
    """A gap's closing takes a rejected ban after all. Only a row that still names it is damage."""

    def work(shard):
        room = new_room(shard, "10")
        receive(room, Branch(room).member(EVE))
        false = room.current
        receive(room, Branch(room).member(MOD))
        with room.writing():
            room.send(ADA, LEVELS, {"users": {ADA: 100, MOD: 50}}, "")
        parent, child = (branch := Branch(room)).say(EVE), branch.say(EVE)
        across(room, child, false)
        receive(room, ban := branch.member(EVE, "ban", MOD))
        record, check = room.events.find(ban.event_id), verifying_states.StateCheck.event

        def overtaken(states, number):
            if is_row_left:
                room.events.discard_message(record)
            else:
                receive(room, parent)
                assert room.events.require(ban.event_id) != record.number
            return check(states, number)

        monkeypatch.setattr(verifying_states.StateCheck, "event", overtaken)
        damage = [f"{room.room_id} lacks the body of event {record.number}"]
        assert problems(room) == damage * is_row_left

    on_shard(work)
