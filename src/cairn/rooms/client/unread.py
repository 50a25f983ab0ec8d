"""A member's unread notifications in a room.

An ordinary event writes only a few bits, however many members it notifies. The room's newest events
are judged when someone asks, and `tallies` has the number of the rest. That is of no use to a
member whose own rules silence some events, and their counts stop at a hundred. Mentions are stored,
so that one still counts when it is further back.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from operator import itemgetter

import msgspec

from cairn.cluster.budget.classes import FLOOR
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol import names
from cairn.protocol.client_format import client_event
from cairn.rooms.client.alerts import has_stock_rules, may_silence, occasion_of
from cairn.rooms.client.loud import is_loud
from cairn.rooms.client.news import MAX_UNREAD, Unread, Viewer
from cairn.rooms.client.push_rules import HIGHLIGHT, SILENT, Actions, level_of, rules_of
from cairn.rooms.client.read_marks import ALL_THREADS, MAX_THREADS, read_marks
from cairn.rooms.client.recent import alerts_after, has_more_after, loud_alerts_before
from cairn.rooms.client.sight import Sight
from cairn.rooms.client.summary import NAME, setting
from cairn.rooms.client.tallies import BLOCK_EVENTS, hash_of, unread_bits
from cairn.rooms.client.updates import Alert
from cairn.rooms.model import Entry
from cairn.rooms.registry import open_room, peek_head
from cairn.rooms.room import Room
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

MAX_SCANNED = 2 * MAX_UNREAD
MAX_SEARCHED = 10 * MAX_SCANNED
"""How far back to read events, if few of the newest notify. Further back `loud` finds those."""
RECENT = MemoryClass("recent alerts", 64 * MIB)
MAX_MENTIONS_KEPT = 20
EVERYONE = ""
"""Stands for all members among mentions."""

MENTIONS = Records(
    79,
    "mentions",
    list[Alert],
    Retention(Keep.EXPIRES, f"A local member's last {MAX_MENTIONS_KEPT} in each room.", (FLOOR,)),
)


Cutoff = tuple[int, str, int]
"""A place in the list of a user's notifications: a time, a room and a position."""


class Notification(msgspec.Struct, array_like=True):
    room_id: str
    position: int
    ts: int
    event: bytes
    actions: Actions
    is_read: bool
    sender_name: str | None
    room_name: str | None

    def cutoff(self) -> Cutoff:
        return self.ts, self.room_id, self.position


@dataclass(slots=True)
class _Recent:
    after: int
    through: int
    alerts: list[Alert]


def _weigh(room_id: str, recent: _Recent) -> int:
    return 300 + sum(300 + len(each.sender) + 300 * len(each.mentions) for each in recent.alerts)


class _Cache:
    def __init__(self, shard: Shard) -> None:
        self.rooms: Cache[str, _Recent] = Cache(RECENT, _weigh)
        self.redactions = 0


def remember_mentions(room: Room, alert: Alert) -> None:
    """For an alert that `may_highlight`."""
    for user_id in [EVERYONE] if alert.level == HIGHLIGHT else set(alert.mentions):
        if user_id == EVERYONE or room.membership(user_id) == "join":
            kept = MENTIONS.get(room.shard, room.room_id, user_id) or []
            own = msgspec.structs.replace(alert, mentions=(user_id,))
            MENTIONS.put(room.shard, room.room_id, user_id, value=[*kept, own][-MAX_MENTIONS_KEPT:])


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    cache = room.shard.local(_Cache)
    cache.redactions += 1
    if (known := cache.rooms.pop(room.room_id)) is not None:
        alerts = [alert for alert in known.alerts if alert.number != target.number]
        # With fewer, an older one that was left out might count.
        if len(_loud(alerts)) >= MAX_UNREAD or len(_loud(known.alerts)) < MAX_UNREAD:
            cache.rooms[room.room_id] = _Recent(known.after, known.through, alerts)


