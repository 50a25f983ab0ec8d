"""The shard's side of `rechecking`."""

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.fetch.shard.gaps import Survey, survey_of
from cairn.federation.verify.shard.late_state import Point, put_back
from cairn.federation.verify.shard.left_out_store import (
    TALLIES,
    note_omissions,
    remove_banned,
    restore,
)
from cairn.federation.verify.shard.room_keys import Standing, standing_in
from cairn.rooms.inbox.arrivals import arrival_in, own_join
from cairn.rooms.inbox.inbox import NO_ORIGIN, Inbox
from cairn.rooms.model import Found, StateVersion
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room

MAX_ATTEMPTS = 60
"""About two weeks of them."""

RECHECKS = Records(
    64,
    "rooms to compare with a peer",
    int,
    Retention(Keep.QUEUE, "A row a room, until a peer answers or for 60 tries.", (WORKING,)),
)


class Recheck(msgspec.Struct):
    survey: Survey
    standing: Standing
    join_id: str | None
    """Our join through another server."""
    newest_id: str


@operation("federation.ask_to_recheck")
def ask_to_recheck(shard: Shard, room_id: str) -> None:
    require_room(shard, room_id)
    RECHECKS.put(shard, room_id, value=0)
    shard.local(Inbox).ask_to_verify(room_id, NO_ORIGIN)


def rooms_to_recheck(shard: Shard) -> list[str]:
    """A row with no room ID may be left until migration 3 has run."""
    return [room_id for key, _ in RECHECKS.under(shard) if (room_id := parts_of(key, str)[0])]


@operation("federation.plan_recheck")
def plan_recheck(shard: Shard, room_id: str, has_gained: bool) -> Recheck | None:
    """None unless one is due. `has_gained` says that some key has just been found."""
    tally = TALLIES.get(shard, room_id)
    if tally and tally.is_partial and (has_gained or not tally.size):
        TALLIES.delete(shard, room_id)
        if tally.size:
            TALLIES.put(shard, room_id, value=msgspec.structs.replace(tally, is_partial=False))
        RECHECKS.put(shard, room_id, value=0)
    if (attempts := RECHECKS.get(shard, room_id)) is None:
        return None
    room, standing = open_room(shard, room_id), standing_in(shard, room_id)
    if room is None or not is_shared(room) or attempts >= MAX_ATTEMPTS:
        RECHECKS.delete(shard, room_id)
        return None
    RECHECKS.put(shard, room_id, value=attempts + 1)
    join = own_join(room)
    return Recheck(
        survey_of(room), standing, join.event.event_id if join else None, room.extremities[-1]
    )


@operation("federation.mend_state")
def mend_state(
    shard: Shard,
    room_id: str,
    event_id: str,
    theirs: StateVersion,
    lacking: list[str],
    is_believed: bool,
) -> None:
    """Take up what a peer has in the state before an event, and we do not."""
    room = require_room(shard, room_id)
    with room.writing():
        found = room.lookup(event_id)
        if not isinstance(found, Found) or (ours := found.entry.state_before) is None:
            return
        differing = room.state_difference(ours, theirs).items()
        entries = {key: new for key, (old, new) in differing if new and not (old and is_believed)}
        point = Point(ours, None if is_believed else ours, found.entry.number - 1)
        if entries:
            put_back(room, entries, point)
        remove_banned(room, note_omissions(room, lacking, point))
        restore(room, lacking)


@operation("federation.end_recheck")
def end_recheck(shard: Shard, room_id: str) -> None:
    RECHECKS.delete(shard, room_id)


def is_shared(room: Room) -> bool:
    return room.is_joined and (len(room.joined_servers) > 1 or arrival_in(room).depth > 0)
