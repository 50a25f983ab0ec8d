"""Who is making a client request."""

from functools import partial

from cairn.accounts.bridges import Bridge
from cairn.accounts.users import account_locked, account_suspended
from cairn.api.client.masquerade import bridge_with, masquerade
from cairn.api.http import Guard, Request
from cairn.protocol.errors import MatrixError, forbidden
from cairn.runtime.clock import wall_s
from cairn.runtime.parties import act_for
from cairn.services.accounts.allowance import Allowances
from cairn.services.accounts.authenticator import (
    SEEN_INTERVAL_S,
    Authenticator,
    Requester,
    expired_token,
    not_an_admin,
    unknown_token,
)
from cairn.services.accounts.limits import LOOKUP, Rate, lift_limits, limit_rate

__all__ = ["Requester"]

BY_BRIDGE = "m.login.application_service"


def access_token(request: Request) -> str | None:
    header = request.header("authorization")
    if header is None:
        return request.param("access_token")
    return header[7:] if header[:7].lower() == "bearer " else None


async def authenticate(
    request: Request,
    rate: Rate | None = None,
    as_admin: bool = False,
    even_expired: bool = False,
    even_locked: bool = False,
    reaches_others: bool = False,
) -> Requester:
    """The signed-in user, or a 401. With a `rate`, the request counts against that limit.

    `reaches_others`: other people would see what it does, so a suspended member is refused.
    """
    token = access_token(request)
    if not token:
        raise _missing_token()
    authenticator = request.front.service(Authenticator)
    session = authenticator.known(token)
    if session is None and (bridge := await bridge_with(request, token)):
        who = await masquerade(request, token, bridge, as_admin, even_locked, reaches_others)
        if rate is not None:
            limit_rate(request.front, rate, who.user_id)
        return who
    session = session or await authenticator.look_up(token)
    if session.requester.is_locked and not even_locked:
        raise account_locked()
    if (now_s := wall_s()) > session.expires_s and not even_expired:
        raise expired_token()
    if reaches_others and session.requester.is_suspended:
        raise account_suspended()
    if now_s > session.seen_s + SEEN_INTERVAL_S:
        authenticator.note_seen(session, request.peer_address())
    request.sender = request.proven_sender = session.requester.user_id
    act_for(request.sender)
    if as_admin and not session.requester.is_admin:
        raise not_an_admin()
    request.recheck = partial(authenticator.confirm, session, as_admin, reaches_others)
    if rate is not None:
        limit_rate(request.front, rate, session.requester.user_id)
    return session.requester


async def calling_bridge(request: Request) -> Bridge | None:
    """For a route that is open to anyone. A bridge's one address stands for many users."""
    if bridge := await bridge_with(request, access_token(request)):
        lift_limits()
    return bridge


def required_bridge(request: Request, bridge: Bridge | None) -> Bridge:
    if bridge is None:
        raise unknown_token() if access_token(request) else _missing_token()
    return bridge


def _missing_token() -> MatrixError:
    return MatrixError(401, "M_MISSING_TOKEN", "Missing access token")


async def authenticate_writer(
    request: Request,
    rate: Rate,
    events: int = 1,
    is_remedy: bool = False,
    is_state: bool = False,
    even_suspended: bool = False,
) -> Requester:
    """For a request that makes events. Its body, once read, counts against the user's allowance."""
    requester = await authenticate(request, rate, reaches_others=not even_suspended)
    reserve = request.on_body

    async def spend(size: int) -> None:
        allowances = request.front.service(Allowances)
        await allowances.spend(requester.user_id, size, events, is_remedy, is_state)
        if reserve is not None:
            await reserve(size)

    request.on_body = spend
    return requester


def for_members(
    rate: Rate | None = None,
    even_expired: bool = False,
    even_locked: bool = False,
    reaches_others: bool = False,
) -> Guard[Requester]:
    if rate is None and not (even_expired or even_locked or reaches_others):
        return authenticate
    return partial(
        authenticate,
        rate=rate,
        even_expired=even_expired,
        even_locked=even_locked,
        reaches_others=reaches_others,
    )


def for_writers(
    rate: Rate,
    events: int = 1,
    is_remedy: bool = False,
    is_state: bool = False,
    even_suspended: bool = False,
) -> Guard[Requester]:
    return partial(
        authenticate_writer,
        rate=rate,
        events=events,
        is_remedy=is_remedy,
        is_state=is_state,
        even_suspended=even_suspended,
    )


def for_owner(rate: Rate | None = None, reaches_others: bool = False) -> Guard[Requester]:
    """For paths with a `user_id`, which only that user may call."""

    async def guard(request: Request) -> Requester:
        requester = await authenticate(request, rate, reaches_others=reaches_others)
        if requester.user_id != request.arguments["user_id"]:
            raise forbidden("You may do this only for your own account")
        return requester

    return guard


async def for_visitors(request: Request) -> str | None:
    """Anyone may look things up, at a limited rate. Gives a member's user ID."""
    user_id = (await authenticate(request)).user_id if access_token(request) else None
    limit_rate(request.front, LOOKUP, user_id or request.peer_address())
    return user_id
