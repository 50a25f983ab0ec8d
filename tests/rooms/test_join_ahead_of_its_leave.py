"""Which joins wait for the other server to take or to judge the member's leave."""

import pytest

from cairn.rooms.outbox.debts import owe
from cairn.services.membership.shard.joining import Lag, lag_of
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive


@pytest.mark.parametrize(
    ("rule", "is_owed", "expected"),
    [
        ("restricted", False, Lag.UNJUDGED_AND_BARRING),
        ("restricted", True, Lag.UNDELIVERED),
        ("public", True, Lag.UNJUDGED),
    ],
)
def test_a_template_that_cites_the_old_join(on_shard, rule, is_owed, expected):
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BEN))
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": rule}, "")
        join = Branch(room).member(BEN)
        receive(room, Branch(room).member(BEN, "leave"))
        if is_owed:
            owe(shard, 0, "b.test", {room.room_id: room.last_number})
        assert lag_of(shard, room.room_id, "b.test", join) is expected
        assert lag_of(shard, room.room_id, "b.test", Branch(room).member(BEN)) is Lag.NONE

    on_shard(check)
