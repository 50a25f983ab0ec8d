"""A server that enters a room beside a fork is sent an event that leads to the other side."""

import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.rooms import late_joiners
from cairn.rooms.registry import require_room
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import Branch, new_room, receive, say

BOB = "@bob:far.test"


@pytest.mark.parametrize(("level", "is_forked"), [(8, True), (8, False), (7, True)])
def test_the_merge_outlasts_a_restart(on_shard, monkeypatch, level, is_forked):
    def cross(shard):
        LEVEL.put(shard, value=level)
        join = Branch(room := new_room(shard)).member(BOB)
        if is_forked:
            say(room)
        receive(room, join)
        rooms.append(room.room_id)
        assert any(late_joiners.OWED_MERGES.under(shard)) == (is_forked and level == 8)

    def wait(shard):
        pass_time(monkeypatch, 61)
        late_joiners.pay_merges(shard)
        assert not any(late_joiners.OWED_MERGES.under(shard))
        assert len(require_room(shard, rooms[0]).extremities) == (2 if level == 7 else 1)

    rooms = []
    on_shard(cross, wait)
