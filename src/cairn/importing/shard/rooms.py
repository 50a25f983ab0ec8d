"""Copying a room step by step, and then bringing it to the source's present.

The caller need remember nothing. Steps that are done are passed over, and a step that needs a
state or an event which the room lacks says so.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.importing.shard.events import hide_event, link_redaction, place_event, store_outlier
from cairn.importing.shard.model import (
    CurrentChange,
    Debt,
    Delta,
    EventCopy,
    Lack,
    Lacking,
    Leaving,
    Placement,
    StateChanges,
    Step,
)
from cairn.importing.shard.phase import ROOM_CURSORS, RoomCursor, Trunk, require_importing
from cairn.importing.shard.states import (
    change_current,
    name_from_trunk,
    numbers_of,
    remember_group,
    require_events,
)
from cairn.protocol.names import StateKey
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.actions import transactions
from cairn.rooms.actions.reports import REPORTS
from cairn.rooms.compaction.growth import thaw
from cairn.rooms.ephemeral.receipts import adopt_receipt
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.model import StateVersion
from cairn.rooms.outbox.debts import DEBTS, REPLAYS, VERSIONS, owe
from cairn.rooms.registry import open_room, room_for_import
from cairn.rooms.room import Room
from cairn.rooms.store.head import Tip
from cairn.rooms.store.imported_expiry import EXPIRED_BEFORE
from cairn.rooms.store.imported_places import PERSISTER_NUMBERS, PERSISTERS
from cairn.rooms.store.record import PLACED, REDACTED
from cairn.rooms.views import own_events
from cairn.rooms.views.updates import Receipt
from cairn.rooms.write import extremities, parking


@contextmanager
def _copying(shard: Shard, room_id: str, version: str, arrived_ms: int = 0) -> Iterator[Room]:
    require_importing(shard)
    room = room_for_import(shard, room_id, ROOM_VERSIONS[version])
    with room.writing():
        _advance_clock(room, arrived_ms)
        yield room


def _advance_clock(room: Room, arrived_ms: int) -> None:
    """Events keep the times at which the source received them, as cuts go by those."""
    room.head.received_s = max(room.head.received_s, arrived_ms // 1000)


@operation("importing.room_cursor")
def room_cursor(shard: Shard, room_id: str) -> RoomCursor:
    return ROOM_CURSORS.get(shard, room_id) or RoomCursor()


@operation("importing.copy_steps")
def copy_steps(
    shard: Shard, room_id: str, version: str, steps: list[Step], deltas: dict[int, Delta]
) -> Lack | None:
    with _copying(shard, room_id, version) as room:
        cursor = room_cursor(shard, room_id)
        for done, step in enumerate(steps):
            try:
                if not _is_done(room, cursor, step):
                    _take(room, cursor, step, deltas)
            except Lacking as lacking:
                lacking.lack.steps_done = done
                return lacking.lack
            shard.pause()
    return None


def _is_done(room: Room, cursor: RoomCursor, step: Step) -> bool:
    if isinstance(step, Placement) and (step.is_late or step.copy.stream < 0):
        record = room.events.find(step.copy.event.event_id)
        if (is_placed := bool(record and record.flags & PLACED)) or step.is_late:
            return is_placed
    if isinstance(step, Placement) and step.copy.stream < 0:
        return (step.copy.event.depth, step.copy.stream) <= cursor.backfilled
    return step.stream < cursor.stream or step.stream <= cursor.live


def _take(room: Room, cursor: RoomCursor, step: Step, deltas: dict[int, Delta]) -> None:
    """The cursor moves first, so that no earlier step is repeated over half of this one."""
    shard, cursor.stream = room.shard, max(cursor.stream, step.stream)
    ROOM_CURSORS.put(shard, room.room_id, value=cursor)
    match step:
        case Placement():
            _advance_clock(room, step.copy.received_ms)
            place_event(room, cursor, step, deltas)
            return
        case CurrentChange():
            change_current(room, numbers_of(room, step.changes))
            cursor.trunk = Trunk.IS_TOLD
        case Leaving():
            cursor.trunk = Trunk.IS_LEAVING
        case Debt():
            for server in step.servers:
                owe(shard, shard.index, server, {room.room_id: room.last_number + 1})
    ROOM_CURSORS.put(shard, room.room_id, value=cursor)


@operation("importing.lacking_events")
def lacking_events(shard: Shard, room_id: str, version: str, event_ids: list[str]) -> list[str]:
    with _copying(shard, room_id, version) as room:
        try:
            require_events(room, event_ids)
        except Lacking as lacking:
            return lacking.lack.event_ids
    return []


@operation("importing.copy_outliers")
def copy_outliers(
    shard: Shard, room_id: str, version: str, arrived_ms: int, copies: list[EventCopy]
) -> list[str]:
    """Gives the auth events for lack of which some were not stored."""
    wanted: set[str] = set()
    with _copying(shard, room_id, version, arrived_ms) as room:
        for copy in copies:
            try:
                store_outlier(room, copy)
            except Lacking as lacking:
                wanted.update(lacking.lack.event_ids)
            shard.pause()
    return sorted(wanted)


@operation("importing.copy_state")
def copy_state(
    shard: Shard, room_id: str, version: str, base: StateVersion, changes: StateChanges, group: int
) -> StateVersion:
    """A large state comes in parts, of which only the last names its group."""
    with _copying(shard, room_id, version) as room:
        numbers = numbers_of(room, changes)
        if not group:
            return room.history.derive(base, numbers)
        remember_group(room, group, state := name_from_trunk(room, base, numbers))
        return state


@operation("importing.set_current_state")
def set_current_state(shard: Shard, room_id: str, version: str, changes: StateChanges) -> list[str]:
    """Or else gives the events that the room lacks for that."""
    with _copying(shard, room_id, version) as room:
        name_of = room.history.newest_name
        differing = [(key, new) for key, new in changes if name_of(key)[1] != (new or "")]
        try:
            change_current(room, numbers_of(room, differing))
        except Lacking as lacking:
            return lacking.lack.event_ids
    return []


@operation("importing.current_state_page")
def current_state_page(
    shard: Shard, room_id: str, version: str, after: StateKey | None, limit: int
) -> list[tuple[StateKey, str]]:
    with _copying(shard, room_id, version) as room:
        keys = [key for key, _ in islice(room.state_items(after=after), limit)]
        return [(key, room.history.newest_name(key)[1]) for key in keys]


@operation("importing.set_extremities")
def set_extremities(shard: Shard, room_id: str, version: str, depths: dict[str, int]) -> None:
    """The last step of a room's history. Its floor so far does not count as growth."""
    with _copying(shard, room_id, version) as room:
        tips = []
        for event_id, depth in depths.items():
            if (record := room.events.find(event_id)) and record.flags & PLACED:
                state = name_from_trunk(room, record.after, {})
                tips.append(Tip(record.number, event_id, depth, state))
        parking.clear(room)
        shard.atomically(_replace_tips, room, tips or room.head.tips)
        thaw(shard, room_id)


