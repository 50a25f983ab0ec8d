"""Turning the device changes of a user's rooms into `device_lists`."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass, field

from cairn.accounts.changes import own_device_changes
from cairn.accounts.memberships import Membership, read_memberships
from cairn.cluster.front import Front
from cairn.cluster.shard.eras import is_in_history
from cairn.rooms.ephemeral.companions import shared_rooms_of, tracking_rooms_of
from cairn.rooms.sync.key_changes import rooms_since, tracked_changes
from cairn.rooms.views.news import News
from cairn.services.accounts.scatter import scatter
from cairn.services.sync.hub import Hub
from cairn.services.sync_tokens import ACCOUNT_STREAM, Token


@dataclass(slots=True)
class DeviceLists:
    changed: set[str] = field(default_factory=set)
    parted: dict[str, set[str]] = field(default_factory=dict)
    """Users who no longer share some rooms with the reader, and those rooms."""

    def add(self, news: News) -> None:
        for change in news.devices:
            if change.has_left:
                self.parted.setdefault(change.user_id, set()).add(news.room_id)
            else:
                self.changed.add(change.user_id)

    async def settle(self, front: Front, user_id: str, joined: set[str]) -> dict[str, list[str]]:
        """`joined` is the reader's rooms. Whoever is still in one of those has not left."""
        self.parted.pop(user_id, None)
        # The user's own shard may not have heard yet of the departure that is being reported.
        left = {
            other
            for share in await scatter(front, tracking_rooms_of, self.parted)
            for other, rooms in share.items()
            if joined.isdisjoint(set(rooms) - self.parted[other])
        }
        # One who left a room and also changed or came back is safest reported as changed.
        return {"changed": sorted(self.changed), "left": sorted(left - self.changed)}


async def changes_between(
    front: Front, user_id: str, since: Token, until: Token
) -> dict[str, list[str]]:
    """For `/keys/changes`. `changed` may also have users whose change came after `until`."""
    call = front.cluster.call
    if not await _is_in_history(front, user_id, since):
        since = Token()
    own, memberships = await asyncio.gather(
        call(own_device_changes, user_id, since.streams.get(ACCOUNT_STREAM, 1)),
        memberships_by_shard(front, user_id),
    )
    shards = {
        shard: rooms_since(held, since.behind.get(shard, since.memberships))
        for shard, held in memberships.items()
    }
    lists = DeviceLists(set(own))
    for found in await asyncio.gather(
        *[
            call(tracked_changes, s, user_id, r, since.shards.get(s, 0), until.shards.get(s, 0))
            for s, r in shards.items()
        ]
    ):
        for news in found:
            lists.add(news)
    joined = {room_id for rooms in shards.values() for room_id in rooms.stayed + rooms.joined}
    return await lists.settle(front, user_id, joined)


async def _is_in_history(front: Front, user_id: str, token: Token) -> bool:
    home, call = front.cluster.shard_of(user_id), front.cluster.call
    positions = token.shards | {home: token.furthest_at_home(home)}
    checks = [call(is_in_history, s, token.eras.get(s, 0), at) for s, at in positions.items()]
    return all(await asyncio.gather(*checks))


async def memberships_by_shard(front: Front, user_id: str) -> dict[int, dict[str, Membership]]:
    if reader := front.service(Hub).followed_reader(user_id):
        return reader.memberships
    found: dict[int, dict[str, Membership]] = {}
    for room_id, held in (await read_memberships(front.cluster, user_id)).items():
        found.setdefault(front.cluster.shard_of(room_id), {})[room_id] = held
    return found


async def rooms_shared_by(front: Front, user_ids: Iterable[str]) -> dict[str, list[str]]:
    shares = await scatter(front, shared_rooms_of, user_ids)
    return {user: rooms for share in shares for user, rooms in share.items()}
