"""A cut that would copy more than it frees is not made, and the room pays for what stays."""

from contextlib import suppress

import pytest

from cairn.cluster.sealed import settle
from cairn.protocol.errors import MatrixError
from cairn.rooms import pins
from cairn.rooms.compaction import worth
from cairn.rooms.compaction.growth import set_frozen
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.surveying import message_ages
from cairn.runtime.clock import now_ms
from tests.budget.floods import noise
from tests.budget.test_frozen_rooms import send
from tests.rigs.local import LocalCluster
from tests.rigs.members import text
from tests.rooms.room_rig import ADA, new_room, say


def pin(room, event_ids):
    send(room, ADA, "m.room.pinned_events", {"pinned": event_ids}, "")


def reply(room, event_ids):
    for root in event_ids:
        relation = {"m.relates_to": {"rel_type": "m.thread", "event_id": root}}
        send(room, ADA, "m.room.message", text("+") | relation)


def large_messages(shard, count):
    room = new_room(shard)
    sent = [shard.pause() or say(room, noise(50_000)).event.event_id for _ in range(count)]
    settle(shard)
    return room, sent


def is_offered(shard):
    (ages,) = message_ages(shard, 0)
    return min(ages.ends_ms) <= now_ms()


@pytest.mark.parametrize("hold", [pin, reply])
async def test_such_a_cut_waits_until_it_pays(tmp_path, monkeypatch, hold):
    def work(shard):
        monkeypatch.setattr(worth, "REVIEW_S", 3600)
        room, sent = large_messages(shard, 30)
        hold(room, sent)
        with pytest.raises(MatrixError, match="more disk than it frees"):
            compact_room(shard, room.room_id, 1 if hold is pin else 30)
        assert (room.head.cut, pins.held(room), is_offered(shard)) == (0, [], False)
        monkeypatch.setattr(worth, "REVIEW_S", -1)
        assert is_offered(shard) is (hold is reply)
        pin(room, sent[:2])
        assert is_offered(shard)
        assert (worth.least_cut(room) == 0) is (hold is pin), "Unpinned, it is cut as any other"
        assert compact_room(shard, room.room_id).events

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        await local.on_shard(0, work)


async def test_many_pins_among_more_messages_bar_no_cut(tmp_path):
    def work(shard):
        room, sent = large_messages(shard, 80)
        pin(room, sent[:10])
        compact_room(shard, room.room_id)
        return len(pins.held(room))

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        assert await local.on_shard(0, work) >= 10


async def test_small_copies_in_many_rooms_do_not_add_up(tmp_path):
    def work(shard):
        cut = 0
        for number in range(8):
            room = new_room(shard, name=str(number))
            pin(room, [say(room, noise(50_000)).event.event_id for _ in range(4)])
            with suppress(worth.NotWorthIt):
                cut += bool(compact_room(shard, room.room_id).events)
            shard.pause()
        return cut

    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        assert await local.on_shard(0, work) == 1


async def test_a_frozen_room_can_be_unpinned_and_no_more(tmp_path):
    def work(shard):
        room, sent = large_messages(shard, 3)
        pin(room, sent)
        set_frozen(shard, room.room_id, True)
        pin(room, sent[:1])
        with pytest.raises(MatrixError, match="frozen"):
            pin(room, sent[1:2])

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)
