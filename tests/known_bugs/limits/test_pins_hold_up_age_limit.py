"""A room's first message is cut by hand, among 1.5 MB of pinned ones. The control pins none."""

from contextlib import suppress

from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.causes import compact_one_room
from tests.budget.test_cuts_that_would_grow import large_messages, pin
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("pins-hold-up-age-limit")
async def test_what_is_not_pinned_goes(tmp_path):
    def work(shard):
        room, sent = large_messages(shard, 31)
        pin(room, [] if CONTROL else sent[1:])
        with suppress(MatrixError):
            compact_one_room(shard, room.room_id, None, None, False)
        return room.head.cut

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        bug_unless(await local.on_shard(0, work))
