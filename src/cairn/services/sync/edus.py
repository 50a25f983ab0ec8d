"""Typing notices and presence from other servers, passed on in batches."""

import asyncio
import time
from collections import defaultdict
from typing import Annotated, Any, Literal

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import Operation
from cairn.cluster.shard.shard import now_ms
from cairn.federation.inbound.edus import edu_handler
from cairn.protocol.canonical import MAX_INTEGER, JsonObject
from cairn.protocol.identifiers import is_room_id, is_user_of
from cairn.rooms.client.presence import MAX_STATUS_CHARS, PresenceSettings, receive_presence
from cairn.rooms.client.typists import receive_typing
from cairn.rooms.client.updates import Presence

GATHER_S = 0.2
MAX_UNDER_WAY = 2000
"""Items for one shard. More are dropped, as these EDUs are best effort."""


class _Relay:
    """Passes on what it is given at once if it has been idle, and else in one call a shard."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._batches: dict[tuple[Operation[Any, None], int], list[Any]] = defaultdict(list)
        self._under_way = [0] * front.cluster.shard_count
        self._next_round = 0.0

    def add(self, operation: Operation[Any, None], key: str, item: object) -> None:
        shard = self._front.cluster.shard_of(key)
        if self._under_way[shard] < MAX_UNDER_WAY:
            if not self._batches:
                wait_s = max(0.0, self._next_round - time.monotonic())
                asyncio.get_running_loop().call_later(wait_s, self._send)
            self._under_way[shard] += 1
            self._batches[operation, shard].append(item)

    def _send(self) -> None:
        self._next_round = time.monotonic() + GATHER_S
        for (operation, shard), items in self._batches.items():
            self._front.tasks.spawn(self._call(operation, shard, items))
        self._batches.clear()

    async def _call(self, operation: Operation[Any, None], shard: int, items: list[Any]) -> None:
        try:
            await self._front.cluster.call(operation, shard, items)
        finally:
            self._under_way[shard] -= len(items)


class _Typing(msgspec.Struct):
    room_id: str
    user_id: str
    typing: bool


class _Presence(msgspec.Struct):
    user_id: str
    presence: Literal["online", "unavailable", "offline"]
    last_active_ago: Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)] = 0
    status_msg: Annotated[str, msgspec.Meta(max_length=MAX_STATUS_CHARS)] | None = None


@edu_handler("m.presence")
async def on_presence(front: Front, origin: str, contents: list[JsonObject]) -> None:
    if not front.settings.of(PresenceSettings).enabled:
        return
    for content in contents:
        for value in content["push"] if isinstance(content.get("push"), list) else ():
            try:
                heard = msgspec.convert(value, _Presence)
            except msgspec.ValidationError:
                continue
            if is_user_of(heard.user_id, origin):
                active_ms = max(0, now_ms() - heard.last_active_ago)
                presence = Presence(0, heard.user_id, heard.presence, heard.status_msg, active_ms)
                front.service(_Relay).add(receive_presence, heard.user_id, presence)


@edu_handler("m.typing")
async def on_typing(front: Front, origin: str, contents: list[JsonObject]) -> None:
    for content in contents:
        try:
            notice = msgspec.convert(content, _Typing)
        except msgspec.ValidationError:
            continue
        if is_user_of(notice.user_id, origin) and is_room_id(notice.room_id):
            item = (notice.room_id, notice.user_id, notice.typing)
            front.service(_Relay).add(receive_typing, notice.room_id, item)
