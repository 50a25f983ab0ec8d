"""Making a room's state fit in a reply, so that whoever padded it cannot hide the room."""

import msgspec

from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import decode_object
from cairn.protocol.client_format import state_fields
from cairn.protocol.names import MEMBER


def shortened(shard: Shard, state: list[bytes], excess_bytes: int) -> list[bytes]:
    """The largest events go first. Settings stay, and so does each member's membership. Pauses."""
    kept, ranked = list(state), []
    for index, event in enumerate(state):
        fields = state_fields(event)
        if fields.state_key or not fields.type.startswith("m.room."):
            ranked.append((fields.type == MEMBER, -len(event), index))
        shard.pause()
    for is_member, _, index in sorted(ranked):
        if excess_bytes <= 0:
            break
        kept[index] = _bare_member(state[index]) if is_member else b""
        excess_bytes -= len(state[index]) - len(kept[index])
        shard.pause()
    return list(filter(None, kept))


def _bare_member(json: bytes) -> bytes:
    event = decode_object(json)
    content = {"membership": event["content"].get("membership")}
    return msgspec.json.encode(event | {"content": content, "unsigned": {}})
