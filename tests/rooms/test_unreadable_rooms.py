"""One room's error never fails a sync."""

import pytest

from cairn.protocol.errors import forbidden
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.sync.stretch import Stretch
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from tests.rooms.room_rig import ADA, new_room


@pytest.mark.parametrize("error", [forbidden("Odd content"), KeyError("A fault")])
def test_the_other_rooms_of_its_shard_are_answered(on_shard, monkeypatch, error):
    def ask(shard):
        rooms = before, broken, after = [new_room(shard, name=name) for name in "abc"]
        add_timeline = Stretch.add_timeline

        def failing(stretch):
            if stretch._room is broken:
                raise error
            add_timeline(stretch)

        monkeypatch.setattr(Stretch, "add_timeline", failing)
        wants = [Want(room.room_id, standing_of(room, ADA).position) for room in rooms]
        answer = catch_up(shard, 0, Question(Viewer(ADA), [View(10)], wants, None))
        assert {news.room_id for news in answer.joined} == {before.room_id, after.room_id}
        assert answer.failed == [broken.room_id]

    on_shard(ask)
