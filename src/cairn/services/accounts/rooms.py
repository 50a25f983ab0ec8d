"""Carrying a change to an account into each of its rooms."""

from cairn.accounts.errands import Errand
from cairn.accounts.lifecycle import LEAVE_ROOMS
from cairn.accounts.profiles import SPREAD_PROFILE
from cairn.cluster.front import Front
from cairn.services.accounts.errands import errand
from cairn.services.rooms.membership import leave_everywhere, refresh_profile


@errand(SPREAD_PROFILE)
async def spread_profile(front: Front, pending: Errand) -> None:
    await refresh_profile(front, pending.user_id)


@errand(LEAVE_ROOMS)
async def leave_rooms(front: Front, pending: Errand) -> None:
    await leave_everywhere(front, pending.user_id)
