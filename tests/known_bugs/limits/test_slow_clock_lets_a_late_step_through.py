"""A given-up request's later step meets a new owner. Every clock was an hour behind, and has
just been put right. In the control they were right.
"""

from contextlib import suppress

from cairn.cluster.ownership.agreed_time import AgreedTime
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.listings import is_published, set_published
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.clock import now_ms
from tests.cluster import ledger
from tests.cluster.test_late_writes import ROOM, local
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["local"]


@known_bug("late-write-windows")
async def test_the_newer_value_stands(local, monkeypatch):
    has_left, behind_ms = False, 0 if CONTROL else 3_600_000
    await local.call(ledger.balance, "a")
    with abandoned_if(lambda: has_left), suppress(MatrixError):
        await local.call(ledger.add, "a", 1)
        with monkeypatch.context() as patch:
            patch.setattr(AgreedTime, "latest_ms", lambda _: (now_ms() - behind_ms,) * 2)
            await local.call(set_published, ROOM, False)
        await local.reopen(0)
        has_left = True
        await local.call(set_published, ROOM, True)
    bug_if(await local.call(is_published, ROOM))
