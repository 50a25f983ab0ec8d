"""Which joins wait for the other server to judge the member's leave, and for how long."""

import pytest

from cairn.federation.inbound.joining import needs_leave_first
from cairn.rooms.remote.debts import owe
from cairn.runtime.clock import now_ms
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive


@pytest.mark.parametrize(
    ("rule", "age_s", "is_owed", "waits"),
    [
        ("restricted", 6, False, True),
        ("restricted", 61, False, False),
        ("restricted", 61, True, True),
        ("public", 6, True, False),
    ],
)
def test_a_template_that_cites_the_old_join(on_shard, rule, age_s, is_owed, waits):
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BEN))
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": rule}, "")
        join = Branch(room).member(BEN)
        receive(room, Branch(room).member(BEN, "leave"))
        if is_owed:
            owe(shard, 0, "b.test", {room.room_id: room.last_number})
        left_ms = now_ms() - age_s * 1000
        assert needs_leave_first(shard, room.room_id, "b.test", join, left_ms) == waits

    on_shard(check)
