"""A server's join reaches an encrypted room after 210 of our members have changed.
In the control, 20 have.
"""

from cairn.services.keys import device_lists
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive


@known_bug("late-join-misses-devices")
async def test_it_is_told_of_each(tmp_path, monkeypatch):
    def story(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"}, "")
            join = Branch(room).member("@bob:b.test")
            for user_id in users:
                room.send(user_id, "m.room.member", {"membership": "join"}, user_id)
        [taken] = receive(room, join)
        monkeypatch.setattr(device_lists, "post", lambda _, __, user_id, *___: told.add(user_id))
        device_lists.introduce_changed(shard, room.room_id, "b.test", taken.number)

    users, told = [f"@u{n}:cairn.test" for n in range(20 if CONTROL else 210)], set()
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, story)
    verdict(set(), missed := set(users) - told, not missed)
