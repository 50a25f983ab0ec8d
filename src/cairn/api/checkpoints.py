"""A room's checkpoints. Members and peers get the same answers."""

from cairn.api.client import auth as clients
from cairn.api.federation import auth as peers
from cairn.api.http import Reply, Request, route
from cairn.services.history.checkpoints import NAMESPACE, chain_page, state_page

_CLIENT = f"/_matrix/client/unstable/{NAMESPACE}/rooms/{{room_id}}/checkpoints"
_PEER = f"/_matrix/federation/unstable/{NAMESPACE}/rooms/{{room_id}}/checkpoints"


@route("GET", _CLIENT)
@route("GET", _PEER)
async def checkpoints(request: Request, room_id: str) -> Reply:
    return await chain_page(request.front, await _asker(request), room_id, request.count("from", 0))


@route("GET", _CLIENT + "/{number}/state")
@route("GET", _PEER + "/{number}/state")
async def checkpoint_state(request: Request, room_id: str, number: str) -> Reply:
    asker = await _asker(request)
    return await state_page(request.front, asker, room_id, number, request.param("from"))


async def _asker(request: Request) -> str:
    if request.path.startswith("/_matrix/client/"):
        return (await clients.authenticate(request)).user_id
    return (await peers.authenticate(request)).origin
