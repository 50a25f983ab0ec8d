"""What one user may see of one room."""

from collections.abc import Callable
from functools import cached_property
from itertools import pairwise

from msgspec.structs import replace

from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.client_format import gist_json
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import StateKey
from cairn.protocol.visibility import user_may_see, visible
from cairn.rooms.erased import erasure_over
from cairn.rooms.hooks import Hook
from cairn.rooms.model import Checkpoint, Compacted, Entry, StateVersion, Unknown, Verdict
from cairn.rooms.past.member_events import member_events_from
from cairn.rooms.past.past_states import PastState
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.store import checkpoints
from cairn.rooms.unverified.precautions import visibility_in
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.gists import own_gists
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.own_events import transaction_id_of
from cairn.rooms.views.rendering import (
    StateEvent,
    has_url,
    render_entry,
    render_state,
    with_replaced,
)
from cairn.rooms.views.standing import last_before_leaving, standing_of
from cairn.rooms.views.sync_rules import is_wanted
from cairn.rooms.write.redactions import has_effect

FILLER = "org.matrix.dummy_event"
"""What servers send to merge a room's extremities."""

annotate: "Hook[Callable[[Sight, Entry, JsonObject], None]]" = Hook()
"""Adds to the `unsigned` of an event that a user reads from the past. Live events skip it."""


def not_in_room() -> MatrixError:
    """The same for a room that does not exist, so that outsiders cannot tell."""
    return forbidden("You are not in that room, and its history is not public")


def visibility_at(room: Room, state: StateVersion | None = None) -> str:
    return visibility_in(room, None if state is None else PastState(state))


def is_withheld(room: Room, entry: Entry) -> bool:
    """True of filler, of the aliases that old rooms let any outsider set, and of a redaction with
    no right to its target: clients would obey it."""
    event = entry.event
    if event.type == names.ALIASES and room.version.special_aliases and entry.state_before:
        return room.membership(event.sender, entry.state_before) != "join"
    if event.type == FILLER and event.state_key is None:
        return True
    if not event.redacts:
        # Clients also look for a target where the room's version has none.
        return event.type == names.REDACTION and not entry.redacted_by
    return server_of(event.sender) != room.shard.server_name and not has_effect(room, entry)


