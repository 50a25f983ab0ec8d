"""Suspending and locking members, at the specification's paths and at Synapse's."""

from msgspec import Struct

from cairn.accounts.sanctions import set_locked, set_suspended
from cairn.accounts.users import Account, read_account
from cairn.api.admin.users import V1, for_admins_of_user
from cairn.api.client.discovery import UNSTABLE_FEATURES
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import forbidden, not_found

FEATURE = "uk.timedout.msc4323"
UNSTABLE_FEATURES[FEATURE] = True
_STABLE, _UNSTABLE = "/_matrix/client/v1/admin", f"/_matrix/client/unstable/{FEATURE}/admin"


class _Suspend(Struct):
    suspend: bool


class _Suspended(Struct):
    suspended: bool


class _Locked(Struct):
    locked: bool


@route("PUT", V1 + "/suspend/{user_id}", for_admins_of_user)
async def suspend_as_in_synapse(request: Request, who: str | None, user_id: str) -> Reply:
    wish = await request.json(_Suspend)
    if who == user_id:
        raise forbidden("You may not suspend yourself, or end your own suspension")
    await request.front.cluster.call(set_suspended, user_id, wish.suspend)
    return {f"user_{user_id}_suspended": wish.suspend}


@route("GET", _STABLE + "/suspend/{user_id}", for_admins_of_user)
@route("GET", _UNSTABLE + "/suspend/{user_id}", for_admins_of_user)
async def get_suspended(request: Request, who: str | None, user_id: str) -> Reply:
    return _Suspended((await _target(request, who, user_id)).is_suspended)


@route("PUT", _STABLE + "/suspend/{user_id}", for_admins_of_user)
@route("PUT", _UNSTABLE + "/suspend/{user_id}", for_admins_of_user)
async def put_suspended(request: Request, who: str | None, user_id: str) -> Reply:
    wish = await request.json(_Suspended)
    await _target(request, who, user_id)
    await request.front.cluster.call(set_suspended, user_id, wish.suspended)
    return wish


@route("GET", _STABLE + "/lock/{user_id}", for_admins_of_user)
@route("GET", _UNSTABLE + "/lock/{user_id}", for_admins_of_user)
async def get_locked(request: Request, who: str | None, user_id: str) -> Reply:
    account = await _target(request, who, user_id)
    return _Locked(account.is_locked or account.is_locked_by_admin)


@route("PUT", _STABLE + "/lock/{user_id}", for_admins_of_user)
@route("PUT", _UNSTABLE + "/lock/{user_id}", for_admins_of_user)
async def put_locked(request: Request, who: str | None, user_id: str) -> Reply:
    wish = await request.json(_Locked)
    await _target(request, who, user_id)
    await request.front.cluster.call(set_locked, user_id, wish.locked)
    return wish


async def _target(request: Request, admin: str | None, user_id: str) -> Account:
    """The specification lets no admin act on an admin. The operator may."""
    account = await request.front.cluster.call(read_account, user_id)
    if account is None or account.is_deactivated:
        raise not_found("There is no such user, or the account is deactivated")
    if admin and account.is_admin and (admin != user_id or request.method == "PUT"):
        raise forbidden("That user is a server admin")
    return account
