"""`cairn verify` names a room whose superseded state has been lost or changed."""

import pytest

from cairn.cluster.sealed import settle
from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.store.schema import SUPERSEDED
from tests.rooms.test_verifying_by_sums import talk


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


DAMAGE = {
    "lost": lambda key, value: None,
    "another event": lambda key, value: (key, flipped(value, 7)),
    "another start": lambda key, value: (key, flipped(value, 11)),
    "another key": lambda key, value: (flipped(key, len(key) - 8), value),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_the_damage_is_named(on_shard, damage):
    def work(shard):
        room, _ = talk(shard)
        assert verify_room(shard, room.room_id).problems == []
        key, value = list(SUPERSEDED.under(shard, room.prefix))[3]
        SUPERSEDED.delete(shard, key)
        if row := DAMAGE[damage](key, value):
            SUPERSEDED.put(shard, *row)
        settle(shard)
        [problem] = verify_room(shard, room.room_id).problems
        assert "superseded state" in problem

    on_shard(work)
