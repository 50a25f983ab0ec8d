"""An absence that level 7 left unread is taken up at level 8, even from behind a cut."""

from cairn.cluster.shard.level import LEVEL, take_up_level
from cairn.federation.fetch.shard import absences, absences_at_level_7
from cairn.rooms.compaction.operations import compact_room
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, BEN, Branch, new_room, say


async def test_the_walk_begins_at_the_parents_of_the_return(tmp_path):
    def check(shard):
        LEVEL.put(shard, value=7)
        branch = Branch(room := new_room(shard))
        missed, join = branch.say(ADA), branch.member(BEN)
        with room.writing():
            number = room.receive(join, {missed.event_id: room.current}).number
            absences.note_return(room, number)
        assert not any(absences.UNREAD.under(shard))
        for _ in range(5):
            say(room)
        compact_room(shard, room.room_id, 1)
        take_up_level(shard)
        migrate_again(215)(shard)
        unread = absences.plan_reading(shard, room.room_id, absences.Reading(number, number))
        assert list(unread.wanted) == [missed.event_id]
        assert not any(absences_at_level_7.UNREAD.under(shard))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, check)
