"""A room whose state is too large for one reply still syncs."""

import pytest

from cairn.rooms.sync import state_news, unlisted
from cairn.rooms.views.news import View
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say
from tests.rooms.test_lost_token_in_a_large_room import replies

MEMBER = "m.room.member"


@pytest.mark.parametrize("level", [7, 8])
@pytest.mark.parametrize(("kind", "sigil"), [("m.room.third_party_invite", ""), (MEMBER, "@")])
async def test_settings_come_first_and_the_rest_follows(tmp_path, monkeypatch, kind, sigil, level):
    def story(shard):
        with (room := new_room(shard)).writing():
            for key in keys:
                room.send(ADA, kind, {"membership": "ban", "reason": "x" * 30_000}, key)
                shard.pause()
            room.send(ADA, "m.room.topic", {"topic": "t" * 40_000}, "")
        say(room)
        return list(replies(room, View(1), None))

    monkeypatch.setattr(state_news, "MAX_STATE_BYTES", 100_000)
    monkeypatch.setattr(unlisted, "PAGE_BYTES", 100_000)
    keys = [f"{sigil}u{n}:cairn.test" for n in range(300)]
    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        pages = await local.on_shard(0, story)
    assert (len(pages) == 1) == (level == 7), "A front of level 7 may ask for no second reply"
    assert {"topic": "t" * 40_000} in [each["content"] for each in pages[0]]
    state = {(each["type"], each["state_key"]): each["content"] for page in pages for each in page}
    assert all(len(state[kind, key]["reason"]) == 30_000 for key in keys)
