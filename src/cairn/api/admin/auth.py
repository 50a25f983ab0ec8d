"""Who may use the admin API: the server's admins, and whoever holds the operator's secret."""

import hmac

from cairn.api.client.auth import access_token, authenticate
from cairn.api.http import Request
from cairn.cluster.site import Site


async def for_admins(request: Request) -> str | None:
    """The admin's user ID, or None for the operator."""
    if _presents(request, request.front.service(Site).access.home.admin_secret()):
        return None
    return (await authenticate(request, as_admin=True)).user_id


async def for_watchers(request: Request) -> None:
    """Both secrets are checked on this front, so they work while the shards do not."""
    if not _presents(request, request.front.service(Site).access.home.watcher_secret()):
        await for_admins(request)


def _presents(request: Request, secret: str) -> bool:
    token = access_token(request) or ""
    return bool(token) and hmac.compare_digest(token.encode(errors="replace"), secret.encode())
