"""What clients are shown of each member's event, kept out of the packs.

A live event goes out with its sender's member event, and a member event with the content that it
replaces, whether live or in a page. Those may be of any age, and reading one from the vault unpacks
a whole block. So a room that has readers keeps a small row for each member who has been heard from.
The rows only repeat the bodies: one that is absent or out of date costs a read, and nothing more.
"""

import msgspec

from cairn.accounts.erasures import erasure_of
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.protocol.client_format import Gist, gist_of
from cairn.protocol.events import redact_event
from cairn.protocol.names import HISTORY_VISIBILITY_KEY, MEMBER, StateKey
from cairn.rooms.model import Entry, Found
from cairn.rooms.past.past_states import PastState
from cairn.rooms.room import Room
from cairn.rooms.unverified.precautions import visibility_in
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

MAX_GIST_BYTES = 2048
OPEN_HISTORY = ("shared", "world_readable")

GISTS = Table(
    89,
    "member gists",
    Retention(Keep.FLOOR, "At most a row for each member event of a room's current state."),
)
"""By room and user."""


class _Row(msgspec.Struct, array_like=True, gc=False):
    number: int
    gist: Gist
    replaced: Gist | None = None
    version: int = 1
    """Rows of version 1 do not say what was replaced. In version 2 that is the event which this
    one cites, and in `_AS_SHOWN` the one that the timeline shows it to replace."""
    earlier: tuple[int, Gist | None] | None = None
    """The number of the member's event before, and what the timeline shows that to replace."""


_AS_SHOWN = 3
_AT_HAND_BYTES = 600
_at_hand: "FixedCache[tuple[int, str], bytes]" = fixed_cache(
    MemoryClass("member gists", 16 * MIB), _AT_HAND_BYTES + 150
)
"""The rows that were written last. Most members speak or leave soon after they join, if ever."""


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Row).decode


def gist_at(room: Room, key: StateKey, number: int) -> Gist:
    """Of the state event with this key and number."""
    if (event := room.events.cached(number)) is not None:
        return gist_of(event)
    row = _row(room, key[1], number) if key[0] == MEMBER else None
    return row.gist if row else gist_of(room.event(number))


def replaced_by(room: Room, entry: Entry) -> Gist | None:
    """What a timeline event's key held just before it."""
    event = entry.event
    if event.state_key is None:
        return None
    row = _stored(room, event.state_key) if event.type == MEMBER else None
    if row and row.version == _AS_SHOWN and row.number == entry.number:
        return _unless_erased(room, row.replaced)
    if row and row.earlier and row.earlier[0] == entry.number:
        return _unless_erased(room, row.earlier[1])
    return _find_replaced(room, entry, row)


def note_arrival(room: Room, entry: Entry) -> Gist | None:
    """Like `replaced_by`, for an event that has just come. It keeps the answer for later pages."""
    event = entry.event
    if event.type != MEMBER or event.state_key is None:
        return replaced_by(room, entry)
    newest = room.history.newest(event.key)
    is_current = newest.number == entry.number
    is_newcomer = is_current and not newest.previous_since
    old = None if is_newcomer else _stored(room, event.state_key)
    replaced = _find_replaced(room, entry, old)
    if is_current:
        earlier = (old.number, old.replaced) if old and old.version == _AS_SHOWN else None
        _keep(
            room, event.state_key, _Row(entry.number, gist_of(event), replaced, _AS_SHOWN, earlier)
        )
    return replaced


def _find_replaced(room: Room, entry: Entry, row: _Row | None) -> Gist | None:
    if entry.state_before is None:
        return None
    number = PastState.at_event(room, entry.state_before, entry.number).number(
        room, entry.event.key
    )
    if row and row.number == number:
        return _unless_erased(room, row.gist)
    return _unless_erased(room, gist_of(room.event(number))) if number else None


