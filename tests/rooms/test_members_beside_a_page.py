"""A lazy page has the member event of each of its senders."""

import json

import pytest

from cairn.protocol.names import MEMBER
from cairn.rooms.history import pages
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from tests.rooms.room_rig import ADA, new_room


@pytest.mark.parametrize("backwards", [True, False])
def test_a_lazy_page_ends_before_its_members_are_too_large(on_shard, monkeypatch, backwards):
    def story(shard):
        with (room := new_room(shard)).writing():
            for user_id in users:
                room.send(user_id, MEMBER, {"membership": "join", "pad": "x" * 5000}, user_id)
            for user_id in users:
                room.send(user_id, "m.room.message", {"msgtype": "m.text", "body": "hi"})
        wanted = EventFilter(types=("m.room.message",), lazy_load_members=True)
        walk, senders = pages.Walk(None, None, backwards, 100, wanted), []
        while True:
            chunk = pages.read_messages(shard, room.room_id, Viewer(ADA), walk)
            said = [json.loads(each)["sender"] for each in chunk.events]
            assert sorted(json.loads(each)["state_key"] for each in chunk.members) == sorted(said)
            assert sum(map(len, chunk.members)) < 2 * pages.MAX_PAGE_BYTES
            senders += said
            if not (start := chunk.end):
                break
            walk.start = start
        assert senders == (users[::-1] if backwards else users)

    users = [f"@u{n}:cairn.test" for n in range(12)]
    monkeypatch.setattr(pages, "MAX_PAGE_BYTES", 16_000)
    on_shard(story)
