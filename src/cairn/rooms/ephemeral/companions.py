"""Whose devices a room's members must keep up with.

A change to a user's devices travels in the stream of each of their rooms, and so costs the same
however many members those have. Only encrypted rooms and small ones carry such changes: in a huge
public room they would be most of the traffic, and nobody would use them.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import islice
from zlib import crc32

from cairn.accounts.device_lists import LISTENERS, Change
from cairn.accounts.joins import LONGEST_JOIN_MS, devices_may_have_changed
from cairn.cluster.outbox import post
from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol import names
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.latest import Latest
from cairn.rooms.hooks import Hook
from cairn.rooms.model import StateChange
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.cards import ENCRYPTION_KEY
from cairn.rooms.views.updates import DeviceChange
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

SMALL_ROOM_MEMBERS = 16
CACHED = MemoryClass("rooms shared with users", 48 * MIB)
_ID_BYTES = 320
"""The most that a user's or a room's ID takes in memory."""
ROOMS_PER_STEP = 1000
"""A device change reaches so many rooms in the step that makes it. More take pauses."""
PRESENT = ("join", "invite")

_RETENTION = Retention(Keep.FLOOR, "A row for each member of an encrypted or small room.")
DEVICE_CHANGES = Latest(74, "device changes", DeviceChange, _RETENTION)
SHARED = Records(75, "rooms that track devices", bool, _RETENTION)
"""On the user's shard, by user and room. Remote users have rows too."""
INVITED = Records(1206, "rooms that track an invitee", bool, _RETENTION)
"""Like `SHARED`, since clients encrypt for invitees. But it shows nobody their presence."""
OUTGROWN = Records(76, "rooms that track no devices", bool, Retention(Keep.FLOOR, "A row a room."))
ENROLLING = Records(
    77,
    "rooms turning to encryption",
    bool,
    Retention(Keep.QUEUE, "Until members are tracked.", (WORKING,)),
)
REMOTE_SLOTS = 1024
REMOTE_CHANGES = Records(
    213, "recent remote device changes", int, Retention(Keep.FLOOR, f"{REMOTE_SLOTS} rows.")
)
"""By a hash of the user, so that outsiders cannot grow it: about when devices last changed."""


on_shared: Hook[Callable[[Shard, str, str], None]] = Hook()
"""On a user's shard: the user has joined a room that tracks its members."""
on_unshared: Hook[Callable[[Shard, str, str], None]] = Hook()
"""And has left one, or the room tracks them no longer."""
on_new_server: Hook[Callable[[Room, str, int], None]] = Hook()
"""Another server has its first member in such a room, by the event with this number."""


class _Cache:
    def __init__(self, shard: Shard) -> None:
        self.rooms: Cache[str, list[str]] = Cache(CACHED)
        self.changed_at: Cache[str, int] = Cache(CACHED)
        """By room, the position of its last device change."""
        self.outgrown: Cache[str, bool] = Cache(CACHED)


@operation("rooms.shared_rooms")
def shared_rooms(shard: Shard, user_id: str) -> list[str]:
    """The rooms through which we hear of a user's devices. With none, forget those devices."""
    cache = shard.local(_Cache).rooms
    if (rooms := cache.get(user_id)) is None:
        rooms = [parts_of(key, str)[0] for key, _ in SHARED.under(shard, user_id)]
        cache.put(user_id, rooms, _ID_BYTES * (1 + len(rooms)))
    return rooms


@operation("rooms.shared_rooms_of")
def shared_rooms_of(shard: Shard, index: int, user_ids: list[str]) -> dict[str, list[str]]:
    found = {}
    for user_id in user_ids:
        found[user_id] = shared_rooms(shard, user_id)
        shard.pause()
    return found


@operation("rooms.client.companions.set_shared", is_postable=True)
def set_shared(shard: Shard, user_id: str, room_id: str, is_shared: bool) -> None:
    shard.local(_Cache).rooms.pop(user_id)
    if is_shared:
        SHARED.put(shard, user_id, room_id, value=True)
        if _may_have_missed_a_change(shard, user_id, room_id):
            post(shard, note_device_change, room_id, user_id)
        for observer in on_shared.observers:
            observer(shard, user_id, room_id)
    else:
        SHARED.delete(shard, user_id, room_id)
        for observer in on_unshared.observers:
            observer(shard, user_id, room_id)


