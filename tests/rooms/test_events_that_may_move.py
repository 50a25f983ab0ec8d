"""Whatever its date and depth, an event moves only if the room had said that it may."""

import random
from types import SimpleNamespace

import pytest

from cairn.rooms import upkeep
from tests.rooms.room_rig import ADA, Branch, receive, say
from tests.rooms.test_closing_gaps import EVE, LEVELS, across, peopled

NOBODY = "@nobody:evil.test"


def may_move(room, number):
    """If it claimed to be newer than any gap."""
    return room.order.may_move(SimpleNamespace(depth=1 << 50, origin_server_ts=1 << 50), number)


def test_no_event_moves_unannounced(on_shard):
    def check(shard):
        room, chance, fixed = peopled(shard), random.Random(1), []
        for _ in range(40):
            branch, events = Branch(room, say(room)), []
            for number in range(10):
                recent = [each.event_id for each in events[-2:]] or branch.parents
                branch.parents = sorted(set(chance.choices(recent, k=2)))
                events.append(branch.say(chance.choice([EVE, EVE, EVE, NOBODY]), str(number)))
            in_order = chance.randrange(4)
            late = chance.sample(events[in_order:], 10 - in_order - chance.randrange(2))
            for event in [*events[:in_order], *late]:
                number = across(room, event, room.current).number
                fixed += [number] if room.head.gaps and not may_move(room, number) else []
        assert room.head.moves > 20 and len(fixed) > 20
        assert not any(map(room.order.moves_of, fixed))

    on_shard(check)


@pytest.mark.parametrize("kind", [upkeep.MERGE_EVENT, "m.room.member"])
def test_a_gap_that_stays_open_does_not_make_the_room_suspect_for_ever(on_shard, monkeypatch, kind):
    """Nothing descends from a rejected event, and none of our members speaks."""
    monkeypatch.setattr(upkeep, "MAX_MOVABLE", 3)

    def check(shard):
        room = peopled(shard)
        start = say(room)
        with room.writing():
            if kind != upkeep.MERGE_EVENT:
                start = room.send(ADA, LEVELS, {"users": {EVE: 50}, "events_default": 50}, "")
            (aside := Branch(room, start)).say(EVE, "lost")
            across(room, aside.say(NOBODY), room.current)
            branch = Branch(room, start)
            suspects = receive(room, *(branch.say(EVE) for _ in range(4)))
            assert all(may_move(room, each.number) for each in suspects)
            upkeep.merge_extremities(shard)
        assert room.event(room.last_number).type == kind
        later, *_ = receive(room, Branch(room).say(EVE), *(branch.say(EVE) for _ in range(5)))
        assert not may_move(room, later.number)
        upkeep.merge_extremities(shard)
        assert room.event(room.last_number).type != kind

    on_shard(check)
