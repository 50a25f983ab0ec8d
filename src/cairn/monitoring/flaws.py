"""Damaged rooms, unverified state and parked messages. A server that has any is not healthy."""

import asyncio
import contextlib
from typing import NamedTuple

from humanfriendly.text import pluralize

from cairn.cluster.client import Cluster
from cairn.cluster.parked_messages import count_parked
from cairn.federation.verify.shard.unverified_report import (
    Unverified,
    merge_unverified,
    unverified_state,
)
from cairn.monitoring.after_restore import restore_warnings
from cairn.rooms.repair.operations import MAX_ROOMS_NAMED, DamagedRooms, damaged_rooms
from cairn.runtime.errors import Unavailable


class Flaws(NamedTuple):
    unverified: Unverified
    damaged: DamagedRooms
    restore_warnings: tuple[str, ...] = ()
    """These leave the server healthy."""
    parked: tuple[tuple[str, int], ...] = ()
    """Some users and rooms, with the number of messages that wait for each."""

    @property
    def is_sound(self) -> bool:
        return not (self.unverified.room_count or self.damaged.count or self.parked)

    def describe(self) -> list[str]:
        warnings = self.unverified.describe()
        if self.damaged.count:
            warnings.append(
                f"Damage was found in {pluralize(self.damaged.count, 'room')}: "
                f"{', '.join(self.damaged.first)}. "
                "cairn verify --room ID says what is wrong, and clears this once the room passes."
            )
        if self.parked:
            waiting = ", ".join(f"{count} for {subject}" for subject, count in self.parked)
            warnings.append(
                f"A bug in Cairn holds up the effects of some writes: {waiting}. They are kept, "
                "and applied once a release mends it. Report the error in the node's log."
            )
        return [*warnings, *self.restore_warnings]


async def find_flaws(cluster: Cluster) -> Flaws:
    """Quick, as it opens no sound room."""
    unverified, damaged, warnings, parked = await asyncio.gather(
        cluster.call_all(unverified_state),
        cluster.call_all(damaged_rooms),
        restore_warnings(cluster),
        cluster.call_all(count_parked),
    )
    first = [room_id for share in damaged for room_id in share.first][:MAX_ROOMS_NAMED]
    count = sum(share.count for share in damaged)
    waiting = tuple(each for share in parked for each in share.items())[:MAX_ROOMS_NAMED]
    return Flaws(merge_unverified(unverified), DamagedRooms(count, first), warnings, waiting)


async def find_flaws_within(cluster: Cluster, patience_s: float) -> Flaws | None:
    """None if a shard does not answer in time."""
    with contextlib.suppress(Unavailable, TimeoutError):
        return await asyncio.wait_for(find_flaws(cluster), patience_s)
    return None
