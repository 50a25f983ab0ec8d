"""How far each server's compacted messages reach, for when their anchors have expired.

A message that is deeper or newer than all of them cannot have been among them. Any other has
either been here before, or was overtaken by messages that are gone. `lately_heard` may know which.

Cuts before format 5 read only each remote server's last message, and those before format 4 none.
For what is dated before the last such cut, the figures are only a guess.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import REDACTION
from cairn.rooms.gaps import authorship, compacted_ids, lately_heard, loose_ends
from cairn.rooms.gaps.lately_heard import LATELY, Lately
from cairn.rooms.model import Checkpoint
from cairn.rooms.store import checkpoints
from cairn.rooms.store.schema import MESSAGES
from cairn.rooms.stored_room import StoredRoom

CLOCK_ERROR_MS = 3_600_000
"""How far ahead of ours a sender's clock may be without that being noted."""
_EARLIER_CUTS = ""
"""Stands for a server, in each table's row that has the date of the last cut before that table."""


class Reach(NamedTuple):
    depth: int
    origin_server_ts: int

    def covers(self, event: Event) -> bool:
        return event.depth <= self.depth and event.origin_server_ts <= self.origin_server_ts

    def joined(self, other: "Reach | None") -> "Reach":
        return Reach(*map(max, self, other or self))


class Heard(msgspec.Struct, array_like=True):
    reach: Reach
    ahead: Reach | None = None
    """Of those that were dated well after they arrived."""


class _Message(msgspec.Struct, gc=False):
    sender: str
    depth: int
    origin_server_ts: int
    type: str
    content: msgspec.Raw = msgspec.Raw(b"{}")
    state_key: str | None = None


_RETENTION = Retention(Keep.FLOOR, "A row for each server that has had a room's message compacted.")
HEARD = Records(176, "reach of all compacted messages", Heard, _RETENTION)
LAST_HEARD = Records(68, "reach of compacted messages", Reach, _RETENTION)
"""As format 4 left it."""
UNLISTED = Records(2420, "reach of messages compacted before level 8", Reach, _RETENTION)
"""As it was before the first cut that listed that server's `loose_ends`."""
NEWEST_DATES = Records(
    207, "newest dates of compacted messages", int, Retention(Keep.FLOOR, "A row a room.")
)

_decode_message = msgspec.json.Decoder(_Message).decode


def is_covered(room: StoredRoom, event: Event, is_from_sender: bool) -> bool:
    """Whether it may be among the compacted messages.

    A guess hides more of what we fetch, since only a message that is sent to us gets an error.
    """
    server = server_of(event.sender)
    if (heard := HEARD.get(room.shard, room.room_id, server)) and heard.reach.covers(event):
        return not lately_heard.is_new(room, event)
    guessed_ms = _last_cut_before_format_5(room)
    if not guessed_ms or event.origin_server_ts > guessed_ms + CLOCK_ERROR_MS:
        return False
    if not is_from_sender:
        return True
    if (last := LAST_HEARD.get(room.shard, room.room_id, server)) is not None:
        return event.depth <= last.depth or event.origin_server_ts <= last.origin_server_ts
    unread = LAST_HEARD.get(room.shard, room.room_id, _EARLIER_CUTS)
    return event.origin_server_ts < (unread.origin_server_ts if unread else guessed_ms)


def may_be_dated_ahead(room: StoredRoom, event: Event) -> bool:
    """Whether it may be a compacted message that had arrived long before its date."""
    heard = HEARD.get(room.shard, room.room_id, server_of(event.sender))
    return heard is not None and heard.ahead is not None and heard.ahead.covers(event)


def may_be_unlisted(room: StoredRoom, event: Event) -> bool:
    """Whether a cut that listed no `loose_ends` may have dropped it."""
    key = room.room_id, server_of(event.sender)
    if (reach := UNLISTED.get(room.shard, *key)) is None and (heard := HEARD.get(room.shard, *key)):
        reach = heard.reach
    return reach is not None and reach.covers(event)


