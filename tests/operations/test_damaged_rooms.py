"""Rooms that 0.3.1 damaged are found and repaired. `damaged_keepsake.py` made them."""

import pytest

from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.repair.operations import damaged_rooms, verify_anchors
from cairn.rooms.store.head import load_head
from cairn.rooms.store.schema import ANCHORS, TIMELINE
from tests.operations.keepsake import KEEPSAKES, OPTIONS, Member
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import new_room, say

MESSAGES = {
    "unharmed": ["root"],
    "unsaved message": ["root", "loud"],
    "unsaved topic": ["root"],
    "reused message": ["root", "next"],
    "reused topic": ["root", "next"],
}


async def test_rooms_that_a_half_done_write_damaged_are_repaired(unpack, tmp_path, authority):
    facts = unpack(KEEPSAKES / "damaged/0.3.1.tar.xz", tmp_path)
    with running_cairn(tmp_path, authority, **OPTIONS) as cairn:
        await eventually(lambda: cairn.run("verify", check=False).returncode == 0, 30)
        alice = Member(cairn, "alice", facts["token"])
        for name, room in facts["rooms"].items():
            path = f"/rooms/{room['id']}"
            loud = {"msgtype": "m.text", "body": "again", "m.mentions": {"room": True}}
            again = alice.say(room["id"], loud)
            said = [c["body"] for _, _, c in alice.history(room["id"]) if "body" in c]
            assert said[::-1] == [*MESSAGES[name], "again"], name
            assert alice.call("GET", f"{path}/event/{again}")["event_id"] == again
            topic = alice.call("GET", f"{path}/state/m.room.topic/")["topic"]
            assert topic == ("loud" if name == "unsaved topic" else "old"), name
            replies = f"/_matrix/client/v1{path}/relations/{room['root']}"
            thread = [event["event_id"] for event in alice.call("GET", replies)["chunk"]]
            assert thread == ([room["loud"]] if name == "unsaved message" else []), name
            if name.startswith("reused"):
                assert alice.ask("GET", f"{path}/event/{room['loud']}").status == 404
            elif name != "unharmed":
                assert alice.call("GET", f"{path}/event/{room['loud']}")["event_id"] == room["loud"]
        assert len(alice.call("GET", "/sync")["rooms"]["join"]) == len(MESSAGES)
        cairn.run("compact", "--keep-newest", "0")
        cairn.run("verify")
    assert "Traceback" not in cairn.log.read_text()


@pytest.mark.parametrize("fault", ["second anchor", "no anchor", "beyond the last", "unsaved head"])
def test_verify_finds_anchors_and_heads_that_disagree_with_records(on_shard, fault):  # noqa: F811
    def check(shard):
        room, other = new_room(shard), new_room(shard, name="b")
        before = load_head(shard, room.prefix)
        fingerprint = room.events.fingerprint(say(room).event.event_id)
        anchor = ANCHORS.get(shard, fingerprint)
        assert verify_anchors(shard, 0) == []
        if fault == "second anchor":
            ANCHORS.put(shard, bytes(10), anchor)
        elif fault == "beyond the last":
            ANCHORS.put(shard, bytes(10), room.prefix + (99).to_bytes(5) + b"\0")
        elif fault == "no anchor":
            ANCHORS.delete(shard, fingerprint)
        else:
            room.head.last, room.head.last_slot = before.last, before.last_slot
            room.save_head()
            # As 0.3.1 left it. The newest slots are now in the head, so they cannot outrun it.
            TIMELINE.put(shard, room.prefix + room.end + b"\xff", b"")
            assert any("head" in each for each in verify_room(shard, room.room_id).problems)
        (problem,) = verify_anchors(shard, 0)
        assert problem.startswith(room.room_id)
        assert verify_anchors(shard, 0, other.room_id) == []
        assert damaged_rooms(shard, 0).first == [room.room_id]

    on_shard(check)
