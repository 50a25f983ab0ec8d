"""What differs between room versions, as one table of named capabilities."""

from dataclasses import dataclass
from enum import Enum

from cairn.protocol.errors import MatrixError


class EventIds(Enum):
    """Where an event's ID comes from."""

    CHOSEN = "chosen"
    """The sender picks it, and references are `[ID, hashes]` pairs."""
    HASH = "hash"
    URL_SAFE_HASH = "url-safe hash"


class Resolution(Enum):
    V1 = "1"
    V2 = "2"
    V2_1 = "2.1"


@dataclass(frozen=True, slots=True, eq=False)
class RoomVersion:
    """The rules of one room version. There is one instance of each, so compare by identity."""

    identifier: str
    event_ids: EventIds
    resolution: Resolution
    key_expiry: bool
    """A signing key must have been valid at the event's timestamp."""
    special_aliases: bool
    """`m.room.aliases` has its own auth rule and survives redaction."""
    strict_json: bool
    """No floats, and no integers past 53 bits."""
    guards_notifications: bool
    """Changes to the `notifications` power levels are authorised like the others."""
    knocking: bool
    restricted_joins: bool
    keeps_join_authoriser: bool
    """Redaction keeps `join_authorised_via_users_server`."""
    knock_restricted: bool
    integer_levels: bool
    implicit_creator: bool
    """The creator is the create event's sender, not `content.creator`."""
    revised_redaction: bool
    """Redaction keeps what authorisation reads, and `redacts` lives in the content."""
    strict_byte_limits: bool
    """An identifier past 255 bytes makes an event invalid, rather than rejected."""
    hashed_room_ids: bool
    """The room ID is the create event's ID, which makes that an implicit auth event."""
    privileged_creators: bool


def _version(number: int) -> RoomVersion:
    event_ids = {1: EventIds.CHOSEN, 2: EventIds.CHOSEN, 3: EventIds.HASH}
    return RoomVersion(
        identifier=str(number),
        event_ids=event_ids.get(number, EventIds.URL_SAFE_HASH),
        resolution={1: Resolution.V1, 12: Resolution.V2_1}.get(number, Resolution.V2),
        key_expiry=number >= 5,
        special_aliases=number <= 5,
        strict_json=number >= 6,
        guards_notifications=number >= 6,
        knocking=number >= 7,
        restricted_joins=number >= 8,
        keeps_join_authoriser=number >= 9,
        knock_restricted=number >= 10,
        integer_levels=number >= 10,
        implicit_creator=number >= 11,
        revised_redaction=number >= 11,
        strict_byte_limits=number >= 11,
        hashed_room_ids=number >= 12,
        privileged_creators=number >= 12,
    )


ROOM_VERSIONS = {str(number): _version(number) for number in range(1, 13)}
DEFAULT_ROOM_VERSION = ROOM_VERSIONS["12"]


def reads_alike(one: RoomVersion, other: RoomVersion) -> bool:
    """Whether an event that was checked in one has been checked in the other."""
    return one is other or one.event_ids is other.event_ids is EventIds.CHOSEN


def room_version(identifier: object) -> RoomVersion:
    """The version with this name, which may come from untrusted JSON."""
    if isinstance(identifier, str) and identifier in ROOM_VERSIONS:
        return ROOM_VERSIONS[identifier]
    raise MatrixError(400, "M_UNSUPPORTED_ROOM_VERSION", "Only room versions 1 to 12 are supported")
