"""Typing notices and presence from other servers, passed on as hints."""

from typing import Annotated, Literal

import msgspec

from cairn.cluster.front import Front
from cairn.federation.receive.front.edus import SENT_AT, edu_handler
from cairn.protocol.canonical import MAX_INTEGER, JsonObject
from cairn.protocol.identifiers import is_room_id, is_user_of
from cairn.rooms.ephemeral.presence import MAX_STATUS_CHARS, REMOTE_PRESENCE, PresenceSettings
from cairn.rooms.ephemeral.typists import REMOTE_TYPING
from cairn.rooms.views.updates import Presence
from cairn.runtime.clock import now_ms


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
                front.feeds.hints.send(REMOTE_PRESENCE, heard.user_id, (presence, content[SENT_AT]))


@edu_handler("m.typing")
async def on_typing(front: Front, origin: str, contents: list[JsonObject]) -> None:
    for content in contents:
        try:
            notice = msgspec.convert(content, _Typing)
        except msgspec.ValidationError:
            continue
        if is_user_of(notice.user_id, origin) and is_room_id(notice.room_id):
            item = (notice.room_id, notice.user_id, notice.typing, content[SENT_AT])
            front.feeds.hints.send(REMOTE_TYPING, notice.room_id, item)
