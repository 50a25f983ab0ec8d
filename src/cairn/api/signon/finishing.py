"""Telling a member what a sign-in is for, and doing that once they have agreed."""

from urllib.parse import urlsplit

from cairn.accounts.identities import require_usable
from cairn.accounts.sessions import list_devices
from cairn.accounts.tickets import Purpose, TicketKey
from cairn.api.http import Reply, Request
from cairn.api.signon.pages import page, redirect
from cairn.services.signon.goals import AccountVisit, Approval, Authorization, ClientLogin, Goal
from cairn.services.signon.login_tickets import grant_ticket, new_ticket
from cairn.services.signon.oauth import grant_code
from cairn.services.signon.return_addresses import with_fields


def describe(goal: Goal) -> str:
    """Completes the sentence "You are about to …"."""
    match goal:
        case AccountVisit():
            return "manage your account"
        case ClientLogin(redirect_url=url) | Authorization(redirect_uri=url):
            return f"give {_receiver(url)} full access to your account"
        case Approval():
            return f"let one of your devices {goal.action}"


async def finish(
    request: Request, goal: Goal, user_id: str, password_hash: str | None = None
) -> Reply:
    """`password_hash` is the one that was checked, unless the provider vouched for the member."""
    front = request.front
    match goal:
        case Authorization():
            return redirect(await grant_code(front, goal, user_id, password_hash))
        case AccountVisit():
            token = await new_ticket(front, user_id, Purpose.ACCOUNT_PAGE, "", password_hash)
            return await account_page(request, goal, user_id, token)
        case ClientLogin():
            token = await new_ticket(front, user_id, Purpose.LOGIN_TOKEN)
            return redirect(with_fields(goal.redirect_url, {"loginToken": token}))
        case Approval():
            key = TicketKey.of(Purpose.APPROVAL, goal.secret())
            await front.cluster.call(grant_ticket, user_id, key, "", None)
            return page(request, "approved")


async def account_page(request: Request, visit: AccountVisit, user_id: str, token: str) -> Reply:
    call = request.front.cluster.call
    return page(
        request,
        "account",
        visit=visit,
        user_id=user_id,
        token=token,
        devices=await call(list_devices, user_id),
        has_password=bool((await call(require_usable, user_id)).password_hash),
    )


def _receiver(url: str) -> str:
    """Where the browser will really go. A name that a client gives itself proves nothing."""
    parts = urlsplit(url)
    is_site = parts.scheme in ("http", "https")
    return f"the site {parts.hostname}" if is_site else f"the app {parts.scheme}"
