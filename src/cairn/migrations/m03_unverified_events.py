"""Taking over what older formats kept of unverified events."""

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.federation.fetch.shard.recheck_store import RECHECKS, ask_to_recheck, is_shared
from cairn.federation.verify.shard.late_state import Point
from cairn.federation.verify.shard.left_out_store import (
    LEFT_OUT,
    LeftOut,
    keep,
    note_omissions,
    remove_banned,
)
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room

_ALL_LISTED = ""
"""The key of the row by which formats 4 and 5 marked this step as finished."""


class _LeftOutInFormat3(msgspec.Struct, array_like=True):
    server: str
    event_id: str
    json: bytes
    is_in_state: bool


_FORMAT_3 = Records(
    154,
    "events left out of joins",
    _LeftOutInFormat3,
    Retention(Keep.QUEUE, "Emptied when the shard is first opened.", (WORKING,)),
)


@migration(3)
def list_old_rooms(shard: Shard, progress: Progress) -> None:
    """Format 3 dropped some unverified events with no trace, so any shared room may lack state."""
    if RECHECKS.get(shard, _ALL_LISTED) is not None:
        RECHECKS.delete(shard, _ALL_LISTED)
        return
    for room_id in room_ids(shard):
        if (room := open_room(shard, room_id)) is not None and is_shared(room):
            _take_over(room)
            ask_to_recheck(shard, room_id)
        _FORMAT_3.delete_under(shard, room_id)
        shard.pause()


def _take_over(room: Room) -> None:
    with room.writing():
        for _, old in _FORMAT_3.under(room.shard, room.room_id):
            if LEFT_OUT.get(room.shard, room.room_id, old.event_id) is None:
                keep(room, LeftOut(old.event_id, old.json, old.server, "", True, True))
            if old.is_in_state:
                remove_banned(room, note_omissions(room, [old.event_id], Point()))
            room.shard.pause()
