"""Listing, naming and signing out a user's devices."""

import msgspec

from cairn.accounts.devices import read_device, remove_devices, rename_device
from cairn.accounts.sessions import MAX_DEVICES, list_devices
from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.client.interactive import Guarded, confirm_member
from cairn.api.http import Reply, Request, Response, route
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import fits_identifier
from cairn.services.accounts.limits import KEY_CHANGE
from cairn.services.accounts.login import DeviceName
from cairn.services.bridges.shard import puppets


class Naming(msgspec.Struct):
    display_name: DeviceName | None = None


class Removal(Guarded):
    devices: list[str]


@route("GET", "/_matrix/client/v3/devices", for_members())
async def get_devices(request: Request, who: Requester) -> Reply:
    devices = await request.front.cluster.call(list_devices, who.user_id)
    return {"devices": [device.shown(device_id) for device_id, device in devices.items()]}


@route("GET", "/_matrix/client/v3/devices/{device_id}", for_members())
async def get_device(request: Request, who: Requester, device_id: str) -> Reply:
    return (await request.front.cluster.call(read_device, who.user_id, device_id)).shown(device_id)


@route("PUT", "/_matrix/client/v3/devices/{device_id}", for_members(KEY_CHANGE))
async def put_device(request: Request, who: Requester, device_id: str) -> Reply:
    name = (await request.json(Naming)).display_name
    if who.bridge:
        if not fits_identifier(device_id):
            raise invalid_param("A device ID may have at most 255 bytes")
        device = who.user_id, device_id, name, request.peer_address()
        is_new = await request.front.cluster.call(puppets.put_device, *device)
        return Response(b"{}", 201 if is_new else 200)
    await request.front.cluster.call(rename_device, who.user_id, device_id, name)
    return {}


@route("DELETE", "/_matrix/client/v3/devices/{device_id}", for_members())
async def delete_device(request: Request, who: Requester, device_id: str) -> Reply:
    auth = (await request.json(Guarded, empty=b"{}")).auth
    if not who.bridge:
        await confirm_member(request.front, who, auth, f"sign out the device {device_id}")
    await request.front.cluster.call(remove_devices, who.user_id, [device_id])
    return {}


@route("POST", "/_matrix/client/v3/delete_devices", for_members())
async def post_delete_devices(request: Request, who: Requester) -> Reply:
    removal = await request.json(Removal)
    action = f"sign out {len(removal.devices)} of your devices: {', '.join(removal.devices)}"
    if not who.bridge:
        await confirm_member(request.front, who, removal.auth, action)
    # An imported account may have more devices than one step of a shard should look up.
    for start in range(0, len(removal.devices) or 1, MAX_DEVICES):
        some = removal.devices[start : start + MAX_DEVICES]
        await request.front.cluster.call(remove_devices, who.user_id, some)
    return {}
