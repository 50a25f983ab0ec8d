"""Keeping the names of accounts that a restore has lost, which rooms still list as members.

Whoever registered one would get its rooms. Only an admin can give such a name out again.
"""

import asyncio

from cairn.accounts.lifecycle import user_in_use
from cairn.accounts.memberships import memberships_of
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.restores import last_restore
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError, retry_later
from cairn.rooms.write.after_restore import BEHIND, unsettled_restore
from cairn.runtime.clock import monotonic_s

PATIENCE_S, POLL_S = 10.0, 0.5


async def refuse_lost_name(front: Front, user_id: str) -> None:
    """Until every room has caught up, any name may prove to be one."""
    if not await front.cluster.call(check_name, user_id):
        return
    deadline = monotonic_s() + PATIENCE_S
    while any(await front.cluster.call_all(has_rooms_behind)):
        if monotonic_s() > deadline:
            raise retry_later(
                "This server is catching up after a restore. "
                "Try again later, or ask an admin to create the account",
                30_000,
            )
        await asyncio.sleep(POLL_S)
    await front.cluster.call(check_name, user_id)


@operation
def check_name(shard: Shard, user_id: str) -> bool:
    """Refuses a name that is known to be taken. Gives whether the server was ever restored."""
    if ACCOUNTS.get(shard, user_id) is not None:
        raise user_in_use()
    if last_restore(shard) is None:
        return False
    for _, held in memberships_of(shard, user_id):
        # Any server can send an invite to any name from a room that we are not in.
        if held.room_position:
            raise MatrixError(
                400,
                "M_USER_IN_USE",
                "That username may belong to an account that was lost in a restore. "
                "Choose another, or ask an admin to create it again",
            )
        shard.pause()
    return True


@operation
def has_rooms_behind(shard: Shard, index: int) -> bool:
    return unsettled_restore(shard) is not None or next(BEHIND.under(shard), None) is not None
