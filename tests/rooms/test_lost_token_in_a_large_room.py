"""A lazy device whose token has no place in a room too large to list gets its newest members."""

import orjson

from cairn.rooms.sync import stretch
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.sync.missed_redactions import UNKNOWN, Owed
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say


async def test_it_hears_of_a_ban_and_a_join(tmp_path, monkeypatch):
    monkeypatch.setattr(stretch, "MAX_LAZY_MEMBER_CHANGES", 5)
    users = [f"@u{n:02}:cairn.test" for n in range(12)]

    def work(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, "m.room.name", {"name": "So that it has no heroes"}, "")
            for user_id in users:
                room.send(user_id, "m.room.member", {"membership": "join"}, user_id)
            room.send(ADA, "m.room.member", {"membership": "ban"}, users[0])
        for _ in range(3):
            say(room)
        want = Want(room.room_id, standing_of(room, ADA).position, is_new=True)
        want.owed, view = Owed(0, UNKNOWN), View(2, state=EventFilter(lazy_load_members=True))
        [news] = catch_up(shard, 0, Question(Viewer(ADA), [view], [want], 0)).joined
        return [orjson.loads(each) for each in (*news.state, *news.members.values())]

    async with LocalCluster(tmp_path, shards=1) as local:
        members = (e for e in await local.on_shard(0, work) if e["type"] == "m.room.member")
    held = sorted((each["state_key"], each["content"]["membership"]) for each in members)
    assert held == [(ADA, "join"), (users[0], "ban"), *((user, "join") for user in users[-4:])]
