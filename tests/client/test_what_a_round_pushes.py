"""Which notifications a pusher takes from a room, and when it stores its place."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.notifications.unread import read_notifications
from cairn.rooms.views.news import Unread, Viewer
from cairn.services.push import notifier
from tests.rigs.local import LocalCluster
from tests.rigs.members import text
from tests.rooms.room_rig import ADA, BEN, new_room, say


@pytest.fixture
def sender(monkeypatch):
    for name in "Watcher", "RoomReader":
        monkeypatch.setattr(notifier, name, MagicMock())
    monkeypatch.setattr(notifier, "REST_S", 0)
    monkeypatch.setattr(notifier.gateway, "message_for", lambda each: each.position)
    hub = MagicMock(is_stopping=False, prepare=AsyncMock())
    return notifier._Sender(hub, "@ada:cairn.test", ("app", "key"), notifier._Memory())


@pytest.mark.parametrize("first", ["mention", "call", "unread"])
async def test_it_is_not_crowded_out(tmp_path, sender, first):
    def check(shard):
        room = new_room(shard)
        with room.writing():
            root = room.send(BEN, "m.room.member", {"membership": "join"}, BEN).event.event_id
            content = {
                "mention": {"m.mentions": {"user_ids": [BEN]}},
                "unread": {"m.relates_to": {"rel_type": "m.thread", "event_id": root}},
            }.get(first, {})
            kind = "m.call.invite" if first == "call" else "m.room.message"
            wanted = room.send(ADA, kind, text("hi") | content)
        *_, last = chatter = [say(room) for _ in range(6)]
        if first == "unread":
            add_receipt(shard, room.room_id, BEN, "m.read", last.event.event_id, "main")
        found = read_notifications(shard, 0, Viewer(BEN), [room.room_id], 0, 5)
        return found, [each.position for each in (wanted, *chatter[-4:])]

    async with LocalCluster(tmp_path, shards=1) as local:
        found, positions = await local.on_shard(0, check)
    sender._call = AsyncMock(return_value=found)
    sender._rooms.counts.unread = {"!room": Unread(positions[-1], {"main": [1, 0, positions[0]]})}
    pushed = await sender._from_room("!room", {})
    assert pushed == (positions[:1] if first == "unread" else positions)


async def test_its_place_is_stored_when_the_rules_change(sender):
    async def end(_):
        sender._hub.is_stopping = True

    reader = SimpleNamespace(rules=b"muted", ignored=frozenset())
    sender._watcher = SimpleNamespace(reader=reader, wait=end)
    sender._rooms.viewer, sender._rooms.harvest = Viewer("", rules=b"unmuted"), AsyncMock()
    sender._call, sender._notify = AsyncMock(), AsyncMock(return_value=False)
    await sender.run()
    assert [each.args[0] for each in sender._call.call_args_list] == [notifier.save_progress]
