"""Failing safe while an event that restricts the room cannot be verified.

Such an event is in the state that other servers have, and not in ours. Until its key is found we
act on it wherever it forbids something, and nowhere else.
"""

from typing import Final

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol import names
from cairn.protocol.auth import auth_keys, check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import StateKey
from cairn.protocol.visibility import strictest, visibility_of
from cairn.rooms.acls import server_allowed
from cairn.rooms.model import EMPTY_STATE, StateVersion
from cairn.rooms.past.past_states import PastState
from cairn.rooms.store.head import Veil
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import authorities

ENCRYPTION_KEY: Final[StateKey] = ("m.room.encryption", "")
SUBJECTS: Final = {
    ENCRYPTION_KEY: "encryption",
    names.SERVER_ACL_KEY: "server ACL",
    names.POWER_LEVELS_KEY: "power levels",
    names.JOIN_RULES_KEY: "join rules",
    names.HISTORY_VISIBILITY_KEY: "history visibility",
}
REMEDY: Final = (
    "Cairn keeps asking. The operator can add a server that has the key to federation.notaries."
)
MAX_VEILS = 32
_WITHOUT_TEXT = frozenset({names.REDACTION, "m.reaction", "org.matrix.dummy_event"})
_STILL_JOINED = ""
"""Stands for a type, in rows that list banned users whom our state has as members."""


class Precaution(Struct, array_like=True):
    event: Event
    """Not verified."""
    server: str
    """Whose key is missing."""


PRECAUTIONS = Records(
    61,
    "unverified restrictions",
    Precaution,
    Retention(
        Keep.FLOOR, "A row for each unverified ban or rule, until it is verified or replaced."
    ),
)


def restricts(event: Event) -> bool:
    return event.state_key is not None and (event.key in SUBJECTS or event.membership == "ban")


def take(room: StoredRoom, precaution: Precaution, lacking: StateVersion) -> None:
    """`lacking` is the first state that should have had the event. Needs `writing()`."""
    event, held = precaution.event, _find(room, precaution.event.key)
    if held is not None and held.event.depth >= event.depth:
        return
    # Before a join, the room's state is that from an earlier stay, and is about to be replaced.
    if event.key == ENCRYPTION_KEY and lacking != EMPTY_STATE and room.state_number(ENCRYPTION_KEY):
        return
    if event.key == names.HISTORY_VISIBILITY_KEY:
        _veil(room, event, lacking)
    if event.membership == "ban" and room.membership(event.key[1]) == "join":
        PRECAUTIONS.put(room.shard, room.room_id, _STILL_JOINED, event.key[1], value=precaution)
    PRECAUTIONS.put(room.shard, room.room_id, *event.key, value=precaution)
    room.head.precautions += held is None
    room.save_head()


def lift(room: StoredRoom, event: Event, is_genuine: bool) -> bool:
    """The event has been verified, or is given up. Whether it had been a precaution."""
    if not is_genuine:
        room.head.veils = [veil for veil in room.head.veils if veil.event_id != event.event_id]
        room.save_head()
    held = _find(room, event.key)
    if held is None or held.event.event_id != event.event_id:
        return False
    _remove(room, event.key)
    return True


def note_accepted(room: StoredRoom, event: Event) -> None:
    """A later, verified event decides the matter, if it had the right to: a moderator's does."""
    held = _find(room, event.key) if event.state_key is not None else None
    is_own_leave = event.type == names.MEMBER and event.sender == event.state_key
    if held is not None and event.depth > held.event.depth and not is_own_leave:
        _remove(room, event.key)


def objection(room: StoredRoom, event: Event) -> str | None:
    """Why the event would not be allowed, if the unverified ones are genuine."""
    if event.membership == "leave" and event.sender == event.state_key:
        return None
    found = (_find(room, key) for key in auth_keys(event, room.version))
    held = {each.event.key: each for each in found if each is not None}
    if not held or any(each.event.event_id == event.event_id for each in held.values()):
        return None
    verified = authorities(room, room.current)
    reason = check_against_state(
        event, room.version, lambda key: held[key].event if key in held else verified(key)
    )
    if reason is None:
        return None
    # A peer's state can excuse what ours forbids, so a ban counts whatever ours says.
    if (ban := held.get((names.MEMBER, event.sender))) is not None:
        return explain(ban)
    is_forbidden_anyway = check_against_state(event, room.version, verified) is not None
    return None if is_forbidden_anyway else explain(next(iter(held.values())))