class Sight:
    def __init__(self, room: Room, viewer: Viewer) -> None:
        self.room = room
        self.viewer = viewer
        self.standing = standing_of(room, viewer.user_id)
        self.is_joined = self.standing.membership == "join"
        self._circumstances: dict[PastState, tuple[str, str | None]] = {}

    def readable_state(self) -> PastState | None:
        """The current state, or that at which a former member left. None for an outsider."""
        if self.is_joined or visibility_at(self.room) == "world_readable":
            return PastState(self.room.current)
        return self.left_state() if self.standing.left_position else None

    def left_state(self) -> PastState:
        standing = self.standing
        return PastState.at_position(self.room, standing.left_state, standing.left_position)

    def sees(self, entry: Entry) -> bool:
        if entry.verdict is not Verdict.ACCEPTED or is_withheld(self.room, entry):
            return False
        if entry.state_before is None:
            return self._sees_outlier(entry)
        before = PastState.at_event(self.room, entry.state_before, entry.number)
        setting, membership = self._at(before)
        if self.room.head.veils and membership != "join":
            setting = visibility_in(self.room, before, entry.number)
        later = self.is_joined or (
            entry.position <= self.standing.left_position and not self._has_left_in(before)
        )
        user_id = self.viewer.user_id
        return user_may_see(entry.event, user_id, setting, membership, joined_later=later)

    def is_erased(self, entry: Entry) -> bool:
        """Whether an event's sender had it erased before the viewer could read it."""
        if (erasure := erasure_over(self.room, entry)) is None:
            return False
        if self.is_joined and self.standing.position <= erasure.position:
            return False
        if any(
            began <= erasure.position and entry.position <= ended for began, ended in self._stays
        ):
            return False
        if entry.state_before is None:
            return True
        before = PastState.at_event(self.room, entry.state_before, entry.number)
        return self._at(before)[1] != "join"

    @cached_property
    def _stays(self) -> list[tuple[int, int]]:
        """The positions between which the viewer was joined, before their present membership."""
        if not self.standing.left_position:
            return []
        number = self.room.state_number((names.MEMBER, self.viewer.user_id))
        changes = pairwise(member_events_from(self.room, number))
        return [
            (old.position, new.position) for new, old in changes if old.event.membership == "join"
        ]

    def sees_state(self, state: PastState) -> bool:
        """For a state from before the viewer left, if they have."""
        was_in = self.is_joined or self.standing.left_position > 0
        return visible(*self._at(state), joined_later=was_in)

    def could_have_seen(self, gone: Compacted) -> bool:
        if gone.verdict is not Verdict.ACCEPTED:
            return False
        if gone.state_before is None:
            return self.is_joined and visible(visibility_at(self.room), None, joined_later=True)
        before = PastState.at_event(self.room, gone.state_before, gone.number)
        later = self.is_joined or (self._left_after(gone) and not self._has_left_in(before))
        return visible(*self._at(before), joined_later=later)

    def checkpoint(self, checkpoint: Checkpoint | None) -> Checkpoint | None:
        """What to tell the viewer when a list of theirs ends at the room's latest."""
        return checkpoint and checkpoints.for_reader(self.room, checkpoint, self._last_readable())

    def absent(self, absent: Compacted | Unknown) -> Compacted | Unknown:
        return checkpoints.absent_for_reader(self.room, absent, self._last_readable())

    def wants(self, entry: Entry, wanted: EventFilter) -> bool:
        """Whether an event passes a filter and the ignore list, and may be seen."""
        event = entry.event
        is_state = event.state_key is not None
        with_url = wanted.contains_url is not None and has_url(event)
        passes = is_wanted(wanted, self.viewer, event.type, event.sender, is_state, with_url)
        return passes and self.sees(entry)

    def render(self, entry: Entry, *, with_room_id: bool = True) -> bytes:
        event, viewer = entry.event, self.viewer
        if event.type == names.MEMBER and event.state_key == viewer.user_id:
            membership = event.membership
        elif entry.state_before is None:
            membership = None
        else:
            membership = self._at(PastState.at_event(self.room, entry.state_before, entry.number))[
                1
            ]
        unsigned: JsonObject = {"membership": membership or "leave"}
        if event.sender == viewer.user_id and (
            transaction_id := transaction_id_of(self.room, entry, viewer.device_id)
        ):
            unsigned["transaction_id"] = transaction_id
        for observer in annotate.observers:
            observer(self, entry, unsigned)
        if self.is_erased(entry):
            entry = replace(entry, event=redact_event(event, self.room.version))
        redaction = self.room.entry(entry.redacted_by) if entry.redacted_by else None
        if redaction is not None and (not self.sees(redaction) or self.is_erased(redaction)):
            unsigned["redacted_because"] = _unseen_redaction(self.room, entry)
            entry = replace(entry, redacted_by=0)
        return render_entry(self.room, entry, unsigned, with_room_id=with_room_id)

    def render_state(self, key: StateKey, number: int) -> StateEvent:
        """An event as a part of some state, with no room ID."""
        if key != (names.MEMBER, self.viewer.user_id):
            return render_state(self.room, key[0], number)
        # Their own past is never hidden. Clients learn from the invite that a chat is direct.
        gist, replaced = own_gists(self.room, key[1], number)
        return StateEvent(gist.event_id, gist.sender, with_replaced(gist_json(gist, key), replaced))

    def _at(self, state: PastState) -> tuple[str, str | None]:
        if state not in self._circumstances:
            membership = state.membership(self.room, self.viewer.user_id)
            # A member sees what happens whatever the setting, which may lie in a cold pack.
            setting = "joined" if membership == "join" else visibility_in(self.room, state)
            self._circumstances[state] = (setting, membership)
        return self._circumstances[state]

    def _has_left_in(self, state: PastState) -> bool:
        """Events that follow a departure can be stored before it takes effect here."""
        key = (names.MEMBER, self.viewer.user_id)
        return bool(self._departures) and state.number(self.room, key) in self._departures

    @cached_property
    def _departures(self) -> set[int]:
        """The viewer's member events that lead from a join to the state at which they left."""
        key, graph, found = (names.MEMBER, self.viewer.user_id), self.room.graph, set[int]()
        number = self.room.state_number(key, self.standing.left_state)
        while number and (node := graph.node(number)).membership != "join":
            found.add(number)
            number = next((cited for cited in node.auth if graph.node(cited).key == key), 0)
        return found if number else set()

    def _last_readable(self) -> int:
        room, standing = self.room, self.standing
        if self.is_joined or visible(*self._at(PastState(room.current)), joined_later=False):
            return room.last_number
        key = (names.MEMBER, self.viewer.user_id)
        return max(room.state_number(key, standing.left_state), last_before_leaving(room, standing))

    def _left_after(self, gone: Compacted) -> bool:
        """An event that came later lies before a departure if it has an earlier member event."""
        if not self.standing.left_position:
            return False
        if gone.number <= last_before_leaving(self.room, self.standing):
            return True
        key = (names.MEMBER, self.viewer.user_id)
        departure = self.room.state_number(key, self.standing.left_state)
        return self.room.state_number(key, gone.state_before) < departure

    def _sees_outlier(self, entry: Entry) -> bool:
        """With no state known around it, an event is shown only as a part of readable state."""
        state = self.readable_state()
        return (
            state is not None
            and entry.event.state_key is not None
            and state.number(self.room, entry.event.key) == entry.number
        )


def _unseen_redaction(room: Room, target: Entry) -> JsonObject:
    """Clients need a whole event here to show one as redacted. This hides the real one."""
    event_id = target.event.event_id
    return {
        "type": names.REDACTION,
        "event_id": f"$redaction-{event_id[1:]}",
        "room_id": room.room_id,
        "sender": f"@History:{room.shard.server_name}",
        "origin_server_ts": target.event.origin_server_ts,
        "redacts": event_id,
        "content": {"redacts": event_id},
    }


def look_into(shard: Shard, room_id: str, viewer: Viewer) -> tuple[Sight, PastState]:
    """A room and its readable state, for a member, a former member or a public room; or a 403."""
    if room := open_room(shard, room_id):
        sight = Sight(room, viewer)
        if (state := sight.readable_state()) is not None:
            return sight, state
    raise not_in_room()
