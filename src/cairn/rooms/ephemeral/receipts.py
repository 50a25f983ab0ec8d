"""Read receipts: each member's newest of each kind and thread."""

from collections import OrderedDict, deque
from collections.abc import Callable
from heapq import merge
from itertools import islice, takewhile
from math import inf
from operator import attrgetter

from cairn.cluster.shard.budget_classes import FLOOR, WORKING
from cairn.cluster.shard.operations import job, operation, unhurried, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, key_of_texts, parts_of
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.ephemeral import early_receipts, older_receipts
from cairn.rooms.ephemeral.latest import Latest
from cairn.rooms.ephemeral.sender_order import LONGEST_DELAY_MS
from cairn.rooms.ephemeral.speakers import require_speaker, speakers_among
from cairn.rooms.hooks import Hook
from cairn.rooms.intake.freezing import FROZEN
from cairn.rooms.membership.intents import join_under_way
from cairn.rooms.model import Compacted, Found, StateChange
from cairn.rooms.outbox.outbound import broadcast_edu
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store.frozen import is_frozen
from cairn.rooms.views.news import Unlisted, Viewer
from cairn.rooms.views.notices import NOTICE_PREFIX, cut_notice_id, position_of_stand_in
from cairn.rooms.views.updates import MAIN_THREAD, Receipt, publish_passing
from cairn.runtime.clock import now_ms

PUBLIC_RECEIPT = "m.read"
MAX_IN_REPLY = 5000
MAX_KEPT = 1000
"""A room's newest are kept whoever sent them, and older ones only if a member did."""
TRIM_AFTER = 250
MAX_PER_USER = 200
MAX_IN_STEP = 100

_READER = attrgetter("user_id")

ByRoom = dict[str, list[Receipt]]

RECEIPTS = Latest(
    73,
    "receipts",
    Receipt,
    Retention(
        Keep.EXPIRES,
        f"A room's newest {MAX_KEPT}, and each member's newest {MAX_PER_USER} threads.",
        (FLOOR,),
    ),
)
FLOODS = Records(
    84,
    "receipts, not yet sorted in",
    list[Receipt],
    Retention(Keep.QUEUE, "A busy room's last 10 seconds, until they are trimmed.", (WORKING,)),
)
"""By room and position: receipts as they came, a transaction's in one row. Putting one into
`RECEIPTS` takes several reads and writes, which the transaction need not wait for."""

on_pushed_out: Hook[Callable[[Room, Receipt], None]] = Hook()
"""A local user's receipt is no longer among their newest threads."""


class _Flood:
    """A room's rows in `FLOODS`."""

    def __init__(self) -> None:
        self.rows: deque[int] = deque()
        self.newest: OrderedDict[tuple[str, str], Receipt] = OrderedDict()
        """Those of their receipts that are still to go into `RECEIPTS`, oldest first."""

    def note(self, receipts: list[Receipt]) -> None:
        self.rows.append(receipts[-1].position)
        for receipt in receipts:
            self.newest[subject := (receipt.user_id, receipt.thread_id)] = receipt
            self.newest.move_to_end(subject)


class _Growth:
    def __init__(self, shard: Shard) -> None:
        self.added: dict[str, int] = {}
        """Remote receipts in each room since it was last trimmed, up to about `TRIM_AFTER`."""
        self.floods: dict[str, _Flood] = {}
        for key, receipts in FLOODS.under(shard):
            self.flood_in(parts_of(key, str)[0]).note(receipts)

    def flood_in(self, room_id: str) -> _Flood:
        if room_id not in self.floods:
            self.floods[room_id] = _Flood()
        return self.floods[room_id]


