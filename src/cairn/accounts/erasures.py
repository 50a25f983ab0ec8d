"""Which members have asked for their content to be erased.

A member's events may be in rooms that they have long forgotten, so every shard is told.
"""

import msgspec

from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime.clock import now_ms


class Erasure(msgspec.Struct, array_like=True):
    position: int
    """In this shard's stream, when it was told. Synapse's have 0, as they bind every member."""
    until_ms: int | None = None
    """When the account was reactivated. Later events are not erased."""


ERASURES = Records(
    227, "erasures", list[Erasure], Retention(Keep.FLOOR, "A row an erased member, on every shard.")
)


class _Noted:
    def __init__(self, shard: Shard) -> None:
        self.count = 0


def announce_erasure(shard: Shard, user_id: str, has_ended: bool = False) -> None:
    for index in range(shard.host.shard_count):
        post(shard, note_erasure, index, user_id, now_ms() if has_ended else None)


@operation("accounts.note_erasure", is_postable=True)
def note_erasure(shard: Shard, index: int, user_id: str, until_ms: int | None) -> None:
    erasures = list(ERASURES.get(shard, user_id) or ())
    if erasures and erasures[-1].until_ms is None:
        erasures[-1] = Erasure(erasures[-1].position, until_ms)
    else:
        erasures.append(Erasure(0 if is_importing(shard) else shard.position, until_ms))
    ERASURES.put(shard, user_id, value=erasures)
    outdate_rendered(shard)


def erasure_of(shard: Shard, sender: str, sent_ms: int) -> Erasure | None:
    """The first request that covers what this user sent at this time."""
    if sender.endswith(shard.server_name):
        for erasure in ERASURES.get(shard, sender) or ():
            if erasure.until_ms is None or sent_ms < erasure.until_ms:
                return erasure
    return None


def has_erasures(shard: Shard) -> bool:
    return bool(ERASURES.table.scan(shard, b"", None, 1))


def outdate_rendered(shard: Shard) -> None:
    shard.local(_Noted).count += 1


def erasures_noted(shard: Shard) -> int:
    """Part of the key of anything rendered that an erasure can change."""
    return shard.local(_Noted).count
