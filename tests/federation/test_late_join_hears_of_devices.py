"""A server's join reaches an encrypted room after very many of our members have changed."""

from cairn.services.keys import device_lists
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive

USERS = [f"@u{number}:cairn.test" for number in range(2 * device_lists.MOST_INTRODUCED + 10)]


async def test_it_is_told_of_each(tmp_path, monkeypatch):
    def story(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, "m.room.encryption", {"algorithm": "m.megolm.v1.aes-sha2"}, "")
            join = Branch(room).member("@bob:b.test")
            for user_id in USERS:
                room.send(user_id, "m.room.member", {"membership": "join"}, user_id)
        [taken] = receive(room, join)
        monkeypatch.setattr(device_lists, "post", lambda _, __, user_id, *___: told.add(user_id))
        device_lists.introduce_changed(shard, room.room_id, "b.test", taken.number)

    def go_on(shard):
        while any(device_lists.UNINTRODUCED.under(shard)):
            device_lists.introduce_more(shard)

    told = set()
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, story)
        await local.reopen(0)
        await local.on_shard(0, go_on)
    assert told >= set(USERS)
