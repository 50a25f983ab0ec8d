"""A pusher needs only counts, whatever its token."""

import pytest

from cairn.cluster.shard.eras import ANY_ERA
from cairn.rooms.sync import catch_up as module
from cairn.rooms.sync.catch_up import Question, Want, catch_up, current_position
from cairn.rooms.views.news import COUNTS_ONLY, Viewer
from cairn.rooms.views.standing import standing_of
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import BEN, new_room, say


@pytest.mark.parametrize("era", [None, ANY_ERA, 0])
def test_a_pusher_gets_counts_with_no_timeline_read(on_shard, monkeypatch, era):  # noqa: F811
    def check(shard):
        room = new_room(shard)
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        since, own_era = current_position(shard, 0)
        say(room)
        wants = [Want(room.room_id, standing_of(room, BEN).position)]
        question = Question(Viewer(BEN), [COUNTS_ONLY], wants, since)
        question.era = own_era if era is None else era
        answer = catch_up(shard, 0, question)
        assert answer.was_rolled_back == (era == 0)
        assert (len(answer.joined), answer.unread[room.room_id].totals()) == (1, (1, 0))

    monkeypatch.delattr(module, "Stretch")
    on_shard(check)
