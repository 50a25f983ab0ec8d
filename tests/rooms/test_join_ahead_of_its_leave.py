"""Which joins wait for the other server to take or to judge the member's leave."""

import pytest

from cairn.rooms.outbox.debts import owe
from cairn.services.membership.shard.joining import Lag, lag_of
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, receive


@pytest.mark.parametrize(
    ("rule", "debt", "expected"),
    [
        ("restricted", None, Lag.UNJUDGED_AND_BARRING),
        ("restricted", "unsent", Lag.UNDELIVERED),
        ("restricted", "set aside", Lag.UNJUDGED_AND_BARRING),
        ("public", "unsent", Lag.UNJUDGED),
    ],
)
def test_a_template_that_cites_the_old_join(on_shard, rule, debt, expected):
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BEN))
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": rule}, "")
        join = Branch(room).member(BEN)
        receive(room, Branch(room).member(BEN, "leave"))
        if debt:
            owe(shard, 0, "b.test", {room.room_id: room.last_number}, debt == "set aside")
        assert lag_of(shard, room.room_id, "b.test", join) is expected
        assert lag_of(shard, room.room_id, "b.test", Branch(room).member(BEN)) is Lag.NONE

    on_shard(check)
