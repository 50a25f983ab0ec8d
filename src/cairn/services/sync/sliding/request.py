"""The body of a sliding-sync request."""

from typing import Annotated

import msgspec
from msgspec import Meta

from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import ANY, View
from cairn.runtime.cache import cached
from cairn.runtime.memory import MIB, MemoryClass

MAX_TIMELINE_LIMIT = 100
LAZY, ME = "$LAZY", "$ME"
VIEWS = MemoryClass("sliding sync views", 16 * MIB)

Count = Annotated[int, Meta(ge=0, le=2**53)]


class Config(msgspec.Struct, frozen=True, cache_hash=True):
    timeline_limit: Count = 0
    required_state: Annotated[frozenset[StateKey], Meta(max_length=200)] = frozenset()


class ListFilters(msgspec.Struct, frozen=True):
    is_dm: bool | None = None
    is_encrypted: bool | None = None
    is_invite: bool | None = None
    room_types: frozenset[str | None] | None = None
    not_room_types: frozenset[str | None] | None = None
    tags: frozenset[str] | None = None
    not_tags: frozenset[str] | None = None
    spaces: Annotated[tuple[str, ...], Meta(max_length=20)] | None = None


class RoomList(Config, frozen=True, cache_hash=True):
    ranges: Annotated[tuple[tuple[Count, Count], ...], Meta(max_length=16)] | None = None
    """Inclusive. None is the whole list."""
    filters: ListFilters | None = None


class Extension(msgspec.Struct, frozen=True):
    enabled: bool | None = None


class ToDevice(Extension, frozen=True):
    since: Annotated[str, Meta(pattern=r"^[0-9]{1,18}(_[0-9]{1,18}){0,3}$")] | None = None
    """A position, its era and any tag."""
    limit: Count = 100


class Extensions(msgspec.Struct, frozen=True):
    to_device: ToDevice = ToDevice()
    e2ee: Extension = Extension()
    account_data: Extension = Extension()
    receipts: Extension = Extension()
    typing: Extension = Extension()


class Body(msgspec.Struct, frozen=True):
    conn_id: Annotated[str, Meta(max_length=64)] | None = None
    txn_id: Annotated[str, Meta(max_length=255)] | None = None
    lists: Annotated[dict[str, RoomList], Meta(max_length=100)] = {}
    room_subscriptions: Annotated[dict[str, Config], Meta(max_length=1000)] = {}
    extensions: Extensions = Extensions()
    set_presence: str | None = None


@cached(VIEWS)
def view_for(user_id: str, configs: tuple[Config, ...]) -> View:
    """The view of a room that several lists and subscriptions want."""
    keys = {
        (kind, user_id if state_key == ME and kind != names.MEMBER else state_key)
        for config in configs
        for kind, state_key in config.required_state
    }
    is_lazy = (names.MEMBER, LAZY) in keys and (names.MEMBER, ANY) not in keys
    return View(
        min(max(config.timeline_limit for config in configs), MAX_TIMELINE_LIMIT),
        state=EventFilter(lazy_load_members=is_lazy),
        state_after=True,
        keys=frozenset(keys - {(names.MEMBER, LAZY)}),
    )


def covers(sent: View, wanted: View) -> bool:
    """Whether a room that was sent with one view needs nothing more for another."""
    return sent is wanted or (
        sent.limit >= wanted.limit
        and sent.state.lazy_load_members >= wanted.state.lazy_load_members
        and (sent.keys or frozenset()) >= (wanted.keys or frozenset())
    )
