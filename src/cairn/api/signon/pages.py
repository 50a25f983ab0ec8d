"""Web pages and their forms. Templates escape every value, and no page may be framed or cached."""

import secrets
from collections.abc import Awaitable, Callable, Sequence
from functools import wraps
from urllib.parse import parse_qsl

from jinja2 import Environment, PackageLoader, StrictUndefined

from cairn.api.http import Guard, Reply, Request, Response, for_anyone, route
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.limits import LOOKUP, limit_rate
from cairn.services.signon.settings import PAGES, public_url

MAX_FORM_BYTES = 16 << 10

_TEMPLATES = Environment(
    loader=PackageLoader("cairn.api.signon"), autoescape=True, undefined=StrictUndefined
)
_PRIVATE = [("cache-control", "no-store"), ("referrer-policy", "no-referrer")]

PageHandler = Callable[..., Awaitable[Reply]]


def page(request: Request, template: str, status: int = 200, **values: object) -> Response:
    front, nonce = request.front, secrets.token_urlsafe()
    text = _TEMPLATES.get_template(f"{template}.html").render(
        server=front.server_name, pages=public_url(front.settings, PAGES), nonce=nonce, **values
    )
    policy = (
        f"default-src 'none'; style-src 'nonce-{nonce}'; script-src 'nonce-{nonce}'; "
        "img-src data:; base-uri 'none'; frame-ancestors 'none'"
    )
    headers = [*_PRIVATE, ("content-security-policy", policy)]
    return Response(text.encode(), status, "text/html; charset=utf-8", headers)


def notice(request: Request, title: str, text: str, status: int = 200) -> Response:
    return page(request, "notice", status, title=title, text=text)


def redirect(url: str, headers: Sequence[tuple[str, str]] = ()) -> Response:
    return Response(b"", 302, "text/plain", [("location", url), *_PRIVATE, *headers])


def page_route(
    method: str, template: str, guard: Guard[object] = for_anyone
) -> Callable[[PageHandler], PageHandler]:
    """Like `route`, for a browser: a refusal is shown as a page."""

    def register(handler: PageHandler) -> PageHandler:
        @wraps(handler)
        async def explained(request: Request, **arguments: str) -> Reply:
            try:
                limit_rate(request.front, LOOKUP, request.peer_address())
                return await handler(request, **arguments)
            except MatrixError as error:
                return notice(request, "That did not work", f"{error.message}.", error.status)
            except Unavailable:
                text = "Part of the server is recovering. Reload this page in a moment."
                return notice(request, "Please try again", text, 503)

        route(method, template, guard)(explained)
        return handler

    return register


async def read_form(request: Request) -> dict[str, str]:
    try:
        fields = parse_qsl((await request.body(MAX_FORM_BYTES)).decode(), errors="strict")
    except UnicodeDecodeError:
        raise invalid_param("The form is not UTF-8") from None
    if len(form := dict(fields)) != len(fields):
        raise invalid_param("The form has a field twice")
    return form