def unread_in(sight: Sight, through: int) -> Unread:
    room, marks = sight.room, read_marks(sight)
    unread = Unread(through, is_capped=may_silence(sight.viewer, room.room_id))
    judged = Counter[int]()  # By block, a bit for each event that has been counted.
    for alert, level, is_read in _notifying(sight, marks, marks[ALL_THREADS], through):
        if not is_read:
            unread.add(alert, level)
            judged[alert.number // BLOCK_EVENTS] |= 1 << alert.number % BLOCK_EVENTS
    floor = marks[ALL_THREADS]
    if not unread.is_capped and has_more_after(room, floor, MAX_UNREAD - 1):
        ignored = frozenset(map(hash_of, sight.viewer.ignored))
        # A thread whose mark has been forgotten would be unread from its start.
        for is_threads in (False, True) if len(marks) <= MAX_THREADS else (False,):
            rows = unread_bits(room, is_threads, marks, floor, through, ignored)
            for thread, block, bits, newest in rows:
                if more := (bits & ~judged[block]).bit_count():
                    unread.add_many(thread, more, 0, newest)
    return unread


@operation("rooms.read_notifications")
def read_notifications(
    shard: Shard, index: int, viewer: Viewer, room_ids: list[str], since: int, limit: int
) -> list[Notification]:
    """Up to `limit` of each room's newest after a position."""
    found: list[Notification] = []
    for room_id in room_ids:
        for sight, entry, alert, _, is_read in _shown(shard, viewer, room_id, since, limit):
            found.append(_notification(sight, entry, alert, is_read))
        shard.pause()
    return found


@operation("rooms.list_notifications")
def list_notifications(
    shard: Shard,
    index: int,
    viewer: Viewer,
    room_ids: list[str],
    before: Cutoff | None,
    least_level: int,
    limit: int,
) -> list[Notification]:
    """The newest of all these rooms together. Rooms too quiet to matter are not opened."""
    latest = [(head.received_s, name) for name in room_ids if (head := peek_head(shard, name))]
    newest: list[tuple[Cutoff, Sight, Entry, Alert, bool]] = []
    for latest_s, room_id in sorted(latest, reverse=True):
        if len(newest) == limit and (_end_of(latest_s), room_id) < newest[0][0][:2]:
            break
        for sight, entry, alert, level, is_read in _shown(shard, viewer, room_id, 0, MAX_SCANNED):
            cutoff = _time_of(sight.room, entry), room_id, entry.position
            if level >= least_level and (before is None or cutoff < before):
                newest.append((cutoff, sight, entry, alert, is_read))
        newest = sorted(newest, key=itemgetter(0))[-limit:]
        shard.pause()
    return [_notification(*found[1:]) for found in newest]


def _shown(
    shard: Shard, viewer: Viewer, room_id: str, since: int, limit: int
) -> Iterator[tuple[Sight, Entry, Alert, int, bool]]:
    if (room := open_room(shard, room_id)) and (sight := Sight(room, viewer)).is_joined:
        after = max(since, sight.standing.position)
        notifying = list(_notifying(sight, read_marks(sight), after, room.position))
        for alert, level, is_read in notifying[-limit:]:
            if (entry := room.entry(alert.number)) and sight.sees(entry):
                yield sight, entry, alert, level, is_read


def _time_of(room: Room, entry: Entry) -> int:
    """The sender's clock is believed only up to the event's arrival."""
    record = room.events.record(entry.number) or room.head
    return min(entry.event.origin_server_ts, _end_of(record.received_s))


def _end_of(second: int) -> int:
    return second * 1000 + 999


def _notifying(
    sight: Sight, marks: dict[str, int], after: int, through: int
) -> Iterator[tuple[Alert, int, bool]]:
    """Alerts with their level and whether they are read, oldest first."""
    room, viewer = sight.room, sight.viewer
    if room.position <= after:
        return
    recent = [
        alert
        for alert in _recent(room, after)
        if after < alert.position <= through and alert.number > room.head.cut
    ]
    # What was said before format 5 has left no mark.
    for alert in recent:
        if alert.sender == viewer.user_id and alert.is_speech:
            marks[alert.thread] = max(marks.get(alert.thread, 0), alert.position)
    older = _older_mentions(sight, after, recent[0].position if recent else through + 1)
    is_stock = has_stock_rules(viewer, room.room_id)
    for index, alert in enumerate(older + recent):
        if alert.sender == viewer.user_id or alert.sender in viewer.ignored:
            continue
        level = alert.level
        if not is_stock or viewer.user_id in alert.mentions or index < len(older):
            if not is_stock:
                room.shard.pause()
            entry = room.entry(alert.number)
            level = level_of(_actions(viewer, entry, alert)) if entry else SILENT
        if level != SILENT:
            yield (
                alert,
                level,
                alert.position <= max(marks[ALL_THREADS], marks.get(alert.thread, 0)),
            )


def _older_mentions(sight: Sight, after: int, before: int) -> list[Alert]:
    shard, room_id = sight.room.shard, sight.room.room_id
    rows = [MENTIONS.get(shard, room_id, user) or [] for user in (EVERYONE, sight.viewer.user_id)]
    older = [alert for row in rows for alert in row if after < alert.position < before]
    # A cut keeps a few bodies for other servers, so having one does not show that it counts.
    kept = (alert for alert in older if alert.number > sight.room.head.cut)
    return sorted(kept, key=lambda alert: alert.position)


def _recent(room: Room, after: int) -> list[Alert]:
    cache = room.shard.local(_Cache)
    known = cache.rooms.get(room.room_id)
    if known is None or (after < known.after and len(_loud(known.alerts)) < MAX_UNREAD):
        known = _Recent(after, after, [])
    if known.through < room.position:
        through, redactions = room.position, cache.redactions
        fresh = alerts_after(room, known.through, MAX_SCANNED)
        if len(_loud(fresh)) < MAX_UNREAD and has_more_after(room, known.through, MAX_SCANNED):
            if has_more_after(room, known.through, MAX_SEARCHED):
                known, fresh = _Recent(0, 0, []), _search_far(room)
            else:
                fresh = alerts_after(room, known.through, MAX_SEARCHED, MAX_SCANNED)
        alerts = known.alerts + [alert for alert in fresh if alert.position <= through]
        alerts = _loud(alerts[:-MAX_SCANNED])[-MAX_UNREAD:] + alerts[-MAX_SCANNED:]
        known = _Recent(known.after, through, alerts)
        if redactions == cache.redactions:
            cache.rooms[room.room_id] = known
    return known.alerts


def _search_far(room: Room) -> list[Alert]:
    """Events from before format 5 are not in `loud`, so the newest are still read."""
    newest = alerts_after(room, 0, MAX_SEARCHED, MAX_SCANNED)
    if len(_loud(newest)) >= MAX_UNREAD:
        return newest
    end = min((alert.number for alert in newest), default=room.last_number + 1)
    return loud_alerts_before(room, end, MAX_SCANNED) + newest


def _loud(alerts: list[Alert]) -> list[Alert]:
    return [alert for alert in alerts if is_loud(alert)]


def _actions(viewer: Viewer, entry: Entry, alert: Alert) -> Actions:
    if entry.redacted_by:
        return []
    occasion = occasion_of(alert, client_event(entry.event))
    return rules_of(viewer.user_id, viewer.rules).actions(occasion)


def _notification(sight: Sight, entry: Entry, alert: Alert, is_read: bool) -> Notification:
    room, event = sight.room, entry.event
    member = room.state_event((names.MEMBER, event.sender))
    name = None if member is None else member.content.get("displayname")
    return Notification(
        room.room_id,
        entry.position,
        _time_of(room, entry),
        sight.render(entry),
        _actions(sight.viewer, entry, alert),
        is_read,
        name if isinstance(name, str) else None,
        setting(room, NAME, "name"),
    )
