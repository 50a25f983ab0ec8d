"""A room whose state is too large for one reply still syncs."""

import json

import pytest

from cairn.rooms.sync import catch_up
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.sight import Sight
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room

MEMBER = "m.room.member"


@pytest.mark.parametrize(("kind", "sigil"), [("m.room.third_party_invite", ""), (MEMBER, "@")])
async def test_it_keeps_its_messages_settings_and_memberships(tmp_path, monkeypatch, kind, sigil):
    def story(shard):
        with (room := new_room(shard)).writing():
            room.send(ADA, "m.room.topic", {"topic": "t" * 40_000}, "")
            for key in keys:
                room.send(ADA, kind, {"membership": "ban", "reason": "x" * 30_000}, key)
            room.send(ADA, "m.room.message", {"msgtype": "m.text", "body": "newest"})
        want = catch_up.Want(room.room_id, Sight(room, Viewer(ADA)).standing.position)
        return catch_up.Question(Viewer(ADA), [View(1)], [want], None)

    monkeypatch.setattr(catch_up, "MAX_ROOM_BYTES", 100_000)
    keys = [f"{sigil}u{n}:cairn.test" for n in range(5)]
    async with LocalCluster(tmp_path, shards=1) as local:
        answer = await local.cluster.call(catch_up.catch_up, 0, await local.on_shard(0, story))
    assert not answer.failed
    [news] = answer.joined
    assert b"newest" in news.timeline[0] and sum(map(len, news.state)) < 100_000
    state = {(e["type"], e["state_key"]): e["content"] for e in map(json.loads, news.state)}
    assert len(state["m.room.topic", ""]["topic"]) == 40_000
    kept = [state[kind, key]["membership"] for key in keys if (kind, key) in state]
    assert kept == ["ban"] * (5 if kind == MEMBER else 1)
