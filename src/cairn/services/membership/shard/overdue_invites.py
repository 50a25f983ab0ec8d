"""Giving a room an invite that we signed, if its sender never sends it again.

A server sends an invite to the room's other servers as it knew them then, which may not include us.
But it may instead have cancelled it, by a kick that the invite would undo. So another of the room's
servers must have the invite, and no kick may have overtaken it here.
"""

from contextlib import suppress
from math import inf

from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import offer_task
from cairn.federation.fetch.shard.gaps import survey_of
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import reads_alike, room_version
from cairn.rooms.membership.expected_invites import (
    EXPECTED,
    OVERDUE_MS,
    all_expected,
    forget,
    is_judged,
)
from cairn.rooms.registry import require_room
from cairn.runtime.clock import now_ms
from cairn.services.membership.shard.admission import is_overtaken

LIFETIME_MS = 7 * DAY_MS
CONFIRM_INVITE = "confirm an invite"


def _asked_at(shard: Shard) -> dict[str, float]:
    """Each invite's age when the room's servers were last asked about it."""
    return {}


@job(15.0, queue=EXPECTED.table)
def offer_overdue_invites(shard: Shard) -> None:
    asked_at, waiting = shard.local(_asked_at), set()
    for expected in all_expected(shard):
        event, age_ms = expected.event, now_ms() - expected.since_ms
        room = require_room(shard, event.room_id)
        # Format 4 took the version that the sender named.
        is_sound = reads_alike(room.version, room_version(expected.membership.room_version))
        if age_ms > LIFETIME_MS or not is_sound or is_judged(room, event):
            forget(shard, event)
        elif age_ms > OVERDUE_MS and not (expected.is_offered or is_overtaken(room, event)):
            is_due = age_ms > asked_at.get(event.event_id, -inf) * 1.5
            if is_due and offer_task(shard, event.room_id, CONFIRM_INVITE, event.event_id.encode()):
                asked_at[event.event_id] = age_ms
        waiting.add(event.event_id)
    for event_id in asked_at.keys() - waiting:
        del asked_at[event_id]


@operation("membership.holders_of_invite")
def holders_of_invite(shard: Shard, room_id: str, event_id: str) -> list[str]:
    """The servers to ask whether the invite has entered the room."""
    if (expected := EXPECTED.get(shard, room_id, event_id)) is None:
        return []
    others = survey_of(require_room(shard, room_id)).sources
    return list(dict.fromkeys([server_of(expected.event.sender), *others]))


@operation("membership.offer_invite")
def offer_invite(shard: Shard, room_id: str, event_id: str) -> None:
    expected = EXPECTED.get(shard, room_id, event_id)
    if expected and not is_overtaken(require_room(shard, room_id), event := expected.event):
        with suppress(MatrixError):  # The inbox is full, and it is offered again next time.
            receive_events(shard, shard.index, server_of(event.sender), [event])
            if EXPECTED.get(shard, room_id, event_id) is not None:
                expected.is_offered = True
                EXPECTED.put(shard, room_id, event_id, value=expected)
