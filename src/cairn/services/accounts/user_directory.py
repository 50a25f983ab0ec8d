"""Searching for users by name.

A search finds this server's users who share a room with the searcher or are in a public room.
That is worked out for the matches alone, so nothing is stored for each pair of users.

Users of other servers are in no index, as that would cost disk for every join in a huge room. They
are found by reading the members of the searcher's own rooms, smallest first.
"""

import asyncio
from collections.abc import Iterator
from itertools import islice

import msgspec

from cairn.accounts.memberships import rooms_of
from cairn.accounts.profiles import (
    MAX_WORDS,
    MEMBER_FIELDS,
    PROFILES,
    indexed_words,
    users_with_word,
    words_in,
)
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.identifiers import localpart_of, server_of
from cairn.protocol.names import JOIN_RULES
from cairn.rooms.actions.summaries import is_world_readable
from cairn.rooms.client.summary import setting
from cairn.rooms.registry import open_room, peek_head, require_room
from cairn.rooms.room import Room
from cairn.services.accounts.scatter import scatter

MAX_RESULTS = 100
MAX_SCANNED = 2000
"""Rows of the index that one search reads, over all shards."""
MAX_ROOMS_CHECKED = 50
MAX_MEMBERS_READ, MIN_MEMBERS_SHARE = 2000, 100
"""Members that one search reads, over all shards, though no shard's share is below the second."""


class Match(msgspec.Struct, array_like=True):
    user_id: str
    display_name: str | None
    avatar_url: str | None
    is_exact: bool
    shares_room: bool = True
    rooms: list[str] = []
    """Some of the user's rooms, if they share none with the searcher."""

    def rank(self) -> tuple[bool, bool, str]:
        return not self.is_exact, not self.shares_room, self.user_id

    def shown(self) -> JsonObject:
        fields = {"display_name": self.display_name, "avatar_url": self.avatar_url}
        return {"user_id": self.user_id} | {name: text for name, text in fields.items() if text}


async def search_users(front: Front, searcher: str, term: str, limit: int) -> JsonObject:
    words = words_in(localpart_of(term) if term.startswith("@") else term)[:MAX_WORDS]
    if not words:
        return {"results": [], "limited": False}
    limit = min(limit, MAX_RESULTS)
    own_rooms = await front.cluster.call(rooms_of, searcher)
    local, remote = await asyncio.gather(
        front.cluster.call_all(match_users, words, searcher, own_rooms, limit + 1),
        _search_rooms(front, words, own_rooms, limit + 1),
    )
    parts = [*local, *remote]
    matches = {match.user_id: match for part, _ in parts for match in part}.values()
    rooms = {room_id for match in matches for room_id in match.rooms}
    public = set[str]().union(*await scatter(front, public_among, rooms))
    visible = [m for m in matches if m.shares_room or not public.isdisjoint(m.rooms)]
    return {
        "results": [match.shown() for match in sorted(visible, key=Match.rank)[:limit]],
        "limited": len(visible) > limit or any(is_cut for _, is_cut in parts),
    }


async def _search_rooms(
    front: Front, words: list[str], room_ids: list[str], limit: int
) -> list[tuple[list[Match], bool]]:
    by_shard = front.cluster.by_shard(room_ids)
    share = max(MAX_MEMBERS_READ // max(len(by_shard), 1), MIN_MEMBERS_SHARE)
    return await asyncio.gather(
        *[
            front.cluster.call(match_members, *part, words, share, limit)
            for part in by_shard.items()
        ]
    )


@operation("accounts.match_members")
def match_members(
    shard: Shard, index: int, room_ids: list[str], words: list[str], share: int, limit: int
) -> tuple[list[Match], bool]:
    """The best matches among these rooms' remote members, and whether some were left out."""
    rooms = []
    for room_id in room_ids:
        if (head := peek_head(shard, room_id)) and head.tips:
            rooms.append((head.member_counts.get("join", 0), room_id))
        shard.pause()
    matches: dict[str, Match] = {}
    for size, room_id in sorted(rooms):
        if (share := share - size) < 0:
            break
        for user_id, profile in _remote_members(require_room(shard, room_id)):
            if match := _match(user_id, profile, words):
                matches.setdefault(user_id, match)
    return sorted(matches.values(), key=Match.rank)[:limit], share < 0 or len(matches) > limit


def _remote_members(room: Room) -> Iterator[tuple[str, JsonObject]]:
    for user_id, number in sorted(room.members("join"), key=lambda member: member[1]):
        if server_of(user_id) != room.shard.server_name:
            content = room.event(number).content
            yield user_id, {k: content[k] for k in MEMBER_FIELDS if isinstance(content.get(k), str)}
            room.shard.pause()


def _match(user_id: str, profile: JsonObject, words: list[str]) -> Match | None:
    theirs = indexed_words(user_id, profile)
    if not all(any(word.startswith(start) for word in theirs) for start in words):
        return None
    name, avatar = profile.get("displayname"), profile.get("avatar_url")
    return Match(user_id, name, avatar, theirs.issuperset(words))


@operation("accounts.match_users")
def match_users(
    shard: Shard, index: int, words: list[str], searcher: str, own_rooms: list[str], limit: int
) -> tuple[list[Match], bool]:
    """The best matches on this shard, and whether some were left out."""
    share = max(MAX_SCANNED // shard.host.shard_count, limit)
    scanned = list(islice(users_with_word(shard, max(words, key=len)), share))
    named = []
    for user_id in set(scanned):
        if match := _match(user_id, decode_object(PROFILES.get(shard, user_id) or b"{}"), words):
            named.append(match)
        shard.pause()
    shared, matches, sharing = set(own_rooms), [], 0
    for match in sorted(named, key=Match.rank):
        if rooms := rooms_of(shard, match.user_id):
            if match.user_id == searcher or shared.isdisjoint(rooms):
                match.shares_room, match.rooms = False, rooms[:MAX_ROOMS_CHECKED]
            matches.append(match)
            if (sharing := sharing + match.shares_room) > limit:
                break  # No later match can outrank these.
        shard.pause()
    is_cut = len(scanned) == share or len(matches) > limit
    return sorted(matches, key=Match.rank)[:limit], is_cut


@operation("accounts.public_among")
def public_among(shard: Shard, index: int, room_ids: list[str]) -> set[str]:
    public = set()
    for room_id in room_ids:
        if (room := open_room(shard, room_id)) and _is_public(room):
            public.add(room_id)
        shard.pause()
    return public


def _is_public(room: Room) -> bool:
    return setting(room, JOIN_RULES, "join_rule") == "public" or is_world_readable(room)
