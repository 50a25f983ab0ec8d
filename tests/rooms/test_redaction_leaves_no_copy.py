"""After a redaction, no table that follows the room still has what was redacted."""

from cairn.cluster.shard.tables import TABLES
from cairn.rooms.actions.listings import Search, rank_published, set_published
from cairn.rooms.registry import require_room
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say

BOB, SECRET = "@bob:cairn.test", "secret-text"


def tables_with_the_secret(shard):
    rows = ((table, key + value) for table in TABLES.values() for key, value in table.under(shard))
    return {table.name for table, row in rows if SECRET.encode() in row}


async def test_no_table_keeps_redacted_text(tmp_path):

    def write(shard):
        room = new_room(shard)
        set_published(shard, room.room_id, True)
        reaction = {"rel_type": "m.annotation", "event_id": say(room).event.event_id, "key": SECRET}
        mention = {"msgtype": "m.text", "body": SECRET, "m.mentions": {"user_ids": [BOB]}}
        events = [
            ("m.room.name", {"name": SECRET}, ""),
            ("m.room.topic", {"topic": SECRET}, ""),
            ("m.room.avatar", {"url": SECRET}, ""),
            ("m.room.member", {"membership": "join", "displayname": SECRET}, ADA),
            ("m.room.member", {"membership": "invite", "reason": SECRET}, BOB),
            ("m.room.message", mention),
            ("m.reaction", {"m.relates_to": reaction}),
        ]
        with room.writing():
            return room.room_id, [room.send(ADA, *each).event.event_id for each in events]

    def redact(shard):
        room = require_room(shard, room_id)
        with room.writing():
            for event_id in event_ids:
                room.send(ADA, "m.room.redaction", {"redacts": event_id})

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, event_ids = await local.on_shard(0, write)
        assert {"memberships", "messages"} <= await local.on_shard(0, tables_with_the_secret)
        assert (await local.call(rank_published, 0, Search(SECRET), 9, False))[0] == 1
        await local.on_shard(0, redact)
        assert (await local.call(rank_published, 0, Search(SECRET), 9, False))[0] == 0
        assert await local.on_shard(0, tables_with_the_secret) == set()
