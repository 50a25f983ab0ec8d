"""Probes, metrics, and the dashboard with its figures."""

from functools import cache
from importlib.resources import files

from cairn.api.admin.auth import for_watchers
from cairn.api.http import Reply, Request, Response, for_anyone, route
from cairn.cluster.front import Front
from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.cluster.site import Site
from cairn.monitoring.metrics import exposition
from cairn.monitoring.overview import observe, read_outlook
from cairn.protocol.errors import not_found
from cairn.runtime.clock import monotonic_s

HEALTH, READY = "/health", "/ready"

_TEXT = "text/plain; charset=utf-8"
_FRESH = (("cache-control", "no-store"),)
_ASSETS = {
    "index.html": "text/html",
    "style.css": "text/css",
    "app.js": "text/javascript",
    "panels.js": "text/javascript",
    "plot.js": "text/javascript",
    "text.js": "text/javascript",
    "icon.svg": "image/svg+xml",
}
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'"
)
"""The last directive makes the browser refuse to turn any string into markup."""
_PAGE_HEADERS = (
    ("content-security-policy", _POLICY),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-cache"),
)


@route("GET", HEALTH, for_anyone)
async def health(request: Request) -> Reply:
    return Response(b"OK", 200, _TEXT, _FRESH)


@route("GET", READY, for_anyone)
async def ready(request: Request) -> Reply:
    """About this front alone. A failover stalls all fronts alike, and they hold its requests."""
    front = request.front
    return readiness(front, monotonic_s() < front.cluster.heard_at + FRONT_TIMEOUT_S)


def readiness(front: Front, is_in_touch: bool) -> Response:
    """`is_in_touch`: with the cluster that serves, which in a move may be the other one."""
    is_drained = front.cluster.view.is_drained(front.cluster.node)
    if is_in_touch and not (is_drained or front.service(Site).is_stopping.is_set()):
        return Response(b"OK", 200, _TEXT, _FRESH)
    return Response(b"Not ready", 503, _TEXT, _FRESH)


@route("GET", "/_cairn/admin/v1/metrics", for_watchers)
async def metrics(request: Request) -> Reply:
    text = exposition(await observe(request.front, with_plots=False))
    return Response(text, 200, "text/plain; version=0.0.4; charset=utf-8", _FRESH)


@route("GET", "/_cairn/admin/v1/overview", for_watchers)
async def overview(request: Request) -> Reply:
    return (await observe(request.front, with_plots=True)).overview


@route("GET", "/_cairn/admin/v1/outlook", for_watchers)
async def outlook(request: Request) -> Reply:
    return await read_outlook(request.front)


@route("GET", "/_cairn/dashboard", for_anyone)
async def dashboard(request: Request) -> Reply:
    return await dashboard_file(request, "index.html")


@route("GET", "/_cairn/dashboard/{name}", for_anyone)
async def dashboard_file(request: Request, name: str) -> Reply:
    """These are the same on every server. All figures come from `overview`."""
    if name not in _ASSETS:
        raise not_found("The dashboard has no such file")
    return Response(_read(name), 200, f"{_ASSETS[name]}; charset=utf-8", _PAGE_HEADERS)


@cache
def _read(name: str) -> bytes:
    return (files("cairn.monitoring") / "dashboard" / name).read_bytes()
