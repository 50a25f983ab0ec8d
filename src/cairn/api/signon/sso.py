"""Single sign-on: sending a browser to the identity provider, and taking it back.

Nothing is stored until the member has agreed, on a page that says who gets access. The flow's
secrets are sealed in a cookie, so any front can take any step, and no other browser can.
"""

import re
import secrets
from urllib.parse import quote, urlsplit

import msgspec

from cairn.accounts.identities import Identity
from cairn.accounts.nonces import MEMORY_MS, spend_nonce
from cairn.api.http import Reply, Request
from cairn.api.signon.finishing import describe, finish
from cairn.api.signon.pages import page, page_route, read_form, redirect
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, not_found
from cairn.protocol.identifiers import is_server_name, split_server_name
from cairn.protocol.signing import decode_base64
from cairn.services.accounts.registration import new_user_id, require_available
from cairn.services.accounts.seals import Seals
from cairn.services.signon.goals import (
    FLOW_LIFETIME_S,
    Approval,
    ClientLogin,
    Goal,
    needs_new_sign_in,
)
from cairn.services.signon.identities import owner_of
from cairn.services.signon.provider import CALLBACK_PATH, Person, Provider, stale_sign_in
from cairn.services.signon.provider_accounts import register_subject
from cairn.services.signon.settings import PAGES, PROVIDER_ID, OidcSettings, public_url

CONSENT_LIFETIME_S = MEMORY_MS // 2000
"""Half the time for which a spent nonce is remembered."""
MAX_TABS = 3
MAX_URL_LENGTH = 2000
"""It must fit in the cookie."""

_URL = re.compile(r"(?!(javascript|vbscript|data|file|blob):)[a-z][a-z0-9+.-]*:.+", re.IGNORECASE)
_NAME_REFUSALS = ("M_USER_IN_USE", "M_INVALID_USERNAME", "M_EXCLUSIVE")


class _Flow(msgspec.Struct, array_like=True):
    goal: Goal
    state: str
    nonce: str
    verifier: str


async def for_sso(request: Request) -> None:
    if not request.front.settings.of(OidcSettings).issuer:
        raise MatrixError(404, "M_UNRECOGNIZED", "This server has no single sign-on")


@page_route("GET", "/_matrix/client/v3/login/sso/redirect", for_sso)
@page_route("GET", "/_matrix/client/v3/login/sso/redirect/{provider}", for_sso)
async def get_redirect(request: Request, provider: str = PROVIDER_ID) -> Reply:
    if provider != PROVIDER_ID:
        raise not_found("There is no such identity provider")
    return await _begin(request, ClientLogin(_client_url(request.required("redirectUrl"))))


@page_route("GET", "/_matrix/client/v3/auth/m.login.sso/fallback/web", for_sso)
async def get_fallback(request: Request) -> Reply:
    seals, session = request.front.service(Seals), request.required("session")
    if (approval := seals.unpack(b"approval", session, Approval, FLOW_LIFETIME_S)) is None:
        raise stale_sign_in()
    return await _begin(request, approval)


@page_route("GET", CALLBACK_PATH, for_sso)
async def get_callback(request: Request) -> Reply:
    flow, began_s = _flow(request, request.required("state"))
    if error := request.param("error"):
        raise forbidden(f"The identity provider did not sign you in ({error[:100]})")
    code = request.required("code")
    since_s = began_s if needs_new_sign_in(flow.goal) else None
    person = await request.front.service(Provider).identify(
        code,
        flow.nonce,
        flow.verifier,
        since_s,
        lambda person: owner_of(request.front, _identity(request, person)),
    )
    if user_id := await _account_of(request, flow, person):
        return _consent_page(request, "consent", flow, person, user_id=user_id)
    user_id, problem = await _given_name(request, person)
    return _consent_page(request, "new_account", flow, person, user_id=user_id, problem=problem)


@page_route("POST", PAGES + "/oidc/consent", for_sso)
async def post_consent(request: Request) -> Reply:
    flow, person = _consented(request, await read_form(request))
    return await _finish_once(request, flow, await _account_of(request, flow, person))


@page_route("POST", PAGES + "/oidc/register", for_sso)
async def post_new_account(request: Request) -> Reply:
    """It has its own path because, unlike a sign-in, it waits for room and for the backup."""
    flow, person = _consented(request, form := await read_form(request))
    if (user_id := await _account_of(request, flow, person)) is None:
        is_given, _ = await _given_name(request, person)
        username = (person.preferred_username if is_given else form.get("username")) or ""
        identity = _identity(request, person)
        try:
            user_id = await register_subject(request.front, identity, username.strip(), person.name)
        except MatrixError as error:
            if error.errcode not in _NAME_REFUSALS:
                raise
            return _consent_page(request, "new_account", flow, person, "", error.message)
    return await _finish_once(request, flow, user_id)


