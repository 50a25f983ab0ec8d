"""0.3.1 stored a message, answered 403, and kept no transaction ID. Retries make one more event."""

import pytest

from tests.operations.keepsake import KEEPSAKES, OPTIONS, Member
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually


@pytest.mark.parametrize(("room", "copies"), [("unharmed", 1), ("unsaved message", 2)])
async def test_half_done_send_is_repeated(unpack, tmp_path, authority, room, copies):
    facts = unpack(KEEPSAKES / "damaged/0.3.1.tar.xz", tmp_path)
    with running_cairn(tmp_path, authority, **OPTIONS) as cairn:
        await eventually(lambda: cairn.run("verify", check=False).returncode == 0, 30)
        alice = Member(cairn, "alice", facts["token"])
        room_id = facts["rooms"][room]["id"]
        for _ in range(2):
            path = f"/rooms/{room_id}/send/m.room.message/loud"
            alice.call("PUT", path, {"msgtype": "m.text", "body": "loud"})
        count = sum(content.get("body") == "loud" for _, _, content in alice.history(room_id))
    assert count == copies
