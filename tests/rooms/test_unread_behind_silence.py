"""An unread message counts however many silent events follow it."""

from cairn.rooms.notifications import recent, unread
from cairn.rooms.registry import require_room
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import Viewer
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN, new_room

ROOM = "!a:cairn.test"


async def test_it_counts_unless_it_is_read_or_redacted(tmp_path):
    def send(shard, sender, kind, content, state_key=None):
        room = require_room(shard, ROOM)
        with room.writing():
            return room.send(sender, kind, content, state_key).event.event_id

    def begin(shard):
        new_room(shard, "11")
        send(shard, BEN, "m.room.member", {"membership": "join"}, BEN)
        send(shard, ADA, "m.room.message", {"msgtype": "m.text", "body": "read"})
        send(shard, BEN, "m.room.message", {"msgtype": "m.text", "body": "so it is"})
        return [
            send(shard, ADA, "m.room.message", {"msgtype": "m.text", "body": "unread"})
            for _ in range(3)
        ]

    def chatter(shard):
        for _ in range(unread.MAX_SEARCHED + 10):
            send(shard, ADA, "silent", {})
            shard.pause()

    async def counted():
        return (await local.call(count_unread, 0, Viewer(BEN), [ROOM]))[ROOM].totals()[0]

    async with LocalCluster(tmp_path, shards=1) as local:
        sent = await local.on_shard(0, begin)
        await local.on_shard(0, chatter)
        assert await counted() == 3
        await local.on_shard(0, lambda s: send(s, ADA, "m.room.redaction", {"redacts": sent[0]}))
        await local.on_shard(
            0, lambda s: send(s, ADA, "m.room.message", {"msgtype": "m.text", "body": "new"})
        )
        assert await counted() == 3
        await local.reopen(0)
        assert await counted() == 3


async def test_silent_events_are_not_read_and_a_redaction_keeps_what_was(tmp_path, monkeypatch):
    def send(shard, sender, kind, content, state_key=None):
        room = require_room(shard, ROOM)
        with room.writing():
            event_id = room.send(sender, kind, content, state_key).event.event_id
        shard.pause()
        return event_id

    def talk(shard):
        new_room(shard, "11")
        send(shard, BEN, "m.room.member", {"membership": "join"}, BEN)
        kinds = (["silent"] * 500 + ["m.room.message"]) * 3
        return [send(shard, ADA, kind, {"msgtype": "m.text", "body": "x"}) for kind in kinds][-1]

    async def counted():
        read.clear()
        return (await local.call(count_unread, 0, Viewer(BEN), [ROOM]))[ROOM].totals()[0]

    read, alert_of = [], recent.alert_of
    monkeypatch.setattr(recent, "alert_of", lambda *args: read.append(1) or alert_of(*args))
    async with LocalCluster(tmp_path, shards=1) as local:
        last = await local.on_shard(0, talk)
        assert await counted() == 3
        assert len(read) < 4 * unread.MAX_SCANNED
        await local.on_shard(0, lambda s: send(s, ADA, "m.room.redaction", {"redacts": last}))
        assert await counted() == 2
        assert len(read) == 1