def receipts_for(
    room: Room, viewer: Viewer, since: int, owed: Unlisted | None = None
) -> tuple[list[Receipt], Unlisted | None]:
    """The newest after `since`, all of the viewer's own, the next that are owed, and what is left.

    They may be later than the reader's new token, and then come again. One that was within it may
    have been replaced since, and the reader is owed one of the two.
    """
    found, left = receipts_after(room, since, MAX_IN_REPLY), None
    if len(found) == MAX_IN_REPLY:
        left = Unlisted(receipts_after=since, receipts_through=found[0].position)
        own = own_receipts(room, viewer.user_id)
        found = [r for r in own if since < r.position < found[0].position] + found
    if sum(each.user_id == viewer.user_id for each in found) >= MAX_PER_USER:
        newer = set(map(_subject, found))
        for each in older_receipts.of_user(room, viewer.user_id):
            if each.position > since and _subject(each) not in newer:
                found.append(each)
            room.shard.pause()
    if owed and owed.receipts_through:
        older = receipts_between(room, owed.receipts_after, through := owed.receipts_through)
        found = older + found
        if len(older) == MAX_IN_REPLY:
            left = Unlisted(receipts_after=older[-1].position, receipts_through=through).plus(left)
    return [receipt for receipt in found if viewer.sees_receipt(receipt)], left


def receipts_after(room: Room, since: int, limit: int) -> list[Receipt]:
    found = RECEIPTS.newest(room, since, room.shard.position, limit)
    if flood := room.shard.local(_Growth).floods.get(room.room_id):
        newest = islice(reversed(flood.newest.values()), limit)
        found += [receipt for receipt in newest if receipt.position > since]
        found = sorted(found, key=_position)[-limit:]
    return found


def receipts_between(room: Room, after: int, through: int) -> list[Receipt]:
    """The oldest of them that still stand, as many as one reply takes."""
    flood = room.shard.local(_Growth).floods.get(room.room_id)
    unsorted = flood.newest if flood else {}
    stored = (r for r in RECEIPTS.after(room, after) if (r.user_id, r.thread_id) not in unsorted)
    merged = merge(stored, (r for r in unsorted.values() if r.position > after), key=_position)
    return list(islice(takewhile(lambda each: each.position <= through, merged), MAX_IN_REPLY))


def own_receipts(room: Room, user_id: str) -> list[Receipt]:
    return RECEIPTS.about(room, key_of(user_id))


def receipt_content(receipts: list[Receipt]) -> JsonObject:
    """The content of one `m.receipt` event. Of a user's two on one event, the unthreaded wins."""
    newest = {(r.user_id, r.kind, r.thread_id): r for r in receipts}
    content: JsonObject = {}
    for receipt in newest.values():
        users = content.setdefault(receipt.event_id, {}).setdefault(receipt.kind, {})
        if not receipt.thread_id or receipt.user_id not in users:
            users[receipt.user_id] = _data(receipt)
    return content


@unhurried
@operation(
    "rooms.add_receipt",
    binds_request=True,
    is_ordered=True,
    subject=Subject("receipt", ("user_id", "kind", "thread_id"), is_apart=True),
)
def add_receipt(
    shard: Shard, room_id: str, user_id: str, kind: str, event_id: str, thread_id: str
) -> None:
    """For a local user. One that would move backwards is ignored."""
    room = require_speaker(shard, room_id, user_id)
    receipt = Receipt(0, user_id, kind, thread_id, event_id, now_ms())
    position = _position_of(room, event_id)
    old = RECEIPTS.get(room, _subject(receipt))
    if adds_thread := bool(thread_id and not old):
        old = older_receipts.replaced_by(room, receipt)
    receipt.read_position = (old.read_position if old else 0) if position is None else position
    if old and (old.event_id == event_id or receipt.read_position < old.read_position):
        return
    if _is_frozen_out(room, receipt):
        raise forbidden(FROZEN)
    _store(room, receipt)
    if adds_thread:
        for stale in _in_older_threads(room, user_id):
            RECEIPTS.delete(room, _subject(stale))
            for observer in on_pushed_out.observers:
                observer(room, stale)
    if kind == PUBLIC_RECEIPT:
        read = {user_id: {"event_ids": [event_id], "data": _data(receipt)}}
        broadcast_edu(shard, room_id, "m.receipt", {room_id: {kind: read}})


