"""Descent as found in strides, against a plain walk through every parent."""

import random

import pytest

from cairn.rooms.past import ancestry
from cairn.rooms.past.amended_states import Restored, note_restored
from tests.rooms.room_rig import ADA, Branch, receive
from tests.rooms.test_closing_gaps import peopled


def test_strides_agree_with_a_whole_walk(on_shard, monkeypatch):
    monkeypatch.setattr(ancestry, "STRIDE", 4)

    def check(shard):
        room, choices, ancestors, events = peopled(shard), random.Random(1), {}, []
        branches = [Branch(room) for _ in range(3)]
        for number in range(90):
            branch, other = choices.sample(branches, 2)
            also = other.parents if number > 20 and choices.random() < 0.1 else []
            branch.depth = max(branch.depth, other.depth if also else 0)
            events.append(event := branch.event(ADA, "x", {}, str(number), also))
            older = (ancestors.get(parent, ()) for parent in event.prev_events)
            ancestors[event.event_id] = set(event.prev_events).union(*older)
            note_restored(room, receive(room, event)[0].number, Restored("", 0))
        pairs = [(late, early) for late in events for early in events if early.depth < late.depth]
        choices.shuffle(pairs)
        found = [ancestry.descends(room, *pair, lambda _: True) for pair in pairs]
        assert found == [early.event_id in ancestors[late.event_id] for late, early in pairs]
        assert set(found) == {False, True}

    on_shard(check)


@pytest.mark.parametrize(("width", "length"), [(10, 30), (1, 1100)])
def test_no_fork_is_too_wide_or_too_long(on_shard, monkeypatch, width, length):
    monkeypatch.setattr(ancestry, "STRIDE", 64 if width > 1 else 1)

    def check(shard):
        room = peopled(shard)
        late = Branch(room).event(ADA, "m.room.topic", {"topic": "late"}, "")
        first, *others = lines = [Branch(room) for _ in range(width)]
        note_restored(room, receive(room, late)[0].number, Restored("", 0))
        for number, line in enumerate(lines):
            receive(room, *[line.say(body=str(number)) for _ in range(length)])
        receive(room, end := first.say(also=[line.parents[0] for line in others]))
        receive(room, merge := first.say(also=[late.event_id]))
        assert [ancestry.descends(room, e, late, lambda _: True) for e in (end, merge)] == [
            False,
            True,
        ]

    on_shard(check)
