"""A front has let its clients go only when their requests have ended."""

import asyncio
from unittest.mock import MagicMock

from cairn.node.drain.clients import DrainingFront
from tests.rigs.waiting import eventually


class Connection:
    def __init__(self, *requests):
        self.requests, self.is_open = requests, True

    def dismiss(self):
        pass

    def close(self):
        self.is_open = False


async def test_a_request_under_way_outlasts_the_idle_connections():
    front, idle, uploading = MagicMock(), Connection(), Connection("an upload")
    front.settings.of().drain_timeout = 1.0
    draining = DrainingFront(front, None, MagicMock(connections=[idle, uploading]), None)
    dismissing = asyncio.create_task(draining._dismiss_all())
    await eventually(lambda: not idle.is_open)
    assert uploading.is_open
    assert not dismissing.done()
    uploading.close()
    await dismissing
