"""Presence as one device takes part in it. What is not known, or not for it, is never guessed."""

import asyncio

import msgspec

from cairn.accounts.memberships import is_in_any
from cairn.cluster.front import Front
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.companions import shared_rooms
from cairn.rooms.ephemeral.presence import (
    OFFLINE,
    REPORT_INTERVAL_S,
    SYNCING,
    WITHDRAWN,
    PresenceSettings,
    known_presence,
    presence_content,
    read_presence,
)
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.updates import Presence
from cairn.runtime.clock import monotonic_s
from cairn.services.sync.device_lists import rooms_shared_by
from cairn.services.sync.hub import Reader

LINGER_S = 2.0
"""Presence alone ends a long-poll only after this long. It usually leaves with other news."""
ASKED_AT_ONCE = 16


async def presence_through(front: Front, room_ids: list[str], user_id: str) -> Presence | None:
    """What a member of these rooms may know of a user. Only one of ours is known in every room."""
    call = front.cluster.call
    if server_of(user_id) == front.server_name:
        is_shared = await call(is_in_any, user_id, room_ids, ("join",))
        return await call(read_presence, user_id) if is_shared else None
    if set(await call(shared_rooms, user_id)).isdisjoint(room_ids):
        return None
    known = await call(known_presence, front.cluster.shard_of(user_id), [user_id])
    return known[0] if known else None


class Reporter:
    """Says that a device is syncing. Nothing waits for that."""

    def __init__(self, front: Front, user_id: str, device_id: str) -> None:
        self._front = front
        self._device = user_id, device_id
        self._is_enabled = front.settings.of(PresenceSettings).enabled
        self._state = OFFLINE
        self._report_at = 0.0

    def report(self, state: str, deadline: float) -> float:
        """Returns how long a poll with this deadline may wait before it reports again."""
        now = monotonic_s()
        if state != self._state or now >= self._report_at:
            self._state, self._report_at = state, now + REPORT_INTERVAL_S
            if state != OFFLINE and self._is_enabled:
                self._front.feeds.hints.send(SYNCING, self._device[0], (*self._device, state))
        return min(deadline, self._report_at) - now


class Attendance:
    """What a device has yet to be told of others."""

    def __init__(self, front: Front, wanted: EventFilter) -> None:
        self.pending: dict[str, Presence] = {}
        self._front = front
        self._wanted = wanted
        self._unfollowed: set[str] = set()
        """Those in `pending` of whom no more will come."""

    async def add(self, updates: list[Presence], reader: Reader) -> None:
        """One change comes through each shared room, and those need not keep in step."""
        withdrawn = set()
        for update in updates:
            user_id, old = update.user_id, self.pending.get(update.user_id)
            if user_id in reader.ignored or not self._wanted.allows("m.presence", user_id):
                continue
            if update.state == WITHDRAWN:
                withdrawn.add(user_id)
            elif old is None or old.active_ms <= update.active_ms:
                self.pending[user_id] = update
                self._unfollowed.discard(user_id)
        if others := withdrawn - {reader.user_id}:
            joined, shared = reader.joined_rooms(), await rooms_shared_by(self._front, others)
            ended = [user_id for user_id, rooms in shared.items() if joined.isdisjoint(rooms)]
            await self._add_last_words(ended, list(joined))

    async def _add_last_words(self, user_ids: list[str], room_ids: list[str]) -> None:
        """For those who are still in one of these rooms, none of which carries presence."""
        for user_id in user_ids:
            self.pending.pop(user_id, None)
        ours = [each for each in user_ids if server_of(each) == self._front.server_name]
        for start in range(0, len(ours), ASKED_AT_ONCE):
            some = ours[start : start + ASKED_AT_ONCE]
            asked = [presence_through(self._front, room_ids, user_id) for user_id in some]
            for presence in filter(None, await asyncio.gather(*asked)):
                self.pending[presence.user_id] = presence
                self._unfollowed.add(presence.user_id)

    def take(self) -> list[bytes]:
        events = []
        for user_id, presence in self.pending.items():
            content = presence_content(presence)
            if user_id in self._unfollowed:
                content["currently_active"] = False  # True would promise a further update.
            event = {"type": "m.presence", "sender": user_id, "content": content}
            events.append(msgspec.json.encode(event))
        self.pending.clear()
        self._unfollowed.clear()
        return events
