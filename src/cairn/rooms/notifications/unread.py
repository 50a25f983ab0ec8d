"""A member's unread notifications in a room.

An ordinary event writes only a few bits, however many members it notifies. The room's newest events
and the member's last mentions are judged when someone asks, and `older_unread` adds the rest.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from operator import itemgetter

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.rooms.model import Entry
from cairn.rooms.notifications.alerts import actions_for, has_stock_rules
from cairn.rooms.notifications.loud import is_loud
from cairn.rooms.notifications.mentions import last_mentions
from cairn.rooms.notifications.older_unread import OlderUnread
from cairn.rooms.notifications.read_marks import ReadMarks
from cairn.rooms.notifications.recent import alerts_after, has_more_after, loud_alerts_before
from cairn.rooms.notifications.tallies import has_tallied
from cairn.rooms.notifications.verdicts import Allowance, known_to_notify
from cairn.rooms.registry import open_room, peek_head
from cairn.rooms.room import Room
from cairn.rooms.views.news import Unread, Viewer
from cairn.rooms.views.push_rules import SILENT, Actions, loudness_of
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.summary import NAME, setting
from cairn.rooms.views.updates import Alert
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

ENOUGH_LOUD = 100
"""Events that notify by the predefined rules, for `/notifications` and for pushers."""
MAX_SCANNED = 2 * ENOUGH_LOUD
MAX_SEARCHED = 10 * MAX_SCANNED
"""How far back to read events, if few of the newest notify. Further back `loud` finds those."""
RECENT = MemoryClass("recent alerts", 64 * MIB)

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


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    cache = room.shard.local(_Cache)
    cache.redactions += 1
    if (known := cache.rooms.pop(room.room_id)) is not None:
        alerts = [alert for alert in known.alerts if alert.number != target.number]
        # With fewer, an older one that was left out might count.
        if len(_loud(alerts)) >= ENOUGH_LOUD or len(_loud(known.alerts)) < ENOUGH_LOUD:
            cache.rooms[room.room_id] = _Recent(known.after, known.through, alerts)


def unread_in(sight: Sight, through: int, allowance: Allowance) -> Unread:
    marks, unread, counted = ReadMarks(sight), Unread(through, is_tallied=True), []
    for alert, level, is_read in _judged(sight, marks, marks.everywhere, through):
        counted.append(alert.number)
        if not is_read:
            if level != SILENT and not unread.counts:  # Those before format 5 are the oldest.
                unread.is_tallied = has_tallied(sight.room, alert)
            unread.add(alert, level)
    if has_more_after(sight.room, marks.everywhere, ENOUGH_LOUD - 1):
        OlderUnread(sight, marks, unread, counted).add(allowance)
    unread.unjudged += not marks.is_complete
    unread.fold_older_threads()
    return unread


@operation("rooms.read_notifications")
def read_notifications(
    shard: Shard, index: int, viewer: Viewer, room_ids: list[str], since: int, limit: int
) -> list[Notification]:
    """Up to `limit` of each room's after a position: the most urgent, and then the newest."""
    found: list[Notification] = []
    for room_id in room_ids:
        ranked = sorted(_shown(shard, viewer, room_id, since, MAX_SEARCHED), key=_urgency)
        for sight, entry, alert, _, is_read in sorted(ranked[-limit:], key=lambda n: n[1].position):
            found.append(_notification(sight, entry, alert, is_read))
        shard.pause()
    return found


def _urgency(shown: tuple[Sight, Entry, Alert, int, bool]) -> tuple[bool, bool, int, bool]:
    sight, entry, alert, level, is_read = shown
    tweaks = (each for each in actions_for(sight.viewer, entry, alert) if isinstance(each, dict))
    sounds = [each.get("value") for each in tweaks if each.get("set_tweak") == "sound"]
    return not is_read, "ring" in sounds, level, bool(sounds)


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
        judged = _judged(sight, marks := ReadMarks(sight), after, room.position)
        notifying = [(alert, level, is_read) for alert, level, is_read in judged if level != SILENT]
        if not has_stock_rules(viewer, room_id) and has_more_after(room, after, ENOUGH_LOUD - 1):
            known = {alert.number for alert, _, _ in notifying}
            for alert, level in islice(known_to_notify(room, viewer, after), limit):
                if alert.number not in known:
                    notifying.append((alert, level, _is_read(alert, marks)))
            notifying.sort(key=lambda each: each[0].position)
        for alert, level, is_read in notifying[-limit:]:
            if (entry := room.entry(alert.number)) and sight.sees(entry):
                yield sight, entry, alert, level, is_read


