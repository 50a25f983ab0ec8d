"""The page on which members of OAuth 2.0 clients sign in, at the provider or with a password."""

import secrets

from cairn.accounts.tickets import Purpose
from cairn.api.http import Reply, Request
from cairn.api.signon.finishing import describe, finish
from cairn.api.signon.pages import notice, page, page_route, read_form
from cairn.api.signon.sso import send_to_provider
from cairn.protocol.errors import MatrixError, forbidden
from cairn.services.accounts.limits import LOGIN, limit_address
from cairn.services.accounts.login import user_id_for
from cairn.services.accounts.passwords import check_sign_in
from cairn.services.accounts.seals import Seals
from cairn.services.signon.goals import FLOW_LIFETIME_S, Goal
from cairn.services.signon.identities import folded_address, owner_of
from cairn.services.signon.provider import stale_sign_in
from cairn.services.signon.settings import PAGES, EmailSettings, OidcSettings
from cairn.services.signon.validation import send_link


async def for_oauth(request: Request) -> None:
    if not request.front.settings.of(OidcSettings).serves_oauth():
        raise MatrixError(404, "M_UNRECOGNIZED", "This server does not serve the OAuth 2.0 API")


def sign_in_page(request: Request, goal: Goal, refusal: MatrixError | None = None) -> Reply:
    settings = request.front.settings
    return page(
        request,
        "sign_in",
        refusal.status if refusal else 200,
        problem=refusal.message if refusal else "",
        goal=describe(goal),
        sealed=request.front.service(Seals).pack(b"goal", (goal,)),
        provider=settings.of(OidcSettings).name,
        has_mail=bool(settings.of(EmailSettings).smtp),
    )


@page_route("POST", PAGES + "/sign-in/provider", for_oauth)
async def post_provider(request: Request) -> Reply:
    return await send_to_provider(request, _goal(request, await read_form(request)))


@page_route("POST", PAGES + "/sign-in/password", for_oauth)
async def post_password(request: Request) -> Reply:
    front, goal = request.front, _goal(request, form := await read_form(request))
    try:
        await limit_address(front, LOGIN, request.peer_address())
        name = form.get("username", "").strip()
        user_id = await owner_of(front, folded_address(name)) or await user_id_for(front, name)
        password, address = form.get("password", ""), request.peer_address()
        if not (password_hash := await check_sign_in(front, user_id, password, address)):
            raise forbidden("Invalid username or password")
        return await finish(request, goal, user_id, password_hash)
    except MatrixError as error:
        return sign_in_page(request, goal, error)


@page_route("GET", PAGES + "/sign-in/forgotten", for_oauth)
async def get_forgotten(request: Request) -> Reply:
    return page(request, "forgotten")


@page_route("POST", PAGES + "/sign-in/forgotten", for_oauth)
async def post_forgotten(request: Request) -> Reply:
    typed, peer = (await read_form(request)).get("email", ""), request.peer_address()
    secret = secrets.token_hex()
    await send_link(
        request.front, Purpose.RESET_PASSWORD, typed, secret, 1, peer, asks_password=True
    )
    return notice(request, "Check your mail", "Open its link to choose a new password.")


def _goal(request: Request, form: dict[str, str]) -> Goal:
    seals = request.front.service(Seals)
    if (
        sealed := seals.unpack(b"goal", form.get("goal", ""), tuple[Goal], FLOW_LIFETIME_S)
    ) is None:
        raise stale_sign_in()
    return sealed[0]
