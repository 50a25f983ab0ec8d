"""Redacting all of a user's events.

Every shard goes through its own rooms, since the user may be remote, or have forgotten a room.
Its progress is committed with each redaction, so no fault repeats or skips one.
"""

from collections.abc import Callable
from http import HTTPStatus

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from cairn.cluster.outbox import post
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.operations import command, operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.cluster.tasks.queue import TASKS, Task, add_task
from cairn.cluster.tasks.statuses import Status, status_table
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, REDACTION
from cairn.rooms.actions import compacted_spam
from cairn.rooms.actions.compacted_spam import SEARCHES
from cairn.rooms.actions.sent_events import is_in_order, newest_sent, sent_before
from cairn.rooms.actions.taking_over import most_powerful_member
from cairn.rooms.gaps import compacted_ids
from cairn.rooms.intake import later_refusals
from cairn.rooms.model import REJECTED, START, Cursor, Entry
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room
from cairn.rooms.write.redactions import is_plain_member_event

REDACT_EVENTS = "redact a user's events"
"""A task, with an `Order` as its details."""
PAGES_PER_CALL = 32
MAX_LISTED = 20
"""Of one shard's failures, and of each kind of room that it could not search in full."""


class Order(Struct, array_like=True, frozen=True):
    job_id: str
    user_id: str
    rooms: list[str] | None
    """None means all."""
    reason: str | None
    limit: int | None
    """For each room."""
    admin: str | None
    only_as_admin: bool


class Progress(Status):
    room_id: str = ""
    before: int = 0
    """The room's events from this number on are dealt with. Zero once they all are."""
    tried_in_room: int = 0
    redacted: int = 0
    failed: int = 0
    failures: dict[str, str] = field(default_factory=dict)
    """Reasons, by event ID."""
    compacted_rooms: list[str] = field(default_factory=list)
    rooms_with_gaps: list[str] = field(default_factory=list)
    ordered_at: int = 0
    """The shard's position when the job was ordered. Zero if 0.6.0 has worked on it."""
    place: Cursor = START
    """With a limit, how far back the timeline is dealt with. The search by number follows."""


PROGRESS = status_table(910, "bulk redactions", Progress)


@command("rooms.order_redactions")
def order_redactions(shard: Shard, user_id: str, order: Order) -> None:
    for index in range(count := shard.host.shard_count):
        rooms = order.rooms and [each for each in order.rooms if shard_of(each, count) == index]
        post(shard, begin_redactions, index, replace(order, rooms=rooms))


@operation("rooms.begin_redactions", is_postable=True)
def begin_redactions(shard: Shard, index: int, order: Order) -> None:
    progress = Progress(stamp_ms(shard), is_done=order.rooms == [])
    progress.ordered_at = shard.next_position()
    PROGRESS.put(shard, order.job_id, value=progress)
    if not progress.is_done:
        later_refusals.watch(shard, order.user_id, order.job_id)
        subject = key_on_shard(index, shard.host.shard_count)
        add_task(shard, Task(REDACT_EVENTS, subject, msgspec.msgpack.encode(order)))


@operation("rooms.redaction_progress")
def redaction_progress(shard: Shard, index: int, job_id: str) -> Progress | None:
    return PROGRESS.get(shard, job_id)


def needed_senders(room: Room) -> set[str]:
    """The members in whose names jobs have yet to redact in this room. Pauses."""
    shard, senders = room.shard, set[str]()
    for _, task in TASKS.under(shard):
        if task.kind == REDACT_EVENTS:
            order = msgspec.msgpack.decode(task.details, type=Order)
            progress = PROGRESS.get(shard, order.job_id)
            is_ahead = progress and not progress.is_done and progress.room_id <= room.room_id
            is_due = is_ahead or SEARCHES.get(shard, order.job_id, room.room_id)
            if is_due and _concerns(room, order) and (sender := _choose_sender(room, order)):
                senders.add(sender)
        shard.pause()
    return senders


def _concerns(room: Room, order: Order) -> bool:
    return room.room_id in order.rooms if order.rooms else bool(room.membership(order.user_id))


def advance(
    shard: Shard, order: Order, most: int, has_waiting_events: Callable[[str], object]
) -> tuple[int, bool]:
    """How many redactions it sent, and whether only `compacted_spam` is left, if anything."""
    with shard.lock((REDACT_EVENTS, order.job_id)):
        if (progress := PROGRESS.get(shard, order.job_id)) is None:
            return 0, True
        earlier, is_through = progress.redacted, progress.is_done
        if not progress.ordered_at:
            progress.ordered_at = _position_of_task(shard, order)
            if order.limit and progress.before:  # 0.6.0 keeps no place in the timeline.
                _enter_room(shard, order, progress, progress.room_id)
        for _ in range(PAGES_PER_CALL):
            if is_through or progress.redacted == earlier + most:
                break
            if progress.before and (room := open_room(shard, progress.room_id)):
                step = _redact_newest if progress.place else _redact_page
                step(room, order, progress, earlier + most)
            else:
                is_through = not _enter_next_room(shard, order, progress)
                if progress.before and has_waiting_events(progress.room_id):
                    _name_room(progress, progress.rooms_with_gaps)
            _save(shard, order, progress)
            shard.pause()
        return progress.redacted - earlier, is_through