def _time_of(room: Room, entry: Entry) -> int:
    """The sender's clock is believed only up to the event's arrival."""
    record = room.events.record(entry.number) or room.head
    return min(entry.event.origin_server_ts, _end_of(record.received_s))


def _end_of(second: int) -> int:
    return second * 1000 + 999


def _judged(
    sight: Sight, marks: ReadMarks, after: int, through: int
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
            marks.advance(alert.thread, alert.position)
    numbers, mentions = {alert.number for alert in recent}, last_mentions(room, viewer.user_id)
    older = [m for m in mentions if after < m.position <= through and m.number not in numbers]
    is_stock = has_stock_rules(viewer, room.room_id)
    for index, alert in enumerate(older + recent):
        if alert.sender == viewer.user_id or alert.sender in viewer.ignored:
            continue
        level = alert.level
        if not is_stock or viewer.user_id in alert.mentions or index < len(older):
            if not is_stock:
                room.shard.pause()
            entry = room.entry(alert.number)
            level = loudness_of(actions_for(viewer, entry, alert)) if entry else SILENT
        yield alert, level, _is_read(alert, marks)


def _is_read(alert: Alert, marks: ReadMarks) -> bool:
    return alert.position <= marks.of(alert.thread)


def _recent(room: Room, after: int) -> list[Alert]:
    cache = room.shard.local(_Cache)
    known = cache.rooms.get(room.room_id)
    if known is None or (after < known.after and len(_loud(known.alerts)) < ENOUGH_LOUD):
        known = _Recent(after, after, [])
    if known.through < room.position:
        through, redactions = room.position, cache.redactions
        fresh = alerts_after(room, known.through, MAX_SCANNED)
        if len(_loud(fresh)) < ENOUGH_LOUD and has_more_after(room, known.through, MAX_SCANNED):
            if has_more_after(room, known.through, MAX_SEARCHED):
                known, fresh = _Recent(0, 0, []), _search_far(room)
            else:
                fresh = alerts_after(room, known.through, MAX_SEARCHED, MAX_SCANNED)
        alerts = known.alerts + [alert for alert in fresh if alert.position <= through]
        alerts = _loud(alerts[:-MAX_SCANNED])[-ENOUGH_LOUD:] + alerts[-MAX_SCANNED:]
        known = _Recent(known.after, through, alerts)
        if redactions == cache.redactions:
            cache.rooms[room.room_id] = known
    return known.alerts


def _search_far(room: Room) -> list[Alert]:
    """Events from before format 5 are not in `loud`, so the newest are still read."""
    newest = alerts_after(room, 0, MAX_SEARCHED, MAX_SCANNED)
    if len(_loud(newest)) >= ENOUGH_LOUD:
        return newest
    end = min((alert.number for alert in newest), default=room.last_number + 1)
    return loud_alerts_before(room, end, MAX_SCANNED) + newest


def _loud(alerts: list[Alert]) -> list[Alert]:
    return [alert for alert in alerts if is_loud(alert)]


def _notification(sight: Sight, entry: Entry, alert: Alert, is_read: bool) -> Notification:
    room, event = sight.room, entry.event
    member = room.state_event((names.MEMBER, event.sender))
    name = None if member is None else member.content.get("displayname")
    return Notification(
        room.room_id,
        entry.position,
        _time_of(room, entry),
        sight.render(entry),
        actions_for(sight.viewer, entry, alert),
        is_read,
        name if isinstance(name, str) else None,
        setting(room, NAME, "name"),
    )
