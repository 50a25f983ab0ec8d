"""Checkpoints, and the state that each one digests, for members and for peers."""

from cairn.cluster.front import Front
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.protocol.names import StateKey
from cairn.protocol.numbers import parse_count
from cairn.rooms.compaction.auditing import require_present
from cairn.rooms.compaction.operations import MAX_ROWS, checkpoint_state, list_checkpoints

NAMESPACE = "coop.kettleworth.compaction"


async def signed_checkpoints(front: Front, room_id: str, after: int) -> list[JsonObject]:
    signer = front.service(Signer)
    checkpoints = await front.cluster.call(list_checkpoints, room_id, after)
    return [signer.sign_json(checkpoint.body()) for checkpoint in checkpoints]


async def chain_page(front: Front, asker: str, room_id: str, after: int) -> JsonObject:
    await front.cluster.call(require_present, room_id, asker)
    checkpoints = await signed_checkpoints(front, room_id, after)
    more = {"next_batch": str(after + MAX_ROWS)} if len(checkpoints) == MAX_ROWS else {}
    return {"checkpoints": checkpoints, **more}


async def state_page(
    front: Front, asker: str, room_id: str, number: str, token: str | None
) -> JsonObject:
    await front.cluster.call(require_present, room_id, asker)
    if (wanted := parse_count(number, most_digits=16)) is None:
        raise invalid_param("A checkpoint is named by its number")
    after = _key_from(token) if token else None
    rows = await front.cluster.call(checkpoint_state, room_id, wanted, after)
    page: JsonObject = {
        "state": [
            {"type": type, "state_key": state_key, "event_id": event_id}
            for (type, state_key), event_id in rows
        ]
    }
    if len(rows) == MAX_ROWS:
        page["next_batch"] = ".".join(part.encode().hex() for part in rows[-1][0])
    return page


def _key_from(token: str) -> StateKey:
    try:
        type, state_key = (bytes.fromhex(part).decode() for part in token.split("."))
    except ValueError:
        raise invalid_param("This server did not issue that token") from None
    return type, state_key