async def send_to_provider(request: Request, goal: Goal) -> Reply:
    flow = _Flow(goal, *(secrets.token_urlsafe(32) for _ in range(3)))
    url = await request.front.service(Provider).sign_in_url(
        flow.state, flow.nonce, flow.verifier, is_fresh=needs_new_sign_in(goal)
    )
    held = _cookies(request)
    # A seal begins with its date, so this is an unused cookie, or else the oldest.
    name = min(held, key=lambda each: decode_base64(held[each][:12]) or b"")
    sealed = request.front.service(Seals).pack(b"flow", flow)
    cookie = f"{name}={sealed}; Path=/; Max-Age={FLOW_LIFETIME_S}; HttpOnly; SameSite=Lax"
    return redirect(url, [("set-cookie", f"{cookie}; Secure" if _is_secure(request) else cookie)])


async def _begin(request: Request, goal: Goal) -> Reply:
    """The cookie must be set by the host to which the provider sends the browser back."""
    here = public_url(request.front.settings, request.target)
    host = (request.header("host") or "").lower()
    is_there = is_server_name(host) and split_server_name(host)[0] == urlsplit(here).hostname
    # Only once, since a proxy may rewrite the header.
    if not (is_there or request.param("redirected")):
        return redirect(f"{here}&redirected=true")
    return await send_to_provider(request, goal)


def _client_url(given: str) -> str:
    url = quote(given, safe="%/:?#[]@!$&'()*+,;=")
    try:
        parts = urlsplit(url)
    except ValueError:
        parts = None
    is_bad_site = parts and parts.scheme in ("http", "https") and not is_server_name(parts.netloc)
    if not parts or is_bad_site or len(url) > MAX_URL_LENGTH or not _URL.fullmatch(url):
        raise invalid_param("redirectUrl is not the address of a site or an app")
    return url


def _is_secure(request: Request) -> bool:
    return public_url(request.front.settings, "").startswith("https:")


def _cookies(request: Request) -> dict[str, str]:
    """One for each tab, by name. The prefix keeps a neighbouring subdomain from planting a flow."""
    first = "__Host-cairn_sso" if _is_secure(request) else "cairn_sso"
    sent = dict(
        each.strip().partition("=")[::2] for each in (request.header("cookie") or "").split(";")
    )
    names = (f"{first}{tab or ''}" for tab in range(MAX_TABS))
    return {name: sent.get(name, "") for name in names}


def _flow(request: Request, state: str) -> tuple[_Flow, int]:
    """With the time at which it began."""
    seals = request.front.service(Seals)
    for sealed in _cookies(request).values():
        flow = seals.unpack(b"flow", sealed, _Flow, FLOW_LIFETIME_S)
        if flow and secrets.compare_digest(flow.state.encode(), state.encode()):
            return flow, seals.sealed_at_s(sealed)
    raise stale_sign_in()


def _identity(request: Request, person: Person) -> Identity:
    return Identity(request.front.settings.of(OidcSettings).bare_issuer(), person.sub)


async def _account_of(request: Request, flow: _Flow, person: Person) -> str | None:
    """None if one may be made."""
    user_id = await owner_of(request.front, _identity(request, person))
    if isinstance(flow.goal, Approval) and user_id != flow.goal.user_id:
        raise forbidden("You signed in as someone else than the account that asked")
    if user_id is None and not request.front.settings.of(OidcSettings).create_accounts:
        raise forbidden(
            f"You have no account here. Ask an admin to link one to the ID {person.sub}"
        )
    return user_id


async def _given_name(request: Request, person: Person) -> tuple[str, str]:
    """The user ID for the provider's username, or else why the member must choose one."""
    if not (username := person.preferred_username):
        return "", ""
    try:
        await require_available(request.front, user_id := new_user_id(request.front, username))
    except MatrixError as error:
        if error.errcode not in _NAME_REFUSALS:
            raise
        return "", f"You cannot have the name {username}. {error.message}"
    return user_id, ""


def _consent_page(
    request: Request, template: str, flow: _Flow, person: Person, user_id: str, problem: str = ""
) -> Reply:
    return page(
        request,
        template,
        proof=request.front.service(Seals).pack(b"person", (flow.state, person)),
        goal=describe(flow.goal),
        subject=person.sub,
        user_id=user_id,
        problem=problem,
    )


def _consented(request: Request, form: dict[str, str]) -> tuple[_Flow, Person]:
    seals, sealed = request.front.service(Seals), form.get("proof", "")
    if (proof := seals.unpack(b"person", sealed, tuple[str, Person], CONSENT_LIFETIME_S)) is None:
        raise stale_sign_in()
    flow, _ = _flow(request, proof[0])
    return flow, proof[1]


async def _finish_once(request: Request, flow: _Flow, user_id: str | None) -> Reply:
    if user_id is None or not await request.front.cluster.call(spend_nonce, flow.state):
        raise stale_sign_in()
    return await finish(request, flow.goal, user_id)
