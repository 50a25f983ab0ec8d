"""A message was compacted with no record of its sender, as by 0.4.0. Past the anchor horizon its
sender cannot redact it. In the control this release compacts it.
"""

from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors, reclaim_anchors
from cairn.rooms.write import authorship
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import BEN, new_room, say
from tests.rooms.test_room_authorship import redact


def status(shard):
    room = new_room(shard)
    with room.writing():
        room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
    secret = say(room, "my address", BEN).event.event_id
    for _ in range(10):
        say(room)
    compact_room(shard, room.room_id)
    expire_anchors(shard, room.room_id, 2**62)
    reclaim_anchors(shard, 0)
    try:
        redact(room, BEN, secret)
    except MatrixError as refusal:
        return refusal.status
    return 200


@known_bug("horizon-redactions")
def test_own_old_message_cannot_be_redacted(on_shard, monkeypatch):  # noqa: F811
    if not CONTROL:
        monkeypatch.setattr(authorship, "note", lambda *_: None)
    found = []
    on_shard(lambda shard: found.append(status(shard)))
    verdict(200, found[0], found == [200])
