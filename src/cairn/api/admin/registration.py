"""Registration by shared secret, and registration tokens, at Synapse's paths, and reopening it."""

import secrets
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, UnsetType

from cairn.accounts import registration_tokens as tokens
from cairn.accounts.lost_names import reopen_registration
from cairn.accounts.registration_tokens import HOME, RegistrationToken
from cairn.api.admin.auth import for_admins
from cairn.api.admin.budget import ADMIN
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.protocol.canonical import JsonObject
from cairn.services.accounts.login import Login
from cairn.services.accounts.registration import (
    check_shared_secret,
    new_nonce,
    new_user_id,
    register,
)

TOKENS = "/_synapse/admin/v1/registration_tokens"

Number = Annotated[int, Meta(ge=0, le=2**53)]


class Application(msgspec.Struct):
    nonce: str
    username: str
    password: str
    mac: str
    admin: bool = False
    displayname: Annotated[str, Meta(max_length=256)] | None = None


class Limits(msgspec.Struct):
    uses_allowed: Number | UnsetType | None = UNSET
    expiry_time: Number | UnsetType | None = UNSET


class NewToken(msgspec.Struct):
    token: Annotated[str, Meta(pattern=r"\A[A-Za-z0-9._~-]{1,64}\Z")] | None = None
    length: Annotated[int, Meta(ge=1, le=64)] = 16
    uses_allowed: Number | None = None
    expiry_time: Number | None = None


@route("GET", "/_synapse/admin/v1/register", for_anyone)
async def get_nonce(request: Request) -> Reply:
    return {"nonce": new_nonce(request.front)}


@route("POST", "/_synapse/admin/v1/register", for_anyone)
async def post_register(request: Request) -> Reply:
    front, body = request.front, await request.json(Application)
    user_id = new_user_id(front, body.username)
    fields = [body.username, body.password, "admin" if body.admin else "notadmin"]
    await check_shared_secret(front, body.nonce, fields, body.mac)
    login = Login(user_id, request.peer_address())
    await register(front, user_id, body.password, login, body.admin, body.displayname)
    return login.reply()


@route("GET", TOKENS, for_admins)
async def get_tokens(request: Request) -> Reply:
    found = await request.front.cluster.call(tokens.list_tokens, HOME)
    if request.param("valid") is not None:
        found = [token for token in found if token.is_valid() == request.flag("valid")]
    return {"registration_tokens": list(map(_shown, found))}


@route("POST", TOKENS + "/new", for_admins)
async def post_token(request: Request) -> Reply:
    new = await request.json(NewToken, empty=b"{}")
    text = new.token or secrets.token_urlsafe(new.length)[: new.length]
    token = RegistrationToken(text, new.uses_allowed, new.expiry_time)
    await request.front.cluster.call(tokens.add_token, HOME, token)
    return _shown(token)


@route("GET", TOKENS + "/{token}", for_admins)
async def get_token(request: Request, token: str) -> Reply:
    return _shown(await request.front.cluster.call(tokens.read_token, HOME, token))


@route("PUT", TOKENS + "/{token}", for_admins)
async def put_token(request: Request, token: str) -> Reply:
    limits = msgspec.to_builtins(await request.json(Limits))
    return _shown(await request.front.cluster.call(tokens.change_token, HOME, token, limits))


@route("DELETE", TOKENS + "/{token}", for_admins)
async def delete_token(request: Request, token: str) -> Reply:
    await request.front.cluster.call(tokens.delete_token, HOME, token)
    return {}


def _shown(token: RegistrationToken) -> JsonObject:
    """Registration has one step, so no use is ever pending."""
    return msgspec.structs.asdict(token) | {"pending": 0}


@route("POST", f"{ADMIN}/registration/reopen", for_admins)
async def post_reopen(request: Request) -> Reply:
    await request.front.cluster.call_all(reopen_registration)
    return {}