def _position_of_task(shard: Shard, order: Order) -> int:
    details = msgspec.msgpack.encode(order)
    return next((t.number for _, t in TASKS.under(shard) if t.details == details), shard.position)


def _save(shard: Shard, order: Order, progress: Progress) -> None:
    PROGRESS.put(shard, order.job_id, value=replace(progress, changed_ms=stamp_ms(shard)))


def _enter_next_room(shard: Shard, order: Order, progress: Progress) -> bool:
    if order.rooms is None:
        room_id = next(room_ids(shard, progress.room_id), None)
    else:
        room_id = min((each for each in order.rooms if each > progress.room_id), default=None)
    if room_id is None:
        _end_if_searched(shard, order, progress)
    else:
        _enter_room(shard, order, progress, room_id)
    return room_id is not None


def _end_if_searched(shard: Shard, order: Order, progress: Progress) -> None:
    if compacted_spam.next_room(shard, order.job_id) is None:
        later_refusals.forget(shard, order.user_id, order.job_id)
        compacted_spam.forget(shard, order.job_id)
        progress.is_done = True


def _enter_room(shard: Shard, order: Order, progress: Progress, room_id: str) -> None:
    progress.room_id, progress.before, progress.tried_in_room = room_id, 0, 0
    if (room := open_room(shard, room_id)) and _concerns(room, order):
        end = room.cursor_at(progress.ordered_at)
        progress.before, progress.place = room.last_number + 1, end if order.limit else START
        # Judged now, since the search misses what arrives later. A limit may end before a gap.
        if not order.limit and room.order.gaps(START, end, 1):
            _name_room(progress, progress.rooms_with_gaps)


def _name_room(progress: Progress, rooms: list[str], room_id: str = "") -> None:
    if len(rooms) < MAX_LISTED and (room_id := room_id or progress.room_id) not in rooms:
        rooms.append(room_id)


def _redact_newest(room: Room, order: Order, progress: Progress, stop_at: int) -> None:
    """It ends where history is unknown, since older events may not be among the newest."""
    with room.shard.in_background():
        found = newest_sent(room, order.user_id, progress.place)
        sender = _choose_sender(room, order) if found.numbers else None
    if is_compacted := room.head.cut and progress.place <= room.cut:
        _name_room(progress, progress.compacted_rooms)
    for number, place in found.numbers.items():
        if progress.redacted == stop_at or not progress.before:
            return
        if is_compacted:
            compacted_spam.begin(room, order.job_id, number)
        sender = _deal_with(room, order, progress, sender, number, place)
    progress.place = found.onward
    if found.is_blocked and progress.before:
        _name_room(progress, progress.compacted_rooms if is_compacted else progress.rooms_with_gaps)
        progress.before = 0


def _redact_page(room: Room, order: Order, progress: Progress, stop_at: int) -> None:
    with room.shard.in_background():
        numbers, onward = sent_before(room, order.user_id, progress.before)
        numbers = [each for each in numbers if not (order.limit and is_in_order(room, each))]
        sender = _choose_sender(room, order) if numbers else None
    for number in numbers:
        if progress.redacted == stop_at:
            return
        sender = _deal_with(room, order, progress, sender, number, START)
        if not progress.before:
            return
    progress.before = onward
    if onward or not room.head.cut:
        return
    if order.limit or not (
        compacted_spam.begin(room, order.job_id) or compacted_ids.is_whole(room)
    ):
        _name_room(progress, progress.compacted_rooms)


def redact_found(shard: Shard, order: Order, room_id: str, most: int) -> tuple[int, bool]:
    """Send some redactions for a search. Gives how many, and whether it has no more in hand."""
    with shard.lock((REDACT_EVENTS, order.job_id)):
        progress, search = (
            PROGRESS.get(shard, order.job_id),
            SEARCHES.get(shard, order.job_id, room_id),
        )
        if not (progress and search and search.found and (room := open_room(shard, room_id))):
            return 0, True
        earlier, sender = progress.redacted, _choose_sender(room, order)
        for event_id in search.found[:most]:
            shard.local(OutboundLog).require_room(room_id)
            with room.writing():
                _redact(room, order, progress, sender, event_id)
                search = replace(search, found=search.found[1:])
                SEARCHES.put(shard, order.job_id, room_id, value=search)
                _save(shard, order, progress)
            shard.pause()
        return progress.redacted - earlier, not search.found