def _replace_tips(room: Room, tips: list[Tip]) -> None:
    head, own = room.head, room.head.own_tip
    head.tips, room.lagging = sorted(tips, key=lambda tip: tip.number), None
    head.own_tip = next((tip for tip in tips if own and tip.number == own.number), None)
    if len(tips) > parking.MAX_TIPS:
        parking.park_oldest(room)
    room.resolvers.forget()  # They took the current state for the resolution of the stand-ins.
    extremities.mark(room)
    room.save_head()


@operation("importing.copy_persister")
def copy_persister(shard: Shard, room_id: str, name: str) -> None:
    PERSISTERS.put(shard, room_id, value=name)


@operation("importing.copy_persister_numbers")
def copy_persister_numbers(shard: Shard, index: int, numbers: dict[str, int]) -> None:
    PERSISTER_NUMBERS.put(shard, value=numbers)


@operation("importing.copy_receipts")
def copy_receipts(shard: Shard, room_id: str, version: str, receipts: list[Receipt]) -> None:
    with _copying(shard, room_id, version) as room:
        for receipt in receipts:
            adopt_receipt(room, receipt)
            shard.pause()


@operation("importing.copy_transactions")
def copy_transactions(shard: Shard, room_id: str, made: dict[str, list[str]]) -> None:
    """By event ID: the user, device, endpoint and transaction ID of the request that made it."""
    require_importing(shard)
    room = open_room(shard, room_id)
    for event_id, scope in made.items():
        transactions.remember(shard, transactions.fingerprint(room_id, *scope), event_id)
        record = room.events.find(event_id) if room else None
        entry = room.entry(record.number) if room and record else None
        if room and entry and not own_events.is_device_forgotten(room, entry):
            own_events.note_transaction(room, entry, (scope[1], scope[3]))
        shard.pause()


