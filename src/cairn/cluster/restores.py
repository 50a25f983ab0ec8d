"""That a shard came back from a backup, and so has lost a future that others may remember.

Whatever the shard numbered in that future must not get the same number again.
"""

from itertools import chain, repeat

import msgspec

from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.overlay import Writes
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of


class Restore(msgspec.Struct, frozen=True, omit_defaults=True):
    backup_ms: int
    restored_ms: int
    """Later than `backup_ms`, and than any earlier restore."""
    has_dated_tokens: bool = True
    """Whether the release that made the backup wrote the time into each token."""
    ends_sessions: bool = False
    closes_registration: bool = False


class _Rotation(msgspec.Struct, frozen=True):
    """What a shard needs of `cairn.federation.own_keys.Rotation`."""

    key_id: str
    began_ms: int | None = None
    follows_restore: bool = False


LAST_RESTORE = Records(185, "last restore", Restore, Retention(Keep.FLOOR, "One row a shard."))
RESTORES = Records(
    248, "restores", Restore, Retention(Keep.FLOOR, "A row for each, on each shard.")
)
"""By `restored_ms`, from format 5 on."""


def restore_writes(restore: Restore) -> Writes:
    """The record that a restore adds to each shard before it opens."""
    keys = LAST_RESTORE.table.prefix, RESTORES.table.prefix + key_of(restore.restored_ms)
    return dict.fromkeys(keys, msgspec.msgpack.encode(restore))


def last_restore(shard: Shard) -> Restore | None:
    return shard.local(_read_once)


def session_generation(shard: Shard) -> int:
    """How many restores have ended every session. A count, since their clocks may be wrong."""
    return shard.local(_count_sign_outs)


@operation("cluster.lost_times")
def lost_times(shard: Shard, key: str) -> list[Restore]:
    """The last restore first. Each lasts until the server served, as its clock may be off."""
    if (last := last_restore(shard)) is None:
        return []
    earlier = [each for _, each in RESTORES.under(shard) if each != last]
    served = [each.began_ms or 0 for each in _rotations(shard) if each.follows_restore]
    return [
        msgspec.structs.replace(restore, restored_ms=max(restore.restored_ms, served_ms))
        for restore, served_ms in zip(
            [last, *reversed(earlier)], chain(reversed(served), repeat(0)), strict=False
        )
    ]


def keys_since_restore(shard: Shard) -> list[_Rotation]:
    """The key that the last restore made, and the later ones. Releases before 0.5.0 made none."""
    keys = _rotations(shard)
    return keys[max((n for n, key in enumerate(keys) if key.follows_restore), default=len(keys)) :]


def unused_from(shard: Shard) -> int:
    """Past any value that a counter reached before the last restore, and 0 without one.

    It is a time, so this holds for counters that rise less than once a millisecond.
    """
    restore = last_restore(shard)
    return restore.restored_ms if restore else 0


def _read_once(shard: Shard) -> Restore | None:
    return LAST_RESTORE.get(shard)


def _count_sign_outs(shard: Shard) -> int:
    return sum(each.ends_sessions for _, each in RESTORES.under(shard))


def _rotations(shard: Shard) -> list[_Rotation]:
    stored = shard.local(OutboxSender).cluster.view.rotations
    return msgspec.msgpack.decode(stored, type=list[_Rotation]) if stored else []
