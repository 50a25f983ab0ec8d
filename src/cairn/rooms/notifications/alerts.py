"""What an event means for notifications, worked out once for everyone with the predefined rules."""

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.client_format import client_event
from cairn.protocol.events import Event
from cairn.rooms.model import Entry
from cairn.rooms.notifications.sizes import size_at
from cairn.rooms.past.past_states import levels_before
from cairn.rooms.relations import thread_of
from cairn.rooms.room import Room
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.push_rules import (
    HIGHLIGHT,
    NOTIFY,
    SILENT,
    Actions,
    Occasion,
    loudness_of,
    rules_of,
)
from cairn.rooms.views.updates import MAIN_THREAD, Alert, Line

MENTIONS = b'"m.mentions":{"'
_PLAIN_LEVELS = {"m.room.message": NOTIFY, "m.room.encrypted": NOTIFY, names.MEMBER: SILENT}
NOBODY = "@"


def alert_of(room: Room, entry: Entry, rendered: bytes = b"") -> Alert:
    """The client form, if it is at hand, is a third as much to search."""
    event = entry.event
    alert = Alert(entry.position, entry.number, event.sender, SILENT, size_at(room, entry.position))
    alert.is_speech = is_speech(event)
    if entry.redacted_by:
        return alert
    json, level = rendered or event.json, _PLAIN_LEVELS.get(event.type)
    # Most events need no parsing: canonical JSON can spell these names in only one way.
    if level is not None and (
        json.find(MENTIONS) == json.find(b'"rel_type"') == json.find(b'"m.notice"') == -1
    ):
        alert.level = level
        return alert
    form = client_event(event)
    mentions = _object(form["content"], "m.mentions")
    if mentions.get("room") is True:
        powers = levels_before(room, entry)
        alert.may_call_room = powers.user(event.sender) >= powers.needed_to_notify()
    if isinstance(user_ids := mentions.get("user_ids"), list):
        suffix = ":" + room.shard.server_name
        local = [user for user in user_ids if isinstance(user, str) and user.endswith(suffix)]
        alert.mentions = tuple(dict.fromkeys(local))
    alert.level = loudness_of(rules_of(NOBODY, b"").actions(occasion_of(alert, form)))
    alert.thread = thread_of(room, event) or MAIN_THREAD
    return alert


def is_speech(event: Event) -> bool:
    """State and redactions are often sent with the room unopened, as for a new display name."""
    return event.state_key is None and event.type != names.REDACTION


def occasion_of(alert: Alert, event: JsonObject) -> Occasion:
    return Occasion(event, alert.member_count, alert.may_call_room)


def has_stock_rules(viewer: Viewer, room_id: str) -> bool:
    return not viewer.rules or rules_of(viewer.user_id, viewer.rules).is_stock_in(room_id)


def actions_for(viewer: Viewer, entry: Entry, alert: Alert) -> Actions:
    if entry.redacted_by:
        return []
    occasion = occasion_of(alert, client_event(entry.event))
    return rules_of(viewer.user_id, viewer.rules).actions(occasion)


def level_in_line(viewer: Viewer, room_id: str, line: Line) -> int:
    if has_stock_rules(viewer, room_id) and viewer.user_id not in line.alert.mentions:
        return line.alert.level
    event = decode_object(line.json) | {"room_id": room_id}
    if "redacted_because" in _object(event, "unsigned"):
        return SILENT
    return loudness_of(
        rules_of(viewer.user_id, viewer.rules).actions(occasion_of(line.alert, event))
    )


def may_highlight(alert: Alert) -> bool:
    return bool(alert.mentions) or alert.level == HIGHLIGHT


def _object(content: JsonObject, name: str) -> JsonObject:
    value = content.get(name)
    return value if isinstance(value, dict) else {}
