"""Filters: https://spec.matrix.org/latest/client-server-api/#filtering

They are frozen and hashable, so that readers with equal filters can share rendered replies.
"""

import json
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta

from cairn.protocol.canonical import MAX_INTEGER, JsonObject
from cairn.protocol.errors import bad_json
from cairn.runtime.cache import cached
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T")

MAX_FILTER_BYTES = 64 << 10
MAX_LIMIT = 1000
MAX_TYPES, MAX_TYPE_LENGTH, MAX_WILDCARDS = 200, 255, 400
FILTERS = MemoryClass("parsed filters", 8 * MIB)

Patterns = tuple[str, ...]
Users = frozenset[Annotated[str, Meta(pattern=r"^@.*:")]]
Rooms = frozenset[Annotated[str, Meta(pattern=r"^!")]]


class EventFilter(msgspec.Struct, frozen=True, omit_defaults=True, cache_hash=True):
    limit: Annotated[int, Meta(ge=0, le=2**53)] | None = None
    types: Patterns | None = None
    not_types: Patterns = ()
    senders: Users | None = None
    not_senders: Users = frozenset()
    rooms: Rooms | None = None
    not_rooms: Rooms = frozenset()
    contains_url: bool | None = None
    lazy_load_members: bool = False
    include_redundant_members: bool = False
    unread_thread_notifications: bool = False

    def check_size(self) -> None:
        for types in (self.types or (), self.not_types):
            if len(types) > MAX_TYPES or any(len(each) > MAX_TYPE_LENGTH for each in types):
                raise bad_json(f"A list may have {MAX_TYPES} types of {MAX_TYPE_LENGTH} characters")
            if "".join(types).count("*") > MAX_WILDCARDS:
                raise bad_json(f"A list of types may have at most {MAX_WILDCARDS} wildcards")

    @property
    def allows_all(self) -> bool:
        choices = (self.types, self.senders, self.rooms, self.contains_url)
        return choices == (None,) * 4 and not (self.not_types or self.not_senders or self.not_rooms)

    def capped_limit(self, default: int) -> int:
        return min(default if self.limit is None else self.limit, MAX_LIMIT)

    def allows_room(self, room_id: str) -> bool:
        return room_id not in self.not_rooms and (self.rooms is None or room_id in self.rooms)

    def allows_type(self, kind: str) -> bool:
        if self.not_types and _matches_any(self.not_types, kind):
            return False
        return self.types is None or _matches_any(self.types, kind)

    def allows(self, kind: str, sender: str, has_url: bool = False) -> bool:
        return (
            sender not in self.not_senders
            and (self.senders is None or sender in self.senders)
            and self.contains_url in (None, has_url)
            and self.allows_type(kind)
        )


EVERYTHING = EventFilter()


class RoomFilter(msgspec.Struct, frozen=True, omit_defaults=True, cache_hash=True):
    rooms: Rooms | None = None
    not_rooms: Rooms = frozenset()
    include_leave: bool = False
    timeline: EventFilter = EVERYTHING
    state: EventFilter = EVERYTHING
    ephemeral: EventFilter = EVERYTHING
    account_data: EventFilter = EVERYTHING

    def allows_room(self, room_id: str) -> bool:
        return room_id not in self.not_rooms and (self.rooms is None or room_id in self.rooms)


class Filter(msgspec.Struct, frozen=True, omit_defaults=True):
    """`event_fields` is checked and then ignored, as a server may send more than was asked for."""

    room: RoomFilter = RoomFilter()
    presence: EventFilter = EVERYTHING
    account_data: EventFilter = EVERYTHING
    event_fields: tuple[str, ...] | None = None
    event_format: Literal["client", "federation"] = "client"


@cached(FILTERS)
def parse_filter(text: str) -> Filter:
    found = _parse(text, msgspec.json.Decoder(Filter))
    room = found.room
    for part in (room.timeline, room.state, room.ephemeral, room.account_data):
        part.check_size()
    found.presence.check_size()
    found.account_data.check_size()
    return found


@cached(FILTERS)
def parse_stored_filter(text: str) -> Filter:
    """One that came from Synapse may be of any size, and have any number as a limit."""

    def with_whole_limit(part: JsonObject) -> JsonObject:
        if isinstance(limit := part.get("limit"), int | float):
            part["limit"] = int(max(0, min(limit, MAX_INTEGER)))
        return part

    try:
        return msgspec.convert(json.loads(text, object_hook=with_whole_limit), Filter)
    except (ValueError, RecursionError) as error:
        raise bad_json(f"Invalid filter: {error}") from None


@cached(FILTERS)
def parse_event_filter(text: str) -> EventFilter:
    (found := _parse(text, msgspec.json.Decoder(EventFilter))).check_size()
    return found


def _parse(text: str, decoder: "msgspec.json.Decoder[T]") -> T:
    if len(text) > MAX_FILTER_BYTES:
        raise bad_json(f"A filter may be at most {MAX_FILTER_BYTES} bytes")
    try:
        return decoder.decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        raise bad_json(f"Invalid filter: {error}") from None


def _matches_any(patterns: tuple[str, ...], text: str) -> bool:
    return text in patterns or any("*" in p and _matches(p, text) for p in patterns)


def _matches(pattern: str, text: str) -> bool:
    """Match `*` wildcards in linear time, which a regular expression would not promise."""
    first, *middle, last = pattern.split("*")
    if not text.startswith(first):
        return False
    start = len(first)
    for piece in middle:
        if (found := text.find(piece, start)) < 0:
            return False
        start = found + len(piece)
    return text.endswith(last, start)
