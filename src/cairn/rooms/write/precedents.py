"""Verdicts that hold for many events, so that the auth rules run once for all of them.

Of a message, a plain join or a plain leave, the rules read only the room's settings, the event's
type, and its sender's membership. They read who the sender is only if the settings name them.
So once the current state has allowed one such event, it allows every other that is like it.
"""

from msgspec import Struct

from cairn.protocol.auth import is_judged_by_kind, named_users
from cairn.protocol.events import Event
from cairn.protocol.names import CREATE_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.rooms.store.history import Newest
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass


class Precedent(Struct, gc=False):
    """The settings that such an event cites, beside its sender's member event."""

    event_ids: tuple[str, ...]
    numbers: dict[StateKey, int]


Kind = tuple[int, str, str, str | None, str | None]
"""The settings' era, the sender if that matters, the type, and the membership before and after."""

allowed: "FixedCache[Kind, Precedent]" = fixed_cache(MemoryClass("precedents", 8 * MIB), 1800)


def kind_of(room: StoredRoom, event: Event, member: Newest, is_plain: bool) -> Kind | None:
    """None for an event that must be judged by itself. `member` is its sender's current event."""
    if not is_judged_by_kind(event, room.version, is_plain):
        return None
    ground, sender = room.ground, event.sender
    while (named := ground.named) is None:
        era, create, levels = ground.era, ground[CREATE_KEY].event, ground[POWER_LEVELS_KEY].event
        if create is None:
            return None
        if era == ground.era:
            ground.named = named_users(room.version, create, levels)
    if sender not in named and sender.isascii() and ":" in sender:
        sender = ""
    return ground.era, sender, event.type, member.membership, event.membership


def remember(kind: Kind, cited: dict[StateKey, Event], numbers: dict[StateKey, int]) -> None:
    """For an event that cites just the current state, and that it allows."""
    settings = [key for key in cited if key[0] != MEMBER]
    event_ids = tuple(cited[key].event_id for key in settings)
    allowed[kind] = Precedent(event_ids, {key: numbers[key] for key in settings})
