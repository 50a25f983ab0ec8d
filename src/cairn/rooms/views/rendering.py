"""Turning a room's events into the JSON that clients get."""

import msgspec

from cairn.accounts.erasures import erasures_noted
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject
from cairn.protocol.client_format import Gist, client_json, gist_json, gist_of
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.erased import erased_state
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.views.gists import member_gists, replaced_by, replaced_gist
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

RENDERED_STATE = MemoryClass("rendered state", 24 * MIB)
_STATE_EVENT_BYTES = 400
_OPENING = b'{"unsigned":{'
_JOINED = _OPENING + b'"membership":"join"},'

_encode = msgspec.json.Encoder().encode


class _Content(msgspec.Struct):
    content: msgspec.Raw


_decode_content = msgspec.json.Decoder(_Content).decode


class StateEvent(msgspec.Struct, gc=False):
    event_id: str
    sender: str
    json: bytes


class _Cache:
    def __init__(self, shard: Shard) -> None:
        self.events: Cache[tuple[bytes, int, int], StateEvent] = Cache(RENDERED_STATE)
        self.redactions: dict[bytes, int] = {}
        """Of state, in each room. An event's content is also shown with whatever replaced it."""

    def key(self, room: Room, number: int) -> tuple[bytes, int, int]:
        changes = state_redactions(room) + room.head.restorations
        return room.prefix, changes, number

    def keep(self, key: tuple[bytes, int, int], event: StateEvent) -> StateEvent:
        self.events.put(key, event, len(event.json) + _STATE_EVENT_BYTES)
        return event


def state_redactions(room: Room) -> int:
    return room.shard.local(_Cache).redactions.get(room.prefix, 0) + erasures_noted(room.shard)


def render_state(room: Room, kind: str, number: int) -> StateEvent:
    """An event as a part of some state, with no room ID."""
    cache = room.shard.local(_Cache)
    if (rendered := cache.events.get(place := cache.key(room, number))) is not None:
        return rendered
    event = room.events.event_of_type(kind, number)
    event = erased_state(room, number, event.sender, event.origin_server_ts) or event
    replaced = replaced_gist(room, event.key, number)
    json = with_replaced(client_json(event, with_room_id=False), replaced)
    return cache.keep(place, StateEvent(event.event_id, event.sender, json))


def render_member(room: Room, user_id: str, number: int, may_write: bool = False) -> StateEvent:
    """Like `render_state`, and seldom reads the vault. See `member_gists`."""
    cache = room.shard.local(_Cache)
    if (rendered := cache.events.get(place := cache.key(room, number))) is not None:
        return rendered
    gist, replaced = member_gists(room, user_id, number, may_write)
    if erased := erased_state(room, number, gist.sender, gist.origin_server_ts):
        gist = gist_of(erased)
    json = with_replaced(gist_json(gist, (MEMBER, user_id)), replaced)
    return cache.keep(place, StateEvent(gist.event_id, gist.sender, json))


def with_replaced(json: bytes, replaced: Gist | None) -> bytes:
    """For a state event that has no `unsigned` yet."""
    if replaced is None:
        return json
    return b'{"unsigned":%b,%b' % (_encode(_replacement(replaced)), json[1:])


def _replacement(replaced: Gist) -> JsonObject:
    return {
        "replaces_state": replaced.event_id,
        "prev_sender": replaced.sender,
        "prev_content": msgspec.Raw(replaced.content),
    }


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    if target.event.state_key is not None:
        room.shard.local(_Cache).redactions[room.prefix] = state_redactions(room) + 1


def render_entry(room: Room, entry: Entry, unsigned: JsonObject, *, with_room_id: bool) -> bytes:
    """A timeline event. `unsigned` must not be empty, and gains what every reader sees in it."""
    return _render(room, entry, unsigned, replaced_by(room, entry), with_room_id)


def _render(
    room: Room, entry: Entry, unsigned: JsonObject, replaced: Gist | None, with_room_id: bool
) -> bytes:
    if replaced is not None:
        unsigned |= _replacement(replaced)
    if entry.redacted_by and (redaction := room.entry(entry.redacted_by)):
        unsigned["redacted_because"] = msgspec.Raw(client_json(redaction.event))
    body = client_json(entry.event, with_room_id=with_room_id)
    return b'{"unsigned":%b,%b' % (_encode(unsigned), body[1:])


def render_for_members(room: Room, entry: Entry, replaced: Gist | None) -> bytes:
    """As everyone sees it who was joined at the time, with no room ID."""
    if replaced is None and not entry.redacted_by:
        return _JOINED + client_json(entry.event, with_room_id=False)[1:]
    return _render(room, entry, {"membership": "join"}, replaced, with_room_id=False)


def with_transaction_id(json: bytes, transaction_id: str) -> bytes:
    """Add to what `render_entry` made, which puts `unsigned` first so that this parses nothing."""
    return b'%b"transaction_id":%b,%b' % (_OPENING, _encode(transaction_id), json[len(_OPENING) :])


def with_room_id(json: bytes, room_id: str) -> bytes:
    return b'%b,"room_id":%b}' % (json[:-1], _encode(room_id))


def raw_content(event: Event) -> msgspec.Raw:
    return _decode_content(event.json).content


def has_url(event: Event, rendered: bytes = b"") -> bool:
    """The client form, if it is at hand, is a third as much to search."""
    is_named = (rendered or event.json).find(b'"url":') >= 0
    return is_named and isinstance(event.content.get("url"), str)
