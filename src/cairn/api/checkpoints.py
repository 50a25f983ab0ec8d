"""A room's checkpoints. Members and peers get the same answers."""

from cairn.api.client import auth as clients
from cairn.api.federation import auth as peers
from cairn.api.http import Reply, Request, route
from cairn.services.history.checkpoints import NAMESPACE, chain_page, state_page

_CLIENT = f"/_matrix/client/unstable/{NAMESPACE}/rooms/{{room_id}}/checkpoints"
_PEER = f"/_matrix/federation/unstable/{NAMESPACE}/rooms/{{room_id}}/checkpoints"


async def _for_members_and_servers(request: Request) -> str:
    if request.path.startswith("/_matrix/client/"):
        return (await clients.authenticate(request)).user_id
    return (await peers.for_servers(request)).origin


@route("GET", _CLIENT, _for_members_and_servers)
@route("GET", _PEER, _for_members_and_servers)
async def checkpoints(request: Request, who: str, room_id: str) -> Reply:
    return await chain_page(request.front, who, room_id, request.count("from", 0))


@route("GET", _CLIENT + "/{number}/state", _for_members_and_servers)
@route("GET", _PEER + "/{number}/state", _for_members_and_servers)
async def checkpoint_state(request: Request, who: str, room_id: str, number: str) -> Reply:
    return await state_page(request.front, who, room_id, number, request.param("from"))
