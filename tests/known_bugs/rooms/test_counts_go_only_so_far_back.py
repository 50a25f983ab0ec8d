"""Behind the newest 200 events, only the last 20 mentions count as highlights, and a message that
notifies only by the member's own rule does not count. In the control there are 200 of each.
"""

import orjson
import pytest

from cairn.rooms.client.catch_up import count_unread
from cairn.rooms.client.default_rules import default_rules
from cairn.rooms.client.news import Viewer
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import ADA, BEN, new_room

COUNT = 200 if CONTROL else 250


def totals(shard, kind, content):
    room, rules = new_room(shard), default_rules(BEN)
    own = {"rule_id": room.room_id, "default": False, "enabled": True, "actions": ["notify"]}
    viewer = Viewer(BEN, rules=orjson.dumps({"global": rules | {"room": [own]}}))
    with room.writing():
        room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
    for _ in range(COUNT):
        with room.writing():
            room.send(ADA, kind, content)
        shard.pause()
    return count_unread(shard, 0, viewer, [room.room_id])[room.room_id].totals()


@known_bug("unread-counts")
@pytest.mark.parametrize(
    ("kind", "content", "expected"),
    [
        (
            "m.room.message",
            {"msgtype": "m.text", "body": "", "m.mentions": {"user_ids": [BEN]}},
            (COUNT, COUNT),
        ),
        ("m.sticker", {}, (COUNT, 0)),
    ],
)
def test_counts_go_only_so_far_back(on_shard, kind, content, expected):  # noqa: F811
    found = []
    on_shard(lambda shard: found.append(totals(shard, kind, content)))
    verdict(expected, found[0], found == [expected])
