"""The shard's side of a roll call: whom to ask about which members, and what the answers change."""

import enum
import logging
from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.operations import operation, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.federation.fetch.shard.gaps import Survey, survey_of
from cairn.federation.receive.shard.receiving import receive_events
from cairn.federation.verify.shard.room_keys import standing_in
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.membership import roll_calls
from cairn.rooms.membership.expected_invites import EXPECTED
from cairn.rooms.membership.intents import join_under_way
from cairn.rooms.membership.outdated_joins import end_outdated
from cairn.rooms.membership.roll_calls import CONTESTED, ROLL_CALLS
from cairn.rooms.model import Found
from cairn.rooms.past.member_events import member_events_from
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.services.membership.shard.joining import is_unsent

logger = logging.getLogger(__name__)

MAX_MEMBERS, MAX_MODERATORS = 100, 3
CONFIRMATION_MS = 5000
"""For which the answers must stand with no event arriving, as the removal may be on its way."""
REASON = "The room's other servers no longer have this user as a member"


class Word(enum.Enum):
    JOINED = "the member is in the room"
    INVITED = "the member is only invited"
    OUT = "the member has nothing to leave"
    NOT_YET = "it must be asked again"
    NONE = "it cannot tell"


class Listed(Struct):
    user_id: str
    join_id: str
    moderators: list[str]
    """Servers that could remove the member, so that their word gives them no new power."""


class Roll(Struct):
    signs: int
    is_joined: bool
    members: list[Listed]
    """Those who are joined here. If none is, those whose departure is contested."""
    via: str
    witnesses: list[str]
    behind: list[str]
    """Servers that have yet to be sent some of our events, and whose word must wait."""
    survey: Survey


@operation("membership.read_roll")
def read_roll(shard: Shard, room_id: str) -> Roll | None:
    with (room := require_room(shard, room_id)).writing():
        if (call := ROLL_CALLS.get(shard, room_id)) is None:
            return None
        standing = standing_in(shard, room_id)
        members = _joined(room, standing.ranks) if room.is_joined else _contested(room, call.via)
        if not is_allowed(room, shard.server_name):  # Every server refuses us, member or not.
            members = []
        via = call.via if call.via in room.joined_servers else ""
        witnesses = [*filter(None, [via]), *standing.witnesses]
        servers = {*witnesses, *(server for each in members for server in each.moderators)}
        behind = [server for server in servers if is_unsent(shard, room_id, server)]
        return Roll(call.signs, room.is_joined, members, via, witnesses, behind, survey_of(room))


def _joined(room: Room, ranks: dict[str, float]) -> list[Listed]:
    levels, ours = room.power_levels(), room.shard.server_name
    able = [server for server in ranks if server != ours and is_allowed(room, server)]
    highest = sorted(able, key=lambda server: (-ranks[server], server))[:MAX_MODERATORS]
    return [
        Listed(user, room.event_id(number), [s for s in highest if ranks[s] > levels.user(user)])
        for user, number in list(islice(room.members("join", ours), MAX_MEMBERS))
    ]


def _contested(room: Room, via: str) -> list[Listed]:
    listed = []
    for key, (_, join_id) in list(islice(CONTESTED.under(room.shard, room.room_id), MAX_MEMBERS)):
        removal = room.state_event((MEMBER, user_id := parts_of(key, str)[0]))
        server = server_of(removal.sender) if removal and removal.sender != user_id else via
        if server in room.joined_servers:
            listed.append(Listed(user_id, join_id, [server]))
    return listed


@operation("membership.word_in")
def word_in(shard: Shard, room_id: str, user_id: str, event_ids: list[str]) -> Word:
    """What a server says of the member by citing these events."""
    room = require_room(shard, room_id)
    own = member_events_from(room, room.state_number((MEMBER, user_id)))
    used = next((each.event for each in own if each.event.membership != "join"), None)
    for event_id in event_ids:
        found, expected = room.lookup(event_id), EXPECTED.get(shard, room_id, event_id)
        holder = found.entry if isinstance(found, Found) else expected
        if holder and holder.event.key == (MEMBER, user_id):
            if holder.event.membership != "invite":
                return Word.JOINED if holder.event.membership == "join" else Word.OUT
            # Nothing has voided a join whose invite still stands, so that server lacks it.
            return Word.NOT_YET if used and used.event_id == event_id else Word.INVITED
    return Word.NONE


@operation("membership.member_event")
def member_event(shard: Shard, room_id: str, user_id: str) -> Event | None:
    return require_room(shard, room_id).state_event((MEMBER, user_id))


@operation("membership.receive_tips")
def receive_tips(shard: Shard, room_id: str, server: str, tips: list[Event]) -> None:
    receive_events(shard, shard.index, server, tips)


@operation("membership.note_not_out")
def note_not_out(shard: Shard, room_id: str, signs: int, is_final: bool) -> None:
    if (call := ROLL_CALLS.get(shard, room_id)) is None:
        return
    if is_final and call.signs == signs:
        ROLL_CALLS.delete(shard, room_id)
    elif call.first_out:
        call.first_out = None
        ROLL_CALLS.put(shard, room_id, value=call)


@operation("membership.note_all_out")
def note_all_out(shard: Shard, room_id: str, members: list[Listed], invited: list[str]) -> None:
    """The leave of a member whom the room has `invited` is not sent: it would read as a decline."""
    with (room := require_room(shard, room_id)).writing():
        is_current = members == _joined(room, standing_in(shard, room_id).ranks)
        call = ROLL_CALLS.get(shard, room_id)
        if call is None or not is_current or join_under_way(shard, room_id):
            return
        first_out = call.first_out
        if first_out is None or _has_heard_since(room, first_out[1]):
            first_out = stamp_ms(shard), room.last_number
        if (due_ms := first_out[0] + CONFIRMATION_MS) <= aged_ms(shard):
            _take_out(room, members, invited)
        elif call := ROLL_CALLS.get(shard, room_id):
            call.first_out, call.due_ms = first_out, due_ms
            ROLL_CALLS.put(shard, room_id, value=call)
            wake(shard, roll_calls.offer_roll_calls)


def _take_out(room: Room, members: list[Listed], invited: list[str]) -> None:
    for member in members:
        if join := room.state_event((MEMBER, member.user_id)):
            logger.warning("%s is out of %s, by its other servers' word", join.sender, room.room_id)
            end_outdated(room, join, REASON, member.user_id not in invited)
            roll_calls.contest(room, member.user_id, join.event_id)
        room.shard.pause()


def _has_heard_since(room: Room, number: int) -> bool:
    for later in range(room.last_number, number, -1):
        entry = room.entry(later)
        if entry and server_of(entry.event.sender) != room.shard.server_name:
            return True
        room.shard.pause()
    return False
