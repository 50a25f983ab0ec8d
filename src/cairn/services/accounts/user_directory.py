"""Searching for users by name.

A search finds this server's users who share a room with the searcher or are in a public room.
That is worked out for the matches alone, so nothing is stored for each pair of users.

Users of other servers are in no index, as that would cost disk for every join in a huge room. They
are found by reading the members of the searcher's own rooms, smallest first.
"""

import asyncio
import enum
from collections.abc import Iterable, Iterator
from itertools import islice

import msgspec

from cairn.accounts.memberships import rooms_of
from cairn.accounts.profiles import (
    MEMBER_FIELDS,
    PROFILES,
    users_with_word,
)
from cairn.accounts.users import is_deactivated
from cairn.accounts.words import MAX_NAME_LENGTH, searchable, words_in
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.identifiers import is_user_id, localpart_of, server_of
from cairn.protocol.names import JOIN_RULES, MEMBER
from cairn.rooms.actions.summaries import is_world_readable
from cairn.rooms.registry import open_room, peek_head, require_room
from cairn.rooms.room import Room
from cairn.rooms.views.summary import setting
from cairn.services.accounts.scatter import scatter

MAX_RESULTS = 100
MAX_SCANNED = 2000
"""Rows of the index that one search reads for a word, over all shards."""
MAX_WORDS_TRIED = 3
MAX_ROOMS_CHECKED = 50
MAX_MEMBERS_READ, MIN_MEMBERS_SHARE = 2000, 100
"""Members that one search reads, over all shards, though no shard's share is below the second."""


class Fit(enum.IntEnum):
    """How well a user matches, the best first."""

    USER_ID = 0
    NAME = 1
    """The term is the whole localpart or display name."""
    WORDS = 2
    BEGINNINGS = 3


class Term(msgspec.Struct, array_like=True):
    words: list[str]
    server: str = ""
    """How the user's server begins."""
    user_id: str = ""

    @classmethod
    def readings(cls, text: str) -> "list[Term]":
        """`a:b` may be a display name, or a user's ID with no sigil."""
        text = text.strip()
        localpart, colon, server = text.removeprefix("@").partition(":")
        if not colon or len(text.split()) > 1:
            return [cls(words)] if (words := words_in(text)) else []
        user_id = f"@{localpart}:{server}"
        as_id = cls(words_in(localpart), server.lower(), user_id if is_user_id(user_id) else "")
        return [as_id] if text.startswith("@") else [as_id, cls(words_in(text))]

    def fit(self, user_id: str, name: str) -> Fit | None:
        if user_id.lower() == self.user_id.lower():
            return Fit.USER_ID
        if not self.words or not server_of(user_id).lower().startswith(self.server):
            return None
        names = words_in(localpart_of(user_id)), words_in(name[:MAX_NAME_LENGTH])
        theirs = searchable(names[0] + names[1])
        if theirs.issuperset(self.words):
            return Fit.NAME if self.words in names else Fit.WORDS
        starts = " " + " ".join(theirs)
        return Fit.BEGINNINGS if all(f" {word}" in starts for word in self.words) else None


class Match(msgspec.Struct, array_like=True):
    user_id: str
    display_name: str | None
    avatar_url: str | None
    fit: Fit
    shares_room: bool = True
    rooms: list[str] = []
    """Some of the user's rooms, if they share none with the searcher."""

    def rank(self) -> tuple[Fit, bool, str]:
        return self.fit, not self.shares_room, self.user_id

    def shown(self) -> JsonObject:
        fields = {"display_name": self.display_name, "avatar_url": self.avatar_url}
        return {"user_id": self.user_id} | {name: text for name, text in fields.items() if text}