@operation("rooms.set_invited", is_postable=True)
def set_invited(shard: Shard, user_id: str, room_id: str, is_invited: bool) -> None:
    if is_invited:
        INVITED.put(shard, user_id, room_id, value=True)
        # The room announced the invite a while ago, and changes have not been going to it.
        post(shard, note_device_change, room_id, user_id)
    else:
        INVITED.delete(shard, user_id, room_id)


def _tracking_rooms(shard: Shard, user_id: str) -> Iterator[str]:
    yield from shared_rooms(shard, user_id)
    for key, _ in INVITED.under(shard, user_id):
        yield parts_of(key, str)[0]


@operation("rooms.tracking_rooms_of")
def tracking_rooms_of(shard: Shard, index: int, user_ids: list[str]) -> dict[str, list[str]]:
    """Like `shared_rooms_of`, with the rooms to which each is invited."""
    found = {}
    for user_id in user_ids:
        found[user_id] = list(_tracking_rooms(shard, user_id))
        shard.pause()
    return found


def _may_have_missed_a_change(shard: Shard, user_id: str, room_id: str) -> bool:
    """The room announced the join a while ago, and changes have not been going to it."""
    if server_of(user_id) == shard.server_name:
        return devices_may_have_changed(shard, user_id, room_id)
    stamp = REMOTE_CHANGES.get(shard, _slot_of(user_id))
    return stamp is not None and stamp > aged_ms(shard) - 2 * LONGEST_JOIN_MS


def _note_remote_change(shard: Shard, change: Change) -> None:
    if server_of(change.user_id) != shard.server_name:
        slot, now = _slot_of(change.user_id), stamp_ms(shard)
        if (REMOTE_CHANGES.get(shard, slot) or 0) < now - LONGEST_JOIN_MS:
            REMOTE_CHANGES.put(shard, slot, value=now)


def _slot_of(user_id: str) -> int:
    return crc32(user_id.encode()) % REMOTE_SLOTS


@operation("rooms.client.companions.note_device_change", is_postable=True)
def note_device_change(shard: Shard, room_id: str, user_id: str) -> None:
    room = open_room(shard, room_id)
    if room and room.membership(user_id) in PRESENT and not OUTGROWN.get(shard, room_id):
        _announce(room, user_id, has_left=False)


def device_changes(room: Room, since: int, through: int) -> list[DeviceChange]:
    changes = []
    for change in DEVICE_CHANGES.after(room, since):
        if change.position > through:
            break
        changes.append(change)
        room.shard.pause()
    return changes


def stirred_since(shard: Shard, room_ids: list[str], since: int) -> Iterator[Room]:
    """The rooms with a later device change. One that is known to be quiet is not opened."""
    changed_at = shard.local(_Cache).changed_at
    for room_id in room_ids:
        if changed_at.get(room_id, since + 1) > since and (room := open_room(shard, room_id)):
            last = DEVICE_CHANGES.newest(room, 0, shard.position, 1)
            changed_at[room_id] = position = last[0].position if last else 0
            if position > since:
                yield room
            shard.pause()


def everyone_tracked(room: Room, *, has_left: bool) -> list[DeviceChange]:
    """What a reader's own arrival or departure means for their device lists."""
    tracked = device_changes(room, 0, room.shard.position)
    return [DeviceChange(0, c.user_id, has_left) for c in tracked if has_left or not c.has_left]


def everyone_departed(room: Room) -> list[DeviceChange]:
    """For a reader who may have missed any departure, even one from before a move. Pauses."""
    if OUTGROWN.get(room.shard, room.room_id) is not None:
        return []
    departed = []
    for key, number in room.state_items(type=names.MEMBER):
        if room.history.membership(key, number) in ("leave", "ban"):
            departed.append(DeviceChange(0, key[1], True))
        room.shard.pause()
    return departed


def _spread(shard: Shard, change: Change) -> None:
    room_ids = list(islice(_tracking_rooms(shard, change.user_id), ROOMS_PER_STEP + 1))
    if len(room_ids) > ROOMS_PER_STEP:
        post(shard, spread_slowly, change.user_id)
        return
    for room_id in room_ids:
        post(shard, note_device_change, room_id, change.user_id)


@operation("rooms.client.companions.spread_slowly", is_postable=True)
def spread_slowly(shard: Shard, user_id: str) -> None:
    for room_id in _tracking_rooms(shard, user_id):
        post(shard, note_device_change, room_id, user_id)
        shard.pause()


LISTENERS.extend((_note_remote_change, _spread))


