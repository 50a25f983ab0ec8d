"""An edit would give away the text of a message that was redacted after its body had gone."""

import pytest

from cairn.rooms import relations
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.history.relations import _children
from cairn.rooms.model import END, START, Compacted, Unknown
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, new_room, say


@pytest.mark.parametrize("has_expired", [False, True])
@pytest.mark.parametrize("step", [None, 150, 180])
def test_none_is_listed(on_shard, monkeypatch, has_expired, step):
    """With a `step`, an earlier release redacts the message before that migration."""

    def check(shard):
        secret = say(room := new_room(shard)).event.event_id
        for _ in range(10):
            say(room)
        edit = {"m.new_content": {}, "m.relates_to": {"rel_type": "m.replace", "event_id": secret}}
        with room.writing():
            room.send(ADA, "m.room.message", edit | {"msgtype": "m.text", "body": "* hi"})
        compact_room(shard, room.room_id, 1)
        expire_anchors(shard, room.room_id, 2**62, dry_run=not has_expired)
        assert isinstance(room.lookup(secret), Unknown if has_expired else Compacted)
        assert any(_children(room, secret, START, END, True))
        with monkeypatch.context() as old, room.writing():
            if step:
                old.setattr(relations, "hide_edits", lambda *_: None)
            room.send(ADA, "m.room.redaction", {"redacts": secret})
        if step:
            migrate_again(step)(shard)
        assert not any(_children(room, secret, START, END, True))

    on_shard(check)
