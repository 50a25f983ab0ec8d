"""Our state event stays owed with its parents, though the share has no space for a path."""

import pytest

from cairn.cluster.budget.reservations import most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.federation.send.shard.catch_up import missed_events
from cairn.rooms import pins
from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.outbox import debts, outlines, undelivered
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.serving import reading
from cairn.rooms.store.schema import PINNED
from tests.budget.floods import noise
from tests.federation.test_paths_through_a_cut import AWAY, Scene
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, receive

SPAMMER = "@spammer:fourth.test"


@pytest.fixture
async def tell(tmp_path, monkeypatch):
    monkeypatch.setattr(OutboundLog, "add_pdu", lambda *_: True)
    monkeypatch.setattr(outlines, "NEWEST", 0)  # As for any older message.
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        yield lambda story: local.on_shard(0, story)


def send(room, kind, content, key):
    with room.writing():
        room.send(ADA, kind, content, key)
    return room.entry(room.head.last)


def cut(scene):
    assert compact_one_room(scene.shard, scene.room.room_id, None, None, False).checkpoint
    undelivered.drop_delivered(scene.shard)


@pytest.mark.parametrize("user", [SPAMMER, "@absent:cairn.test"])
async def test_a_ban_can_be_pushed_and_taken(tell, user):
    def story(shard):
        room = (scene := Scene(shard)).room
        receive(room, Branch(room).member(SPAMMER))
        scene.theirs(5, "x" * 60_000)
        scene.owe(ban := send(room, "m.room.member", {"membership": "ban"}, user))
        for _ in range(10):
            scene.ours("x" * 60_000)
        cut(scene)
        assert ban.event.event_id not in [
            each.event.event_id for each in undelivered.owed_to(shard, room.room_id, AWAY, 0)
        ]
        assert missed_events(shard, room.room_id, AWAY, 0, 0).pdus[0].number == ban.number
        ends = [scene.had], [ban.event.event_id]
        [parent] = reading.read_missing(shard, room.room_id, AWAY, *ends, 10, 0).events
        assert parent.json == scene.path[4].json
        assert reading.read_event(shard, 0, AWAY, *parent.prev_events)[0].events
        assert sum(len(body) for _, body in PINNED.under(shard, room.prefix)) < 60_000

    await tell(story)


async def test_a_stranger_can_have_only_so_much_kept(tell, caplog):
    def story(shard):
        (scene := Scene(shard)).owe(scene.ours())
        room, topics = scene.room, []
        for number in range(20):
            scene.theirs(2, noise(20_000))
            topics.append(send(room, "m.room.topic", {"topic": str(number)}, "").number)
            shard.pause()
        cut(scene)
        kept = list(dict(debts.essentials_for(shard, room.room_id, AWAY, 0)))
        assert 4 < len(kept) < 15 and kept == topics[-len(kept) :]
        assert len(pins.held(room)) < 35 and "may miss" in caplog.text

    await tell(story)


async def test_nor_any_more_by_using_many_rooms(tell):
    def story(shard):
        kept = 0
        for scene in [Scene(shard, str(number)) for number in range(6)]:
            scene.owe(scene.ours())
            for number in range(5):
                scene.theirs(2, noise(15_000))
                send(scene.room, "m.room.topic", {"topic": str(number)}, "")
                shard.pause()
            cut(scene)
            kept += len(list(debts.essentials_for(shard, scene.room.room_id, AWAY, 0)))
        assert 0 < kept * 11_000 < most_for_one(shard, OUTBOUND), "Each pair packs to over 11 kB"

    await tell(story)
