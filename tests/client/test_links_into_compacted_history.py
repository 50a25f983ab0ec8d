"""A link, a reply's quote and "jump to first unread" all ask for an event's context."""

from types import SimpleNamespace

import pytest

from cairn.accounts.account_data import write_account_data
from cairn.protocol.canonical import decode_json, encode_plain
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.services.history import markers, timeline
from tests.client.test_what_members_keep import compact
from tests.federation.scenes import COMPACTED
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say


@pytest.mark.parametrize("limit", [0, 1, 20])
async def test_it_lands_at_the_cut_and_pages_on_from_there(cairn, ada, limit):
    room = await ada.create_room()
    gone, *_ = await ada.say(room, "a secret", *"123")
    await compact(cairn, ada, room, gone, keep=3)
    reply = (await ada.read(room, "context", gone, limit=limit)).ok()
    assert (reply["event"]["event_id"], reply[COMPACTED]["event_id"]) == (gone, gone)
    assert "removed" in reply["event"]["content"]["body"] and "a secret" not in str(reply)
    later = (await ada.read(room, "messages", dir="f", **{"from": reply["end"]})).ok()["chunk"]
    notice, *kept = (event["content"]["body"] for event in (*reply["events_after"], *later))
    assert notice.startswith("Earlier messages") and kept == list("cde")
    earlier = (await ada.read(room, "messages", dir="b", **{"from": reply["start"]})).ok()
    assert not reply["events_before"] and not earlier["chunk"] and "end" not in earlier


async def test_past_the_horizon_only_the_read_marker_does(tmp_path, monkeypatch):
    """Any other ID may be that of an event which is yet to come."""

    def story(shard):
        room = new_room(shard)
        marked, other, *_ = (say(room).event.event_id for _ in range(80))
        compact_room(shard, room.room_id, 1)
        expire_anchors(shard, room.room_id, 2**62)
        marker = encode_plain({"event_id": marked})
        write_account_data(shard, ADA, room.room_id, "m.fully_read", marker)
        return room.room_id, marked, other

    async def context(event_id):
        return await timeline.context(front, room_id, Viewer(ADA), event_id, 0, EventFilter())

    monkeypatch.setattr(markers, "compacted_key", lambda *_: {})
    async with LocalCluster(tmp_path, shards=1) as local:
        front = SimpleNamespace(cluster=local, server_name="cairn.test")
        room_id, marked, other = await local.on_shard(0, story)
        assert decode_json(await context(marked))["event"]["event_id"] == marked
        with pytest.raises(MatrixError, match="No such event"):
            await context(other)
