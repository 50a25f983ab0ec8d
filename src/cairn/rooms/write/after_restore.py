"""A room's first steps after a restore from a backup.

Before its first write it gets a gap where the backup ended. A shared room is then *behind* until a
peer has said what it missed, and for a while our members' events wait for that. Otherwise they
would fork from our own lost events, and be judged by a state that has since changed.
"""

from itertools import islice

from cairn.accounts.lost_names import note_acted
from cairn.cluster.outbox import post
from cairn.cluster.restores import Restore, keys_since_restore, last_restore
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.tasks.queue import Task, add_task
from cairn.protocol.errors import retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.signing import short_key_id, signatures_by
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.unwitnessed import note_unwitnessed

CATCH_UP = "catch up after a restore"
HOLD_MS = 60_000
"""After this a room whose peers are away takes events again."""
MAX_EXPECTED, MAX_PENDING_READ = 5, 1000

SETTLED = Records(186, "settled restore", Restore, Retention(Keep.FLOOR, "One row a shard."))
MARKED = Records(236, "rooms marked after a restore", int, Retention(Keep.FLOOR, "A row a room."))
"""The `restored_ms` of the last restore whose gap the room has."""
BEHIND = Records(
    237, "rooms behind after a restore", int, Retention(Keep.QUEUE, "Until caught up.", (WORKING,))
)
"""Since when."""


def unsettled_restore(shard: Shard) -> Restore | None:
    """The last restore, until every room and account of the shard has been seen to."""
    restore = last_restore(shard)
    return None if restore is None or SETTLED.get(shard) == restore else restore


def mark(room: StoredRoom) -> None:
    """Needs the room's lock."""
    shard, room_id = room.shard, room.room_id
    restore = unsettled_restore(shard)
    if restore is None or MARKED.get(shard, room_id) == restore.restored_ms:
        return
    if room.head.tips:
        is_shared = room.is_joined and (len(room.joined_servers) > 1 or expected_servers(room))
        if last := room.events.last_at_time(restore.restored_ms // 1000):
            room.order.mark_loss(room.order.boundary_after(last))
        note_unwitnessed(room)
        if is_shared:
            BEHIND.put(shard, room_id, value=aged_ms(shard))
            add_task(shard, Task(CATCH_UP, room_id))
    MARKED.put(shard, room_id, value=restore.restored_ms)


def expected_servers(room: StoredRoom) -> list[str]:
    """Those that the backup has only invited. They may have joined since.

    Not those that have knocked: anyone can, and a server that is asked learns our members' IDs.
    """
    invited = islice(room.members("invite"), MAX_PENDING_READ)
    servers = dict.fromkeys(server_of(user_id) for user_id, _ in invited)
    return [server for server in servers if server not in room.joined_servers][:MAX_EXPECTED]


def note_member(room: StoredRoom, event: Event) -> None:
    """For each member event that is stored, in the timeline or not. The reply waits for it.

    No clock decides. What is made here is stored unsigned, or has a key from since the restore.
    """
    shard = room.shard
    if last_restore(shard) is None or server_of(event.sender) != shard.server_name:
        return
    signers = signatures_by(event.pdu(), shard.server_name)
    later = {short_key_id(key.key_id) for key in keys_since_restore(shard)}
    if signers and later and later.isdisjoint(map(short_key_id, signers)):
        post(shard, note_acted, event.sender, event.origin_server_ts)


def refuse_if_held(room: StoredRoom) -> None:
    since_ms = BEHIND.get(room.shard, room.room_id) if last_restore(room.shard) else None
    if since_ms is not None and aged_ms(room.shard) < since_ms + HOLD_MS:
        raise retry_later("The room is catching up after a restore. Try again shortly", 1000)
