"""The `[rooms]` table of the settings file."""

from typing import ClassVar

from cairn.cluster.settings import Section
from cairn.protocol.versions import DEFAULT_ROOM_VERSION, ROOM_VERSIONS


class RoomSettings(Section, frozen=True):
    table: ClassVar[str] = "rooms"

    default_version: str = DEFAULT_ROOM_VERSION.identifier
    """The version of a new room whose creator names none."""

    def __post_init__(self) -> None:
        if self.default_version not in ROOM_VERSIONS:
            raise ValueError(f"default_version must be one of {', '.join(ROOM_VERSIONS)}")
