"""Giving a room an invite that we signed, if its sender never sends it again.

A server sends an invite to the room's other servers as it knew them then, which may not include us.
One that a kick has overtaken is held back: its sender has cancelled it, and it would undo the kick.
"""

from contextlib import suppress

from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import reads_alike, room_version
from cairn.rooms.membership.expected_invites import EXPECTED, all_expected, forget, is_judged
from cairn.rooms.registry import require_room
from cairn.runtime.clock import now_ms
from cairn.services.membership.shard.admission import is_overtaken

OVERDUE_MS = 30_000
LIFETIME_MS = 7 * DAY_MS


@job(15.0, queue=EXPECTED.table)
def offer_overdue_invites(shard: Shard) -> None:
    for expected in all_expected(shard):
        event, age_ms = expected.event, now_ms() - expected.since_ms
        room = require_room(shard, event.room_id)
        # Format 4 took the version that the sender named.
        is_sound = reads_alike(room.version, room_version(expected.membership.room_version))
        if age_ms > LIFETIME_MS or not is_sound or is_judged(room, event):
            forget(shard, event)
        elif age_ms > OVERDUE_MS and not (expected.is_offered or is_overtaken(room, event)):
            with suppress(MatrixError):  # The inbox is full, and it is offered again next time.
                receive_events(shard, shard.index, server_of(event.sender), [event])
                if EXPECTED.get(shard, event.room_id, event.event_id) is not None:
                    expected.is_offered = True
                    EXPECTED.put(shard, event.room_id, event.event_id, value=expected)
