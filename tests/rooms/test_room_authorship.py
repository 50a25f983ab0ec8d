"""A member can redact their own message at any age, and nobody else's."""

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors, reclaim_anchors
from cairn.rooms.gaps.authorship import AUTHORSHIP
from cairn.rooms.model import Unknown
from cairn.rooms.registry import require_room
from tests.rooms.room_rig import BEN, new_room, say

EVE = "@eve:cairn.test"


def redact(room, sender, event_id):
    with room.writing():
        return room.send(sender, "m.room.redaction", {"redacts": event_id})


def test_past_the_anchor_horizon_only_its_sender_may(on_shard):
    sent = []

    def expire(shard):
        room = new_room(shard)
        with room.writing():
            for member in (BEN, EVE):
                room.send(member, "m.room.member", {"membership": "join"}, member)
        sent.append(say(room, "my address", BEN).event)
        for _ in range(10):
            say(room, sender=EVE)
        compact_room(shard, room.room_id)
        expire_anchors(shard, room.room_id, 2**62)
        reclaim_anchors(shard, 0)
        AUTHORSHIP.sweep(shard)

    def ask(shard):
        room, secret = require_room(shard, sent[0].room_id), sent[0].event_id
        assert isinstance(room.lookup(secret), Unknown)
        for sender, target in (EVE, secret), (BEN, "$" + "A" * 43):
            with pytest.raises(MatrixError, match="your own"):
                redact(room, sender, target)
        assert redact(room, BEN, secret).event.redacts == secret

    on_shard(expire, ask)
