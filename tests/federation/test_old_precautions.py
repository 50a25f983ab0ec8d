"""Format 4 let any member's unverified event restrict a room. An upgrade ends that."""

from cairn.federation.verify.shard.late_state import Point
from cairn.federation.verify.shard.left_out_store import LeftOut, keep
from cairn.protocol.events import sign_event
from cairn.protocol.signing import SigningKey
from cairn.rooms.unverified import precautions
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import Branch, new_room

MOD, KEY = "@mod:gone.test", SigningKey.generate("gone.test")


async def test_only_precautions_from_a_join_outlive_the_upgrade(tmp_path):
    def upgrade(shard):
        room = new_room(shard)
        branch = Branch(room)

        def restrict(kind, is_from_join):
            event = branch.event(MOD, kind, {}, "")
            json = sign_event(event.json, room.version, KEY)
            point = Point() if is_from_join else Point(room.current, room.current)
            keep(
                room, LeftOut(event.event_id, json, "gone.test", "peer", is_from_join, True, point)
            )
            precautions.take(room, precautions.Precaution(event, "gone.test"), point.given)

        with room.writing():
            restrict("m.room.server_acl", is_from_join=True)
            restrict("m.room.server_acl", is_from_join=False)
            restrict("m.room.encryption", is_from_join=False)
        assert precautions.subjects_of(room) == ["encryption", "server ACL"]
        migrate_again(4)(shard)
        assert precautions.subjects_of(room) == ["server ACL"]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, upgrade)
