"""Whether the end of our own line lies behind a gap.

If so, citing it would resolve an ancestor's state with its descendant's, which can void bans and
joins. If not, leaving it out would fork our line. So the server across the gap is asked, and unless
it has gone on from that event by way of the gap, the event counts and our next one cites it.
"""

from operator import attrgetter

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard import successions
from cairn.protocol.identifiers import server_of
from cairn.rooms.gaps import latecomers
from cairn.rooms.model import Found, StateVersion
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.store.head import Tip
from cairn.rooms.write import overtaking
from cairn.rooms.write.overtaking import OWN_LINES


class OwnLine(Struct):
    event_id: str
    """Our last event, or a descendant of it."""
    dated_ms: int | None
    is_taken: bool
    """The source was in the room by then, and has acknowledged every event of ours."""
    member: str
    """Of ours. The template of their join names a server's extremities."""


@operation("federation.own_line")
def own_line(shard: Shard, room_id: str, source: str, states: list[StateVersion]) -> OwnLine | None:
    """What to ask before a gap is crossed on these states, or with none, about those crossed."""
    with (room := require_room(shard, room_id)).writing():
        own = room.head.own_tip
        if own is None or all(tip.number != own.number for tip in room.head.tips):
            return None
        if not (states or overtaking.is_beside_gap(room, own)):
            return None
        states = states or [_deepest_state(room)]
        # No server gives a banned user a template.
        member = _member_in(room, shard.server_name, states[0])
        if member is None:  # Nobody is left to go on with it.
            OWN_LINES.delete(shard, room_id)
            return None
        if _is_ours(room, own.event_id) and not _may_be_accepted(room, own, states):
            OWN_LINES.put(shard, room_id, value=0)
            return None
        entry = room.events.outline(own.number)
        is_unsent = shard.local(OutboundLog).is_unsent(room_id, source)
        is_taken = not is_unsent and _member_in(room, source, own.state) is not None
        dated_ms = entry.event.origin_server_ts if entry else None
        return OwnLine(own.event_id, dated_ms, is_taken, member)


@operation("federation.note_own_line")
def note_own_line(
    shard: Shard,
    room_id: str,
    event_id: str,
    source: str,
    extremities: list[str],
    states: list[StateVersion],
) -> None:
    """`extremities` are the source's, if it has the event and does not cite it beside the gap.

    One of them that is no extremity here may show that it has refused what followed that.
    """
    with (room := require_room(shard, room_id)).writing():
        record, tips = room.events.find(event_id), {tip.event_id: tip for tip in room.head.tips}
        passed = set(extremities).difference(tips, room.unknown_among(extremities))
        if record is None or not extremities or any(_is_ours(room, each) for each in passed):
            OWN_LINES.put(shard, room_id, value=0)
            return
        OWN_LINES.put(shard, room_id, value=record.number)
        if not passed and event_id in tips and _may_be_accepted(room, tips[event_id], states):
            successions.note_gone_on(room, tips[event_id], source, states)
        overtaking.ask_for_review(room)


def _deepest_state(room: Room) -> StateVersion:
    return max(room.head.tips, key=attrgetter("depth")).state


def _member_in(room: Room, server: str, state: StateVersion) -> str | None:
    """One of its users who is joined both now and in that state. Pauses."""
    for user_id, _ in room.members("join", server):
        if room.membership(user_id, state) == "join":
            return user_id
        room.shard.pause()
    return None


def _is_ours(room: Room, event_id: str) -> bool:
    found = room.lookup(event_id)
    return (
        isinstance(found, Found) and server_of(found.entry.event.sender) == room.shard.server_name
    )


def _may_be_accepted(room: Room, tip: Tip, states: list[StateVersion]) -> bool:
    """A server holds an event that it has soft-failed, and yet never cites it."""
    if (entry := room.entry(tip.number)) is None:
        return False
    event = entry.event
    return any(
        (event.state_key is not None and room.state_number(event.key, state) == tip.number)
        or latecomers.allows(room, event, state)
        for state in states or [_deepest_state(room)]
    )
