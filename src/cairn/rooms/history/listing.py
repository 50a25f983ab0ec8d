"""Many state events at once, as clients see them.

Every client that opens a room asks for nearly the same list, and a member takes many times as long
to fetch from the vault as to send. So what was rendered is kept, compressed to about 50 bytes a
member, in sheets of neighbouring event numbers. An event's form is the same in every state.
"""

from array import array
from bisect import bisect_left
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
import zstandard

from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.client_format import state_fields, state_json
from cairn.rooms.erased import erased_state
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.views.gists import replaced_gist
from cairn.rooms.views.rendering import render_state, state_redactions, with_replaced
from cairn.runtime.cache import Cache, own_size
from cairn.runtime.memory import MIB, MemoryClass

SHEET_NUMBERS = 512
MAX_SHEET_BYTES = 1 << 20
"""Before compression. A sheet of larger events is rendered for each reader."""
MAX_MEMBERS_WITH_PAST = 1000
"""A larger room's lists leave out what each member event replaced, which is in another block."""
_SHEET_OVERHEAD_BYTES = 500

Batches = Iterator[list[bytes]]
_Form = Callable[[Room, int, str, bytes], bytes]
"""Renders an event from its number, its ID and its JSON, perhaps abridged."""


@dataclass(frozen=True, slots=True)
class _Sheet:
    numbers: "array[int]"
    lines: bytes
    """Compressed. Compact JSON has no line break of its own."""

    def memory_bytes(self) -> int:
        return _SHEET_OVERHEAD_BYTES + 8 * len(self.numbers) + len(self.lines)


class _Redactions:
    def __init__(self, shard: Shard) -> None:
        self.count = 0


class _Profile(msgspec.Struct, gc=False):
    displayname: Any = None
    avatar_url: Any = None


class _Member(msgspec.Struct, gc=False):
    state_key: str
    content: _Profile


_decode_member = msgspec.json.Decoder(_Member).decode
_encode = msgspec.json.Encoder().encode
_compress = zstandard.ZstdCompressor(level=1).compress
_decompress = zstandard.ZstdDecompressor().decompress
_sheets = Cache[Hashable, _Sheet](MemoryClass("listed state", 24 * MIB), own_size)


def listed_events(room: Room, numbers: list[int], *, with_room_id: bool) -> Batches:
    """One for each of the numbers, which must rise. Pauses."""
    opening = b'{"room_id":%b,' % _encode(room.room_id)
    is_small = sum(room.head.member_counts.values()) <= MAX_MEMBERS_WITH_PAST
    for batch in _listed(room, numbers, _event_with_past if is_small else _event):
        yield [opening + json[1:] for json in batch] if with_room_id else batch


def listed_profiles(room: Room, numbers: list[int]) -> Batches:
    """Like `listed_events`, but members of a JSON object from user ID to profile."""
    return _listed(room, numbers, _profile)


def _listed(room: Room, numbers: list[int], form: _Form) -> Batches:
    done = 0
    while done < len(numbers):
        end = (numbers[done] // SHEET_NUMBERS + 1) * SHEET_NUMBERS
        wanted = numbers[done : bisect_left(numbers, end, done)]
        yield from _from_sheet(room, wanted, form)
        done += len(wanted)
        room.shard.pause()


def _from_sheet(room: Room, wanted: list[int], form: _Form) -> Batches:
    key, redactions = _key(room, wanted[0], form), room.shard.local(_Redactions)
    redacted_before, known = redactions.count, {}
    if sheet := _sheets.get(key):
        known = dict(zip(sheet.numbers, _decompress(sheet.lines).split(b"\n"), strict=True))
    if missing := [number for number in wanted if number not in known]:
        size = sum(map(len, known.values()))
        for batch in room.events.read_many(missing, may_abridge=True):
            for number, event_id, json in batch:
                known[number] = line = form(room, number, event_id, json)
                size += len(line)
            if size > MAX_SHEET_BYTES:
                ready = bisect_left(wanted, batch[-1][0]) + 1
                yield [known.pop(number) for number in wanted[:ready]]
                wanted = wanted[ready:]
        if size <= MAX_SHEET_BYTES and redactions.count == redacted_before:
            # Copied, since the compressor's result holds on to a buffer as long as its input.
            lines = bytes(memoryview(_compress(b"\n".join(known.values()))))
            _sheets.put(key, _Sheet(array("Q", known), lines))
    yield [known[number] for number in wanted]


def _key(room: Room, number: int, form: _Form) -> tuple[int, int, _Form]:
    changes = 0 if form is _profile else state_redactions(room)
    return room.history.owner + number // SHEET_NUMBERS, changes, form


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    if target.event.state_key is not None:
        room.shard.local(_Redactions).count += 1
        _sheets.pop(_key(room, target.number, _profile))


def _event_with_past(room: Room, number: int, event_id: str, json: bytes) -> bytes:
    return _event(room, number, event_id, json, is_small=True)


def _event(room: Room, number: int, event_id: str, json: bytes, is_small: bool = False) -> bytes:
    fields = state_fields(json)
    if erased := erased_state(room, number, fields.sender, fields.origin_server_ts):
        fields = state_fields(erased.json)
    if fields.type == names.REDACTION:
        return render_state(room, fields.type, number).json
    key = (fields.type, fields.state_key)
    if not event_id:
        current, current_id = room.history.newest_name(key)
        event_id = current_id if current == number else room.event_id(number)
    listed = state_json(fields, event_id)
    if is_small or fields.type != names.MEMBER:
        return with_replaced(listed, replaced_gist(room, key, number))
    return listed


def _profile(room: Room, number: int, event_id: str, json: bytes) -> bytes:
    """The schema allows no null, and only an `mxc:` avatar."""
    member, profile = _decode_member(json), {}
    if isinstance(name := member.content.displayname, str):
        profile["display_name"] = name
    if isinstance(avatar := member.content.avatar_url, str) and avatar.startswith("mxc://"):
        profile["avatar_url"] = avatar
    return _encode({member.state_key: profile})[1:-1]
