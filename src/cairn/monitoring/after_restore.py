"""What a restore has left for the operator to look at."""

from humanfriendly.text import pluralize

from cairn.accounts.lost_names import is_registration_closed
from cairn.cluster.client import Cluster
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.repair.operations import MAX_ROOMS_NAMED
from cairn.rooms.unconfirmed import unconfirmed_rooms
from cairn.rooms.write.unwitnessed import UNWITNESSED

UNWITNESSED_SHOWN_MS = 7 * DAY_MS
"""A room that no other server has ever been in stays unwitnessed for good."""
MOST_COUNTED = 1000


@operation("monitoring.left_by_restore")
def left_by_restore(shard: Shard, index: int) -> tuple[bool, list[str]]:
    return is_registration_closed(shard), unconfirmed_rooms(shard)


@operation("monitoring.count_unwitnessed")
def count_unwitnessed(shard: Shard, index: int) -> int:
    if (restored_ms := unused_from(shard)) and restored_ms > ago_ms(shard, UNWITNESSED_SHOWN_MS):
        return len(UNWITNESSED.table.scan(shard, b"", None, MOST_COUNTED))
    return 0


async def restore_warnings(cluster: Cluster) -> tuple[str, ...]:
    shares, warnings = await cluster.call_all(left_by_restore), []
    if any(is_closed for is_closed, _ in shares):
        warnings.append(
            "Registration is closed since the restore. Create the accounts that it lost with "
            "cairn user add, and then run cairn user reopen-registration."
        )
    if rooms := [room_id for _, some in shares for room_id in some]:
        warnings.append(
            f"Since the restore, no other server has confirmed that we are still in "
            f"{pluralize(len(rooms), 'room')}: {', '.join(rooms[:MAX_ROOMS_NAMED])}. "
            "Their members have been told."
        )
    if count := sum(await cluster.call_all(count_unwitnessed)):
        warnings.append(
            f"For at least {pluralize(count, 'restored room')}, no other server has said who "
            "joined after the backup. If a user of a server that is new to us did, what is sent "
            "there reaches them only once they speak. This is shown for a week."
        )
    return tuple(warnings)