async def search_users(front: Front, searcher: str, term: str, limit: int) -> JsonObject:
    limit = min(limit, MAX_RESULTS)
    own_rooms = await front.cluster.call(rooms_of, searcher)
    parts = []
    for reading in Term.readings(term):
        local, remote = await asyncio.gather(
            front.cluster.call_all(match_users, reading, searcher, own_rooms, limit + 1),
            _search_rooms(front, reading, own_rooms, limit + 1),
        )
        parts += [*local, *remote]
    worst_first = sorted((m for part, _ in parts for m in part), key=Match.rank, reverse=True)
    matches = {match.user_id: match for match in worst_first}.values()
    rooms = {room_id for match in matches for room_id in match.rooms}
    public = set[str]().union(*await scatter(front, public_among, rooms))
    unsure = [
        m for m in matches if len(m.rooms) == MAX_ROOMS_CHECKED and public.isdisjoint(m.rooms)
    ]
    for match in sorted(unsure, key=Match.rank)[:MAX_RESULTS]:
        match.rooms = await front.cluster.call(rooms_of, match.user_id)
        public.update(*await scatter(front, public_among, set(match.rooms) - rooms))
        rooms.update(match.rooms)
    visible = [m for m in matches if m.shares_room or not public.isdisjoint(m.rooms)]
    is_unsure = len(unsure) > MAX_RESULTS
    return {
        "results": [match.shown() for match in sorted(visible, key=Match.rank)[:limit]],
        "limited": len(visible) > limit or is_unsure or any(is_cut for _, is_cut in parts),
    }


async def _search_rooms(
    front: Front, term: Term, room_ids: list[str], limit: int
) -> list[tuple[list[Match], bool]]:
    by_shard = front.cluster.by_shard(room_ids)
    share = max(MAX_MEMBERS_READ // max(len(by_shard), 1), MIN_MEMBERS_SHARE)
    return await asyncio.gather(
        *[front.cluster.call(match_members, *part, term, share, limit) for part in by_shard.items()]
    )


@operation("accounts.match_members")
def match_members(
    shard: Shard, index: int, room_ids: list[str], term: Term, share: int, limit: int
) -> tuple[list[Match], bool]:
    """The best matches among these rooms' remote members, and whether some were left out."""
    rooms = []
    for room_id in room_ids:
        if (head := peek_head(shard, room_id)) and head.tips:
            rooms.append((head.member_counts.get("join", 0), room_id))
        shard.pause()
    matches: dict[str, Match] = {}
    for size, room_id in sorted(rooms):
        if (share := share - size) < 0 and not term.user_id:
            break
        room = require_room(shard, room_id)
        members = room.members("join") if share >= 0 else _if_joined(room, term.user_id)
        for user_id, profile in _remote_profiles(room, members):
            if match := _match(user_id, profile, term):
                matches[user_id] = min(matches.get(user_id, match), match, key=Match.rank)
        shard.pause()
    return sorted(matches.values(), key=Match.rank)[:limit], share < 0 or len(matches) > limit


def _if_joined(room: Room, user_id: str) -> list[tuple[str, int]]:
    is_joined = room.membership(user_id) == "join"
    return [(user_id, room.state_number((MEMBER, user_id)))] if is_joined else []


def _remote_profiles(
    room: Room, members: Iterable[tuple[str, int]]
) -> Iterator[tuple[str, JsonObject]]:
    for user_id, number in sorted(members, key=lambda member: member[1]):
        if server_of(user_id) != room.shard.server_name:
            content = room.event(number).content
            yield user_id, {k: content[k] for k in MEMBER_FIELDS if isinstance(content.get(k), str)}
            room.shard.pause()


def _match(user_id: str, profile: JsonObject, term: Term) -> Match | None:
    name, avatar = profile.get("displayname"), profile.get("avatar_url")
    fit = term.fit(user_id, name or "")
    return None if fit is None else Match(user_id, name, avatar, fit)


@operation("accounts.match_users")
def match_users(
    shard: Shard, index: int, term: Term, searcher: str, own_rooms: list[str], limit: int
) -> tuple[list[Match], bool]:
    """The best matches on this shard, and whether some were left out."""
    share = max(MAX_SCANNED // shard.host.shard_count, limit)
    scanned = _users_with_rarest(shard, term.words, share)
    named = []
    for user_id in {*scanned, term.user_id.lower()}:
        stored = None if is_deactivated(shard, user_id) else PROFILES.get(shard, user_id)
        if stored and (match := _match(user_id, decode_object(stored), term)):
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


def _users_with_rarest(shard: Shard, words: list[str], most: int) -> list[str]:
    tried = sorted(set(words), key=len)[-MAX_WORDS_TRIED:]
    return min((list(islice(users_with_word(shard, w), most)) for w in tried), key=len, default=[])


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
