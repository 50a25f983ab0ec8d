"""The authorisation rules: https://spec.matrix.org/latest/rooms/v12/#authorisation-rules

Each check returns the reason for rejecting the event, or None to allow it. A check reads only
the few state entries that `auth_keys` names. Signatures are checked earlier, in `parsing`.
"""

from collections.abc import Callable, Container

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event, EventLookup, StateLookup
from cairn.protocol.identifiers import fits_identifier, is_user_id, server_of
from cairn.protocol.membership import check_membership, is_federated_with, third_party_token
from cairn.protocol.names import CREATE_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.protocol.power import (
    MalformedLevelsError,
    PowerLevels,
    check_new_levels,
    creator_of,
    privileged_creators,
)
from cairn.protocol.versions import ROOM_VERSIONS, EventIds, RoomVersion

_NO_CONTENT: JsonObject = {}
_READ_FURTHER = frozenset({names.CREATE, names.REDACTION, MEMBER})
_CHOSEN = EventIds.CHOSEN
_NO_STATE: StateLookup = dict[StateKey, Event]().get


def select_auth_keys(
    version: RoomVersion, event_type: str, state_key: str | None, sender: str, content: JsonObject
) -> list[StateKey]:
    """The state entries that authorise such an event, each once, the create event among them."""
    if event_type == names.CREATE:
        return []
    keys = [CREATE_KEY, POWER_LEVELS_KEY, (MEMBER, sender)]
    if event_type != MEMBER or state_key is None:
        return keys
    if state_key != sender:
        keys.append((MEMBER, state_key))
    membership = content.get("membership")
    if membership in ("join", "invite", "knock"):
        keys.append(names.JOIN_RULES_KEY)
    if membership == "invite" and (token := third_party_token(content)) is not None:
        keys.append((names.THIRD_PARTY_INVITE, token))
    if membership == "join" and version.restricted_joins:
        authoriser = content.get(names.JOIN_AUTHORISER)
        if isinstance(authoriser, str) and (MEMBER, authoriser) not in keys:
            keys.append((MEMBER, authoriser))
    return keys


def auth_keys(event: Event, version: RoomVersion) -> list[StateKey]:
    """Every state entry that a check of this event can read."""
    content = event.content if event.type == MEMBER else _NO_CONTENT
    return select_auth_keys(version, event.type, event.state_key, event.sender, content)


def is_judged_by_kind(event: Event, version: RoomVersion, is_plain: bool) -> bool:
    """Whether the rules read no more of it than its type, its membership and its sender.

    `is_plain`: it is its sender's own join or leave, with no authoriser, and not a room's first.
    """
    is_message = event.state_key is None and event.type not in _READ_FURTHER
    return (is_plain or is_message) and version.event_ids is not _CHOSEN


class _Everyone:
    def __contains__(self, user_id: object) -> bool:
        return True


def named_users(version: RoomVersion, create: Event, levels: Event | None) -> Container[object]:
    """The rules treat all other senders alike, if their IDs are ASCII and have a server name."""
    users = _NO_CONTENT if levels is None else levels.content.get("users", _NO_CONTENT)
    if create.content.get("m.federate", True) is not True or not isinstance(users, dict):
        return _Everyone()
    return {*users, str(creator_of(create, version)), *privileged_creators(create, version)}


def check_against_auth_events(
    event: Event, version: RoomVersion, get_event: EventLookup, is_rejected: Callable[[str], bool]
) -> str | None:
    """The first check of any event: its own `auth_events` must be the right ones and allow it.

    A create event is judged alone. The caller must refuse a second one for a room it has.
    """
    if event.type == names.CREATE or not _identifiers_fit(event, version):
        return check_against_selection(event, version, _NO_STATE)
    expected = auth_keys(event, version)
    cited: dict[StateKey, Event] = {}
    for event_id in event.auth_events:
        auth_event = get_event(event_id)
        state_key = auth_event.state_key
        if auth_event.room_id != event.room_id:
            return f"Auth event {event_id} is in another room"
        if state_key is None or (key := (auth_event.type, state_key)) not in expected:
            return f"Auth event {event_id} has no bearing on this event"
        if key in cited:
            return f"Auth event {event_id} repeats another's type and state key"
        if is_rejected(event_id):
            return f"Auth event {event_id} was rejected"
        cited[key] = auth_event
    return check_against_state(event, version, cited.get)


