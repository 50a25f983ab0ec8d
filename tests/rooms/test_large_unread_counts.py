"""Counts are exact far beyond the events that are read for them."""

import random

from cairn.rooms.client import tallies
from cairn.rooms.client.catch_up import count_unread
from cairn.rooms.client.news import Viewer
from cairn.rooms.client.receipts import add_receipt
from cairn.rooms.client.updates import MAIN_THREAD
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.registry import require_room
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN, new_room

ROOM = "!a:cairn.test"


async def test_they_follow_receipts_redactions_a_restart_and_a_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(tallies, "PAGE_ROWS", 3)
    chance, unread, numbers = random.Random(1), {}, {}

    def send(shard, sender, kind, content, state_key=None):
        room = require_room(shard, ROOM)
        with room.writing():
            entry = room.send(sender, kind, content, state_key)
        shard.pause()
        numbers[entry.event.event_id] = entry.number
        return entry.event.event_id

    def talk(shard):
        new_room(shard, "11")
        send(shard, BEN, "m.room.member", {"membership": "join"}, BEN)
        threads = [MAIN_THREAD, *(send(shard, ADA, "root", {}) for _ in "ab")]
        for number in range(1500):
            thread = chance.choice(threads if number < 700 else threads[:2])
            content = {"msgtype": chance.choice(["m.text"] * 4 + ["m.notice"]), "body": "x"}
            if thread != MAIN_THREAD:
                content["m.relates_to"] = {"rel_type": "m.thread", "event_id": thread}
            event_id = send(shard, ADA, "m.room.message", content)
            if content["msgtype"] == "m.text":
                unread.setdefault(thread, []).append(event_id)

    async def counted(viewer):
        counts = (await local.call(count_unread, 0, viewer, [ROOM]))[ROOM].counts
        return {thread: count[0] for thread, count in counts.items()}

    async def check():
        expected = {thread: len(events) for thread, events in unread.items()}
        assert await counted(Viewer(BEN)) == expected
        assert await counted(Viewer(BEN, ignored=frozenset({"@out:cairn.test"}))) == expected
        assert await counted(Viewer(BEN, ignored=frozenset({ADA}))) == {}

    def forget_through(number):
        for events in unread.values():
            events[:] = [event_id for event_id in events if numbers[event_id] > number]

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, talk)
        await check()
        for thread, events in unread.items():
            await local.call(add_receipt, ROOM, BEN, "m.read", events[20], thread)
            del events[:21]
            redaction = {"redacts": events.pop(120)}
            await local.on_shard(0, lambda s, c=redaction: send(s, ADA, "m.room.redaction", c))
            await check()
        await local.call(add_receipt, ROOM, BEN, "m.read", last := unread[MAIN_THREAD][30], "")
        forget_through(numbers[last])
        await local.reopen(0)
        await check()
        await local.call(compact_room, ROOM, 1100)
        forget_through(await local.on_shard(0, lambda shard: require_room(shard, ROOM).head.cut))
        await check()
