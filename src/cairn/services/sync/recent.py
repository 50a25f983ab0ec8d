"""The pages of `/messages` that fill a `limited` sync, served from the front's tail.

In a busy room every reader's sync is limited at once. Sent to the room's owner, their pages would
slow it, which makes the gaps longer still. What this cannot be sure of is left to the shard.
"""

import re

from msgspec import Raw

from cairn.cluster.front import Front
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.rooms.client.cursors import position_token
from cairn.rooms.client.filters import EVERYTHING
from cairn.rooms.client.pages import Walk
from cairn.rooms.client.rendering import with_room_id, with_transaction_id
from cairn.rooms.client.updates import Correction, Line
from cairn.services.history.timeline import room_token
from cairn.services.sync.hub import Hub, Reader

_POSITIONS = re.compile("p([0-9]{1,19})(?:_([0-9]{1,19}))?")
_DATED = re.compile("p([0-9]{1,19})(?:[.]([0-9]{1,19}))?")


async def recent_page(
    front: Front, user_id: str, device_id: str, room_id: str, walk: Walk
) -> JsonObject | None:
    """Only for a walk back from a sync's `prev_batch` to an earlier sync."""
    if not (walk.backwards and walk.limit and walk.wanted == EVERYTHING):
        return None
    start = _POSITIONS.fullmatch(walk.start or "")
    stop = start and _DATED.fullmatch(room_token(front, room_id, walk.stop) or "")
    hub = front.service(Hub)
    if not (start and stop and (reader := hub.readers.get(user_id))):
        return None
    if stop[2] and not (room_id in reader.tails and reader.tails[room_id].era == int(stop[2])):
        return None
    newest, after = int(start[1]), int(stop[1])
    if newest > after and _has_seen_all(hub, reader, room_id, after):
        # A redaction or a ban that has been acknowledged may still be on its way here.
        await hub.front.feeds.flush([front.cluster.shard_of(room_id)])
    if (lines := _lines_after(hub, reader, room_id, after)) is None:
        return None
    page = [
        line
        for line in reversed(lines)
        if line.position <= newest
        and (line.state_key is not None or line.sender not in reader.ignored)
    ][: walk.limit]
    if _needs_bundles(page, lines):
        return None
    chunk = [Raw(with_room_id(_as_seen(line, user_id, device_id), room_id)) for line in page]
    reply: JsonObject = {"start": walk.start, "chunk": chunk}
    if page:
        reached = page[-1].position - 1 if len(page) == walk.limit else after
        reply["end"] = position_token(reached, int(start[2] or newest))
    return reply


def _has_seen_all(hub: Hub, reader: Reader, room_id: str, after: int) -> bool:
    """Whether the tail is current and reaches back to `after`, when the reader was a member."""
    tail, is_leased = reader.tails.get(room_id), hub.front.feeds.is_leased
    if tail is None or tail.covers_from > after or not is_leased(tail.shard):
        return False
    held = reader.memberships[tail.shard][room_id]
    is_member = held.membership == "join" and held.room_position <= after
    return is_member and reader.is_ready() and is_leased(reader.home)


def _lines_after(hub: Hub, reader: Reader, room_id: str, after: int) -> list[Line] | None:
    if not _has_seen_all(hub, reader, room_id, after):
        return None
    events = [u for u in reader.tails[room_id].after(after) if isinstance(u, Line | Correction)]
    if any(each.state_key == reader.user_id and each.type == names.MEMBER for each in events):
        return None
    return [each for each in events if isinstance(each, Line)]


def _needs_bundles(page: list[Line], lines: list[Line]) -> bool:
    """A line was rendered on arrival, so it lacks the edits and replies that came after it."""
    relating = b"".join(
        line.json for line in lines if b'"rel_type"' in line.json and line.type != "m.reaction"
    )
    return bool(relating) and any(line.event_id.encode() in relating for line in page)


def _as_seen(line: Line, user_id: str, device_id: str) -> bytes:
    if line.transaction and (line.sender, line.transaction[0]) == (user_id, device_id):
        return with_transaction_id(line.json, line.transaction[1])
    return line.json
