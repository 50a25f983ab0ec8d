"""A member's email addresses, and the page that a mailed link opens."""

from typing import Annotated

import msgspec

from cairn.accounts.identities import EMAIL, list_links, remove_link
from cairn.accounts.tickets import Purpose
from cairn.api.client.auth import Requester, for_members
from cairn.api.client.interactive import Guarded, confirm_member
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.api.signon.pages import MAX_FORM_BYTES, notice, page, page_route, read_form
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.limits import KEY_CHANGE
from cairn.services.signon import validation
from cairn.services.signon.identities import folded_address, shown_addresses

ACCOUNT = "/_matrix/client/v3/account"


class MailRequest(msgspec.Struct):
    email: str
    client_secret: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-zA-Z.=_-]{1,255}\Z")]
    send_attempt: (
        Annotated[int, msgspec.Meta(ge=0, le=2**53)]
        | Annotated[str, msgspec.Meta(pattern=r"^[0-9]{1,15}\Z")]
    )
    """Some clients send the number as text."""


class Addition(Guarded):
    sid: str
    client_secret: str


class ThirdPartyId(msgspec.Struct):
    medium: str
    address: str


def no_phone_numbers() -> MatrixError:
    return MatrixError(400, "M_THREEPID_MEDIUM_NOT_SUPPORTED", "This server keeps no phone numbers")


@route("GET", ACCOUNT + "/3pid", for_members())
async def get_addresses(request: Request, who: Requester) -> Reply:
    return {"threepids": shown_addresses(await request.front.cluster.call(list_links, who.user_id))}


@route("POST", ACCOUNT + "/3pid/email/requestToken", for_anyone)
async def post_address_mail(request: Request) -> Reply:
    return await _send_link(request, Purpose.ADD_ADDRESS)


@route("POST", ACCOUNT + "/password/email/requestToken", for_anyone)
async def post_reset_mail(request: Request) -> Reply:
    return await _send_link(request, Purpose.RESET_PASSWORD)


@route("POST", ACCOUNT + "/3pid/add", for_members(KEY_CHANGE))
async def post_add_address(request: Request, who: Requester) -> Reply:
    body = await request.json(Addition, MAX_FORM_BYTES)
    await confirm_member(request.front, who, body.auth, "add an email address", body.sid)
    await validation.add_address(request.front, who.user_id, body.sid, body.client_secret)
    return {}


@route("POST", ACCOUNT + "/3pid/delete", for_members(KEY_CHANGE))
async def post_delete_address(request: Request, who: Requester) -> Reply:
    body = await request.json(ThirdPartyId, MAX_FORM_BYTES)
    if body.medium != EMAIL:
        raise no_phone_numbers()
    await request.front.cluster.call(remove_link, who.user_id, folded_address(body.address))
    return {"id_server_unbind_result": "no-support"}


@page_route("GET", validation.LINK_PATH)
async def get_link(request: Request) -> Reply:
    link, address = await validation.open_link(request.front, token := request.required("token"))
    template = "reset_password" if link.key.purpose is Purpose.RESET_PASSWORD else "add_address"
    return page(request, template, link=link, address=address, token=token)


@page_route("POST", validation.LINK_PATH)
async def post_link(request: Request) -> Reply:
    form = await read_form(request)
    link, _ = await validation.open_link(request.front, form.get("token", ""))
    await validation.confirm_link(request.front, link, form.get("password", ""), "sign_out" in form)
    if link.asks_password:
        return notice(request, "Password changed", "Go back to your app, and sign in.")
    return notice(request, "Confirmed", "Go back to your app to finish.")


async def _send_link(request: Request, purpose: Purpose) -> Reply:
    body, peer = await request.json(MailRequest, MAX_FORM_BYTES), request.peer_address()
    session_id = await validation.send_link(
        request.front, purpose, body.email, body.client_secret, int(body.send_attempt), peer
    )
    return {"sid": session_id}
