"""An erasure hides nothing from a member whose join reached the room's shard before it."""

from unittest.mock import AsyncMock, Mock

import pytest

from cairn.importing import copying


class HistoryBegins(Exception):
    pass


@pytest.mark.parametrize("live", [None, Mock()], ids=["stopped", "live"])
async def test_history_waits_until_every_shard_has_the_erasures(monkeypatch, live):
    """The accounts are copied already, as when a command resumes, but their posts may be queued."""
    monkeypatch.setattr(copying, "ACCOUNT_PARTS", ())
    monkeypatch.setattr(copying, "copy_registrations", AsyncMock())
    monkeypatch.setattr(copying, "plan_history", AsyncMock(side_effect=HistoryBegins))
    copier = AsyncMock()
    with pytest.raises(HistoryBegins):
        await copying.copy_everything(copier, Mock(is_copied=False, live=live), AsyncMock())
    copier.writer.await_posts.assert_awaited()
