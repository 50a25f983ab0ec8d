"""Claiming one-time keys."""

import asyncio
from typing import Any

import msgspec

from cairn.accounts.one_time_keys import claim_keys
from cairn.accounts.sessions import MAX_DEVICES
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import too_large
from cairn.services.keys.peers import ask_peers, by_server

Claims = dict[str, dict[str, str]]
"""An algorithm by user and device."""


class _PeerAnswer(msgspec.Struct):
    one_time_keys: dict[str, dict[str, dict[str, Any]]] = {}


async def claim(front: Front, claims: Claims, timeout_ms: int) -> JsonObject:
    servers = by_server(claims)
    ours = servers.pop(front.server_name, {})
    bodies: dict[str, JsonObject] = {s: {"one_time_keys": users} for s, users in servers.items()}
    claimed, (answers, failures) = await asyncio.gather(
        claim_local(front, ours),
        ask_peers(front, "v1/user/keys/claim", bodies, _PeerAnswer, timeout_ms),
    )
    return {"one_time_keys": claimed | answers["one_time_keys"], "failures": failures}


async def claim_local(front: Front, claims: Claims) -> JsonObject:
    ours = by_server(claims).get(front.server_name, {})
    if any(len(devices) > MAX_DEVICES for devices in ours.values()):
        raise too_large(f"No user has more than {MAX_DEVICES} devices")
    results = await asyncio.gather(*[front.cluster.call(claim_keys, *one) for one in ours.items()])
    return {
        user_id: {
            device_id: {key_id: msgspec.Raw(key) for key_id, key in keys.items()}
            for device_id, keys in devices.items()
        }
        for user_id, devices in zip(ours, results, strict=True)
        if devices
    }
