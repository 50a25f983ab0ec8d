"""Everything that a front follows for its syncing clients: each room once, and each user once."""

import asyncio
import math

from cairn.accounts.memberships import ROOMS_OF_USER, Membership
from cairn.accounts.stream import ACCOUNT, EVERY_DEVICE, Announcement
from cairn.cluster.front import Front
from cairn.cluster.shard.eras import Lineage, is_in_history
from cairn.cluster.site import Site
from cairn.runtime.places import Places
from cairn.services.accounts.invite_blocking import has_block, passes_block
from cairn.services.history.viewers import viewing_with_rules
from cairn.services.sync.pacer import Pacer, SyncSettings
from cairn.services.sync.tail import Tail, Watching
from cairn.services.sync.tails import Tails
from cairn.services.sync_tokens import Token


class Reader:
    """A user who has a device syncing through this front."""

    def __init__(self, user_id: str, home: int) -> None:
        self.user_id = user_id
        self.home = home
        self.memberships: dict[int, dict[str, Membership]] = {}
        """By the room's shard, then by room."""
        self.position = 0
        """Of the latest change to `memberships`."""
        self.announced: dict[str, int] = {}
        """The position of the latest change to the account, for every device and for each."""
        self.ignored: frozenset[str] = frozenset()
        self.blocks_invites = False
        self.rules = b""
        self.preferences_at = -1
        self.lineage = Lineage()
        """Of the user's shard."""
        self.is_followed = False
        self.tails: dict[str, Tail] = {}
        self.watchers: set[Watching] = set()

    def is_ready(self) -> bool:
        return self.is_followed and self.preferences_at == self.announced[EVERY_DEVICE]

    def hides_invite(self, invite: Membership) -> bool:
        is_blocked = self.blocks_invites and not passes_block(invite.sender, self.user_id)
        return is_blocked or invite.sender in self.ignored

    def joined_rooms(self) -> set[str]:
        return {
            room_id
            for rooms in self.memberships.values()
            for room_id, membership in rooms.items()
            if membership.membership == "join"
        }


WHOLE_READS_OF_A_MEMBER = 4