@operation("rooms.is_backwards")
def is_backwards(shard: Shard, room_id: str, user_id: str, old_id: str, new_id: str) -> bool:
    """Whether a local reader who had read up to the one event has already read the other."""
    room = require_speaker(shard, room_id, user_id)
    old, new = _position_of(room, old_id), _position_of(room, new_id)
    return old is not None and new is not None and new < old


def _in_older_threads(room: Room, user_id: str) -> list[Receipt]:
    threads = [r for r in own_receipts(room, user_id) if r.thread_id not in ("", MAIN_THREAD)]
    return sorted(threads, key=_position)[:-MAX_PER_USER]


def adopt_receipt(room: Room, receipt: Receipt) -> None:
    """For an import. Other servers have had it already."""
    if server_of(receipt.user_id) == room.shard.server_name:
        receipt.read_position = _position_of(room, receipt.event_id) or 0
    _store(room, receipt)


def _position_of(room: Room, event_id: str) -> int | None:
    """How far its reader has read. None if the event says nothing of that, and 0 if it is old."""
    if (position := position_of_stand_in(event_id)) is not None:
        return min(position, room.position)
    found = room.lookup(event_id)
    if isinstance(found, Found):
        return None if found.entry.cursor is None else found.entry.position
    if isinstance(found, Compacted):
        # One that was fetched late has a number past the cut.
        number = min(found.number, room.head.cut)
    elif (cut := room.checkpoint) and event_id == cut_notice_id(room.room_id, cut.number):
        number = room.head.cut
    else:
        return 0 if found.may_have_expired or event_id.startswith(NOTICE_PREFIX) else None
    return record.position if (record := room.events.record(number)) else 0


def receive_receipts(shard: Shard, by_room: ByRoom) -> None:
    """The last to arrive stands, unless it is from a late copy of an older transaction."""
    for room_id, receipts in by_room.items():
        for start in range(0, len(receipts), MAX_IN_STEP):
            some = receipts[start : start + MAX_IN_STEP]
            room = open_room(shard, room_id)
            readers = speakers_among(room, map(_READER, some)) if room else set()
            allowed = [receipt for receipt in some if receipt.user_id in readers]
            if room and allowed:
                _take(room, allowed)
            if len(allowed) < len(some):
                early = [each for each in some if each.user_id not in readers]
                _hold(shard, room_id, room, early)
            shard.pause()


def _hold(shard: Shard, room_id: str, room: Room | None, receipts: list[Receipt]) -> None:
    """All are from one server. If that is in the room, those with no space to wait show at once."""
    server = server_of(receipts[0].user_id)
    if room is not None and room.is_joined:
        if not is_allowed(room, server):
            return
    elif not join_under_way(shard, room_id):
        return
    is_in_room = room is not None and server in room.joined_servers
    for receipt in receipts:
        if not early_receipts.hold(shard, room_id, receipt, is_in_room) and room and is_in_room:
            _take(room, [*early_receipts.take(shard, room_id, receipt.user_id), receipt])


def apply_early_receipts(room: Room, changes: list[StateChange]) -> None:
    for change in changes:
        is_join = change.new_membership == "join" != change.old_membership
        if is_join and (early := early_receipts.take(room.shard, room.room_id, change.key[1])):
            _take(room, early)


def _take(room: Room, receipts: list[Receipt]) -> None:
    shard, growth = room.shard, room.shard.local(_Growth)
    if is_frozen(shard, room.room_id):
        receipts = [each for each in receipts if not _is_frozen_out(room, each)]
    if not (receipts := [each for each in receipts if not _is_stale(room, growth, each)]):
        return
    count = growth.added.get(room.room_id, 0)
    if count + len(receipts) >= TRIM_AFTER:
        wake(shard, trim_receipts)
    if count < TRIM_AFTER and room.room_id not in growth.floods:
        growth.added[room.room_id] = count + len(receipts)
        for receipt in receipts:
            _store(room, receipt)
        return
    for receipt in receipts:
        receipt.position = shard.next_position()
        publish_passing(shard, room.room_id, receipt)
    FLOODS.put(shard, room.room_id, receipts[-1].position, value=receipts)
    growth.flood_in(room.room_id).note(receipts)


