"""Which notifications a pusher takes from a room, and when it stores its place."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from cairn.rooms.notifications.unread import Notification
from cairn.rooms.views.news import Unread, Viewer
from cairn.services.push import notifier

ROOM, PLAIN, LOUD = "!a:cairn.test", ["notify"], ["notify", {"set_tweak": "highlight"}]


@pytest.fixture
def sender(monkeypatch):
    for name in "Watcher", "RoomReader":
        monkeypatch.setattr(notifier, name, MagicMock())
    monkeypatch.setattr(notifier, "REST_S", 0)
    monkeypatch.setattr(notifier.gateway, "message_for", lambda each: each.position)
    hub = MagicMock(is_stopping=False, prepare=AsyncMock())
    return notifier._Sender(hub, "@ada:cairn.test", ("app", "key"), notifier._Memory())


@pytest.mark.parametrize(("first", "expected"), [(LOUD, [1, 4, 5, 6, 7]), (PLAIN, [1])])
async def test_a_mention_or_the_only_unread_message_is_not_crowded_out(sender, first, expected):
    def made(n):
        is_read = first is PLAIN and n > 1
        return Notification(ROOM, n, 0, b"", first if n == 1 else PLAIN, is_read, None, None)

    sender._call = AsyncMock(side_effect=lambda *call: list(map(made, range(1, 8)))[-call[-1] :])
    sender._rooms.unread = {ROOM: Unread(7, {"main": [1, int(first is LOUD), 1]})}
    assert await sender._from_room(ROOM, {}) == expected


async def test_its_place_is_stored_when_the_rules_change(sender):
    async def end(_):
        sender._hub.is_stopping = True

    reader = SimpleNamespace(rules=b"muted", ignored=frozenset())
    sender._watcher = SimpleNamespace(reader=reader, wait=end)
    sender._rooms.viewer, sender._rooms.harvest = Viewer("", rules=b"unmuted"), AsyncMock()
    sender._call, sender._notify = AsyncMock(), AsyncMock(return_value=False)
    await sender.run()
    assert [each.args[0] for each in sender._call.call_args_list] == [notifier.save_progress]
