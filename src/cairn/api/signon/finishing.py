"""Telling a member what a sign-in is for, and doing that once they have agreed."""

from urllib.parse import urlsplit

from authlib.common.urls import add_params_to_uri

from cairn.accounts.tickets import Purpose, TicketKey
from cairn.api.http import Reply, Request
from cairn.api.signon.pages import page, redirect
from cairn.services.signon.goals import Approval, ClientLogin, Goal
from cairn.services.signon.login_tickets import grant_ticket, new_ticket


def describe(goal: Goal) -> str:
    """Completes the sentence "You are about to …"."""
    match goal:
        case ClientLogin():
            return f"give {_receiver(goal.redirect_url)} full access to your account"
        case Approval():
            return f"let one of your devices {goal.action}"


async def finish(request: Request, goal: Goal, user_id: str) -> Reply:
    front = request.front
    match goal:
        case ClientLogin():
            token = await new_ticket(front, user_id, Purpose.LOGIN_TOKEN)
            return redirect(add_params_to_uri(goal.redirect_url, [("loginToken", token)]))
        case Approval():
            key = TicketKey.of(Purpose.APPROVAL, goal.secret())
            await front.cluster.call(grant_ticket, user_id, key, "", None)
            return page(request, "approved")


def _receiver(url: str) -> str:
    """Where the browser will really go. A name that a client gives itself proves nothing."""
    parts = urlsplit(url)
    is_site = parts.scheme in ("http", "https")
    return f"the site {parts.hostname}" if is_site else f"the app {parts.scheme}"
