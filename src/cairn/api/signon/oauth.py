"""The OAuth 2.0 API: https://spec.matrix.org/latest/client-server-api/#oauth-20-api"""

import msgspec
from authlib.oauth2 import OAuth2Error

from cairn.api.http import Reply, Request, Response, route
from cairn.api.signon.pages import MAX_FORM_BYTES, page_route, read_form
from cairn.api.signon.sign_in_page import for_oauth, sign_in_page
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.services.accounts.limits import LOOKUP, limit_rate
from cairn.services.accounts.tokens import hash_token, user_named_in
from cairn.services.signon import oauth
from cairn.services.signon.goals import ACCOUNT_ACTIONS
from cairn.services.signon.oauth_clients import GRANT_TYPES, register_client
from cairn.services.signon.settings import PAGES, TOKEN_PATH, public_url

OAUTH = PAGES + "/oauth"


@route("GET", "/_matrix/client/v1/auth_metadata", for_oauth)
async def get_metadata(request: Request) -> Reply:
    base = public_url(request.front.settings, "")
    return {
        "issuer": f"{base}/",
        "authorization_endpoint": f"{base}{OAUTH}/authorize",
        "token_endpoint": base + TOKEN_PATH,
        "registration_endpoint": f"{base}{OAUTH}/register",
        "revocation_endpoint": f"{base}{OAUTH}/revoke",
        "account_management_uri": f"{base}{PAGES}/account",
        "account_management_actions_supported": ACCOUNT_ACTIONS,
        "code_challenge_methods_supported": ["S256"],
        "grant_types_supported": GRANT_TYPES,
        "response_modes_supported": oauth.RESPONSE_MODES,
        "response_types_supported": ["code"],
        "token_endpoint_auth_methods_supported": ["none"],
        "revocation_endpoint_auth_methods_supported": ["none"],
    }


@route("POST", OAUTH + "/register", for_oauth)
async def post_client(request: Request) -> Reply:
    try:
        client = register_client(await request.body(MAX_FORM_BYTES))
    except OAuth2Error as error:
        raise _refusal(error) from None
    granted = {
        "client_id": client.client_id,
        "grant_types": GRANT_TYPES,
        "response_types": ["code"],
        "token_endpoint_auth_method": "none",
    }
    return Response(msgspec.json.encode(msgspec.to_builtins(client.metadata) | granted), 201)


@page_route("GET", OAUTH + "/authorize", for_oauth)
async def get_authorize(request: Request) -> Reply:
    """An error is shown here. Sending it back would let any client use us to redirect people."""
    if any(len(values) > 1 for values in request.query.values()):
        raise invalid_param("The app sent a parameter twice")
    try:
        goal = oauth.check_authorization({name: each[0] for name, each in request.query.items()})
    except OAuth2Error as error:
        reason = (error.description or "").rstrip(".")
        raise invalid_param(f"The app's request is wrong ({error.error}). {reason}") from None
    return sign_in_page(request, goal)


@route("POST", TOKEN_PATH, for_oauth)
async def post_token(request: Request) -> Reply:
    limit_rate(request.front, LOOKUP, address := request.peer_address())
    try:
        return await oauth.grant_tokens(request.front, await read_form(request), address)
    except OAuth2Error as error:
        raise _refusal(error) from None


@route("POST", OAUTH + "/revoke", for_oauth)
async def post_revoke(request: Request) -> Reply:
    """By RFC 7009, an unknown token is no error."""
    limit_rate(request.front, LOOKUP, request.peer_address())
    if (token := (await read_form(request)).get("token")) is None:
        raise _refusal(OAuth2Error("Missing 'token' in request.", error="invalid_request"))
    if user_id := user_named_in(token, request.front.server_name):
        await request.front.cluster.call(oauth.revoke_token, user_id, hash_token(token))
    return {}


def _refusal(error: OAuth2Error) -> MatrixError:
    return MatrixError(error.status_code, "", "", dict(error.get_body()))
