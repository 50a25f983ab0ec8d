"""What OAuth 2.0 clients leave to the server's own page, such as signing out another device.

Each visit begins with a sign-in. Its ticket travels in the page's forms, so no other site can post.
"""

from cairn.accounts.devices import remove_devices
from cairn.accounts.identities import require_usable
from cairn.accounts.lifecycle import deactivate
from cairn.accounts.password_reset import reset_password
from cairn.accounts.tickets import Purpose, Ticket, TicketKey, issue_ticket, read_ticket
from cairn.api.http import Reply, Request
from cairn.api.signon.finishing import account_page
from cairn.api.signon.pages import notice, page, page_route, read_form
from cairn.api.signon.sign_in_page import for_oauth, sign_in_page
from cairn.protocol.errors import invalid_param
from cairn.services.accounts.passwords import hash_password
from cairn.services.accounts.tokens import user_named_in
from cairn.services.signon.goals import CROSS_SIGNING_RESET, AccountVisit
from cairn.services.signon.provider import stale_sign_in
from cairn.services.signon.settings import PAGES


@page_route("GET", PAGES + "/account", for_oauth)
async def get_account(request: Request) -> Reply:
    action, device_id = request.param("action") or "", request.param("device_id") or ""
    return sign_in_page(request, AccountVisit(action[:50], device_id[:255]))


@page_route("POST", PAGES + "/account", for_oauth)
async def post_account(request: Request) -> Reply:
    call, form = request.front.cluster.call, await read_form(request)
    user_id = user_named_in(token := form.get("token", ""), request.front.server_name) or ""
    if not await call(read_ticket, user_id, key := TicketKey.of(Purpose.ACCOUNT_PAGE, token)):
        raise stale_sign_in()
    account = await call(require_usable, user_id)
    match form.get("action"):
        case "sign_out":
            await call(remove_devices, user_id, [form.get("device_id", "")])
            return await account_page(request, AccountVisit(), user_id, token)
        case "reset_cross_signing":
            await call(issue_ticket, user_id, CROSS_SIGNING_RESET, Ticket())
            return page(request, "approved")
        case "change_password" if account.password_hash:
            new_hash = await hash_password(form.get("password", ""))
            if not await call(reset_password, user_id, key, new_hash, "sign_out" in form):
                raise stale_sign_in()
            return notice(request, "Password changed", "You can close this page.")
        case "deactivate" if "sure" in form:
            await call(deactivate, user_id, "erase" in form)
            return notice(request, "Account deactivated", "All its devices are signed out.")
    raise invalid_param("The form is not complete")
