"""A message is held up until 600 later ones of its server are past the anchor horizon.
In the control there are 400.
"""

from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.test_room_expired_history import shows_overtaken


@known_bug("cut-hides-overtaken-message")
async def test_it_is_shown_as_in_a_room_with_no_cut(tmp_path):
    count = 400 if CONTROL else 600
    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, lambda shard: shows_overtaken(shard, count)))
