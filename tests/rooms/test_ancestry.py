"""Descent as found in strides, against a plain walk through every parent."""

import random

from cairn.rooms.write import ancestry
from tests.rooms.room_rig import Branch, receive
from tests.rooms.test_closing_gaps import EVE, peopled


def test_strides_agree_with_a_whole_walk(on_shard, monkeypatch):
    monkeypatch.setattr(ancestry, "STRIDE", 4)

    def check(shard):
        room, choices, ancestors, events = peopled(shard), random.Random(1), {}, []
        branches = [Branch(room) for _ in range(3)]
        for number in range(90):
            branch, other = choices.sample(branches, 2)
            also = other.parents if number > 20 and choices.random() < 0.1 else []
            branch.depth = max(branch.depth, other.depth if also else 0)
            events.append(event := branch.say(EVE, also=also))
            older = (ancestors.get(parent, ()) for parent in event.prev_events)
            ancestors[event.event_id] = set(event.prev_events).union(*older)
            receive(room, event)
        pairs = [(late, early) for late in events for early in events if early.depth < late.depth]
        choices.shuffle(pairs)
        found = [ancestry.may_descend(room, *pair) for pair in pairs]
        assert found == [early.event_id in ancestors[late.event_id] for late, early in pairs]
        assert set(found) == {False, True}

    on_shard(check)
