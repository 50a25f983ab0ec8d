"""Creating an account."""

import msgspec

from cairn.accounts.bridges import PUPPET_NAME, Bridge
from cairn.accounts.registration_tokens import HOME, has_valid_token
from cairn.api.client.auth import BY_BRIDGE, calling_bridge, required_bridge
from cairn.api.client.interactive import Credentials, Guarded, challenge
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, missing_param
from cairn.protocol.identifiers import fits_identifier
from cairn.rooms.actions.notices import notices_user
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
from cairn.services.bridges.shard.puppets import create_puppet

DUMMY, TOKEN = "m.login.dummy", "m.login.registration_token"
MAX_BODY_BYTES = 16 << 10
SESSION_LIFETIME_S = 3600


class Application(Guarded):
    type: str | None = None
    username: str | None = None
    user: str | None = None
    """What older bridges call the username."""
    password: str | None = None
    device_id: DeviceId | None = None
    initial_device_display_name: DeviceName | None = None
    inhibit_login: bool = False
    refresh_token: bool = False


@route("POST", "/_matrix/client/v3/register", for_anyone)
async def post_register(request: Request) -> Reply:
    front = request.front
    _check_kind(request.param("kind"))
    bridge = await calling_bridge(request)
    limit_rate(front, LOOKUP, request.peer_address())
    application = await request.json(Application, MAX_BODY_BYTES)
    if bridge or application.type == BY_BRIDGE:
        return await _admit_puppet(request, required_bridge(request, bridge), application)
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


async def _admit_puppet(request: Request, bridge: Bridge, application: Application) -> Reply:
    """Its name is kept as given, since some bridges use capitals, and go on to act under them."""
    front, localpart = request.front, application.username or application.user
    if application.type != BY_BRIDGE:
        raise invalid_param(f"A bridge must register its users with the type {BY_BRIDGE}")
    if not localpart:
        raise missing_param("username")
    user_id = f"@{localpart}:{front.server_name}"
    if not (PUPPET_NAME.fullmatch(localpart) and fits_identifier(user_id)):
        raise MatrixError(400, "M_INVALID_USERNAME", f"{user_id!r} is not a user ID")
    if user_id == notices_user(front.server_name):
        raise MatrixError(400, "M_EXCLUSIVE", "That username is reserved for the server's notices")
    name = application.initial_device_display_name
    login = Login(user_id, request.peer_address(), application.device_id, name)
    device = None if application.inhibit_login else login.device
    await front.cluster.call(create_puppet, user_id, bridge.id, device)
    return {"user_id": user_id} if application.inhibit_login else login.reply()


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
