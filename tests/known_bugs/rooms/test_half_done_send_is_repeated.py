"""0.3.1 stored a message, answered 403, and kept no transaction ID. A retry makes a second event.

In the control the room was not damaged, and the request is simply made twice.
"""

from tests.operations.conftest import unpack  # noqa: F401
from tests.operations.keepsake import KEEPSAKES, OPTIONS, Member
from tests.rigs.cairn import running_cairn
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("old-corruption")
async def test_half_done_send_is_repeated(unpack, tmp_path, authority):  # noqa: F811
    facts = unpack(KEEPSAKES / "damaged/0.3.1.tar.xz", tmp_path)
    with running_cairn(tmp_path, authority, **OPTIONS) as cairn:
        await eventually(lambda: cairn.run("verify", check=False).returncode == 0, 30)
        alice = Member(cairn, "alice", facts["token"])
        room_id = facts["rooms"]["unharmed" if CONTROL else "unsaved message"]["id"]
        for _ in range(2):
            path = f"/rooms/{room_id}/send/m.room.message/loud"
            alice.call("PUT", path, {"msgtype": "m.text", "body": "loud"})
        count = sum(content.get("body") == "loud" for _, _, content in alice.history(room_id))
    verdict(1, count, count == 1)
