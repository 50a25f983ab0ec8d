"""What a reader wants to know of a room, and the answer, whether a shard or a front gives it."""

import msgspec

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.client.filters import EVERYTHING, EventFilter
from cairn.rooms.client.updates import DeviceChange, Receipt, Summary
from cairn.rooms.model import Checkpoint

ANY = "*"


class View(msgspec.Struct, array_like=True, frozen=True, cache_hash=True):
    """The part of a request that shapes a room's news. Many readers have the same one."""

    limit: int
    timeline: EventFilter = EVERYTHING
    state: EventFilter = EVERYTHING
    ephemeral: EventFilter = EVERYTHING
    state_after: bool = False
    """Give the state at the end of the timeline, and not at its start."""
    keys: frozenset[StateKey] | None = None
    """The only state wanted, apart from lazily loaded members. Either half may be `ANY`."""

    def wants_state(self, kind: str, state_key: str, sender: str) -> bool:
        return self.wants_key(kind, state_key) and self.state.allows(kind, sender)

    def wants_key(self, kind: str, state_key: str) -> bool:
        return (
            self.keys is None
            or (kind == names.MEMBER and self.state.lazy_load_members)
            or not self.keys.isdisjoint(
                ((kind, state_key), (kind, ANY), (ANY, state_key), (ANY, ANY))
            )
        )


QUIET = View(0, EventFilter(types=()), keys=frozenset())
"""For a room that is watched only for its device changes."""


class Viewer(msgspec.Struct, array_like=True, frozen=True):
    user_id: str
    device_id: str = ""
    ignored: frozenset[str] = frozenset()


class News(msgspec.Struct, array_like=True):
    """Events are in their client form, as JSON."""

    room_id: str
    timeline: list[bytes] = []
    is_limited: bool = False
    prev_batch: str = ""
    state: list[bytes] = []
    members: dict[str, bytes] = {}
    """Lazily loaded members by event ID, to be left out for a device that has them."""
    summary: Summary | None = None
    typing: list[str] | None = None
    receipts: list[Receipt] = []
    devices: list[DeviceChange] = []
    cut: Checkpoint | None = None
    """Set if the timeline is short because it reached compacted history."""
    is_snapshot: bool = False
    """It stands alone, and does not build on what the reader had."""