def _unless_erased(room: Room, replaced: Gist | None) -> Gist | None:
    """All members share these, so none of them is shown erased content that has been replaced."""
    if replaced is None or not erasure_of(room.shard, replaced.sender, replaced.origin_server_ts):
        return replaced
    found = room.lookup(replaced.event_id)
    if not isinstance(found, Found):
        return None
    return gist_of(redact_event(found.entry.event, room.version))


def member_gists(
    room: Room, user_id: str, number: int, may_write: bool
) -> tuple[Gist, Gist | None]:
    """Like `own_gists`, as every member may see them."""
    gist, replaced = own_gists(room, user_id, number, may_write)
    return gist, replaced if replaced and _is_past_open(room, number) else None


def own_gists(
    room: Room, user_id: str, number: int, may_write: bool = False
) -> tuple[Gist, Gist | None]:
    """A member event and the one that it replaced. If `may_write`, it is the current one."""
    if (row := _row(room, user_id, number)) and row.version > 1:
        return row.gist, _unless_erased(room, row.replaced)
    gist = row.gist if row else gist_of(room.event(number))
    replaced = _cited_gist(room, user_id, number)
    if may_write:
        _keep(room, user_id, _Row(number, gist, replaced, version=2))
    return gist, replaced


def replaced_gist(room: Room, key: StateKey, number: int) -> Gist | None:
    """The event that a piece of state replaced, unless it is unknown or not for every member."""
    if key[0] == MEMBER:
        return _cited_gist(room, key[1], number) if _is_past_open(room, number) else None
    before = _state_before(room, number)
    if before is None or visibility_in(room, before) not in OPEN_HISTORY:
        return None
    previous = before.number(room, key)
    return _unless_erased(room, gist_at(room, key, previous)) if previous else None


def _is_past_open(room: Room, number: int) -> bool:
    """Whether every member may see the state before an event. If unknown, today's rule holds."""
    return (
        has_always_been_open(room)
        or visibility_in(room, _state_before(room, number)) in OPEN_HISTORY
    )


def has_always_been_open(room: Room) -> bool:
    if number := room.state_number(HISTORY_VISIBILITY_KEY):
        before = _state_before(room, number)
        if before is None or before.number(room, HISTORY_VISIBILITY_KEY):
            return False
    return not room.head.veils and visibility_in(room) in OPEN_HISTORY


def _state_before(room: Room, number: int) -> PastState | None:
    record = room.events.record(number)
    if record is None or (version := record.states[0]) is None:
        return None
    return PastState.at_event(room, version, number)


def _cited_gist(room: Room, user_id: str, number: int) -> Gist | None:
    """A member's last event is cited, and so known even if this one came with no state."""
    node, key = room.graph.node, (MEMBER, user_id)
    previous = next((cited for cited in node(number).auth if node(cited).key == key), 0)
    return _unless_erased(room, gist_at(room, key, previous)) if previous else None


def keep_gist(room: Room, user_id: str, number: int, gist: Gist) -> None:
    replaced = _cited_gist(room, user_id, number)
    _keep(room, user_id, _Row(number, gist, replaced, version=2))


def _keep(room: Room, user_id: str, row: _Row) -> None:
    if len(row.gist.content) + len(row.replaced.content if row.replaced else b"") <= MAX_GIST_BYTES:
        GISTS.put(room.shard, room.prefix + user_id.encode(), stored := _encode(row))
        _at_hand.pop(place := (room.history.owner, user_id), None)
        if len(stored) + len(user_id) <= _AT_HAND_BYTES:
            _at_hand[place] = stored


def _row(room: Room, user_id: str, number: int) -> _Row | None:
    return row if (row := _stored(room, user_id)) and row.number == number else None


def _stored(room: Room, user_id: str) -> _Row | None:
    stored = _at_hand.get((room.history.owner, user_id))
    stored = stored or GISTS.get(room.shard, room.prefix + user_id.encode())
    return _decode(stored) if stored else None


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    if target.event.type == MEMBER and (user_id := target.event.state_key) is not None:
        GISTS.delete(room.shard, room.prefix + user_id.encode())
        _at_hand.pop((room.history.owner, user_id), None)