def note_cut(room: StoredRoom, cut: int, weigh: Callable[[int, int], None]) -> None:
    """Before the cut is made. It reads every message that the cut drops, so it also notes what
    else must outlast them, and gives `weigh` the number and length of each. Pauses."""
    shard, guessed = room.shard, Heard(Reach(0, _last_cut_before_format_5(room)))
    HEARD.put(shard, room.room_id, _EARLIER_CUTS, value=guessed)
    found, hashes = dict[str, Heard](), dict[str, Lately]()
    newest_ms = NEWEST_DATES.get(shard, room.room_id) or 0
    listing = compacted_ids.Listing(room)
    for number, event_id, message, is_ahead in _messages(room, cut, weigh):
        if message.type != REDACTION and len(message.content) > len("{}"):
            listing.add(number, message.sender, event_id)
        server, reach = server_of(message.sender), Reach(message.depth, message.origin_server_ts)
        if (heard := found.get(server)) is None:
            earlier = HEARD.get(shard, room.room_id, server)
            if server != shard.server_name:
                hashes[server] = LATELY.get(shard, room.room_id, server) or _first_row(
                    room, earlier
                )
            heard = found[server] = earlier or Heard(reach)
        if server in hashes:
            hashes[server].add(room.events.fingerprint(event_id.decode()), reach.origin_server_ts)
        heard.reach = reach.joined(heard.reach)
        if is_ahead:
            heard.ahead = reach.joined(heard.ahead)
        else:
            newest_ms = max(newest_ms, message.origin_server_ts)
        if server == shard.server_name:
            authorship.note(room, message.sender, event_id.decode())
    listing.save()
    NEWEST_DATES.put(shard, room.room_id, value=newest_ms)
    found.pop(_EARLIER_CUTS, None)
    listed = found.keys() - {shard.server_name} if level_of(shard) >= loose_ends.FROM_LEVEL else ()
    if listed:
        loose_ends.note_cut(room, cut)
    for server, heard in found.items():
        if server in listed and UNLISTED.get(shard, room.room_id, server) is None:
            earlier = HEARD.get(shard, room.room_id, server) or Heard(Reach(0, 0))
            UNLISTED.put(shard, room.room_id, server, value=earlier.reach)
        HEARD.put(shard, room.room_id, server, value=heard)
        if server in hashes:
            LATELY.put(shard, room.room_id, server, value=hashes[server])
        shard.pause()


def _first_row(room: StoredRoom, earlier: Heard | None) -> Lately:
    """It says nothing of the messages that earlier releases compacted."""
    guessed_ms = _last_cut_before_format_5(room)
    heard_ms = earlier.reach.origin_server_ts if earlier else 0
    return Lately(max(heard_ms, guessed_ms and guessed_ms + CLOCK_ERROR_MS))


def compacted_until_ms(room: StoredRoom, last: Checkpoint) -> int:
    """The latest date of what lies behind the cut, but for any that was dated far ahead."""
    record = room.events.record(last.cut) or room.events.record(last.cut + 1)
    arrived_ms = min(record.received_s * 1000, last.created_ts) if record else last.created_ts
    return max(arrived_ms, NEWEST_DATES.get(room.shard, room.room_id) or 0)


def _last_cut_before_format_5(room: StoredRoom) -> int:
    if (row := HEARD.get(room.shard, room.room_id, _EARLIER_CUTS)) is not None:
        return row.reach.origin_server_ts
    last = checkpoints.latest(room)
    return last.created_ts if last else 0


def _messages(
    room: StoredRoom, cut: int, weigh: Callable[[int, int], None]
) -> Iterator[tuple[int, bytes, _Message, bool]]:
    """Each with its number and ID, and whether it was dated well after it arrived. Pauses.

    Rejected state events are left out: they are never hidden, and a third-party invite can name
    any sender.
    """
    start, end = room.events.key(room.head.cut + 1), room.events.key(cut + 1)
    while start < end:
        rows, start = MESSAGES.leading(room.shard, start, end, PAGE_ROWS)
        latest_ms = -(2**63)  # that an arrival so far explains. Arrivals rise with their numbers.
        for key, body in sorted(rows.items()):
            if not body:
                continue
            number, json = int.from_bytes(key[-8:]), body[2 + body[1] :]
            weigh(number, len(json))
            if (message := _decode_message(json)).state_key is None:
                if message.origin_server_ts > latest_ms:
                    record = room.events.kept_record(number)
                    latest_ms = record.received_s * 1000 + CLOCK_ERROR_MS
                yield number, body[2 : 2 + body[1]], message, message.origin_server_ts > latest_ms
        room.shard.pause()
