"""Emptying the messages that have expired on Synapse, which hides them long before it purges."""

from cairn.importing.shard.rooms import expire_before, hide_events
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.rooms import feed_of
from cairn.rooms.store.imported_expiry import FROM_LEVEL
from cairn.runtime.clock import now_ms

_LIFETIMES = """SELECT * FROM (
    SELECT room_id, coalesce((
        SELECT max_lifetime FROM room_retention JOIN current_state_events USING (event_id, room_id)
        WHERE room_id = rooms.room_id), %(default)s::bigint) lifetime
    FROM rooms
) every WHERE lifetime IS NOT NULL"""

_TOO_OLD = """SELECT event_id FROM events WHERE room_id = %(room)s AND origin_server_ts < %(before)s
AND state_key IS NULL AND type <> 'm.room.redaction'"""

_DUE = """SELECT room_id, event_id FROM event_expiry JOIN events USING (event_id)
WHERE expiry_ts <= %(now)s AND state_key IS NULL"""


async def empty_expired(copier: Copier) -> None:
    """Nothing undoes this, and a policy can still be lifted, so it waits for the real cutover."""
    database, config, now = copier.database, copier.config, now_ms()
    if config.has_retention:
        async for rows in database.pages(_LIFETIMES, default=config.default_lifetime_ms):
            for room_id, lifetime_ms in rows:
                await _expire_room(copier, room_id, now - max(0, min(lifetime_ms, now)))
    if config.setting("enable_ephemeral_messages"):  # They fall due while Synapse is stopped too.
        async for rows in database.pages(_DUE, now=now):
            for room_id, event_id in rows:
                await _empty(copier, room_id, [event_id])


async def _expire_room(copier: Copier, room_id: str, before_ms: int) -> None:
    if copier.writer.access.level >= FROM_LEVEL:
        await copier.writer.write(expire_before, room_id, before_ms)
    async for rows in copier.database.pages(_TOO_OLD, room=room_id, before=before_ms):
        await _empty(copier, room_id, [event_id for (event_id,) in rows])


async def _empty(copier: Copier, room_id: str, event_ids: list[str]) -> None:
    if feed := await feed_of(copier, room_id):
        await copier.writer.write(hide_events, *feed.room, event_ids)
