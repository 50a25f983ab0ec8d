"""Creating an account."""

import msgspec

from cairn.accounts.registration_tokens import HOME, has_valid_token
from cairn.api.client.interactive import Credentials, Guarded, challenge
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, missing_param
from cairn.services.accounts.limits import LOGIN, LOOKUP, REGISTER, limit_address, limit_rate
from cairn.services.accounts.login import DeviceId, DeviceName, Login
from cairn.services.accounts.registration import (
    RegistrationSettings,
    TokenRefused,
    new_user_id,
    register,
    require_available,
    spending_token,
)
from cairn.services.accounts.seals import Seals

DUMMY, TOKEN = "m.login.dummy", "m.login.registration_token"
MAX_BODY_BYTES = 16 << 10
SESSION_LIFETIME_S = 3600


class Application(Guarded):
    type: str | None = None
    username: str | None = None
    password: str | None = None
    device_id: DeviceId | None = None
    initial_device_display_name: DeviceName | None = None
    inhibit_login: bool = False
    refresh_token: bool = False


@route("POST", "/_matrix/client/v3/register", for_anyone)
async def post_register(request: Request) -> Reply:
    front = request.front
    _check_kind(request.param("kind"))
    limit_rate(front, LOOKUP, request.peer_address())
    application = await request.json(Application, MAX_BODY_BYTES)
    if application.type == "m.login.application_service":
        raise MatrixError(
            400, "M_UNRECOGNIZED", "This server does not support application services"
        )
    stage = await _stage(front)
    auth = application.auth or Credentials()
    application = _resumed(front, application, auth.session)
    user_id = new_user_id(front, application.username)
    if auth.type != stage:
        await require_available(front, user_id)
        raise challenge(stage, _session(front, application))
    await limit_address(front, REGISTER, request.peer_address())
    if stage == DUMMY:
        return await _admit(request, user_id, application)
    if application.password is None:
        raise missing_param("password")
    try:
        async with spending_token(front, auth.token or "", user_id):
            return await _admit(request, user_id, application)
    except TokenRefused:
        raise challenge(stage, _session(front, application), "Invalid registration token") from None


@route("GET", "/_matrix/client/v3/register/available", for_anyone)
async def get_available(request: Request) -> Reply:
    limit_rate(request.front, LOOKUP, request.peer_address())
    await _stage(request.front)
    await require_available(request.front, new_user_id(request.front, request.required("username")))
    return {"available": True}


@route("GET", "/_matrix/client/v1/register/m.login.registration_token/validity", for_anyone)
async def get_token_validity(request: Request) -> Reply:
    await limit_address(request.front, LOGIN, request.peer_address())
    token = request.required("token")
    return {"valid": await request.front.cluster.call(has_valid_token, HOME, token)}


def _check_kind(kind: str | None) -> None:
    if kind == "guest":
        raise forbidden("This server has no guest accounts")
    if kind not in (None, "user"):
        raise invalid_param("kind must be user or guest")


async def _stage(front: Front) -> str:
    if front.settings.of(RegistrationSettings).open:
        return DUMMY
    if await front.cluster.call(has_valid_token, HOME, None):
        return TOKEN
    raise forbidden("Registration is closed")


def _session(front: Front, application: Application) -> str:
    """Some clients send the username and password only once, so the session carries them."""
    note = msgspec.msgpack.encode(msgspec.structs.replace(application, auth=None))
    return front.service(Seals).seal(b"register", note)


def _resumed(front: Front, application: Application, session: str | None) -> Application:
    if not session or application.username is not None or application.password is not None:
        return application
    note = front.service(Seals).open(b"register", session, SESSION_LIFETIME_S)
    if note is None:
        raise invalid_param("The session is unknown or has expired")
    return msgspec.msgpack.decode(note, type=Application)


async def _admit(request: Request, user_id: str, application: Application) -> Reply:
    name = application.initial_device_display_name
    login = Login(user_id, request.peer_address(), application.device_id, name)
    if application.inhibit_login:
        await register(request.front, user_id, application.password, None)
        return {"user_id": user_id}
    if application.refresh_token:
        login.make_refreshable(request.front)
    await register(request.front, user_id, application.password, login)
    return login.reply()