def objection_to_own(room: StoredRoom, event: Event) -> str | None:
    """Our members' messages must also not reach anyone from whom the room would keep them."""
    if event.state_key is None and event.type not in _WITHOUT_TEXT:
        if event.type != "m.room.encrypted" and (held := _find(room, ENCRYPTION_KEY)):
            return explain(held)
        for _, held in PRECAUTIONS.under(room.shard, room.room_id, _STILL_JOINED):
            if room.membership(held.event.key[1]) == "join" and not _is_public(room):
                return explain(held)
    return objection(room, event)


def allows_server(room: StoredRoom, server: str) -> bool:
    held = _find(room, names.SERVER_ACL_KEY)
    return held is None or server_allowed(held.event, server)


def visibility_in(room: StoredRoom, state: PastState | None = None, event_number: int = 0) -> str:
    """A state that lacks an unverified visibility event is bound by it, and by its own.

    That state may also be the one before some earlier events, which only their numbers tell.
    """
    key = names.HISTORY_VISIBILITY_KEY
    if state is None and not room.head.veils:
        return visibility_of(room.state_event(key))
    state = state or PastState(room.current)
    number = state.number(room, key)
    setting = visibility_of(room.event(number) if number else None)
    if not room.head.veils:
        return setting
    base = room.history.ancestry(state.version)[0]
    veils = [veil for veil in room.head.veils if veil.stand_in == number and veil.since <= base]
    return strictest(setting, *(v.setting for v in veils if not 0 < event_number <= v.last_number))


def subjects_of(room: StoredRoom) -> list[str]:
    """What the room's precautions are about, in words."""
    subjects = [subject for key, subject in SUBJECTS.items() if _find(room, key)]
    has_bans = any(PRECAUTIONS.under(room.shard, room.room_id, names.MEMBER))
    return [*subjects, "bans"] if has_bans else subjects


def explain(precaution: Precaution) -> str:
    event = precaution.event
    subject = SUBJECTS.get(event.key)
    what = f"sets its {subject}" if subject else f"bans {event.state_key}"
    return (
        f"The room has an event that {what}, which cannot be verified without a signing key of "
        f"{precaution.server}. {REMEDY} A moderator can also send that event again."
    )


def _find(room: StoredRoom, key: StateKey) -> Precaution | None:
    if not room.head.precautions or key[0] == _STILL_JOINED:
        return None
    return PRECAUTIONS.get(room.shard, room.room_id, *key)


def _remove(room: StoredRoom, key: StateKey) -> None:
    PRECAUTIONS.delete(room.shard, room.room_id, *key)
    if key[0] == names.MEMBER:
        PRECAUTIONS.delete(room.shard, room.room_id, _STILL_JOINED, key[1])
    room.head.precautions -= 1
    room.save_head()


def _is_public(room: StoredRoom) -> bool:
    """Anyone could read such a room under a new name, so silencing it would protect nothing."""
    held = _find(room, names.JOIN_RULES_KEY)
    rules = [room.state_event(names.JOIN_RULES_KEY), *([held.event] if held else [])]
    return all(rule is not None and rule.content.get("join_rule") == "public" for rule in rules)


def _veil(room: StoredRoom, event: Event, lacking: StateVersion) -> None:
    stand_ins = {room.state_number(names.HISTORY_VISIBILITY_KEY): room.current}
    stand_ins[0] = room.history.ancestry(lacking)[0]
    veils = [
        Veil(event.event_id, visibility_of(event), stand_in, since, room.last_number)
        for stand_in, since in stand_ins.items()
    ]
    room.head.veils = [*room.head.veils, *veils][-MAX_VEILS:]