@operation("importing.copy_staged_events")
def copy_staged_events(shard: Shard, room_id: str, events: list[tuple[str, str, bytes]]) -> None:
    """Each with its origin and ID. They were acknowledged, so no quota may refuse them."""
    require_importing(shard)
    if (room := open_room(shard, room_id)) and room.is_joined:
        for event in events:
            shard.local(Inbox).add_unverified(room_id, *event)


@operation("importing.hide_events")
def hide_events(shard: Shard, room_id: str, version: str, event_ids: list[str]) -> None:
    """Keep only their redacted form, as for the events of a user whose ban redacts them."""
    with _copying(shard, room_id, version) as room:
        for event_id in event_ids:
            hide_event(room, event_id)
            room.save_head()
            shard.pause()


@operation("importing.expire_before")
def expire_before(shard: Shard, room_id: str, before_ms: int) -> None:
    """Messages of an earlier date are stored empty from now on."""
    require_importing(shard)
    EXPIRED_BEFORE.put(shard, room_id, value=before_ms)


@operation("importing.copy_redactions")
def copy_redactions(shard: Shard, room_id: str, version: str, by: dict[str, str]) -> list[str]:
    """`by` has each target's redaction. Gives those that the room must be supplied with first."""
    wanted: set[str] = set()
    with _copying(shard, room_id, version) as room:
        for target_id, redaction_id in by.items():
            shard.pause()
            target = room.events.find(target_id)
            if target is None or target.flags & REDACTED or room.entry(target.number) is None:
                continue
            try:
                require_events(room, [redaction_id])
            except Lacking:
                wanted.add(redaction_id)
                continue
            if room.events.find(redaction_id):
                link_redaction(room, target_id, redaction_id)
            else:
                hide_event(room, target_id)
            room.save_head()
    return sorted(wanted)


@operation("importing.clear_reports")
def clear_reports(shard: Shard, index: int) -> None:
    REPORTS.delete_under(shard)


@operation("importing.set_debts")
def set_debts(shard: Shard, room_id: str, first_missed: dict[str, list[str]]) -> None:
    """Each server is owed our events from the earliest of its event IDs on. No other is owed."""
    owed = (parts_of(key, str)[0] for key, _ in DEBTS.under(shard, room_id))
    change_debts(shard, room_id, first_missed, [each for each in owed if each not in first_missed])


@operation("importing.change_debts")
def change_debts(
    shard: Shard, room_id: str, first_missed: dict[str, list[str]], paid: list[str]
) -> None:
    """Like `set_debts`, but a server that neither argument names keeps its debt."""
    for server in paid:
        _forget_debt(shard, room_id, server)
    if room := open_room(shard, room_id):
        for server, event_ids in first_missed.items():
            numbers = [record.number for record in map(room.events.find, event_ids) if record]
            if numbers:
                _forget_debt(shard, room_id, server)
            owe(shard, shard.index, server, {room_id: min(numbers, default=room.last_number)})
            shard.pause()


def _forget_debt(shard: Shard, room_id: str, server: str) -> None:
    for table in DEBTS, REPLAYS, VERSIONS:
        table.delete(shard, room_id, server)


@operation("importing.owed_rooms")
def owed_rooms(shard: Shard, index: int) -> dict[str, list[str]]:
    """The shard's rooms that have a debt, by server."""
    owed: dict[str, list[str]] = {}
    for key, _ in DEBTS.under(shard):
        room_id, server = parts_of(key, str, str)
        owed.setdefault(server, []).append(room_id)
        shard.pause()
    return owed