def check_against_selection(event: Event, version: RoomVersion, cited: StateLookup) -> str | None:
    """The same check, of an event that is known to cite one accepted event of its room for each
    of some of its `auth_keys`, and nothing else."""
    if not _identifiers_fit(event, version):
        return "An identifier is longer than 255 bytes"
    if event.type == names.CREATE:
        return _check_create(event, version)
    return check_against_state(event, version, cited)


def check_against_state(event: Event, version: RoomVersion, state: StateLookup) -> str | None:
    """Whether some state allows the event: that before it, the current one, or a resolver's."""
    if event.type == names.CREATE:
        return None
    create = state(CREATE_KEY)
    if create is None:
        return "There is no create event"
    if not is_federated_with(create, event.sender):
        return "This room is closed to other servers"
    if event.type == names.ALIASES and version.special_aliases:
        if not event.state_key or event.state_key != server_of(event.sender):
            return "A server can list only its own aliases"
        return None
    try:
        if event.type == MEMBER:
            return check_membership(event, version, create, state)
        return _check_sender(event, version, create, state)
    except MalformedLevelsError:
        return "The power levels are malformed"


def _identifiers_fit(event: Event, version: RoomVersion) -> bool:
    if version.strict_byte_limits:
        return True
    texts = (event.type, event.sender, event.room_id, event.event_id, event.state_key or "")
    # Characters were counted at the boundary, so only wide ones can be over.
    return "".join(texts).isascii() or all(map(fits_identifier, texts))


def _check_create(event: Event, version: RoomVersion) -> str | None:
    content = event.content
    if event.prev_events:
        return "A create event cannot have parents"
    if version.hashed_room_ids:
        if event.room_id[1:] != event.event_id[1:]:
            return "A create event cannot have a room ID"
    elif server_of(event.room_id) != server_of(event.sender):
        return "The room ID belongs to another server than the creator's"
    named_version = content.get("room_version", "1")
    if not isinstance(named_version, str) or named_version not in ROOM_VERSIONS:
        return "The room version is unknown"
    if not version.implicit_creator and "creator" not in content:
        return "The create event names no creator"
    if version.privileged_creators:
        creators = content.get("additional_creators", [])
        if not isinstance(creators, list) or not all(map(is_user_id, creators)):
            return "additional_creators must be a list of user IDs"
    return None


def _check_sender(
    event: Event, version: RoomVersion, create: Event, state: StateLookup
) -> str | None:
    """The rules for everything but create and member events."""
    sender, state_key = event.sender, event.state_key
    member = state((MEMBER, sender))
    if member is None or member.membership != "join":
        return f"{sender} is not in the room"
    levels = PowerLevels(version, create, state(POWER_LEVELS_KEY))
    level = levels.user(sender)
    if event.type == names.THIRD_PARTY_INVITE:
        return None if level >= levels.needed("invite") else "You may not invite users"
    needed = levels.needed_to_send(event.type, is_state=state_key is not None)
    if level < needed:
        return f"Sending this event takes power level {needed}, and you have {level}"
    if state_key and state_key[0] == "@" and state_key != sender:
        return "You cannot set another user's state"
    if event.type == names.POWER_LEVELS:
        if state_key is None:
            return "Power levels must be a state event"
        # Under any other state key the event has no power, and so replaces none.
        current = levels.event if state_key == "" else None
        return check_new_levels(event, version, create, current, level)
    if event.type == names.REDACTION and level < levels.needed("redact"):
        return _check_own_redaction(event, version)
    return None


def _check_own_redaction(event: Event, version: RoomVersion) -> str | None:
    """Once IDs stopped naming a server, this check moved to when a redaction is applied."""
    if version.event_ids is not EventIds.CHOSEN or event.redacts is None:
        return None
    if server_of(event.redacts) == server_of(event.event_id):
        return None
    return "You may not redact other servers' events"
