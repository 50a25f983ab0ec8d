"""Presence as one syncing device takes part in it."""

import msgspec

from cairn.cluster.front import Front
from cairn.rooms.client.filters import EventFilter
from cairn.rooms.client.presence import (
    OFFLINE,
    REPORT_INTERVAL_S,
    SYNCING,
    PresenceSettings,
    presence_content,
)
from cairn.rooms.client.updates import Presence
from cairn.runtime.clock import monotonic_s

LINGER_S = 2.0
"""Presence alone ends a long-poll only after this long. It usually leaves with other news."""


class Attendance:
    def __init__(self, front: Front, user_id: str, wanted: EventFilter) -> None:
        self.pending: dict[str, Presence] = {}
        self._front = front
        self._user_id = user_id
        self._wanted = wanted
        self._is_enabled = front.settings.of(PresenceSettings).enabled
        self._state = OFFLINE
        self._report_at = 0.0

    def report(self, state: str) -> None:
        """Say that the device is syncing. Nothing waits for this."""
        if state != self._state or monotonic_s() > self._report_at:
            self._state, self._report_at = state, monotonic_s() + REPORT_INTERVAL_S
            if state != OFFLINE and self._is_enabled:
                self._front.feeds.hints.send(SYNCING, self._user_id, (self._user_id, state))

    def add(self, updates: list[Presence], ignored: frozenset[str]) -> None:
        """One change comes through each shared room, and those need not keep in step."""
        for update in updates:
            user_id, old = update.user_id, self.pending.get(update.user_id)
            is_newer = old is None or old.active_ms <= update.active_ms
            if is_newer and user_id not in ignored and self._wanted.allows("m.presence", user_id):
                self.pending[user_id] = update

    def take(self) -> list[bytes]:
        pending, self.pending = self.pending, {}
        return [
            msgspec.json.encode(
                {"type": "m.presence", "sender": user_id, "content": presence_content(presence)}
            )
            for user_id, presence in pending.items()
        ]
