"""How much state one member may add. No cut frees state, so only the operator resets the count.

A front asks before a request, and the room's shard charges what it has really stored. So a request
that fails or changes nothing costs nothing.
"""

from msgspec import Struct

from cairn.accounts.bridges import registry_of
from cairn.accounts.users import require_account
from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.identifiers import server_of
from cairn.rooms.compaction.growth import MEMBER_BYTES, begin_counting, packed_size, state_growth
from cairn.rooms.model import Entry, StateChange
from cairn.rooms.room import Room
from cairn.rooms.store.indexing import INDEXERS
from cairn.services.accounts.limits import LimitSettings

SHARE = 0.1
"""Of the budget."""
MOST_FOR_ONE_ROOM_LEFT = 1 / 3
"""Of the allowance. The last to leave a flooded room is seldom the cause of the flood."""
REMOVALS = "removals"
"""Kicks, bans and unbans have a count of their own, so that nothing else can use it up."""

SPENT = Records(
    550,
    "state that members have added",
    int,
    Retention(Keep.FLOOR, "Two rows a member, and one for each room that their join has fetched."),
)
CHARGED = Records(551, "growth charged to members", int, Retention(Keep.FLOOR, "A row a room."))
"""Both count packed bytes, before parity."""


@operation("accounts.has_room_for_state")
def has_room_for_state(shard: Shard, user_id: str, size: int, is_removal: bool) -> bool:
    most = _allowance(shard)
    return not most or (SPENT.get(shard, *_count_of(user_id, is_removal)) or 0) + size <= most


@operation("accounts.spend_on_join")
def spend_on_join(shard: Shard, user_id: str, room_id: str, size: int) -> bool:
    """False if the room's state does not fit. A join that is tried again is charged once."""
    if (more := size - (SPENT.get(shard, user_id, room_id) or 0)) <= 0:
        return True
    if fits := has_room_for_state(shard, user_id, more, False):
        SPENT.put(shard, user_id, room_id, value=size)
        charge_state(shard, user_id, more)
    return fits


@operation("accounts.charge_state", is_postable=True)
def charge_state(shard: Shard, user_id: str, size: int, is_removal: bool = False) -> None:
    key = _count_of(user_id, is_removal)
    SPENT.put(shard, *key, value=(SPENT.get(shard, *key) or 0) + size)


class StateUse(Struct):
    state_bytes: int
    removal_bytes: int
    allowance_bytes: int
    """For each of the two."""


@operation("accounts.state_use")
def state_use(shard: Shard, user_id: str) -> StateUse:
    require_account(shard, user_id)
    state, removals = SPENT.get(shard, user_id), SPENT.get(shard, user_id, REMOVALS)
    return StateUse(state or 0, removals or 0, int(_allowance(shard)))


@command("accounts.reset_state_use")
def reset_state_use(shard: Shard, user_id: str) -> None:
    require_account(shard, user_id)
    SPENT.delete(shard, user_id)
    SPENT.delete(shard, user_id, REMOVALS)


def _count_of(user_id: str, is_removal: bool) -> tuple[str, ...]:
    return (user_id, REMOVALS) if is_removal else (user_id,)


def _allowance(shard: Shard) -> float:
    return SHARE * shard.host.budget_bytes / shard.host.vault.parity_cost()


def _charge_sender(room: Room, entry: Entry) -> None:
    event = entry.event
    if event.state_key is not None and _is_limited(room.shard, event.sender):
        begin_counting(room)
        size = packed_size(len(event.json), 1) + MEMBER_BYTES
        is_removal = event.membership in ("leave", "ban") and event.state_key != event.sender
        _charge(room, event.sender, size, size, is_removal)


def _charge_last_to_leave(room: Room, changes: list[StateChange]) -> None:
    """Or a member could let outsiders fill one room's share after another."""
    if room.is_joined:
        return
    for change in changes:
        if change.old_membership == "join" and _is_limited(room.shard, user_id := change.key[1]):
            size = state_growth(room) - (CHARGED.get(room.shard, room.room_id) or 0)
            if size > 0:
                _charge(room, user_id, size, int(MOST_FOR_ONE_ROOM_LEFT * _allowance(room.shard)))


def _charge(room: Room, user_id: str, size: int, most: int, is_removal: bool = False) -> None:
    CHARGED.put(room.shard, room.room_id, value=(CHARGED.get(room.shard, room.room_id) or 0) + size)
    payer = registry_of(room.shard).payer_of(user_id)
    post(room.shard, charge_state, payer, min(size, most), is_removal)


def _is_limited(shard: Shard, user_id: str) -> bool:
    is_local = server_of(user_id) == shard.server_name
    return is_local and shard.settings.of(LimitSettings).rate and not is_importing(shard)


INDEXERS.event_added.indexers.append(_charge_sender)
INDEXERS.state_changed.indexers.append(_charge_last_to_leave)
