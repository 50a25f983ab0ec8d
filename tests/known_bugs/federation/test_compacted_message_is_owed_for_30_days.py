"""A server is away for 31 days, and our compacted messages for it are gone. The control: 29."""

from cairn.rooms.remote import undelivered
from tests.federation.test_undelivered import copies, missed
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time


@known_bug("cut-before-delivery")
async def test_compacted_message_is_owed_for_30_days(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, _ = await missed(local, ["hello"] * 20)
        need(owed := len(await copies(local, room_id)), "the copies")
        pass_time(monkeypatch, (29 if CONTROL else 31) * 86_400)
        await local.on_shard(0, undelivered.drop_delivered)
        bug_unless(len(await copies(local, room_id)) == owed)
