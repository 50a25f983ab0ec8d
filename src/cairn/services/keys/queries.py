"""Looking up users' device and cross-signing keys.

Remote users' keys are fetched for each query. Clients keep what they learn and ask again only
when told of a change, which is just when a copy here would have been out of date.
"""

import asyncio
from contextlib import nullcontext

import msgspec
from msgspec import Raw

from cairn.accounts.cross_signing import MASTER, SELF_SIGNING, USER_SIGNING, trusted_keys
from cairn.accounts.device_keys import DeviceSettings
from cairn.accounts.key_queries import PublishedKeys, published_keys
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import too_large
from cairn.protocol.signing import signatures_by, signed_bytes, with_signature
from cairn.runtime.places import CLIENT_PATIENCE_S, Places
from cairn.services.accounts.scatter import scatter
from cairn.services.keys.peers import ask_peers, by_server

MAX_ANSWER_BYTES = 64 << 20
FEW_USERS, LARGE_AT_ONCE = 100, 4
"""A large query needs every shard. If a crowd's all began, each would be refused by some shard."""

Wanted = dict[str, list[str]]
"""Device IDs by user. None listed means all."""


class Found(msgspec.Struct):
    device_keys: dict[str, dict[str, Raw] | Raw] = {}
    master_keys: dict[str, Raw] = {}
    self_signing_keys: dict[str, Raw] = {}
    user_signing_keys: dict[str, Raw] = {}
    failures: JsonObject = {}


class _PeerAnswer(msgspec.Struct):
    device_keys: dict[str, dict[str, JsonObject]] = {}
    master_keys: dict[str, JsonObject] = {}
    self_signing_keys: dict[str, JsonObject] = {}


async def query_keys(front: Front, requester: str, wanted: Wanted, timeout_ms: int) -> Found:
    servers = by_server(wanted)
    ours = servers.pop(front.server_name, {})
    bodies: dict[str, JsonObject] = {s: {"device_keys": users} for s, users in servers.items()}
    found, (answers, failures) = await asyncio.gather(
        local_keys(front, ours, requester),
        ask_peers(front, "v1/user/keys/query", bodies, _PeerAnswer, timeout_ms, is_shared=True),
    )
    found.failures = failures
    for server in servers.keys() - failures.keys():
        for user_id in servers[server]:
            found.device_keys[user_id] = answers["device_keys"].get(user_id, {})
    found.master_keys |= answers["master_keys"]
    found.self_signing_keys |= answers["self_signing_keys"]
    await _add_own_signatures(front, requester, found)
    return found


async def local_keys(front: Front, wanted: Wanted, requester: str | None = None) -> Found:
    """With no `requester` it is for another server."""
    found, size = Found(), 0

    async def read(shard: int, user_ids: list[str]) -> None:
        nonlocal size
        while user_ids:
            page = await front.cluster.call(published_keys, shard, user_ids)
            if (size := size + sum(keys.size for keys in page.values())) > MAX_ANSWER_BYTES:
                raise too_large("Those users have too many keys for one answer. Ask for fewer")
            for user_id, keys in page.items():
                if requester is None:
                    _hide_names(front, keys)
                _add_published(found, user_id, keys, set(wanted[user_id]), requester)
            user_ids = user_ids[len(page) :]

    is_large = len(wanted) > FEW_USERS
    async with front.service(_large_queries).take(CLIENT_PATIENCE_S) if is_large else nullcontext():
        by_shard = front.cluster.by_shard(filter(front.is_local, wanted))
        await asyncio.gather(*[read(*each) for each in by_shard.items()])
    return found


def _large_queries(front: Front) -> Places:
    return Places(LARGE_AT_ONCE)


async def device_list(front: Front, user_id: str) -> JsonObject:
    """A local user's whole list, as another server fetches it after missing an update."""
    [batch] = await scatter(front, published_keys, [user_id])
    keys = batch[user_id]
    _hide_names(front, keys)
    devices = [
        {"device_id": device_id, "keys": Raw(key), **_naming(name)}
        for device_id, (key, name) in keys.devices.items()
    ]
    signing = {f"{u}_key": Raw(key) for u, key in keys.signing.items() if u != USER_SIGNING}
    return {"user_id": user_id, "stream_id": keys.version, "devices": devices, **signing}


def _add_published(
    found: Found, user_id: str, keys: PublishedKeys, devices: set[str], requester: str | None
) -> None:
    found.device_keys[user_id] = {
        device_id: _with_name(key, name)
        for device_id, (key, name) in keys.devices.items()
        if not devices or device_id in devices
    }
    shown = {MASTER: found.master_keys, SELF_SIGNING: found.self_signing_keys}
    if user_id == requester:
        shown[USER_SIGNING] = found.user_signing_keys
    for usage in shown.keys() & keys.signing.keys():
        shown[usage][user_id] = Raw(keys.signing[usage])


def _hide_names(front: Front, keys: PublishedKeys) -> None:
    if not front.settings.of(DeviceSettings).share_names:
        keys.devices = {device_id: (key, None) for device_id, (key, _) in keys.devices.items()}


def _naming(name: str | None) -> JsonObject:
    return {} if name is None else {"device_display_name": name}


def _with_name(key: bytes, name: str | None) -> Raw:
    """Stored keys are JSON objects that are never empty and have no `unsigned`."""
    unsigned = msgspec.json.encode(_naming(name))
    return Raw(b'%s,"unsigned":%s}' % (key[:-1], unsigned))


async def _add_own_signatures(front: Front, requester: str, found: Found) -> None:
    others = [user_id for user_id in found.master_keys if user_id != requester]
    trusted = await front.cluster.call(trusted_keys, requester, others) if others else {}
    for user_id, stored in trusted.items():
        signed, master = decode_object(stored), decode_object(found.master_keys[user_id])
        if isinstance(master.get("signatures", {}), dict) and (
            signed_bytes(signed) == signed_bytes(master)
        ):
            for key_id, signature in signatures_by(signed, requester).items():
                master = with_signature(master, requester, key_id, signature)
            found.master_keys[user_id] = Raw(msgspec.json.encode(master))
