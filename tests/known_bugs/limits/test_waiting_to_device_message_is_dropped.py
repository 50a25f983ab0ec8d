"""A device's waiting message goes after 90 days in a crowded share, and after a day if its server
has filled its share and sends more. In the control neither time has passed.
"""

from contextlib import suppress

import pytest

from cairn.accounts import to_device
from cairn.protocol.errors import MatrixError
from tests.accounts.test_bounded_invites_and_messages import (  # noqa: F401
    advance,
    inbox,
    local,
    send,
)
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("to-device-dropped")
@pytest.mark.parametrize("days", [90, 1])
async def test_waiting_to_device_message_is_dropped(local, advance, days):  # noqa: F811
    for name in "ab":
        await send(local, "far.test", name, 10_000)
    advance(days + (-0.5 if CONTROL else 0.5))
    if days == 1:
        with suppress(MatrixError):
            await send(local, "far.test", "c", 9000)
    await local.on_shard(0, to_device.expire_messages)
    bug_unless("a" in await inbox(local))
