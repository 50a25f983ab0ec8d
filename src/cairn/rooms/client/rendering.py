"""Turning a room's events into the JSON that clients get."""

from collections.abc import Callable

import msgspec
from lru import LRU

from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject
from cairn.protocol.client_format import Gist, client_json, gist_json
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.client.gists import gist_at
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.write.observers import Hook, on_redaction

MAX_CACHED_EVENTS = 4096
MAX_REPLACED = 4096
MAX_CACHED_EVENT_BYTES = 2048
_OPENING = b'{"unsigned":{'
_JOINED = _OPENING + b'"membership":"join"},'

annotate: Hook[Callable[[Room, Entry, str, JsonObject], None]] = Hook()
"""Adds to the `unsigned` of an event that a user reads from the past. Live events skip it."""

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
        self.events: LRU[tuple[bytes, int], StateEvent] = LRU(MAX_CACHED_EVENTS)
        self.replaced: LRU[tuple[bytes, int], Gist] = LRU(MAX_REPLACED)
        """For a reader who is a little behind, and so pages through what was lately pushed."""


def render_state(room: Room, kind: str, number: int) -> StateEvent:
    """An event as a part of some state, with no room ID."""
    cache, key = room.shard.local(_Cache).events, (room.prefix, number)
    if (rendered := cache.get(key)) is None:
        event = room.events.event_of_type(kind, number)
        rendered = StateEvent(event.event_id, event.sender, client_json(event, with_room_id=False))
        if len(rendered.json) <= MAX_CACHED_EVENT_BYTES:
            cache[key] = rendered
    return rendered


def render_member(room: Room, user_id: str, number: int, may_write: bool = False) -> StateEvent:
    """Like `render_state`, and seldom reads the vault. See `gist_at`."""
    cache, place = room.shard.local(_Cache).events, (room.prefix, number)
    if (rendered := cache.get(place)) is None:
        gist = gist_at(room, key := (MEMBER, user_id), number, may_write)
        rendered = StateEvent(gist.event_id, gist.sender, gist_json(gist, key))
        if len(rendered.json) <= MAX_CACHED_EVENT_BYTES:
            cache[place] = rendered
    return rendered


def _replaced(room: Room, key: StateKey, number: int) -> Gist:
    cache, place = room.shard.local(_Cache).replaced, (room.prefix, number)
    if (gist := cache.get(place)) is None:
        gist = gist_at(room, key, number)
        if len(gist.content) <= MAX_CACHED_EVENT_BYTES:
            cache[place] = gist
    return gist


@on_redaction
def _forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    cache = room.shard.local(_Cache)
    cache.events.pop((room.prefix, target.number), None)
    cache.replaced.pop((room.prefix, target.number), None)


def render_entry(room: Room, entry: Entry, unsigned: JsonObject, *, with_room_id: bool) -> bytes:
    """A timeline event. `unsigned` must not be empty, and gains what every reader sees in it."""
    event = entry.event
    is_state = event.state_key is not None and entry.state_before is not None
    if is_state and (number := room.state_number(key := event.key, entry.state_before)):
        replaced = _replaced(room, key, number)
        unsigned["replaces_state"] = replaced.event_id
        unsigned["prev_sender"] = replaced.sender
        unsigned["prev_content"] = msgspec.Raw(replaced.content)
    if entry.redacted_by and (redaction := room.entry(entry.redacted_by)):
        unsigned["redacted_because"] = msgspec.Raw(client_json(redaction.event))
    body = client_json(event, with_room_id=with_room_id)
    return b'{"unsigned":%b,%b' % (_encode(unsigned), body[1:])


def render_for_members(room: Room, entry: Entry) -> bytes:
    """As everyone sees it who was joined at the time, with no room ID."""
    if entry.event.state_key is None and not entry.redacted_by:
        return _JOINED + client_json(entry.event, with_room_id=False)[1:]
    return render_entry(room, entry, {"membership": "join"}, with_room_id=False)


def with_transaction_id(json: bytes, transaction_id: str) -> bytes:
    """Add to what `render_entry` made, which puts `unsigned` first so that this parses nothing."""
    return b'%b"transaction_id":%b,%b' % (_OPENING, _encode(transaction_id), json[len(_OPENING) :])


def with_room_id(json: bytes, room_id: str) -> bytes:
    return b'%b,"room_id":%b}' % (json[:-1], _encode(room_id))


def raw_content(event: Event) -> msgspec.Raw:
    return _decode_content(event.json).content


def has_url(event: Event) -> bool:
    return event.json.find(b'"url":') >= 0 and isinstance(event.content.get("url"), str)
