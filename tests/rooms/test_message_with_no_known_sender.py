"""A message was compacted with no record of its sender, as by 0.4.0. Past the anchor horizon only
a moderator can redact it, since anyone could claim to be its sender.
"""

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors, reclaim_anchors
from cairn.rooms.gaps import authorship
from tests.rooms.room_rig import ADA, BEN, new_room, say
from tests.rooms.test_room_authorship import redact


def check(shard):
    room = new_room(shard)
    with room.writing():
        room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
    secret = say(room, "my address", BEN).event.event_id
    for _ in range(10):
        say(room)
    compact_room(shard, room.room_id)
    expire_anchors(shard, room.room_id, 2**62)
    reclaim_anchors(shard, 0)
    with pytest.raises(MatrixError) as refusal:
        redact(room, BEN, secret)
    assert refusal.value.status == 403
    redact(room, ADA, secret)


def test_only_a_moderator_redacts_it(on_shard, monkeypatch):
    monkeypatch.setattr(authorship, "note", lambda *_: None)
    on_shard(check)
