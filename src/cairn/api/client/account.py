"""The signed-in user's own account."""

from cairn.accounts.lifecycle import deactivate, set_password
from cairn.api.client.auth import Requester, for_members, for_owner
from cairn.api.client.interactive import Guarded, confirm_password
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import missing_param
from cairn.services.accounts import openid
from cairn.services.accounts.limits import LOGIN
from cairn.services.accounts.passwords import hash_password


class PasswordChange(Guarded):
    new_password: str | None = None
    logout_devices: bool = True


class Deactivation(Guarded):
    erase: bool = False


@route("GET", "/_matrix/client/v3/account/whoami", for_members())
async def get_whoami(request: Request, who: Requester) -> Reply:
    return {"user_id": who.user_id, "device_id": who.device_id, "is_guest": False}


@route("POST", "/_matrix/client/v3/account/password", for_members(LOGIN))
async def post_password(request: Request, who: Requester) -> Reply:
    change = await request.json(PasswordChange)
    await confirm_password(request.front, who, change.auth)
    if change.new_password is None:
        raise missing_param("new_password")
    new_hash = await hash_password(change.new_password)
    await request.front.cluster.call(
        set_password, who.user_id, new_hash, change.logout_devices, who.device_id
    )
    return {}


@route("POST", "/_matrix/client/v3/account/deactivate", for_members())
async def post_deactivate(request: Request, who: Requester) -> Reply:
    body = await request.json(Deactivation, empty=b"{}")
    await confirm_password(request.front, who, body.auth)
    await request.front.cluster.call(deactivate, who.user_id, body.erase)
    return {"id_server_unbind_result": "success"}


@route("GET", "/_matrix/client/v3/account/3pid", for_members())
async def get_third_party_ids(request: Request) -> Reply:
    """Accounts have no email addresses or phone numbers, but clients' settings pages ask."""
    return {"threepids": []}


@route("POST", "/_matrix/client/v3/user/{user_id}/openid/request_token", for_owner())
async def post_openid_token(request: Request, user_id: str) -> Reply:
    return {
        "access_token": openid.issue(request.front, user_id),
        "token_type": "Bearer",
        "matrix_server_name": request.front.server_name,
        "expires_in": openid.LIFETIME_S,
    }
