"""Managing accounts, at the paths that Synapse's admin tools use."""

from importlib.metadata import version

import msgspec

from cairn.accounts import lifecycle
from cairn.accounts.devices import remove_devices
from cairn.accounts.memberships import rooms_of
from cairn.accounts.roll import Member, Search, find_members, read_member
from cairn.accounts.sanctions import set_locked
from cairn.accounts.sessions import list_devices
from cairn.accounts.users import read_account
from cairn.api.admin.auth import for_admins
from cairn.api.admin.identities import ExternalId, plan_links, shown_links
from cairn.api.client.devices import Removal
from cairn.api.http import Reply, Request, Response, route
from cairn.api.signon.email import ThirdPartyId
from cairn.cluster.front import Front
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import is_user_id, localpart_of
from cairn.services.accounts.passwords import hash_password
from cairn.services.accounts.profiles import change_profile, checked_field
from cairn.services.accounts.registration import new_user_id, register

V1, V2 = "/_synapse/admin/v1", "/_synapse/admin/v2"
MAX_PAGE = 1000


class Changes(msgspec.Struct):
    password: str | None = None
    logout_devices: bool = True
    keep_data: bool | None = None
    """Whether what a locked account has stored is its owner's."""
    displayname: str | None = None
    avatar_url: str | None = None
    admin: bool | None = None
    deactivated: bool | None = None
    locked: bool | None = None
    threepids: list[ThirdPartyId] | None = None
    external_ids: list[ExternalId] | None = None


class NewUser(msgspec.Struct, forbid_unknown_fields=True):
    user_id: str
    password: str
    admin: bool = False


class Reset(msgspec.Struct):
    new_password: str
    logout_devices: bool = True
    keep_data: bool | None = None


class Deactivation(msgspec.Struct):
    erase: bool = False


class Standing(msgspec.Struct):
    admin: bool


async def for_admins_of_user(request: Request) -> str | None:
    admin = await for_admins(request)
    _check_local(request.front, request.arguments["user_id"])
    return admin


@route("GET", V1 + "/server_version", for_admins)
async def get_server_version(request: Request) -> Reply:
    """Tools call this first, to see that they have found the API."""
    return {"server_version": f"Cairn {version('cairn-homeserver')}"}


@route("GET", V2 + "/users", for_admins)
async def get_users(request: Request) -> Reply:
    start = request.count("from", 0)
    end = start + min(request.count("limit", 100), MAX_PAGE)
    admins = None if request.param("admins") is None else request.flag("admins")
    texts = request.param("user_id") or "", request.param("name") or ""
    order_by, direction = request.param("order_by") or "name", request.param("dir") or "f"
    if order_by not in Member.__struct_fields__ or direction not in ("f", "b"):
        fields = ", ".join(Member.__struct_fields__)
        raise invalid_param(f"dir must be f or b, and order_by one of {fields}")
    with_deactivated, with_locked = request.flag("deactivated"), request.flag("locked")
    search = Search(*texts, with_deactivated, admins, order_by, direction == "b", with_locked)
    parts = await request.front.cluster.call_all(find_members, search, end)
    members = search.first((member for first, _ in parts for member in first), end)
    total = sum(count for _, count in parts)
    following = {"next_token": str(end)} if end < total else {}
    return {"users": members[start:end], "total": total, **following}


@route("GET", V2 + "/users/{user_id}", for_admins_of_user)
async def get_user(request: Request, user_id: str) -> Reply:
    return await _details(request.front, user_id)


@route("PUT", V2 + "/users/{user_id}", for_admins_of_user)
async def put_user(request: Request, who: str | None, user_id: str) -> Reply:
    front, admin = request.front, who
    changes = await request.json(Changes)
    account = await front.cluster.call(read_account, user_id)
    is_new, is_locked = account is None, account is not None and account.is_locked
    if changes.locked and admin == user_id:
        raise invalid_param("You may not lock yourself out")
    if is_locked and changes.locked is False and changes.password is None:
        raise invalid_param("Only a new password unlocks this account")
    if is_locked and changes.locked:
        changes.locked = None  # Tools send back what they have read.
    _check_not_demoting_self(admin, user_id, changes.admin)
    checked_field("displayname", changes.displayname)
    checked_field("avatar_url", changes.avatar_url)
    links = await plan_links(front, user_id, changes.threepids, changes.external_ids)
    if is_new:
        await _create(front, user_id, changes.password, bool(changes.admin))
        changes.password = None
    await _apply(front, user_id, changes)
    if changes.threepids is not None or changes.external_ids is not None:
        await links.apply(front, user_id)
    return Response(await _details(front, user_id), 201 if is_new else 200)


