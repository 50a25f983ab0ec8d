"""Whether a cluster has healed from a fault, by `cairn status`.

The load leaves some rooms with one ban that nobody can prove. No status over those is "healthy".
"""

import re
from collections.abc import Collection

from sim.matrix.signing import Json

_ONE_EVENT_AND_NO_PRECAUTION = re.compile(
    r"The state of (\S+) lacks 1 of its events, for want of a signing key of \S+\. "
)
_UNLISTED = re.compile(r"Rooms with unverified state that are not listed: (\d+)\.")
_OF_A_FLAW = ("The state of ", "Damage was found ")


def has_healed(status: Json, unproven_rooms: Collection[str]) -> bool:
    """It is healthy, or would be but for the one event that each of those rooms must lack."""
    if status["healthy"]:
        return True
    # A blob that cannot be read is a problem, and leaves no node to spare.
    is_whole = status["can_lose"] > 0 or not status["problems"]
    is_up = status["ready"] and all(node["up"] for node in status["nodes"])
    are_known = all(room in unproven_rooms for room in status.get("unverified_room_ids", ()))
    return bool(is_up and is_whole and are_known) and _are_expected(
        status["warnings"], unproven_rooms
    )


def _are_expected(warnings: list[str], unproven_rooms: Collection[str]) -> bool:
    """Rooms that lack more, or fail safe, are listed first."""
    count = 0
    for warning in warnings:
        if (room := _ONE_EVENT_AND_NO_PRECAUTION.match(warning)) and room[1] in unproven_rooms:
            count += 1
        elif unlisted := _UNLISTED.match(warning):
            count += int(unlisted[1])
        elif warning.startswith(_OF_A_FLAW):
            return False
    return 0 < count <= len(unproven_rooms)
