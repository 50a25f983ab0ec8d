"""The signed-in user's own account."""

from cairn.accounts.lifecycle import deactivate, set_password
from cairn.api.client.auth import Requester, access_token, authenticate, for_members, for_owner
from cairn.api.client.interactive import (
    PASSWORD,
    Credentials,
    Guarded,
    challenge,
    confirm_member,
    confirm_password,
    stages_for,
)
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import MatrixError, forbidden, missing_param
from cairn.services.accounts import openid
from cairn.services.accounts.limits import LOGIN, LOOKUP, limit_rate
from cairn.services.accounts.passwords import hash_password
from cairn.services.signon import validation
from cairn.services.signon.settings import EmailSettings

MAIL_STAGE = "m.login.email.identity"


class PasswordChange(Guarded):
    new_password: str | None = None
    logout_devices: bool = True


class Deactivation(Guarded):
    erase: bool = False


@route("GET", "/_matrix/client/v3/account/whoami", for_members())
async def get_whoami(request: Request, who: Requester) -> Reply:
    device = {"device_id": who.device_id} if who.device_id else {}
    return {"user_id": who.user_id, **device, "is_guest": False}


async def _for_members_or_resets(request: Request) -> Requester | None:
    if access_token(request) or not request.front.settings.of(EmailSettings).smtp:
        return await authenticate(request, LOGIN)
    limit_rate(request.front, LOOKUP, request.peer_address())
    return None


async def _reset_password(request: Request, change: PasswordChange) -> Reply:
    auth = change.auth or Credentials()
    if auth.type != MAIL_STAGE or (mail := auth.threepid_creds) is None:
        raise challenge(MAIL_STAGE, auth.session)
    if change.new_password is None:
        raise missing_param("new_password")
    if not await validation.reset(
        request.front, mail.sid, mail.client_secret, change.new_password, change.logout_devices
    ):
        reason = "The link in the mail has not been confirmed, or has been used or has expired"
        raise MatrixError(401, "M_UNAUTHORIZED", reason, challenge(MAIL_STAGE, auth.session).extra)
    return {}


@route("POST", "/_matrix/client/v3/account/password", _for_members_or_resets)
async def post_password(request: Request, who: Requester | None) -> Reply:
    change = await request.json(PasswordChange)
    if who is None or (change.auth and change.auth.type == MAIL_STAGE):
        return await _reset_password(request, change)
    if PASSWORD not in await stages_for(request.front, who.user_id):
        raise forbidden("This account has no password here. Change it at your identity provider")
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
    action = "deactivate your account for good"
    if body.erase:
        action += ", and erase your profile and messages"
    if not (who.bridge and who.bridge.owns_user(who.user_id)):
        await confirm_member(request.front, who, body.auth, action)
    await request.front.cluster.call(deactivate, who.user_id, body.erase)
    return {"id_server_unbind_result": "success"}


@route("POST", "/_matrix/client/v3/user/{user_id}/openid/request_token", for_owner())
async def post_openid_token(request: Request, who: Requester, user_id: str) -> Reply:
    return {
        "access_token": openid.issue(request.front, who),
        "token_type": "Bearer",
        "matrix_server_name": request.front.server_name,
        "expires_in": openid.LIFETIME_S,
    }
