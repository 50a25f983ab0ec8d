"""The OAuth 2.0 grants. Authlib checks requests, and the tokens are a device's ordinary ones."""

import re
from collections.abc import Mapping
from typing import Any

import msgspec
from authlib.oauth2.rfc6749 import (
    AuthorizationCodeGrant,
    AuthorizationServer,
    InvalidGrantError,
    InvalidRequestError,
    InvalidScopeError,
    OAuth2Request,
)
from authlib.oauth2.rfc6749.requests import BasicOAuth2Payload
from authlib.oauth2.rfc7636 import CodeChallenge

from cairn.accounts.devices import remove_devices
from cairn.accounts.sessions import list_devices
from cairn.accounts.tickets import Purpose, TicketKey, digest_of, read_ticket
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.login import Login, refresh
from cairn.services.accounts.tokens import client_mark_in, user_named_in
from cairn.services.signon.goals import Authorization
from cairn.services.signon.login_tickets import new_ticket, sign_in_by_ticket
from cairn.services.signon.oauth_clients import Client, find_client
from cairn.services.signon.return_addresses import with_fields

RESPONSE_MODES = ("query", "fragment")
MAX_STATE_BYTES = 1000
"""It must fit in the cookie of single sign-on."""

_SCOPE = re.compile(r"urn:matrix:(org\.matrix\.msc2967\.)?client:(api:\*|device:([!-~]{1,255}))")


class _Request(OAuth2Request[Client, str]):
    def __init__(self, method: str, fields: Mapping[str, str]) -> None:
        # Authlib uses the address only to insist on TLS, which a proxy may have ended.
        super().__init__(method, "https://cairn.invalid/")
        self.payload = BasicOAuth2Payload(fields)

    @property
    def form(self) -> Mapping[str, str]:
        return self.payload.data


class _Grant(AuthorizationCodeGrant[Any, Any, Any]):
    TOKEN_ENDPOINT_AUTH_METHODS = ["none"]  # noqa: RUF012

    def query_authorization_code(self, code: str, client: Client) -> Authorization | None:
        """Authlib is synchronous, so the code's ticket was read beforehand."""
        found: Authorization | None = self.request.credential
        return found if found and found.client_digest == digest_of(client.client_id) else None


class _Challenge(CodeChallenge):
    SUPPORTED_CODE_CHALLENGE_METHOD = ["S256"]  # noqa: RUF012


class _Server(AuthorizationServer[Client, str, Any]):
    defer_anonymous_errors = False

    def query_client(self, client_id: str) -> Client | None:
        return find_client(client_id)

    def create_oauth2_request(self, request: _Request) -> _Request:
        return request

    def send_signal(self, name: str, *args: Any, **kwargs: Any) -> None:
        """Nothing listens."""


_SERVER = _Server()
_SERVER.register_grant(_Grant, [_Challenge()])


def check_authorization(fields: Mapping[str, str]) -> Authorization:
    client: Client = _SERVER.get_consent_grant(_Request("GET", fields)).request.client
    mode, state = fields.get("response_mode", "query"), fields.get("state", "")
    if mode not in RESPONSE_MODES or len(state.encode()) > MAX_STATE_BYTES:
        raise InvalidRequestError("The response_mode is not supported, or the state is too long")
    scopes = [match for each in fields["scope"].split() if (match := _SCOPE.fullmatch(each))]
    device_ids = {match[3] for match in scopes if match[3]}
    if len(device_ids) != 1 or all(match[3] for match in scopes):
        raise InvalidScopeError("The scope must name the client API and exactly one device")
    return Authorization(
        digest_of(client.client_id),
        client.metadata.client_name,
        fields["redirect_uri"],
        " ".join(dict.fromkeys(match[0] for match in scopes)),
        device_ids.pop(),
        fields["code_challenge"],
        fields["code_challenge_method"],
        state,
        mode == "fragment",
    )


async def grant_code(
    front: Front, asked: Authorization, user_id: str, password_hash: str | None
) -> str:
    """Gives the address at which the client takes the code."""
    note = msgspec.json.encode(msgspec.structs.replace(asked, state="")).decode()
    code = await new_ticket(front, user_id, Purpose.AUTHORIZATION_CODE, note, password_hash)
    fields = {"code": code} | ({"state": asked.state} if asked.state else {})
    return with_fields(asked.redirect_uri, fields, asked.in_fragment)


async def grant_tokens(front: Front, form: Mapping[str, str], address: str) -> JsonObject:
    mark = digest_of(form.get("client_id", ""))[:6]
    if form.get("grant_type") == "refresh_token":
        return _reply(await _refresh(front, form.get("refresh_token", ""), mark))
    code, request = form.get("code", ""), _Request("POST", form)
    user_id = user_named_in(code, front.server_name) or ""
    key = TicketKey.of(Purpose.AUTHORIZATION_CODE, code)
    if ticket := await front.cluster.call(read_ticket, user_id, key):
        request.credential = msgspec.json.decode(ticket.note, type=Authorization)
    _SERVER.get_token_grant(request).validate_token_request()
    asked: Authorization = request.authorization_code
    login = Login(user_id, address, asked.device_id, asked.client_name)
    login.make_refreshable(front, mark)
    if not await front.cluster.call(sign_in_by_ticket, user_id, key, login.device):
        raise InvalidGrantError("The code has been used")
    return _reply(login.reply()) | {"scope": asked.scope}


@command("signon.revoke_token")
def revoke_token(shard: Shard, user_id: str, token_hash: bytes) -> None:
    devices = list_devices(shard, user_id).items()
    remove_devices(shard, user_id, [name for name, d in devices if token_hash in d.token_hashes()])


async def _refresh(front: Front, token: str, mark: str) -> JsonObject:
    if client_mark_in(token) != mark:
        raise InvalidGrantError("The refresh token was not issued to this client_id")
    try:
        return await refresh(front, token)
    except MatrixError as error:
        # Clients sign out at `invalid_grant`, so a passing refusal keeps its own code.
        if error.errcode == "M_UNKNOWN_TOKEN":
            raise InvalidGrantError(error.message) from None
        raise


def _reply(tokens: JsonObject) -> JsonObject:
    return {
        "token_type": "Bearer",
        "access_token": tokens["access_token"],
        "refresh_token": tokens["refresh_token"],
        "expires_in": tokens["expires_in_ms"] // 1000,
    }
