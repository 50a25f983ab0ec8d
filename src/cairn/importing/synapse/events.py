"""Reading events, each with Synapse's verdict on it and on its redaction."""

import msgspec

from cairn.importing.shard.model import EventCopy
from cairn.importing.synapse.database import Database, SqlRow, server_in
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, load_event, redact_event
from cairn.protocol.hashes import derive_event_id, reference_bytes, without_uncovered
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion
from cairn.rooms.model import ACCEPTED, REJECTED, SOFT_FAILED
from cairn.rooms.store.schema import ORIGINALS_KEPT_MS
from cairn.runtime.clock import now_ms


def _applies(redaction: str, target: str) -> str:
    """Synapse notes whether the sender had the power. If not, the servers must be the same."""
    return f"""{target}.type <> 'm.room.create' AND (NOT r.recheck OR (
        {redaction}.room_id = {target}.room_id AND {redaction}.rejection_reason IS NULL
        AND {server_in(f"{redaction}.sender")} = {server_in(f"{target}.sender")}))"""


REDACTED_EVENTS = f"""SELECT e.room_id, e.event_id, r.event_id FROM redactions r
JOIN events x USING (event_id) JOIN events e ON e.event_id = r.redacts WHERE {_applies("x", "e")}"""
"""Each with its room and its redaction."""

_EVENTS = f"""
SELECT e.event_id, e.room_id, coalesce(rooms.room_version, '1'), e.stream_ordering,
    e.topological_ordering, coalesce(e.received_ts, 0), j.json, j.internal_metadata,
    (SELECT state_group FROM event_to_state_groups g
        WHERE g.event_id = e.event_id AND NOT e.outlier),
    e.rejection_reason IS NOT NULL,
    e.rejection_reason IS NOT NULL
        AND (SELECT true FROM current_state_events c WHERE c.event_id = e.event_id),
    (SELECT r.event_id FROM redactions r JOIN events x USING (event_id)
        WHERE r.redacts = e.event_id AND {_applies("x", "e")} LIMIT 1),
    e.type = 'm.room.redaction' AND (SELECT true
        FROM redactions r JOIN events t ON t.event_id = r.redacts
        WHERE r.event_id = e.event_id AND {_applies("e", "t")}),
    e.type <> 'm.room.create' AND (SELECT true FROM room_ban_redactions b
        WHERE b.room_id = e.room_id AND b.user_id = e.sender
        AND coalesce(e.stream_ordering < b.redact_end_ordering, true) LIMIT 1),
    (SELECT true FROM event_forward_extremities f WHERE f.event_id = e.event_id LIMIT 1),
    CASE WHEN e.state_key IS NOT NULL THEN least(
        (SELECT min(x.received_ts) FROM redactions r JOIN events x USING (event_id)
            WHERE r.redacts = e.event_id AND {_applies("x", "e")}),
        (SELECT min(x.received_ts) FROM room_ban_redactions b
            JOIN events x ON x.event_id = redacting_event_id
            WHERE b.room_id = e.room_id AND b.user_id = e.sender)) END
FROM events e JOIN rooms USING (room_id) LEFT JOIN event_json j USING (event_id)
WHERE """


class SourceEvent(msgspec.Struct, gc=False):
    event_id: str
    room_id: str
    version: str
    stream: int
    depth: int
    copy: EventCopy | None
    """None if its JSON is missing or damaged."""
    unsigned: JsonObject


class _Metadata(msgspec.Struct, gc=False):
    soft_failed: bool = False


_decode_metadata = msgspec.json.Decoder(_Metadata).decode


async def read_events(
    database: Database, server_name: str, condition: str, **values: object
) -> list[SourceEvent]:
    """`condition` calls the table of events `e`. Rooms of unknown versions are left out."""
    rows = await database.rows(_EVENTS + condition, **values)
    latest_ms = now_ms()
    return [_source_event(row, server_name, latest_ms) for row in rows if row[2] in ROOM_VERSIONS]


async def read_versions(
    database: Database, room_ids: list[str], condition: str = "true"
) -> dict[str, str]:
    """Rooms of unknown versions are left out."""
    query = "SELECT room_id, coalesce(room_version, '1') FROM rooms WHERE room_id = ANY(%(ids)s)"
    rows = await database.rows(f"{query} AND {condition}", ids=room_ids)
    return {room_id: version for room_id, version in rows if version in ROOM_VERSIONS}


def _source_event(row: SqlRow, server_name: str, latest_ms: int) -> SourceEvent:
    event_id, room_id, version, stream, depth, received_ms, json, metadata, group, *marks = row
    is_rejected, is_current, redacted_by, has_effect, is_hidden, is_extremity, redacted_ms = marks
    found = SourceEvent(event_id, room_id, version, stream, depth, None, {})
    try:
        event, found.unsigned = _parse(json or "", ROOM_VERSIONS[version], server_name)
        original, age_ms = None, max(0, latest_ms - (redacted_ms or 0))
        if redacted_by or is_hidden:
            original = (event, age_ms) if age_ms < ORIGINALS_KEPT_MS else None
            event = redact_event(event, ROOM_VERSIONS[version])
        verdict = SOFT_FAILED if _decode_metadata(metadata).soft_failed else ACCEPTED
    except (MatrixError, ValueError, TypeError, LookupError, AttributeError):
        return found
    if is_rejected:
        verdict = SOFT_FAILED if is_current else REJECTED  # No state can name a rejected event.
    if (event.event_id, event.room_id) == (event_id, room_id):
        replaces, event.depth = found.unsigned.get("replaces_state"), depth
        found.copy = EventCopy(
            event,
            verdict,
            stream,
            min(received_ms, latest_ms),
            group,
            replaces if isinstance(replaces, str) and replaces != event_id else None,
            redacted_by,
            bool(has_effect),
            bool(is_extremity),
            original,
        )
    return found


def _parse(json: str, version: RoomVersion, server_name: str) -> tuple[Event, JsonObject]:
    """No limit is checked, as the event is part of the room already."""
    whole = decode_object(json.encode())
    pdu = without_uncovered(whole)
    if server_of(pdu["sender"]) == server_name:
        pdu.setdefault("signatures", {}).pop(server_name, None)  # A front signs what it sends.
    event_id = derive_event_id(pdu, reference_bytes(pdu, version), version)
    unsigned = whole.get("unsigned")
    event = load_event(encode_canonical(pdu), event_id, version)
    return event, unsigned if isinstance(unsigned, dict) else {}