def _is_frozen_out(room: Room, receipt: Receipt) -> bool:
    """Each new thread takes rows, and a reader can name any number of them."""
    if receipt.thread_id in ("", MAIN_THREAD) or not is_frozen(room.shard, room.room_id):
        return False
    return RECEIPTS.get(room, _subject(receipt)) is None


def _is_stale(room: Room, growth: _Growth, receipt: Receipt) -> bool:
    """It is older by its date, unless the room's order shows that a clock was set back."""
    flood = growth.floods.get(room.room_id)
    held = flood.newest.get((receipt.user_id, receipt.thread_id)) if flood else None
    held = held or RECEIPTS.get(room, _subject(receipt))
    if held is None or not receipt.ts < held.ts < now_ms() + LONGEST_DELAY_MS:
        return False
    position = _position_of(room, receipt.event_id) or 0
    return position <= (_position_of(room, held.event_id) or inf)


@job(10.0)
def trim_receipts(shard: Shard) -> float:
    growth = shard.local(_Growth)
    grown = {room_id for room_id, count in growth.added.items() if count >= TRIM_AFTER}
    for room_id in grown | growth.floods.keys():
        room, flood = require_room(shard, room_id), growth.flood_in(room_id)
        _sort_in(room, flood)
        # Only then may receipts be stored directly: one left in the flood would replace them.
        if not flood.rows:
            del growth.floods[room_id]
        growth.added.pop(room_id, None)
        _trim(room)
    return 0.0 if growth.floods else inf


def _sort_in(room: Room, flood: _Flood) -> None:
    """The oldest rows go first, so that whatever a new owner finds of them is harmless to redo.

    Those that come meanwhile are left for the next time, or this might never end.
    """
    last = flood.rows[-1] if flood.rows else 0
    while flood.rows and flood.rows[0] <= last:
        if flood.newest and next(iter(flood.newest.values())).position <= last:
            _, receipt = flood.newest.popitem(last=False)
            RECEIPTS.put(room, _subject(receipt), receipt)
        else:
            FLOODS.delete(room.shard, room.room_id, flood.rows.popleft())
        room.shard.pause()


def _trim(room: Room) -> None:
    """Each receipt is looked at once, when it is no longer among the newest."""
    kept = RECEIPTS.newest(room, 0, room.shard.position, MAX_KEPT)
    if len(kept) < MAX_KEPT:
        return
    counted = set[str]()
    for receipt in RECEIPTS.after(room, RECEIPTS.trimmed_to(room)):
        if receipt.position >= kept[0].position:
            break
        if server_of(user_id := receipt.user_id) == room.shard.server_name:
            unwanted = []
        elif room.history.newest((MEMBER, user_id)).membership != "join":
            unwanted = [receipt]
        elif receipt.thread_id not in ("", MAIN_THREAD) and user_id not in counted:
            counted.add(user_id)
            unwanted = _in_older_threads(room, user_id)
        else:
            unwanted = []
        for each in unwanted:
            # It may have been replaced during a pause.
            if RECEIPTS.get(room, _subject(each)) == each:
                RECEIPTS.delete(room, _subject(each))
            room.shard.pause()
        room.shard.pause()
    RECEIPTS.note_trimmed(room, kept[0].position - 1)


def _store(room: Room, receipt: Receipt) -> None:
    receipt.position = room.shard.next_position()
    RECEIPTS.publish(room, _subject(receipt), receipt)


def _subject(receipt: Receipt) -> bytes:
    return key_of_texts(receipt.user_id, receipt.kind, receipt.thread_id)


def _position(receipt: Receipt) -> int:
    return receipt.position


def _data(receipt: Receipt) -> JsonObject:
    if receipt.thread_id:
        return {"ts": receipt.ts, "thread_id": receipt.thread_id}
    return {"ts": receipt.ts}
