"""Hiding an invite or knock while the room's server says that the member has nothing to leave.

That answer is no proof that it has ended, so the row is kept, and may be shown again.
"""

from itertools import islice

import msgspec
from msgspec.structs import replace

from cairn.accounts.memberships import (
    MEMBERSHIPS,
    PENDING,
    Membership,
    as_declined,
    record,
)
from cairn.accounts.previews import bare_preview
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, parts_of
from cairn.runtime.clock import now_ms

Unanswered = tuple[str, str, Membership]
"""A user, a room, and their invite or knock."""


def _pending(held: Membership) -> Membership | None:
    if held.hidden:
        return MEMBERSHIPS.decode(held.hidden)
    return held if held.membership in PENDING else None


@operation("accounts.list_unanswered")
def list_unanswered(shard: Shard, index: int, start: bytes) -> tuple[list[Unanswered], bytes]:
    """A page, with the hidden ones. Also gives the next page's start, which is empty at the end."""
    page, key = [], b""
    for key, row in islice(MEMBERSHIPS.table.under(shard, start=start), PAGE_ROWS):
        if pending := _pending(MEMBERSHIPS.decode(row)):
            user_id, room_id = parts_of(key, str, str)
            page.append((user_id, room_id, pending))
        shard.pause()
    return page, key and key + b"\0"


@operation("accounts.show_unanswered")
def show_unanswered(shard: Shard, user_id: str, room_id: str, event_id: str, stands: bool) -> None:
    held = MEMBERSHIPS.get(shard, user_id, room_id)
    if held is None or (pending := _pending(held)) is None or pending.event_id != event_id:
        return
    if stands and held.hidden:
        record(shard, user_id, room_id, pending)
    elif not stands and not held.hidden:
        # No redaction or erasure reaches the kept copy, so it has none of the room's text.
        kept = replace(pending, shown=pending.shown and bare_preview(pending.shown))
        leave = as_declined(user_id, pending, now_ms())
        leave.payer, leave.hidden = pending.payer, msgspec.msgpack.encode(kept)
        record(shard, user_id, room_id, leave)
