"""An invite's server stays away for 31 days. In the control it is 29."""

from cairn.rooms.membership import rows
from tests.membership.test_rows import invite
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import new_room


@known_bug("handshakes-are-forgotten")
async def test_it_is_still_tried(tmp_path, monkeypatch):
    def work(shard):
        invite(room := new_room(shard), invitee := "@bob:far.test")
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        rows.retry_now(shard, room.room_id)
        rows.offer_retries(shard)
        return not rows.read(shard, room.room_id, invitee).is_settled

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, work))
