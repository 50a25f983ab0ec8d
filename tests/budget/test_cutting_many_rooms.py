"""A round of cuts costs what its rooms hold, and not that again for each of their neighbours."""

import math
from functools import partial
from types import SimpleNamespace

from cairn.api.admin import budget
from cairn.cli.commands.compact import _rooms_not_exempt
from cairn.cluster.sealed import settle, tree
from cairn.cluster.sealed.cache import BLOCKS
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import publishing  # noqa: F401 - It puts what is said in the log.
from cairn.rooms.outbox.lanes import LANES, Recipients
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import Cursor, Progress
from cairn.rooms.packs import EVENTS
from cairn.rooms.store.schema import AUTH_EVENTS
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say

ROOMS = 300


async def test_the_command_unpacks_a_block_of_many_rooms_once(tmp_path, monkeypatch):
    unpacked, run = [], tree.UNPACKER.run

    def fill(shard):
        for number in range(ROOMS):
            new_room(shard, name=str(number * 7919 % ROOMS))
            shard.pause()
        settle(shard)
        return sum(part.rows for part in AUTH_EVENTS.tree(shard).manifest.parts())

    async with LocalCluster(tmp_path, shards=1) as local:
        rows = await local.on_shard(0, fill)
        await local.reopen(0)
        monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 700_000)
        monkeypatch.setattr(tree.UNPACKER, "run", lambda work: unpacked.append(1) or run(work))
        listed = await budget.room_ids(SimpleNamespace(front=local))
        [rooms] = _rooms_not_exempt(SimpleNamespace(persist=lambda *_: listed))
        for room_id in rooms:
            assert (await local.call(compact_room, room_id)).checkpoint
    assert len(set(rooms)) == ROOMS
    assert 0 < len(unpacked) <= 2 * math.ceil(rows / EVENTS.block_rows)


async def test_a_cut_reads_only_its_own_rooms_part_of_the_outbound_log(tmp_path, monkeypatch):
    every_lane, sent = (1 << LANES) - 1, {}
    monkeypatch.setattr(OutboundLog, "recipients", lambda *_: Recipients(["b.test", "c.test"]))

    def acknowledge(shard, behind):
        log, sender = (
            shard.local(OutboundLog),
            SimpleNamespace(is_open=True, notify=lambda *_: None),
        )
        log.subscribe("front", sender, 1, every_lane, log.head)
        log.acknowledge("front", Progress(1, 0, Cursor(log.head, behind)))

    def send(shard):
        log = shard.local(OutboundLog)
        rooms = [new_room(shard, name=name) for name in "ab"]
        start = log.head
        for room in rooms * 3:
            head, event = log.head, say(room).event
            assert log.head == head + 1
            sent.setdefault(room.room_id, []).append((log.head, event.event_id))
        acknowledge(shard, {"b.test": start + 2, "c.test": start + 4})
        check(shard, {"b.test": start + 2, "c.test": start + 4})
        return {"b.test": start + 2, "c.test": start + 4}

    def check(shard, behind):
        log = shard.local(OutboundLog)
        for room_id, events in sent.items():
            with monkeypatch.context() as patch:
                patch.delattr(log, "_items")
                found = [(event.event_id, late) for event, late in log.events_overdue(room_id)]
            expected = [(name, {s for s in behind if behind[s] < at}) for at, name in events]
            assert found == [each for each in expected if each[1]] != []

    def deliver(shard):
        log = shard.local(OutboundLog)
        acknowledge(shard, {})
        assert not log._events

    async with LocalCluster(tmp_path, shards=1) as local:
        behind = await local.on_shard(0, send)
        await local.reopen(0)
        await local.on_shard(0, partial(check, behind=behind))
        await local.on_shard(0, deliver)
