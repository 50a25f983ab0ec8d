"""Which rooms a user is in, kept on the user's shard.

A room's shard decides, and posts each change here. An invite or knock in a room that this server
is not in has no room shard behind it, so it is recorded here directly.
"""

from collections.abc import Iterator

import msgspec

from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation, postable
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import PagedTopic
from cairn.protocol.canonical import JsonObject
from cairn.protocol.client_format import client_json, stripped_event
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event

PENDING = ("invite", "knock")
ROW_BYTES = 256
"""About what a row takes besides `shown`."""


class Membership(msgspec.Struct, array_like=True, gc=False):
    membership: str
    event_id: str
    sender: str
    room_position: int = 0
    """Where it took effect in the room's shard. Zero if this server is not in the room."""
    shown: bytes = b""
    """A JSON array: the stripped state of an invite or knock, or a leave that no room holds."""
    room_version: str = ""
    position: int = 0
    """Where it was recorded in the user's shard."""
    is_forgotten: bool = False
    recorded_ms: int = 0


MEMBERSHIPS = Records(
    70, "memberships", Membership, Retention(Keep.FLOOR, "One row a local user and room.")
)


def memberships_of(shard: Shard, user_id: str) -> Iterator[tuple[str, Membership]]:
    for key, membership in MEMBERSHIPS.under(shard, user_id):
        yield parts_of(key, str)[0], membership


@operation
def rooms_of(shard: Shard, user_id: str, kinds: tuple[str, ...] = ("join",)) -> list[str]:
    """The rooms in which a local user's membership is one of `kinds`."""
    return [room_id for room_id, m in memberships_of(shard, user_id) if m.membership in kinds]


@operation
def is_in_any(shard: Shard, user_id: str, room_ids: list[str], kinds: tuple[str, ...]) -> bool:
    held = (MEMBERSHIPS.get(shard, user_id, room_id) for room_id in room_ids)
    return any(each and each.membership in kinds for each in held)


@operation
def all_memberships(shard: Shard, user_id: str) -> dict[str, Membership]:
    return dict(memberships_of(shard, user_id))


def _entries(shard: Shard, user_id: str, after: str) -> Iterator[tuple[str, Membership, int]]:
    for key, held in MEMBERSHIPS.under(shard, user_id, start=(after + "\0",)):
        yield parts_of(key, str)[0], held, ROW_BYTES + len(held.shown)


ROOMS_OF_USER = PagedTopic("memberships", dict[str, Membership], _entries)


@operation
def memberships_after(
    shard: Shard, user_id: str, after: str
) -> tuple[dict[str, Membership], str | None]:
    return ROOMS_OF_USER.page(shard, user_id, after)


async def read_memberships(cluster: Cluster, user_id: str) -> dict[str, Membership]:
    """A page at a time, so a change that is made meanwhile may or may not show."""
    held: dict[str, Membership] = {}
    after: str | None = ""
    while after is not None:
        page, after = await cluster.call(memberships_after, user_id, after)
        held |= page
    return held


@operation
def membership_in(shard: Shard, user_id: str, room_id: str) -> Membership | None:
    return MEMBERSHIPS.get(shard, user_id, room_id)


@postable("accounts.memberships.record")
@operation
def record(shard: Shard, user_id: str, room_id: str, membership: Membership) -> None:
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known and (known.event_id, known.membership) == (membership.event_id, membership.membership):
        if known.room_position or not membership.room_position:
            return
        if known.membership != "join":
            # The room has caught up with what a handshake told us. That is no news to the user.
            known.room_position = membership.room_position
            _store(shard, user_id, room_id, known)
            return
    membership.position, membership.recorded_ms = shard.next_position(), now_ms()
    _store(shard, user_id, room_id, membership)


@operation
def record_remote(
    shard: Shard, user_id: str, event: Event, room_version: str, stripped: list[JsonObject]
) -> None:
    """Record an invite, a knock, or the end of either, in a room that this server is not in."""
    known = MEMBERSHIPS.get(shard, user_id, event.room_id)
    if event.membership is None or (known and known.membership == "join"):
        return
    if event.membership in PENDING:
        shown = msgspec.json.encode([*stripped, stripped_event(event)])
    else:
        shown = b"[" + client_json(event, with_room_id=False) + b"]"
    membership = Membership(event.membership, event.event_id, event.sender, 0, shown, room_version)
    record(shard, user_id, event.room_id, membership)


@operation
def reject_remote(shard: Shard, user_id: str, room_id: str, ts: int) -> None:
    """End an invite or knock for the user alone, when no server in the room would take a leave."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known is None or known.membership not in PENDING:
        return
    event_id = f"$declined-{known.event_id[1:]}"
    leave = {
        "content": {"membership": "leave"},
        "event_id": event_id,
        "origin_server_ts": ts,
        "sender": user_id,
        "state_key": user_id,
        "type": "m.room.member",
    }
    shown = msgspec.json.encode([leave])
    record(shard, user_id, room_id, Membership("leave", event_id, user_id, 0, shown))


@operation
def forget(shard: Shard, user_id: str, room_id: str) -> None:
    """Hide a room from its former member, until their membership changes again."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known is None:
        return
    if known.membership not in ("leave", "ban"):
        raise MatrixError(400, "M_UNKNOWN", "Leave the room before forgetting it")
    known.is_forgotten = True
    _store(shard, user_id, room_id, known)


def _store(shard: Shard, user_id: str, room_id: str, membership: Membership) -> None:
    MEMBERSHIPS.put(shard, user_id, room_id, value=membership)
    ROOMS_OF_USER.publish(shard, user_id, {room_id: membership}, urgent=True)
