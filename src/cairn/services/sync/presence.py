"""Presence as one syncing device takes part in it."""

import msgspec

from cairn.cluster.front import Front
from cairn.rooms.ephemeral.presence import (
    OFFLINE,
    REPORT_INTERVAL_S,
    SYNCING,
    WITHDRAWN,
    PresenceSettings,
    presence_content,
)
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.updates import Presence
from cairn.runtime.clock import monotonic_s
from cairn.services.sync.device_lists import rooms_shared_by
from cairn.services.sync.hub import Reader

LINGER_S = 2.0
"""Presence alone ends a long-poll only after this long. It usually leaves with other news."""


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
        if others := withdrawn - {reader.user_id}:
            joined = reader.joined_rooms()
            for user_id, rooms in (await rooms_shared_by(self._front, others)).items():
                if joined.isdisjoint(rooms):
                    self.pending[user_id] = Presence(0, user_id, OFFLINE, None, 0)

    def take(self) -> list[bytes]:
        pending, self.pending = self.pending, {}
        return [
            msgspec.json.encode(
                {"type": "m.presence", "sender": user_id, "content": presence_content(presence)}
            )
            for user_id, presence in pending.items()
        ]
