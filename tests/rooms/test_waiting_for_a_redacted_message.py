"""A server is refused for a minute while it gives no answer about what its member redacts."""

from types import SimpleNamespace

import pytest

from cairn.federation.inbound import brief_refusals
from cairn.federation.inbound.forgotten_senders import note_sender, wait_for_origin
from cairn.protocol.errors import MatrixError
from tests.rooms.room_rig import Branch, new_room, receive

BOB = "@bob:b.test"


@pytest.mark.parametrize(("can_be_stored", "later"), [(False, 200), (True, 429)])
def test_only_a_copy_that_is_stored_begins_a_new_minute(
    on_shard, monkeypatch, can_be_stored, later
):
    def status_at(room, now_s):
        monkeypatch.setattr(brief_refusals, "clock", SimpleNamespace(monotonic_s=lambda: now_s))
        try:
            wait_for_origin(room.shard, room.room_id, "b.test")
        except MatrixError as refusal:
            return refusal.status
        return 200

    def check(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, branch.member(BOB))
        if not can_be_stored:
            branch.member(BOB, displayname="missed")
        assert status_at(room, 0) == 429
        note_sender(shard, room.room_id, branch.say(BOB))
        assert status_at(room, 61) == later

    on_shard(check)
