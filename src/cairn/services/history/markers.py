"""Saying that history is missing: signed for programs, and as a notice for people."""

import msgspec
from msgspec.structs import replace

from cairn.cluster.front import Front
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, not_found
from cairn.protocol.names import REDACTION
from cairn.rooms.answers import compacted_answer
from cairn.rooms.model import Checkpoint, Compacted, Gap, Unknown
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Missed, News
from cairn.rooms.views.notices import cut_notice_id, gap_notice_id, redaction_notice_id

GAPS_KEY = "coop.kettleworth.gaps"
NOTICE_KEY = "coop.kettleworth.gap"
NOTICE_TYPE = "m.room.message"
_GAP_TEXTS = {
    "missing": "Some messages are missing here. No other server could supply them.",
    "restored": "This server was restored from a backup that ends here. Messages may be missing.",
}


def compacted_key(
    front: Front,
    room_id: str,
    reached: Checkpoint | Compacted | Unknown,
    event_id: str | None = None,
) -> JsonObject:
    """The signed answer under its top-level key, or nothing for an ID that was never seen."""
    statement = compacted_answer(room_id, event_id, reached)
    return {} if statement is None else front.service(Signer).compacted(statement)


def no_such_event(
    front: Front, room_id: str, event_id: str, absent: Compacted | Unknown
) -> MatrixError:
    is_compacted = isinstance(absent, Compacted)
    message = "That event has been compacted" if is_compacted else "No such event"
    return not_found(message, compacted_key(front, room_id, absent, event_id))


def notice_sender(front: Front) -> str:
    """Capitals keep it apart from every name that can be registered."""
    return f"@History:{front.server_name}"


def cut_notice(front: Front, room_id: str, cut: Checkpoint, ts: int) -> JsonObject:
    body = f"Earlier messages were removed to save space (checkpoint {cut.number})."
    marker = {"reason": "compacted", "checkpoint": cut.number}
    event_id = cut_notice_id(room_id, cut.number)
    return _notice(front, room_id, event_id, body, marker, ts or cut.created_ts)


def removal_notice(
    front: Front, room_id: str, event_id: str, cut: Checkpoint, ts: int
) -> JsonObject:
    """It takes the ID of the message that it stands for, since clients look for that."""
    body = "This message was removed to save space."
    marker = {"reason": "compacted", "checkpoint": cut.number}
    return _notice(front, room_id, event_id, body, marker, ts or cut.created_ts)


def timeline_of(front: Front, news: News, wanted: EventFilter, has_notice: bool = True) -> bytes:
    """The inside of a sync's list of events."""
    notice = _cut_notice_for(front, news, wanted) if has_notice else b""
    events = [notice] if notice else news.timeline
    if has_stand_ins(front, news, wanted):
        missed = list(news.redactions)
        if news.shown and news.timeline:  # A receipt for one must not cover what follows it.
            missed = [replace(m, position=min(m.position, news.shown[0] - 1)) for m in missed]
        elif news.shown and not events:  # It ends the device's timeline, and stands for all of it.
            missed[-1] = replace(missed[-1], position=max(missed[-1].position, news.shown[1]))
        events = [*(_stand_in(front, news.room_id, each) for each in missed), *events]
    return b",".join(events)


def has_stand_ins(front: Front, news: News, wanted: EventFilter) -> bool:
    if not news.redactions:
        return False
    return wanted.allows_room(news.room_id) and wanted.allows(REDACTION, notice_sender(front))


def _stand_in(front: Front, room_id: str, missed: Missed) -> bytes:
    """Like a notice, it is in no room's graph."""
    event = {
        "type": REDACTION,
        "event_id": redaction_notice_id(room_id, missed.position, missed.target_id),
        "sender": notice_sender(front),
        "origin_server_ts": missed.ts,
        "redacts": missed.target_id,
        "content": {"redacts": missed.target_id},
    }
    return msgspec.json.encode(event)


def _cut_notice_for(front: Front, news: News, wanted: EventFilter) -> bytes:
    """For a sync's timeline that has nothing after its cut. Clients do not page back from that."""
    if news.cut is None or news.timeline or wanted.limit == 0:
        return b""
    if not wanted.allows(NOTICE_TYPE, notice_sender(front)):
        return b""
    notice = cut_notice(front, news.room_id, news.cut, 0)
    del notice["room_id"]
    return msgspec.json.encode(notice)


def gap_reason(gap: Gap) -> str:
    return "missing" if gap.missing else "restored"


def gap_notice(front: Front, room_id: str, gap: Gap, ts: int) -> JsonObject:
    reason = gap_reason(gap)
    event_id = gap_notice_id(room_id, gap.cursor)
    return _notice(front, room_id, event_id, _GAP_TEXTS[reason], {"reason": reason}, ts)


def _notice(
    front: Front, room_id: str, event_id: str, body: str, marker: JsonObject, ts: int
) -> JsonObject:
    """It is in no room's graph. Its ID is the same every time, so a client shows it once."""
    return {
        "type": NOTICE_TYPE,
        "room_id": room_id,
        "event_id": event_id,
        "sender": notice_sender(front),
        "origin_server_ts": ts,
        "content": {"msgtype": "m.notice", "body": body, NOTICE_KEY: marker},
        "unsigned": {NOTICE_KEY: marker},
    }