def end_search(shard: Shard, order: Order, room_id: str, is_whole: bool) -> None:
    with shard.lock((REDACT_EVENTS, order.job_id)):
        SEARCHES.delete(shard, order.job_id, room_id)
        if progress := PROGRESS.get(shard, order.job_id):
            if not is_whole:
                _name_room(progress, progress.compacted_rooms, room_id)
            _end_if_searched(shard, order, progress)
            _save(shard, order, progress)


def _deal_with(
    room: Room, order: Order, progress: Progress, sender: str | None, number: int, place: Cursor
) -> str | None:
    """Redact one event if it should go, and move past it. Gives the sender for the next."""
    room.shard.local(OutboundLog).require_room(room.room_id)
    _compacted_target(room, order, progress, number)  # So that its slow part holds no writer.
    with room.writing():
        entry, is_proof = entry_or_copy(room, number), False
        target_id = _compacted_target(room, order, progress, number)
        if entry and not entry.redacted_by:
            is_due = _came_before(room, order, progress, number, entry.position)
            if is_due and _should_go(room, entry):
                bare, target_id = redact_event(entry.event, room.version), entry.event.event_id
                is_proof = is_plain_member_event(entry.event) != is_plain_member_event(bare)
        elif target_id is None:
            # It is still one of the newest, so an order that is repeated takes no older ones.
            progress.tried_in_room += 1
        if target_id:
            if sender and not _may_redact(room, sender, order.user_id):
                sender = _choose_sender(room, order)
            _redact(room, order, progress, sender, target_id, is_proof)
        progress.place = place
        if progress.tried_in_room == order.limit:
            progress.before = 0
        elif not place:
            progress.before = number
        _save(room.shard, order, progress)
    room.shard.pause()
    return sender


def _compacted_target(room: Room, order: Order, progress: Progress, number: int) -> str | None:
    """Its ID, if it should go. Past the anchor horizon nothing says that it should not."""
    event_id = compacted_spam.unredacted_id(room, order.job_id, order.user_id, number)
    if event_id is None or (record := room.events.record(number)) is None:
        return event_id
    is_due = _came_before(room, order, progress, number, record.position)
    return event_id if is_due and record.verdict is not REJECTED else None


def _came_before(room: Room, order: Order, progress: Progress, number: int, position: int) -> bool:
    is_earlier = position <= progress.ordered_at
    return is_earlier and not later_refusals.came_later(room, order.job_id, number)


def _should_go(room: Room, entry: Entry) -> bool:
    """Other state stays, since the room's rules and its encryption depend on the content."""
    event = entry.event
    if entry.verdict is REJECTED or event.type == REDACTION:
        return False
    if event.state_key is None:
        return bool(event.content)
    if event.type != MEMBER or not (event.state_key == event.sender or "reason" in event.content):
        return False
    return redact_event(event, room.version).content != event.content


def _choose_sender(room: Room, order: Order) -> str | None:
    for sender in (order.admin,) if order.only_as_admin else (order.user_id, order.admin):
        if sender and _may_redact(room, sender, order.user_id):
            return sender
    sender = None if order.only_as_admin else most_powerful_member(room)
    return sender if sender and _may_redact(room, sender, order.user_id) else None


def _may_redact(room: Room, sender: str, author: str) -> bool:
    if server_of(sender) != room.shard.server_name or room.membership(sender) != "join":
        return False
    levels = room.power_levels()
    may_send = levels.user(sender) >= levels.needed_to_send(REDACTION, is_state=False)
    return may_send and (sender == author or levels.may(sender, "redact"))


def _redact(
    room: Room,
    order: Order,
    progress: Progress,
    sender: str | None,
    event_id: str,
    is_proof: bool = False,
) -> None:
    """A refusal is noted, unless it is a passing one. The task is then tried again."""
    reason = {"reason": order.reason} if order.reason else {}
    try:
        if sender is None:
            who = "You may not" if order.only_as_admin else "No member of this server may"
            raise forbidden(f"{who} redact it in {room.room_id}")
        if is_proof:
            raise forbidden(f"In {room.room_id} that would remove what authorises the membership")
        room.send(sender, REDACTION, {"redacts": event_id, **reason})
        progress.redacted += 1
    except MatrixError as refusal:
        if refusal.status == HTTPStatus.TOO_MANY_REQUESTS:
            raise
        progress.failed += 1
        if len(progress.failures) < MAX_LISTED:
            progress.failures[event_id] = refusal.message
    progress.tried_in_room += 1
