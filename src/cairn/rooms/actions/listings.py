"""The rooms of a shard that are in the public directory, kept in order in memory.

A page costs no more in a large directory than in a small one: a room is read again only after its
state has changed, and only the rooms on the page are summarised.
"""

from dataclasses import dataclass
from itertools import count

from msgspec import Struct

from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import not_found
from cairn.rooms.actions.summaries import Summary, federates, summarise
from cairn.rooms.model import Entry, StateChange
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room

MAX_SEARCHED_LENGTH = 1000
"""Of a name, alias or topic. It bounds the memory that one listing takes."""

PUBLISHED = Records(194, "published rooms", bool, Retention(Keep.FLOOR, "Until it is withdrawn."))

Rank = tuple[int, str]
"""Minus the number of members, and the room's ID."""


class Search(Struct):
    generic_search_term: str | None = None
    room_types: list[str | None] | None = None


@dataclass(frozen=True, slots=True)
class Listed:
    rank: Rank
    federates: bool
    room_type: str | None
    text: str


class _Index:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._ticks = count()
        self.listings: dict[str, Listed | None] = {
            parts_of(key, str)[0]: None for key, _ in PUBLISHED.under(shard)
        }
        """None for a published room that is not to be shown."""
        self._stale = dict.fromkeys(self.listings, -1)
        self._ordered: dict[bool, list[Listed]] = {}

    def doubt(self, room_id: str) -> None:
        self.listings.setdefault(room_id, None)
        self._stale[room_id] = next(self._ticks)

    def ordered(self, for_peer: bool) -> list[Listed]:
        for room_id in list(self._stale):
            self._refresh(room_id)
            self._shard.pause()
        if for_peer not in self._ordered:
            shown = [
                each for each in self.listings.values() if each and (each.federates or not for_peer)
            ]
            self._ordered[for_peer] = sorted(shown, key=lambda each: each.rank)
        return self._ordered[for_peer]

    def _refresh(self, room_id: str) -> None:
        """Reading may suspend, so a room stays stale until a reading that no change overtook."""
        if (tick := self._stale.get(room_id)) is None:
            return
        is_listed = PUBLISHED.get(self._shard, room_id)
        room = open_room(self._shard, room_id) if is_listed else None
        listing = listing_of(room) if room is not None and room.is_joined else None
        if room_id in self._stale:
            self.listings[room_id] = listing
            self._ordered.clear()
            if self._stale[room_id] == tick:
                del self._stale[room_id]
                if not is_listed:
                    del self.listings[room_id]


def listing_of(room: Room) -> Listed:
    summary = summarise(room)
    texts = filter(None, (summary.name, summary.topic, summary.canonical_alias))
    return Listed(
        (-summary.num_joined_members, room.room_id),
        federates(room),
        summary.room_type and summary.room_type[:MAX_SEARCHED_LENGTH],
        "\0".join(text[:MAX_SEARCHED_LENGTH].casefold() for text in texts),
    )


def doubt_listing(room: Room, changes: list[StateChange]) -> None:
    index = room.shard.local(_Index)
    if room.room_id in index.listings:
        index.doubt(room.room_id)


def doubt_redacted_listing(room: Room, target: Entry, redaction: Entry) -> None:
    """Or a search would still find the room by a redacted name or topic."""
    if target.event.state_key == "":
        doubt_listing(room, [])


@command("rooms.set_published", subject=Subject("listing"))
def set_published(shard: Shard, room_id: str, is_published: bool) -> None:
    if is_published:
        PUBLISHED.put(shard, room_id, value=True)
    else:
        PUBLISHED.delete(shard, room_id)
    shard.local(_Index).doubt(room_id)


@operation("rooms.is_published")
def is_published(shard: Shard, room_id: str) -> bool:
    if open_room(shard, room_id) is None:
        raise not_found("This server does not know that room")
    return PUBLISHED.get(shard, room_id) is not None


@operation("rooms.rank_published")
def rank_published(
    shard: Shard, index: int, search: Search, limit: int, for_peer: bool
) -> tuple[int, list[Rank]]:
    """How many match, and the largest of them."""
    matches = matching(shard.local(_Index).ordered(for_peer), search)
    return len(matches), [each.rank for each in matches[:limit]]


def matching(matches: list[Listed], search: Search) -> list[Listed]:
    if types := set(search.room_types or ()):
        matches = [each for each in matches if each.room_type in types]
    if term := (search.generic_search_term or "").casefold():
        matches = [each for each in matches if term in each.text]
    return matches


@operation("rooms.summarise_published")
def summarise_published(shard: Shard, index: int, room_ids: list[str]) -> list[Summary]:
    summaries = []
    for room_id in room_ids:
        if PUBLISHED.get(shard, room_id) and (room := open_room(shard, room_id)):
            summaries.append(summarise(room))
        shard.pause()
    return summaries
