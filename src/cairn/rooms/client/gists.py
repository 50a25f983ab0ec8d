"""What clients are shown of each member's event, kept out of the packs.

A live event goes out with its sender's member event, and a member event with the content that it
replaces. Those may be of any age, and reading one from the vault unpacks a whole block while the
shard waits. So a room that has readers keeps a small row for each member who has been heard from.
The rows only repeat the bodies: one that is absent or out of date costs a read, and nothing more.
"""

import msgspec

from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.protocol.client_format import Gist, gist_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.write.observers import on_redaction

MAX_GIST_BYTES = 2048

GISTS = Table(
    89,
    "member gists",
    Retention(Keep.FLOOR, "At most a row for each member event of a room's current state."),
)
"""By room and user: an event's number and its gist."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(tuple[int, Gist]).decode


def gist_at(room: Room, key: StateKey, number: int, may_write: bool = False) -> Gist:
    """Of the state event with this key and number. If `may_write`, it is the current one."""
    if (event := room.events.cached(number)) is not None:
        return gist_of(event)
    if key[0] != MEMBER:
        return gist_of(room.event(number))
    if (row := GISTS.get(room.shard, room.prefix + key[1].encode())) is not None:
        stored_number, gist = _decode(row)
        if stored_number == number:
            return gist
    gist = gist_of(room.event(number))
    if may_write:
        keep_gist(room, key[1], number, gist)
    return gist


def keep_gist(room: Room, user_id: str, number: int, gist: Gist) -> None:
    if len(gist.content) <= MAX_GIST_BYTES:
        GISTS.put(room.shard, room.prefix + user_id.encode(), _encode((number, gist)))


@on_redaction
def _forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    if target.event.type == MEMBER and (user_id := target.event.state_key) is not None:
        GISTS.delete(room.shard, room.prefix + user_id.encode())
