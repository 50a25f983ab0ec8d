"""Who is typing. It lives in the owner's memory only, and a new owner tells everyone it ended."""

from dataclasses import dataclass, field
from math import inf

from cairn.cluster.shard.operations import job, operation, unhurried, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.subscriptions.hints import Hint
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.ephemeral.sender_order import SenderOrder
from cairn.rooms.ephemeral.speakers import require_speaker, room_of_speaker
from cairn.rooms.model import StateChange
from cairn.rooms.outbox.outbound import broadcast_edu
from cairn.rooms.room import Room
from cairn.rooms.views.updates import Typing, TypingNow, publish_passing
from cairn.runtime.clock import monotonic_s

MAX_TIMEOUT_MS = 120_000
REMOTE_TIMEOUT_MS = 60_000
MAX_TYPISTS = 32


@dataclass(slots=True)
class _Room:
    position: int = 0
    deadlines: dict[str, float] = field(default_factory=dict)


class Typists:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._rooms: dict[str, _Room] = {}
        self.active: set[str] = set()
        self._changed: dict[str, _Room] = {}
        self._opened_at = shard.local(TypingNow).opened_at

    def since(self, room_id: str, position: int | None) -> list[str] | None:
        """Who is typing, or None if that is no news. With no position, the reader knows nothing."""
        room = self._rooms.get(room_id)
        users = list(room.deadlines) if room else []
        if position is None:
            return users or None
        return users if position < (room.position if room else self._opened_at) else None

    def latest(self, room_id: str) -> Typing:
        room = self._rooms.get(room_id)
        return Typing(room.position, list(room.deadlines)) if room else Typing(self._opened_at, [])

    def set(self, room_id: str, user_id: str, timeout_ms: int) -> bool:
        """Start, prolong or (with no timeout) stop. Returns whether the user was typing.

        Call `publish` before the next pause.
        """
        room = self._rooms.get(room_id) or _Room()
        was_typing = user_id in room.deadlines
        if not timeout_ms:
            room.deadlines.pop(user_id, None)
        elif was_typing or len(room.deadlines) < MAX_TYPISTS:
            room.deadlines[user_id] = monotonic_s() + min(timeout_ms, MAX_TIMEOUT_MS) / 1000
        if was_typing != (user_id in room.deadlines):
            self._rooms[room_id] = room
            self.active.add(room_id)
            self._changed[room_id] = room
            wake(self._shard, expire_typing)
        return was_typing

    def publish(self) -> None:
        """One update for each room, however many of its typists have changed."""
        for room_id, room in self._changed.items():
            self._publish(room_id, room)
        self._changed.clear()

    def expire(self) -> list[tuple[str, str]]:
        now = monotonic_s()
        expired: list[tuple[str, str]] = []
        for room_id in list(self.active):
            room = self._rooms[room_id]
            if users := [user for user, deadline in room.deadlines.items() if deadline <= now]:
                for user_id in users:
                    del room.deadlines[user_id]
                    expired.append((room_id, user_id))
                self._publish(room_id, room)
            if not room.deadlines:
                self.active.remove(room_id)
        return expired

    def _publish(self, room_id: str, room: _Room) -> None:
        room.position = self._shard.next_position()
        typing, now = self.latest(room_id), self._shard.local(TypingNow).rooms
        now[room_id] = typing.user_ids
        if not typing.user_ids:
            del now[room_id]
        publish_passing(self._shard, room_id, typing)


@unhurried
@operation(
    "rooms.set_typing", is_ordered=True, subject=Subject("typing", ("user_id",), is_apart=True)
)
def set_typing(shard: Shard, room_id: str, user_id: str, timeout_ms: int) -> None:
    """For a local user. A timeout of 0 stops it."""
    require_speaker(shard, room_id, user_id)
    typists = shard.local(Typists)
    was_typing = typists.set(room_id, user_id, timeout_ms)
    typists.publish()
    if was_typing or timeout_ms:
        _tell_servers(shard, room_id, user_id, is_typing=bool(timeout_ms))


def silence_departed(room: Room, changes: list[StateChange]) -> None:
    """One who is out of the room can no longer say that they have stopped."""
    if typing := room.shard.local(TypingNow).rooms.get(room.room_id):
        typists = room.shard.local(Typists)
        for change in changes:
            kind, user_id = change.key
            if kind == MEMBER and user_id in typing and change.new_membership != "join":
                typists.set(room.room_id, user_id, 0)
        typists.publish()


def _receive_typing(shard: Shard, notices: list[tuple[str, str, bool, int]]) -> None:
    allowed = set()
    for room_id, user_id in dict.fromkeys(notice[:2] for notice in notices):
        if room_of_speaker(shard, room_id, user_id):
            allowed.add((room_id, user_id))
        shard.pause()
    typists, admits = shard.local(Typists), shard.local(SenderOrder).admits
    for room_id, user_id, is_typing, sent_ms in notices:
        if (room_id, user_id) in allowed and admits(room_id + user_id, sent_ms):
            typists.set(room_id, user_id, REMOTE_TIMEOUT_MS if is_typing else 0)
    typists.publish()


REMOTE_TYPING = Hint("typing", tuple[str, str, bool, int], _receive_typing)
"""A room, a user, whether they are typing, and when their server said so."""


@job(1.0)
def expire_typing(shard: Shard) -> float:
    typists = shard.local(Typists)
    for room_id, user_id in typists.expire():
        if server_of(user_id) == shard.server_name:
            _tell_servers(shard, room_id, user_id, is_typing=False)
    return 0.0 if typists.active else inf


def _tell_servers(shard: Shard, room_id: str, user_id: str, *, is_typing: bool) -> None:
    content = {"room_id": room_id, "user_id": user_id, "typing": is_typing}
    broadcast_edu(shard, room_id, "m.typing", content)
