"""Who may use the admin API: the server's admins, and whoever holds the operator's secret."""

import hmac

from cairn.api.client.auth import access_token, authenticate
from cairn.api.http import Request
from cairn.cluster.deployment.roster_edits import LOG_PATIENCE_S, POLL_S
from cairn.cluster.directory import LEVEL_KEY
from cairn.cluster.site import Site
from cairn.runtime.retrying import persist
from cairn.storage.log import read_key


async def for_admins(request: Request) -> str | None:
    """The admin's user ID, or None for the operator."""
    if await _is_operator(request):
        return None
    return (await authenticate(request, as_admin=True)).user_id


async def for_watchers(request: Request) -> None:
    """Both secrets are checked on this front, so they work while the shards do not."""
    home = request.front.service(Site).access.home
    if not (_presents(request, home.watcher_secret()) or _presents(request, home.admin_secret())):
        await for_admins(request)


async def _is_operator(request: Request) -> bool:
    """A node that has missed a removal has the removed machine's secret. It gives that up before
    it can read the log again, so the secret is compared once more after such a read."""
    access = request.front.service(Site).access
    if not _presents(request, access.home.admin_secret()):
        return False
    if not access.charter.is_local and len(access.charter.roster.nodes) > 1:
        await persist(lambda: read_key(access.log, LEVEL_KEY), POLL_S, LOG_PATIENCE_S)
    return _presents(request, access.home.admin_secret())


def _presents(request: Request, secret: str) -> bool:
    token = access_token(request) or ""
    return bool(token) and hmac.compare_digest(token.encode(errors="replace"), secret.encode())
