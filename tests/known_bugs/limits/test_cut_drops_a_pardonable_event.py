"""An open gap has soft-failed a message. An ordered cut passes it, and then the gap closes.
In the control, there is no cut.
"""

from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.model import Verdict
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.test_closing_gaps import fill, peopled
from tests.rooms.test_link_behind_a_cut import hidden_by_a_stale_extremity, verdicts


@known_bug("cut-drops-pardonable-event")
async def test_it_is_pardoned(tmp_path):
    def story(shard):
        gap, (first, _) = hidden_by_a_stale_extremity(room := peopled(shard))
        if not CONTROL:
            compact_one_room(shard, room.room_id, 5, None, False)
        fill(room, "pushed", *gap)
        return verdicts(room, first) == {Verdict.ACCEPTED}

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, story))
