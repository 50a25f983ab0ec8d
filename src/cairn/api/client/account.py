"""The signed-in user's own account."""

from cairn.accounts.lifecycle import deactivate, set_password
from cairn.api.client.auth import authenticate, authenticate_as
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


@route("GET", "/_matrix/client/v3/account/whoami")
async def get_whoami(request: Request) -> Reply:
    who = await authenticate(request)
    return {"user_id": who.user_id, "device_id": who.device_id, "is_guest": False}


@route("POST", "/_matrix/client/v3/account/password")
async def post_password(request: Request) -> Reply:
    who = await authenticate(request, LOGIN)
    change = await request.json(PasswordChange)
    await confirm_password(request.front, who, change.auth)
    if change.new_password is None:
        raise missing_param("new_password")
    new_hash = await hash_password(change.new_password)
    await request.front.cluster.call(
        set_password, who.user_id, new_hash, change.logout_devices, who.device_id
    )
    return {}


@route("POST", "/_matrix/client/v3/account/deactivate")
async def post_deactivate(request: Request) -> Reply:
    who = await authenticate(request)
    body = await request.json(Deactivation, empty=b"{}")
    await confirm_password(request.front, who, body.auth)
    await request.front.cluster.call(deactivate, who.user_id, body.erase)
    return {"id_server_unbind_result": "success"}


@route("GET", "/_matrix/client/v3/account/3pid")
async def get_third_party_ids(request: Request) -> Reply:
    """Accounts have no email addresses or phone numbers, but clients' settings pages ask."""
    await authenticate(request)
    return {"threepids": []}


@route("POST", "/_matrix/client/v3/user/{user_id}/openid/request_token")
async def post_openid_token(request: Request, user_id: str) -> Reply:
    await authenticate_as(request, user_id)
    return {
        "access_token": openid.issue(request.front, user_id),
        "token_type": "Bearer",
        "matrix_server_name": request.front.server_name,
        "expires_in": openid.LIFETIME_S,
    }
