"""The alerts of a room's newest events, read at little cost even when nothing is cached."""

from itertools import islice
from math import inf

from cairn.protocol import names
from cairn.rooms.model import START, Cursor, Verdict
from cairn.rooms.notifications.alerts import alert_of
from cairn.rooms.notifications.loud import is_known_silent, loud_before
from cairn.rooms.notifications.sizes import size_at
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.record import AUTH, DISPLACED, KIND, REDACTED
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.push_rules import SILENT
from cairn.rooms.views.sight import is_withheld
from cairn.rooms.views.updates import Alert


def alerts_after(room: Room, position: int, limit: int, whole: float = inf) -> list[Alert]:
    """Of the timeline's last `limit` places as they are now, oldest first.

    Behind the last `whole`, events that are known to notify nobody are left unread.
    """
    end = room.end
    # Finding a position far back in a long room would read a block for each doubling.
    stop = START if has_more_after(room, position, limit) else room.cursor_at(position)
    rows = room.order.rows(max(stop, room.cut), end, limit, backwards=True)
    alerts = (
        _alert_at(room, cursor, number, may_be_silent=index < whole)
        for index, (cursor, number) in reversed(list(enumerate(rows)))
        if number
    )
    return [alert for alert in alerts if alert and alert.position > position]


def loud_alerts_before(room: Room, end: int, limit: int) -> list[Alert]:
    """Of the last `limit` events before this number that notified when they came, oldest first."""
    numbers = list(islice(loud_before(room, end), limit))
    return list(filter(None, (live_alert(room, number) for number in reversed(numbers))))


def live_alert(room: Room, number: int) -> Alert | None:
    """None unless the event joined the end of the timeline, and is still shown there."""
    return _alert_at(room, number.to_bytes(NUMBER_BYTES) + LIVE, number)


def has_more_after(room: Room, position: int, count: int) -> bool:
    far = room.events.record(room.last_number - count) if room.last_number > count else None
    return far is not None and far.position > position


def _alert_at(room: Room, cursor: Cursor, number: int, may_be_silent: bool = True) -> Alert | None:
    room.shard.pause()
    record = room.events.record(number)
    if record is None or record.verdict is not Verdict.ACCEPTED:
        return None
    if not (may_be_silent or record.flags & DISPLACED) and is_known_silent(room, number):
        return None
    if record.flags & (KIND | DISPLACED | REDACTED) == AUTH:
        # Most of a huge room is people coming and going, which needs no pack to be opened.
        node = room.graph.node(number)
        if node.key[0] == names.MEMBER and node.membership != "invite" and not node.is_power:
            members = size_at(room, record.position)
            return Alert(record.position, number, node.key[1], SILENT, members, is_speech=False)
    entry = room.entry(number)
    if entry is None or entry.cursor != cursor or entry.redacted_by or is_withheld(room, entry):
        return None
    return alert_of(room, entry)
