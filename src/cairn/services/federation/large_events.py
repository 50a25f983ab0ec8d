"""Holding another server's member to the same allowance of bytes as our own.

Their events cannot be refused, since the room builds on them, and a 429 would stop their whole
server. But an event's ID and its part in auth and resolution rest only on its redacted form. So
past the allowance a large event keeps its place without its bulk, and its sender gets an error.
"""

from collections import Counter

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event, load_event
from cairn.protocol.hashes import encode_pdu
from cairn.protocol.identifiers import server_of
from cairn.protocol.redaction import redact
from cairn.protocol.versions import RoomVersion
from cairn.services.accounts.allowance import SPENT, Allowances, spend_bytes

FREE_BYTES = 2048
"""An event with no more content is talk. It is never counted, so no busy bridge is held up."""
MEMBER_FIELDS = ("displayname", "avatar_url", "is_direct", names.JOIN_AUTHORISER)
MAX_FIELD_CHARACTERS = 1000
OVERDRAWN = "The sender has sent as much as one member may for now. Its content was not kept"


class LargeEvents:
    """Those of one transaction. They count once it has succeeded, so a refused one costs nothing.

    Only a member's own server spends their allowance, as any other could replay their events.
    """

    def __init__(self, front: Front, origin: str) -> None:
        self._cluster = front.cluster
        self._origin = origin
        self._is_on = front.service(Allowances).is_on
        self._is_overdrawn: dict[str, bool] = {}
        self._taken: dict[str, tuple[str, int]] = {}

    async def screen(self, event: Event, version: RoomVersion) -> tuple[Event, str]:
        """What to store, and an error if that is not the whole event."""
        sender = event.sender
        if len(event.json) <= FREE_BYTES or not self._is_on or server_of(sender) != self._origin:
            return event, ""
        short = without_bulk(event, version)
        if len(event.json) - len(short.json) <= FREE_BYTES:
            return event, ""
        if sender not in self._is_overdrawn:
            self._is_overdrawn[sender] = await self._cluster.call(is_overdrawn, sender)
        if self._is_overdrawn[sender] and not _must_be_whole(event):
            return short, OVERDRAWN
        self._taken[event.event_id] = sender, len(event.json)
        return event, ""

    async def count(self, results: JsonObject) -> None:
        sizes: Counter[str] = Counter()
        for event_id, (sender, size) in self._taken.items():
            if not results.get(event_id):
                sizes[sender] += size
        for sender, size in sizes.items():
            await self._cluster.call(spend_bytes, sender, size, 0, False)


@operation
def is_overdrawn(shard: Shard, user_id: str) -> bool:
    """Asking leaves no row for a user who has spent nothing, whom anyone could make up."""
    return SPENT.get(shard, user_id) is not None and spend_bytes(shard, user_id, 0, 0, False) > 0


def without_bulk(event: Event, version: RoomVersion) -> Event:
    """The redacted form, with a member's name and picture, and a redaction's target."""
    whole = event.pdu()
    pdu = redact(whole, version)
    if event.type == names.MEMBER:
        content = whole["content"]
        pdu["content"] |= {
            key: content[key] for key in MEMBER_FIELDS if _is_short(content.get(key))
        }
    elif event.type == names.REDACTION and _is_short(whole.get("redacts")):
        pdu["redacts"] = whole["redacts"]
    return load_event(encode_pdu(pdu, version), event.event_id, version)


def _is_short(value: object) -> bool:
    return isinstance(value, bool | str) and len(str(value)) <= MAX_FIELD_CHARACTERS


def _must_be_whole(event: Event) -> bool:
    """The room's settings act by their content, and so does an invite by a third party."""
    if event.state_key is None:
        return False
    if event.type != names.MEMBER:
        return True
    return event.membership == "invite" and "third_party_invite" in event.content
