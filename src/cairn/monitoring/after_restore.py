"""What a restore has left for the operator to look at."""

from humanfriendly.text import pluralize

from cairn.accounts.lost_names import is_registration_closed
from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.repair.operations import MAX_ROOMS_NAMED
from cairn.rooms.unconfirmed import unconfirmed_rooms


@operation("monitoring.left_by_restore")
def left_by_restore(shard: Shard, index: int) -> tuple[bool, list[str]]:
    return is_registration_closed(shard), unconfirmed_rooms(shard)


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
    return tuple(warnings)
