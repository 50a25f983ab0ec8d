"""Many state events at once, as clients see them. No `Event` is made, and nothing is cached."""

from collections.abc import Iterator
from typing import Any

import msgspec

from cairn.protocol import names
from cairn.protocol.client_format import client_json, state_fields, state_json
from cairn.rooms.client.filters import EVERYTHING, EventFilter
from cairn.rooms.room import Room

Batches = Iterator[list[bytes]]


class _Profile(msgspec.Struct, gc=False):
    displayname: Any = None
    avatar_url: Any = None


class _Member(msgspec.Struct, gc=False):
    state_key: str
    content: _Profile


_decode_member = msgspec.json.Decoder(_Member).decode
_encode = msgspec.json.Encoder().encode


def listed_events(
    room: Room, numbers: list[int], room_id: str | None, wanted: EventFilter = EVERYTHING
) -> Batches:
    """Those that the filter allows. The numbers must rise. Each event shows `room_id`. Pauses."""
    is_filtered = wanted != EVERYTHING
    for batch in room.events.read_many(numbers, may_abridge=True):
        rendered = []
        for number, event_id, json in batch:
            fields = state_fields(json)
            if is_filtered and not wanted.allows(fields.type, fields.sender):
                continue
            if fields.type == names.REDACTION:
                rendered.append(client_json(room.event(number), with_room_id=room_id is not None))
            else:
                name = event_id or _id_of(room, (fields.type, fields.state_key), number)
                rendered.append(state_json(fields, name, room_id))
        yield rendered


def listed_profiles(room: Room, numbers: list[int]) -> Batches:
    """Like `listed_events`, but members of a JSON object from user ID to profile."""
    for batch in room.events.read_many(numbers, may_abridge=True):
        yield [_profile(_decode_member(json)) for _, _, json in batch]


def _id_of(room: Room, key: names.StateKey, number: int) -> str:
    current, event_id = room.history.newest_name(key)
    return event_id if current == number else room.event_id(number)


def _profile(member: _Member) -> bytes:
    """The schema allows no null, and only an `mxc:` avatar."""
    profile = {}
    if isinstance(name := member.content.displayname, str):
        profile["display_name"] = name
    if isinstance(avatar := member.content.avatar_url, str) and avatar.startswith("mxc://"):
        profile["avatar_url"] = avatar
    return _encode({member.state_key: profile})[1:-1]