@route("POST", "/_cairn/admin/v1/users", for_admins)
async def post_user(request: Request) -> Reply:
    """Unlike Synapse's call, it never changes an account that exists."""
    new = await request.json(NewUser)
    _check_local(request.front, new.user_id)
    await _create(request.front, new.user_id, new.password, new.admin)
    return Response(await _details(request.front, new.user_id), 201)


@route("POST", V1 + "/reset_password/{user_id}", for_admins_of_user)
async def post_reset_password(request: Request, user_id: str) -> Reply:
    reset = await request.json(Reset)
    changes = Changes(reset.new_password, reset.logout_devices, reset.keep_data)
    await _apply(request.front, user_id, changes)
    return {}


@route("POST", V1 + "/deactivate/{user_id}", for_admins_of_user)
async def post_deactivate(request: Request, user_id: str) -> Reply:
    body = await request.json(Deactivation, empty=b"{}")
    await request.front.cluster.call(lifecycle.deactivate, user_id, body.erase)
    return {"id_server_unbind_result": "success"}


@route("GET", V1 + "/users/{user_id}/admin", for_admins_of_user)
async def get_admin(request: Request, user_id: str) -> Reply:
    return Standing((await request.front.cluster.call(read_member, user_id)).admin)


@route("PUT", V1 + "/users/{user_id}/admin", for_admins_of_user)
async def put_admin(request: Request, who: str | None, user_id: str) -> Reply:
    standing = await request.json(Standing)
    _check_not_demoting_self(who, user_id, standing.admin)
    await _apply(request.front, user_id, Changes(admin=standing.admin))
    return {}


@route("GET", V1 + "/users/{user_id}/joined_rooms", for_admins_of_user)
async def get_joined_rooms(request: Request, user_id: str) -> Reply:
    rooms = await request.front.cluster.call(rooms_of, user_id)
    return {"joined_rooms": rooms, "total": len(rooms)}


@route("GET", V2 + "/users/{user_id}/devices", for_admins_of_user)
async def get_devices(request: Request, user_id: str) -> Reply:
    devices = await request.front.cluster.call(list_devices, user_id)
    shown = [device.shown(name) | {"user_id": user_id} for name, device in devices.items()]
    return {"devices": shown, "total": len(shown)}


@route("POST", V2 + "/users/{user_id}/delete_devices", for_admins_of_user)
async def post_delete_devices(request: Request, user_id: str) -> Reply:
    await request.front.cluster.call(remove_devices, user_id, (await request.json(Removal)).devices)
    return {}


def _check_local(front: Front, user_id: str) -> None:
    if not is_user_id(user_id) or not front.is_local(user_id):
        raise invalid_param("That is not the ID of a user of this server")


async def _create(front: Front, user_id: str, password: str | None, is_admin: bool) -> None:
    if new_user_id(front, localpart_of(user_id)) != user_id:
        raise invalid_param("A username must be in lower case")
    await register(front, user_id, password, None, is_admin, is_by_admin=True)


def _check_not_demoting_self(admin: str | None, user_id: str, stays_admin: bool | None) -> None:
    if admin == user_id and stays_admin is False:
        raise invalid_param("You may not demote yourself")


async def _details(front: Front, user_id: str) -> bytes:
    member = await front.cluster.call(read_member, user_id)
    # Here the tools expect seconds, and in the list milliseconds.
    extra = {"creation_ts": member.creation_ts // 1000, **await shown_links(front, user_id)}
    return msgspec.json.encode(msgspec.structs.asdict(member) | extra)


async def _apply(front: Front, user_id: str, changes: Changes) -> None:
    call = front.cluster.call
    if changes.deactivated is False:
        await call(lifecycle.reactivate, user_id)
    if changes.password is not None:
        new_hash = await hash_password(changes.password)
        sign_out, keep_data = changes.logout_devices, changes.keep_data
        await call(lifecycle.set_password, user_id, new_hash, sign_out, None, keep_data)
    if changes.locked is not None:
        await call(set_locked, user_id, changes.locked)
    if changes.admin is not None:
        await call(lifecycle.set_admin, user_id, changes.admin)
    if changes.displayname is not None:
        await change_profile(front, user_id, "displayname", changes.displayname, by_admin=True)
    if changes.avatar_url is not None:
        await change_profile(front, user_id, "avatar_url", changes.avatar_url, by_admin=True)
    if changes.deactivated:
        await call(lifecycle.deactivate, user_id, False)
