"""Clients encrypt for invitees, so they must hear of their devices."""

from cairn.accounts.device_lists import Change, publish_change
from cairn.rooms.ephemeral import companions
from cairn.rooms.registry import require_room
from tests.moderation.moderating import newcomer
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, new_room

ENCRYPTED = [{"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}]


def test_an_invitee_is_tracked_until_their_last_invite_ends(cairn):
    host, guest = newcomer(cairn), newcomer(cairn)
    rooms = [host.room(initial_state=ENCRYPTED, invite=[guest.id]) for _ in range(2)]

    def listed():
        lists = host.sync().get("device_lists", {})
        return [name for name, users in lists.items() if guest.id in users]

    host.sync()
    guest.another_device().upload_keys()
    assert listed() == ["changed"]
    for room, expected in zip(rooms, ([], ["left"]), strict=True):
        guest.do(room, "leave")
        assert listed() == expected
    guest.upload_keys()
    assert listed() == []


async def test_so_is_one_from_before_the_upgrade(tmp_path, monkeypatch):
    def invite(shard):
        room = new_room(shard)
        with room.writing(), monkeypatch.context() as patch:
            patch.setattr(companions, "post", lambda *_: None)  # As before level 7.
            room.send(ADA, "m.room.member", {"membership": "invite"}, BEN)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, invite)
        await local.on_shard(0, migrate_again(140))
        await eventually(lambda: local.on_shard(0, lambda s: any(companions.INVITED.under(s, BEN))))


async def test_a_change_that_crosses_the_invite_is_announced(tmp_path, monkeypatch):
    def invite(shard):
        with (room := new_room(shard)).writing(), monkeypatch.context() as patch:
            patch.setattr(companions, "post", lambda _, *call: late.append(call))
            room.send(ADA, "m.room.member", {"membership": "invite"}, BEN)
        seen = shard.position
        publish_change(shard, Change(BEN))
        for call in late:
            companions.post(shard, *call)
        return room.room_id, seen

    def is_announced(shard):
        changes = companions.device_changes(require_room(shard, room_id), seen, shard.position)
        return BEN in [change.user_id for change in changes]

    late = []
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, seen = await local.on_shard(0, invite)
        await eventually(lambda: local.on_shard(0, is_announced), 20)
