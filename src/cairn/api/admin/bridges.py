"""What `cairn bridge` calls. A bridge can act as any member, so only the operator may add one."""

from cairn.accounts.bridges import FROM_LEVEL
from cairn.api.admin.auth import for_admins
from cairn.api.admin.budget import ADMIN
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.services.accounts.bridge_files import registration_from
from cairn.services.bridges.front.report import bridge_reports
from cairn.services.bridges.shard.registering import (
    HOME,
    add_bridge,
    members_among_puppets,
    remove_bridge,
    unfinalized,
)

MOST_NAMED = 20


async def _for_the_operator(request: Request) -> None:
    if await for_admins(request) is not None:
        raise forbidden("Only the operator may change bridges, with cairn bridge")
    if request.front.cluster.view.level < FROM_LEVEL:
        raise unfinalized()


@route("GET", f"{ADMIN}/bridges", for_admins)
async def get_bridges(request: Request) -> Reply:
    return {"bridges": await bridge_reports(request.front)}


@route("POST", f"{ADMIN}/bridges", _for_the_operator)
async def post_bridge(request: Request) -> Reply:
    front = request.front
    new = registration_from(await request.json(JsonObject), front.server_name)
    has_replaced = await front.cluster.call(add_bridge, HOME, new)
    shards = await front.cluster.call_all(members_among_puppets, new.id)
    members = sorted(user_id for found in shards for user_id in found)
    return {"id": new.id, "replaced": has_replaced, "members": members[:MOST_NAMED]}


@route("DELETE", f"{ADMIN}/bridges/{{bridge_id}}", _for_the_operator)
async def delete_bridge(request: Request, bridge_id: str) -> Reply:
    await request.front.cluster.call(remove_bridge, HOME, bridge_id)
    return {}
