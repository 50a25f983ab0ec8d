"""Sending notifications. For each pusher, one front syncs on its user's behalf.

So a room's shard does nothing for push, and a slow gateway holds up no other pusher. The token is
stored after each round of sending, which makes delivery at least once. After a failure the pusher
goes on with new notifications but stores nothing. When the retry is due it starts again from the
stored token, and so sends only what is still unread, as it is by then.
"""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

from cairn.accounts.memberships import Membership, event_of, first_position, read_memberships
from cairn.cluster.client import Cluster
from cairn.cluster.duties import Duties
from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.protocol.canonical import decode_json
from cairn.protocol.errors import MatrixError
from cairn.protocol.names import MEMBER
from cairn.rooms.notifications.unread import read_notifications
from cairn.rooms.sync.catch_up import current_position
from cairn.rooms.views.news import COUNTS_ONLY, Unread
from cairn.rooms.views.push_rules import SILENT, Actions, Occasion, loudness_of, rules_of
from cairn.rooms.views.summary import NAME
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import aligned_rest_s
from cairn.services.push import gateway
from cairn.services.push.pushers import (
    PUSHED_USERS,
    PusherId,
    begin_sending,
    read_progress,
    save_progress,
)
from cairn.services.sync.counting import count_rooms
from cairn.services.sync.harvest import Harvest, Scope
from cairn.services.sync.hub import Hub
from cairn.services.sync.rooms import RoomReader
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import Token, parse_token

logger = logging.getLogger(__name__)

FOLLOW_INTERVAL_S = 0.5
REST_S = 1.0
"""Between one pusher's rounds."""
RETRY = Backoff(1.0, 16.0, factor=4.0)
SAVE_INTERVAL_S = 3600.0
MAX_PER_ROOM = 5
"""Of one room's unread notifications in one round: the urgent first, and then the newest."""
MAX_STARTING = 16


async def token_for_now(cluster: Cluster, user_id: str) -> str:
    held = await read_memberships(cluster, user_id)
    shards = list({cluster.shard_of(r) for r, m in held.items() if m.membership == "join"})
    positions = await asyncio.gather(*[cluster.call(current_position, s) for s in shards])
    known = max((membership.position for membership in held.values()), default=0)
    token = Token(known)
    for shard, (position, era) in zip(shards, positions, strict=True):
        token.shards[shard], token.eras[shard] = position, era
        if recent := cluster.tags[shard].recent:
            token.tags[shard] = recent[-1]
    return token.text()


@standing
class Notifier:
    def __init__(self, front: Front) -> None:
        self._front = front
        count = front.cluster.shard_count
        self._keys = [key_on_shard(index, count) for index in range(count)]
        self._running: dict[str, dict[str, dict[PusherId, asyncio.Task[None]]]] = {}
        """By shard, user and pusher."""
        self._starting = asyncio.Semaphore(MAX_STARTING)
        self._feed = front.feeds.open(PUSHED_USERS, self._on_users, lambda _: None)
        front.service(Duties).add(self._follow)

    async def _follow(self, index: int) -> None:
        self._running[key := self._keys[index]] = {}
        self._feed.drop(key)  # A follow that outlived the last duty has had its snapshot ignored.
        try:
            while True:
                with suppress(Unavailable, MatrixError):  # Pushers outlast a failover.
                    await self._feed.follow([key])
                await asyncio.sleep(aligned_rest_s(FOLLOW_INTERVAL_S))
        finally:
            self._on_users(key, {}, is_first=True)
            del self._running[key]
            self._feed.drop(key)

    def _on_users(self, key: str, users: dict[str, list[PusherId]], is_first: bool) -> None:
        if (running := self._running.get(key)) is None:
            return
        if is_first:
            users = {user_id: [] for user_id in running} | users
        for user_id, pusher_ids in users.items():
            old = running.pop(user_id, {})
            for each in old.keys() - pusher_ids:
                old[each].cancel()
            if pusher_ids:
                running[user_id] = {
                    each: old.get(each) or self._front.tasks.spawn(self._serve(user_id, each))
                    for each in pusher_ids
                }

    async def _serve(self, user_id: str, pusher_id: PusherId) -> None:
        hub, memory = self._front.service(Hub), _Memory()
        while not hub.is_stopping:
            sender = _Sender(hub, user_id, pusher_id, memory)
            try:
                async with self._starting:
                    await sender.start()
                await sender.run()
            except (Unavailable, MatrixError) as error:
                logger.info("Notifications for %s are delayed: %s", user_id, error)
                await asyncio.sleep(REST_S)
            finally:
                sender.close()