def track_members(room: Room, changes: list[StateChange]) -> None:
    shard = room.shard
    outgrown = shard.local(_Cache).outgrown
    is_outgrown = outgrown.get(room.room_id)
    if not is_outgrown and OUTGROWN.get(shard, room.room_id) is not None:
        is_outgrown = outgrown[room.room_id] = True
    if is_outgrown:
        for change in changes:
            if change.key == ENCRYPTION_KEY:
                outgrown.pop(room.room_id)
                OUTGROWN.delete(shard, room.room_id)
                ENROLLING.put(shard, room.room_id, value=True)
                shard.tasks.spawn(_enrol_soon(shard))
        return
    if room.member_count("join") > SMALL_ROOM_MEMBERS and not room.state_number(ENCRYPTION_KEY):
        OUTGROWN.put(shard, room.room_id, value=True)
        post(shard, untrack_members, room.room_id)
        return
    for change in changes:
        if change.key[0] == names.MEMBER and change.old_membership != change.new_membership:
            _track(room, change.key[1], change.old_membership, change.new_membership)
        elif change.new_membership == "join" and server_of(change.key[1]) != shard.server_name:
            # It may have overtaken a leave, after which that server reported no new devices.
            _announce(room, change.key[1], has_left=False)
    _note_new_servers(room, changes)


def _note_new_servers(room: Room, changes: list[StateChange]) -> None:
    joins: defaultdict[str, list[int]] = defaultdict(list)
    for change in changes:
        if change.new_membership == "join" != change.old_membership:
            joins[server_of(change.key[1])].append(change.new)
    new = {name: each for name, each in joins.items() if room.joined_servers.get(name) == len(each)}
    if room.shard.server_name not in new:  # Our own first member is introduced to all.
        for server, numbers in new.items():
            for observer in on_new_server.observers:
                observer(room, server, min(numbers))


def _track(room: Room, user_id: str, old: str | None, new: str | None) -> None:
    if old in PRESENT or new in PRESENT:
        _announce(room, user_id, has_left=new not in PRESENT)
    if "join" in (old, new):
        post(room.shard, set_shared, user_id, room.room_id, new == "join")
    if "invite" in (old, new):
        post(room.shard, set_invited, user_id, room.room_id, new == "invite")


def enrol(room: Room, membership: str) -> None:
    """Track and announce all who have this membership. Pauses."""
    for user_id, _ in room.members(membership):
        if room.membership(user_id) == membership:
            _track(room, user_id, None, membership)
        room.shard.pause()


@operation("rooms.client.companions.untrack_members", is_postable=True)
def untrack_members(shard: Shard, room_id: str) -> None:
    """A small room may have had any number of invitees, which is too much for its event's step.

    If the room is encrypted meanwhile, the rows that are still true stay.
    """
    if (room := open_room(shard, room_id)) is not None:
        for listed in DEVICE_CHANGES.after(room, 0):
            _untrack(room, listed.user_id)
            shard.pause()


def _untrack(room: Room, user_id: str) -> None:
    membership = room.membership(user_id)
    if (change := DEVICE_CHANGES.get(room, user_id.encode())) is None:
        return
    is_outgrown = OUTGROWN.get(room.shard, room.room_id) is not None
    if is_outgrown or not (change.has_left or membership in PRESENT):
        DEVICE_CHANGES.delete(room, user_id.encode())
    if not change.has_left and (is_outgrown or membership != "join"):
        post(room.shard, set_shared, user_id, room.room_id, False)
    if not change.has_left and (is_outgrown or membership != "invite"):
        post(room.shard, set_invited, user_id, room.room_id, False)


@job(600.0, queue=ENROLLING.table)
def enrol_members(shard: Shard) -> None:
    """Start tracking the members of large rooms that have just been encrypted.

    As a job, it takes up what an earlier owner left unfinished.
    """
    for key, _ in ENROLLING.under(shard):
        if room := open_room(shard, parts_of(key, str)[0]):
            for membership in PRESENT:
                enrol(room, membership)
        ENROLLING.table.delete(shard, key)


async def _enrol_soon(shard: Shard) -> None:
    await shard.run(lambda: enrol_members(shard))


def _announce(room: Room, user_id: str, *, has_left: bool) -> None:
    change = DeviceChange(room.shard.next_position(), user_id, has_left)
    room.shard.local(_Cache).changed_at.pop(room.room_id)
    DEVICE_CHANGES.publish(room, user_id.encode(), change)
