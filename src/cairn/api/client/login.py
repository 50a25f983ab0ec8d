"""Signing in and out."""

import msgspec

from cairn.accounts.bridges import Bridge
from cairn.accounts.devices import remove_devices, remove_other_devices, sign_in
from cairn.api.client.auth import (
    BY_BRIDGE,
    Requester,
    calling_bridge,
    for_members,
    required_bridge,
)
from cairn.api.client.interactive import PASSWORD, SSO, Credentials
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.services.accounts.authenticator import expired_token
from cairn.services.accounts.limits import LOGIN, LOOKUP, limit_address, limit_rate
from cairn.services.accounts.login import DeviceId, DeviceName, Login, log_in, refresh
from cairn.services.accounts.tokens import client_mark_in
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.bridges.shard.puppets import assume
from cairn.services.signon.login_tickets import log_in_by_token, user_of_login_token
from cairn.services.signon.settings import PROVIDER_ID, OidcSettings

TOKEN = "m.login.token"
BRIDGE_TYPES = BY_BRIDGE, "uk.half-shot.msc2778.login.application_service"
MAX_BODY_BYTES = 16 << 10


class Attempt(Credentials):
    device_id: DeviceId | None = None
    initial_device_display_name: DeviceName | None = None
    refresh_token: bool = False


class Refresh(msgspec.Struct):
    refresh_token: str


@route("GET", "/_matrix/client/v3/login", for_anyone)
async def get_login(request: Request) -> Reply:
    by_bridge = [{"type": BY_BRIDGE}] if (await bridges_of(request.front)).by_id else []
    if not (oidc := request.front.settings.of(OidcSettings)).issuer:
        return {"flows": [{"type": PASSWORD}, *by_bridge]}
    sso = {"type": SSO, "identity_providers": [{"id": PROVIDER_ID, "name": oidc.name}]}
    return {"flows": [sso, {"type": TOKEN}, {"type": PASSWORD}, *by_bridge]}


@route("POST", "/_matrix/client/v3/login", for_anyone)
async def post_login(request: Request) -> Reply:
    address = request.peer_address()
    if (bridge := await calling_bridge(request)) is None:
        await limit_address(request.front, LOGIN, address)
    attempt = await request.json(Attempt, MAX_BODY_BYTES)
    if attempt.type in BRIDGE_TYPES:
        return await _log_in_puppet(request, required_bridge(request, bridge), attempt)
    if bridge:
        await limit_address(request.front, LOGIN, address)
    if attempt.type == PASSWORD:
        user_id = await attempt.user_id(request.front)
    elif attempt.type == TOKEN and request.front.settings.of(OidcSettings).issuer:
        user_id = user_of_login_token(request.front, attempt.token or "")
    else:
        raise MatrixError(400, "M_UNKNOWN", "This server does not offer that login type")
    login = Login(user_id, address, attempt.device_id, attempt.initial_device_display_name)
    if attempt.refresh_token:
        login.make_refreshable(request.front)
    if attempt.type == TOKEN:
        await log_in_by_token(request.front, login, attempt.token or "")
    else:
        await log_in(request.front, login, attempt.required_password())
    return login.reply()


async def _log_in_puppet(request: Request, bridge: Bridge, attempt: Attempt) -> Reply:
    front, name = request.front, (attempt.identifier or attempt).user
    if not name:
        raise invalid_param("No user is named")
    user_id = name if name.startswith("@") else f"@{name}:{front.server_name}"
    if not bridge.has_user(user_id):
        raise MatrixError(400, "M_EXCLUSIVE", f"{user_id} is outside the namespaces of this bridge")
    await front.cluster.call(assume, user_id, bridge.id, "")
    device = attempt.device_id, attempt.initial_device_display_name
    login = Login(user_id, request.peer_address(), *device)
    if attempt.refresh_token:
        login.make_refreshable(front)
    await front.cluster.call(sign_in, user_id, login.device, None)
    return login.reply()


@route("POST", "/_matrix/client/v3/refresh", for_anyone)
async def post_refresh(request: Request) -> Reply:
    limit_rate(request.front, LOOKUP, request.peer_address())
    token = (await request.json(Refresh, MAX_BODY_BYTES)).refresh_token
    if client_mark_in(token) and not request.front.settings.of(OidcSettings).serves_oauth():
        raise expired_token()
    return await refresh(request.front, token)


@route("POST", "/_matrix/client/v3/logout", for_members(even_expired=True, even_locked=True))
async def post_logout(request: Request, who: Requester) -> Reply:
    await request.front.cluster.call(remove_devices, who.user_id, [who.device_id])
    return {}


@route("POST", "/_matrix/client/v3/logout/all", for_members(even_locked=True))
async def post_logout_all(request: Request, who: Requester) -> Reply:
    await request.front.cluster.call(remove_other_devices, who.user_id, None)
    return {}