@dataclass(slots=True)
class _Memory:
    """What a pusher keeps when it starts again."""

    round: gateway.Round = field(default_factory=gateway.Round)
    badge: int = 0
    """The most that the phone may be showing."""
    is_badge_owed: bool = False
    """The last request had no count, as that was not known."""
    failures: int = 0


class _Sender:
    def __init__(self, hub: Hub, user_id: str, pusher_id: PusherId, memory: _Memory) -> None:
        self._hub = hub
        self._call = hub.front.cluster.call
        self._tags = hub.front.cluster.tags
        self._user_id = user_id
        self._pusher_id = pusher_id
        self._watcher = Watcher(hub, user_id, "")
        self._rooms = RoomReader(self._watcher, Scope(lambda _: COUNTS_ONLY))
        self._sent: dict[str, int] = {}
        """A shard's notifications can run ahead of the token, and must not be sent again."""
        self._unsearched: dict[str, int] = {}
        """Rooms that the token has passed while their counts are unfinished, and since where."""
        self._memory = memory
        self._retry_at = inf
        """Set once something is owed."""
        self._is_badge_due = False
        """The count may have fallen, and has yet to be compared with the phone's."""
        self._has_badge_failed = False

    async def start(self) -> None:
        progress, badge = await self._call(read_progress, self._user_id, self._pusher_id)
        if not self._memory.failures:
            self._memory.badge = badge
        await self._hub.prepare(self._watcher.reader)
        shard_count = self._watcher.hub.front.cluster.shard_count
        token = parse_token(progress, shard_count) if progress else None
        self._rooms.resume(token, full_state=False)
        self._is_badge_due = self._memory.failures > 0

    async def run(self) -> None:
        """Until a retry is due."""
        memory, saved_at = self._memory, monotonic_s()
        saved_by = self._watcher.reader.rules, self._watcher.reader.ignored
        while not self._hub.is_stopping and monotonic_s() < self._retry_at:
            await self._hub.prepare(self._watcher.reader)
            before = dict(self._rooms.token.shards)
            known = Token(self._rooms.token.memberships, behind=dict(self._rooms.token.behind))
            harvest = await self._rooms.harvest(is_strict=False)
            self._check_history()
            before |= dict.fromkeys(harvest.rolled_back, 0)
            has_sent = await self._notify(harvest, before, known)
            self._check_history()
            if self._retry_at == inf:
                is_late = monotonic_s() > saved_at + SAVE_INTERVAL_S
                # Otherwise a new start would judge what has been passed over by newer rules.
                judged_by = self._rooms.viewer.rules, self._rooms.viewer.ignored
                if ((has_sent or judged_by != saved_by) and not self._unsearched) or is_late:
                    where = self._user_id, self._pusher_id, self._rooms.token_for_client()
                    await self._call(save_progress, *where, memory.badge)
                    saved_at, saved_by = monotonic_s(), judged_by
                memory.round, memory.failures = gateway.Round(), 0
            await asyncio.sleep(REST_S)
            if not self._is_badge_due:
                await self._watcher.wait(min(SAVE_INTERVAL_S, self._retry_at - monotonic_s()))

    def close(self) -> None:
        self._rooms.stop()
        self._watcher.close()

    def _check_history(self) -> None:
        """A front can outlive a rollback. The stored token has gone back too, so start from it."""
        if self._hub.front.cluster.tags is not self._tags:
            raise Unavailable("A shard was rolled back")

    async def _is_old(self, room_id: str, held: Membership, known: Token) -> bool:
        """Whether the token had passed an invite before that was shown again."""
        cluster = self._hub.front.cluster
        if not held.is_revised:
            return False
        first = await self._call(first_position, self._user_id, room_id)
        return (first or inf) <= known.behind.get(cluster.shard_of(room_id), known.memberships)

    async def _notify(self, harvest: Harvest, before: dict[int, int], known: Token) -> bool:
        memory = self._memory
        messages = [
            self._invite(room_id, held)
            for room_id, held in harvest.outside.items()
            if not await self._is_old(room_id, held, known)
        ]
        for news in harvest.left:
            self._unsearched.pop(news.room_id, None)
        for excerpt in harvest.joined:
            room_id = excerpt.news.room_id
            messages += await self._from_room(room_id, self._passed(room_id, before, known))
        if due := [message for message in messages if message is not None]:
            await self._deliver(due, await self._count_quiet_rooms() and self._is_judged())
        self._is_badge_due |= bool(harvest.joined or harvest.left or harvest.outside)
        if self._is_badge_due and self._is_badge_wrong():
            if not await self._count_quiet_rooms():
                return bool(due)
            if self._is_badge_wrong() and self._is_judged() and not self._has_badge_failed:
                await self._deliver(due := [gateway.Message({}, [])], is_counted=True)
                self._has_badge_failed = None not in memory.round.settled and self._retry_at < inf
                memory.round.settled.discard(None)
        self._is_badge_due = False
        return bool(due)

    def _is_badge_wrong(self) -> bool:
        return self._memory.is_badge_owed or self._unread() < self._memory.badge

    def _is_judged(self) -> bool:
        return not any(count.unjudged for count in self._counts())

    async def _deliver(self, due: list[gateway.Message], is_counted: bool) -> None:
        memory, badge, front = self._memory, self._unread(), self._hub.front
        pusher = await self._call(begin_sending, self._user_id, self._pusher_id, badge)
        if pusher is None:
            return
        # A request that fails may have reached the phone all the same.
        memory.badge, taken = max(memory.badge, badge), memory.round.taken
        told = badge if is_counted else None
        try:
            await gateway.deliver(front, self._user_id, pusher, due, told, memory.round)
        except Unavailable as error:
            logger.info("Notifications for %s are delayed: %s", self._user_id, error)
            if self._retry_at == inf:
                memory.failures += 1
                self._retry_at = monotonic_s() + RETRY.delay_s(memory.failures)
        if memory.round.taken > taken:
            memory.badge = badge if is_counted else memory.badge
            memory.is_badge_owed = not is_counted

    def _counts(self) -> list[Unread]:
        hub, reader = self._hub, self._watcher.reader
        return [
            count for room, count in self._rooms.counts.unread.items() if hub.is_in(reader, room)
        ]

    def _unread(self) -> int:
        memberships = self._watcher.reader.memberships
        held = (each for rooms in memberships.values() for each in rooms.values())
        unread = (count.totals()[0] for count in self._counts())
        return sum(unread) + sum(map(self._is_open_invite, held))

    def _is_open_invite(self, held: Membership) -> bool:
        return held.membership == "invite" and not self._watcher.reader.hides_invite(held)

    async def _count_quiet_rooms(self) -> bool:
        """A sync counts only the rooms that have had news. False if a shard has not answered."""
        rooms, cluster = self._rooms, self._hub.front.cluster
        uncounted = list(self._watcher.reader.joined_rooms() - rooms.counts.unread.keys())
        counts, is_whole = await count_rooms(cluster, rooms.viewer, uncounted)
        rooms.counts.add(counts)
        return is_whole

    def _passed(self, room_id: str, before: dict[int, int], known: Token) -> dict[int, int]:
        """The token can pass a join, and what follows it, before the user's shard has heard."""
        shard = self._hub.front.cluster.shard_of(room_id)
        held = self._watcher.reader.memberships[shard].get(room_id)
        if held and held.position > known.behind.get(shard, known.memberships):
            return {shard: min(before.get(shard, 0), held.room_position)}
        return before

    async def _from_room(self, room_id: str, before: dict[int, int]) -> list[gateway.Message]:
        shard = self._hub.front.cluster.shard_of(room_id)
        unread = self._rooms.counts.unread.get(room_id)
        since = max(before.get(shard, 0), self._sent.get(room_id, 0))
        since = self._unsearched.pop(room_id, since)
        if unread is not None and unread.unjudged:
            self._unsearched[room_id] = since
        if unread is None or unread.latest() <= since:
            return []
        viewer = self._rooms.viewer
        found = await self._call(read_notifications, shard, viewer, [room_id], since, MAX_PER_ROOM)
        self._sent[room_id] = max((notification.position for notification in found), default=since)
        if found:  # A room's newest notifications stand for any before them.
            self._unsearched.pop(room_id, None)
        return [gateway.message_for(n) for n in found if not n.is_read]

    def _invite(self, room_id: str, held: Membership) -> gateway.Message | None:
        reader = self._watcher.reader
        if not self._is_open_invite(held):
            return None
        event = event_of(held) | {"room_id": room_id}
        actions: Actions = rules_of(self._user_id, reader.rules).actions(Occasion(event, 0, False))
        if loudness_of(actions) == SILENT:
            return None
        return gateway.Message(event | _names_in(held), actions)


def _names_in(invite: Membership) -> dict[str, str]:
    wanted = {
        (NAME, ""): ("name", "room_name"),
        (MEMBER, invite.sender): ("displayname", "sender_display_name"),
    }
    names = {}
    for event in decode_json(invite.shown):
        if fields := wanted.get((event["type"], event["state_key"])):
            names[fields[1]] = event["content"].get(fields[0])
    return {name: text for name, text in names.items() if text and isinstance(text, str)}