class Hub:
    def __init__(self, front: Front) -> None:
        self.front = front
        self.pacer = Pacer(front.settings.of(SyncSettings))
        front.cluster.on_view.append(self._fit_pacer)
        self._fit_pacer()
        self.readers: dict[str, Reader] = {}
        self.tails = Tails(front, self._wake_those_with_news)
        self._memberships = front.feeds.open(ROOMS_OF_USER, self._on_moves, self._on_user_lost)
        self._accounts = front.feeds.open(ACCOUNT, self._on_account, self._on_user_lost)
        self.is_stopping = False
        self.whole_reads = Places(math.inf, share=WHOLE_READS_OF_A_MEMBER)
        """For syncs that start afresh, whose replies may hold all that a member can see."""
        front.tasks.spawn(self._end_polls_on_stop())

    def _fit_pacer(self) -> None:
        self.pacer.fit_to(len({worker.node for worker in self.front.cluster.view.workers.values()}))

    def attach(self, user_id: str, watcher: Watching) -> Reader:
        if user_id not in self.readers:
            self.readers[user_id] = Reader(user_id, self.front.cluster.shard_of(user_id))
        self.readers[user_id].watchers.add(watcher)
        return self.readers[user_id]

    def detach(self, reader: Reader, watcher: Watching) -> None:
        reader.watchers.discard(watcher)
        for tail in reader.tails.values():
            tail.waiting.discard(watcher)
            tail.waiting_for_events.discard(watcher)
        if not reader.watchers:
            del self.readers[reader.user_id]
            self._memberships.drop(reader.user_id)
            self._accounts.drop(reader.user_id)
            for room_id in list(reader.tails):
                self._release(reader, room_id)

    def is_in(self, reader: Reader, room_id: str) -> bool:
        held = reader.memberships.get(self.front.cluster.shard_of(room_id), {}).get(room_id)
        return held is not None and held.membership == "join"

    def followed_reader(self, user_id: str) -> Reader | None:
        """The user, if they sync here and their memberships are known at this moment."""
        reader = self.readers.get(user_id)
        is_known = reader and reader.is_followed and self._memberships.is_current(user_id)
        return reader if is_known else None

    async def is_current(self, reader: Reader, tail: Tail, position: int = 0) -> bool:
        """Whether this front has every urgent update for the user and the room.

        It first asks for them if a lease has lapsed, or the tail has not reached `position`.
        """
        feeds, shards = self.front.feeds, [tail.shard, reader.home]
        if position > tail.position or not all(map(feeds.is_leased, shards)):
            await feeds.flush(shards)
        is_whole = tail.is_followed and tail.hole is None
        return is_whole and reader.is_ready() and all(map(feeds.is_leased, shards))

    async def prepare(self, reader: Reader) -> None:
        """Return at a moment when the user's memberships and preferences are known."""
        keys = [reader.user_id]
        while not (reader.is_ready() and self._memberships.is_current(reader.user_id)):
            await asyncio.gather(self._memberships.follow(keys), self._accounts.follow(keys))
            feeds = (self._memberships, self._accounts)
            reader.is_followed = all(feed.is_current(reader.user_id) for feed in feeds)
            if reader.is_followed and not reader.is_ready():
                announced = reader.announced[EVERY_DEVICE]
                async with viewing_with_rules(self.front, reader.user_id, for_sync=True) as viewer:
                    reader.ignored, reader.rules = viewer.ignored, viewer.rules
                reader.blocks_invites = await has_block(self.front, reader.user_id)
                reader.preferences_at = announced

    async def survives(self, reader: Reader, token: Token) -> bool:
        """Whether all that a token has from the user's own shard is in that shard's history."""
        home, era = reader.home, reader.lineage.current
        issued_in = token.eras.get(home, 0)
        if issued_in != era:
            furthest = token.furthest_at_home(home)
            is_known = not furthest or reader.lineage.has(issued_in, furthest)
            if not is_known and not await self.front.cluster.call(
                is_in_history, home, issued_in, furthest
            ):
                return False
            token.note_era(home, era)
        return True

    async def follow_rooms(self, reader: Reader, room_ids: list[str]) -> list[Tail]:
        for room_id in room_ids:
            if room_id not in reader.tails:
                reader.tails[room_id] = self.tails.take(room_id)
        tails = [reader.tails[room_id] for room_id in room_ids]
        await self.tails.follow(room_ids)
        return tails

    def _release(self, reader: Reader, room_id: str) -> None:
        if tail := reader.tails.pop(room_id, None):
            tail.waiting -= reader.watchers
            tail.waiting_for_events -= reader.watchers
            for watcher in reader.watchers:
                watcher.changed.discard(tail)
            self.tails.release(tail)

    def _wake_those_with_news(self) -> None:
        for reader in self.readers.values():
            for watcher in reader.watchers:
                if watcher.changed:
                    watcher.wake()

    def _on_moves(self, user_id: str, moves: dict[str, Membership], is_first: bool) -> None:
        if (reader := self.readers.get(user_id)) is None:
            self._memberships.drop(user_id)
            return
        if is_first and reader.position:
            self._forget_absent(reader, moves)
        for room_id, membership in moves.items():
            shard = self.front.cluster.shard_of(room_id)
            rooms = reader.memberships.setdefault(shard, {})
            if rooms.get(room_id) == membership:
                continue
            rooms[room_id] = membership
            reader.position = max(reader.position, membership.position)
            if membership.membership != "join":
                self._release(reader, room_id)
            for watcher in reader.watchers:
                watcher.notice_move(shard)

    def _forget_absent(self, reader: Reader, memberships: dict[str, Membership]) -> None:
        """The user's shard may have come back from an older copy."""
        reader.position = max((held.position for held in memberships.values()), default=0)
        for rooms in reader.memberships.values():
            for room_id in rooms.keys() - memberships.keys():
                del rooms[room_id]
                self._release(reader, room_id)

    def _on_account(self, user_id: str, news: Announcement, is_first: bool) -> None:
        if (reader := self.readers.get(user_id)) is None:
            self._accounts.drop(user_id)
            return
        if is_first:
            reader.announced.clear()
            reader.lineage, reader.preferences_at = news.lineage or reader.lineage, -1
        reader.announced[news.device_id] = news.position
        for watcher in reader.watchers:
            if news.device_id in (EVERY_DEVICE, watcher.device_id):
                watcher.wake()

    def _on_user_lost(self, user_id: str) -> None:
        if reader := self.readers.get(user_id):
            reader.is_followed = False
            for watcher in reader.watchers:
                watcher.wake()

    async def _end_polls_on_stop(self) -> None:
        await self.front.service(Site).is_stopping.wait()
        self.is_stopping = True
        for reader in self.readers.values():
            for watcher in reader.watchers:
                watcher.wake()
