"""What kind of room a user has left, so that it stays in the lists that had it."""

from cairn.cluster.client import Cluster
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.names import CREATE_KEY
from cairn.rooms.history.state_pages import read_state_event
from cairn.rooms.store.head import Card
from cairn.rooms.views.cards import ENCRYPTION_KEY


async def card_at_leaving(cluster: Cluster, user_id: str, room_id: str) -> Card:
    """Blank if the user was never in it."""
    try:
        create = await cluster.call(read_state_event, room_id, user_id, CREATE_KEY, False)
        encryption = await cluster.call(read_state_event, room_id, user_id, ENCRYPTION_KEY, False)
    except MatrixError as refusal:
        if refusal.status not in (403, 404):
            raise
        return Card()
    kind = decode_object(create or b"{}").get("type")
    return Card(0, 0, encryption is not None, kind if isinstance(kind, str) else None)
