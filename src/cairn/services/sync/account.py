"""What a device syncs from its user's own shard: account data, to-device messages, key counts."""

import msgspec

from cairn.accounts.account_data import GLOBAL, Entry, room_account_data
from cairn.accounts.changes import PAGE_MESSAGES, Changes, account_changes
from cairn.accounts.stream import EVERY_DEVICE
from cairn.protocol.canonical import JsonObject
from cairn.rooms.views.default_rules import PUSH_RULES
from cairn.services.accounts.push_rules import default_content
from cairn.services.sync.reply import Reply
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import ACCOUNT_STREAM, Token

_encode = msgspec.json.Encoder().encode


def account_event(kind: str, content: bytes) -> bytes:
    return b'{"type":%b,"content":%b}' % (_encode(kind), content)


def with_defaults(user_id: str, entries: list[Entry]) -> list[Entry]:
    """For a first sync. A user's own push rules come later in the list, and so replace these."""
    return [(GLOBAL, PUSH_RULES, default_content(user_id)), *entries]


def key_counts(changes: Changes) -> JsonObject:
    return {
        "device_one_time_keys_count": changes.one_time_key_counts,
        "device_unused_fallback_key_types": changes.unused_fallback_key_types,
    }


class AccountStream:
    def __init__(self, watcher: Watcher) -> None:
        self.key_counts = b""
        """Repeated in every reply, since some clients read their absence as zero."""
        self._watcher = watcher
        self._counted_at = -1
        self._owes_receipt = False
        """The last reply had to-device messages, which the next read deletes."""

    def is_stale(self, token: Token, reply: Reply) -> bool:
        return self.is_behind(token) or self._owes_receipt or bool(reply.new_rooms)

    def is_behind(self, token: Token) -> bool:
        announced = self._watcher.reader.announced
        latest = max(announced[EVERY_DEVICE], announced.get(self._watcher.device_id, 0))
        return latest > self._counted_at or latest > token.streams.get(ACCOUNT_STREAM, -1)

    async def read(self, token: Token, reply: Reply, *, drains: bool = False) -> bool:
        """Returns whether the reply is full, so that room keys may have been left out."""
        watcher, since = self._watcher, token.streams.get(ACCOUNT_STREAM, 0)
        call, user_id = watcher.hub.front.cluster.call, watcher.reader.user_id
        limit = None if drains or reply.joined or reply.left else PAGE_MESSAGES
        changes = await call(account_changes, user_id, watcher.device_id, since, limit)
        entries = changes.account_data if since else with_defaults(user_id, changes.account_data)
        if since and reply.new_rooms:
            entries = await call(room_account_data, user_id, reply.new_rooms) + entries
        token.streams[ACCOUNT_STREAM] = self._counted_at = changes.position
        token.note_era(watcher.reader.home, changes.era)
        self._owes_receipt = bool(changes.to_device)
        if self._owes_receipt or self.is_behind(token):
            watcher.wake()
        counts = _encode(key_counts(changes))[1:-1]
        reply.is_urgent |= self.key_counts not in (b"", counts)
        self.key_counts = counts
        reply.add_events("to_device", changes.to_device)
        reply.device_lists.changed.update(changes.devices_changed)
        self._add_account_data(reply, entries)
        return limit is None and changes.is_full()

    def _add_account_data(self, reply: Reply, entries: list[Entry]) -> None:
        general = []
        rooms: dict[str, list[bytes]] = {}
        in_rooms = reply.filter.room.account_data
        for (room_id, kind), content in {entry[:2]: entry[2] for entry in entries}.items():
            if room_id == GLOBAL:
                if reply.filter.account_data.allows_type(kind):
                    general.append(account_event(kind, content))
            elif in_rooms.allows_room(room_id) and in_rooms.allows_type(kind):
                rooms.setdefault(room_id, []).append(account_event(kind, content))
        reply.add_events("account_data", general)
        for room_id, events in rooms.items():
            if self._watcher.hub.is_in(self._watcher.reader, room_id) or room_id in reply.left:
                reply.add_room_field(room_id, b'"account_data":{"events":[%b]}' % b",".join(events))
