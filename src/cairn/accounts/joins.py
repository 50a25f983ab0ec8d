"""Joins that are under way, which a change to their account can overtake.

A change goes to the rooms that its user is known to be in. So each join catches up once it is
recorded here, with whatever it has missed since it began.
"""

import msgspec

from cairn.accounts.device_lists import OWN_CHANGES
from cairn.accounts.profiles import MEMBER_FIELDS
from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.migrating import finish_migration
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.cluster.tasks.queue import FOLLOW_JOIN, Task, add_task

LONGEST_JOIN_MS = 3_600_000


class _Begun(msgspec.Struct, array_like=True):
    stamp_ms: int
    position: int
    """The shard's, at the first attempt."""
    copied: list[str]


class Joined(msgspec.Struct, array_like=True):
    """The details of a `FOLLOW_JOIN` task."""

    room_id: str
    event_id: str
    copied: list[str]
    """The fields that the event took from the profile. The client chose the others."""


_LIFETIME = Lifetime(LONGEST_JOIN_MS, lambda begun: begun.stamp_ms)
BEGUN = Records(
    212, "joins under way", _Begun, Retention(Keep.EXPIRES, "An hour.", (WORKING,), _LIFETIME)
)


@operation("accounts.begin_join")
def begin_join(shard: Shard, user_id: str, room_id: str, copied: list[str]) -> None:
    refuse_if_deactivated(shard, user_id)
    earlier = BEGUN.get(shard, user_id, room_id)
    position = earlier.position if earlier else shard.position
    BEGUN.put(shard, user_id, room_id, value=_Begun(stamp_ms(shard), position, copied))


@operation("accounts.prolong_join")
def prolong_join(shard: Shard, user_id: str, room_id: str) -> None:
    """For a join that is tried again with no client."""
    begun = BEGUN.get(shard, user_id, room_id)
    begin_join(shard, user_id, room_id, begun.copied if begun else list(MEMBER_FIELDS))


def follow_join(shard: Shard, user_id: str, room_id: str, event_id: str) -> None:
    begun = BEGUN.get(shard, user_id, room_id)
    joined = Joined(room_id, event_id, begun.copied if begun else [])
    add_task(shard, Task(FOLLOW_JOIN, user_id, msgspec.msgpack.encode(joined)))


def devices_may_have_changed(shard: Shard, user_id: str, room_id: str) -> bool:
    """Since the user began to join the room."""
    begun = BEGUN.get(shard, user_id, room_id)
    return begun is None or (OWN_CHANGES.get(shard, user_id, user_id) or 0) > begun.position


@expires(BEGUN)
def _forget(shard: Shard, key: bytes, begun: _Begun) -> None:
    finish_migration(shard, 40)  # It looks here for joins that had no answer, and may pause.
    if BEGUN.get(shard, *parts_of(key, str, str)) == begun:
        BEGUN.table.delete(shard, key)
