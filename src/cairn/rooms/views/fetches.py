"""How far a member may have read a room ahead of their syncs, as a device does after a push."""

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.views.sight import Sight

FETCHED_TO = Records(
    1564, "where members last fetched", int, Retention(Keep.FLOOR, "One row a local user and room.")
)
"""By room and user: a position after which nothing that they fetched had come."""


def note_fetch(sight: Sight) -> None:
    """Call it after the last pause of a read that may give events which no sync has yet."""
    _note(sight, sight.room.position)


def note_bundles(sight: Sight) -> None:
    """The same for a read of old events, whose bundled replies and edits may be new."""
    if sight.bundled_to:
        _note(sight, sight.bundled_to)


def _note(sight: Sight, position: int) -> None:
    room, viewer = sight.room, sight.viewer
    if sight.is_joined and level_of(room.shard) >= 7 and fetched_to(sight) < position:
        FETCHED_TO.put(room.shard, room.room_id, viewer.user_id, value=position)


def fetched_to(sight: Sight) -> int:
    return FETCHED_TO.get(sight.room.shard, sight.room.room_id, sight.viewer.user_id) or 0
