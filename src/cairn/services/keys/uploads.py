"""Checking and storing the keys and signatures that a device uploads."""

from http import HTTPStatus
from typing import Any

import msgspec

from cairn.accounts.cross_signing import set_signing_keys, sign_own_key, sign_user
from cairn.accounts.device_keys import MAX_KEY_BYTES, MAX_SIGNED_KEY_BYTES, upload_keys
from cairn.accounts.one_time_keys import MAX_KEYS
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical, encode_checked
from cairn.protocol.errors import (
    MatrixError,
    bad_json,
    invalid_param,
    not_found,
    retry_later,
    too_large,
)
from cairn.protocol.identifiers import fits_identifier
from cairn.services.accounts.authenticator import Requester
from cairn.services.keys.peers import DEFAULT_TIMEOUT_MS
from cairn.services.keys.queries import query_keys

MAX_ONE_TIME_KEY_BYTES = 4 << 10
MAX_SIGNED_KEYS = 1000

Signatures = dict[str, dict[str, str]]


class DeviceKeys(msgspec.Struct):
    user_id: str
    device_id: str
    algorithms: list[str]
    keys: dict[str, str]
    signatures: Signatures


class SigningKey(msgspec.Struct):
    user_id: str
    usage: list[str]
    keys: dict[str, str]
    signatures: Signatures = {}


class _OneTimeKey(msgspec.Struct):
    key: str
    signatures: Signatures = {}


class Upload(msgspec.Struct):
    device_keys: JsonObject | None = None
    one_time_keys: dict[str, str | JsonObject] | None = None
    fallback_keys: dict[str, str | JsonObject] | None = None


async def upload(front: Front, who: Requester, keys: Upload) -> dict[str, int]:
    identity = None
    if (device := keys.device_keys) is not None:
        identity = _encoded(device, DeviceKeys, MAX_KEY_BYTES)
        if (device["user_id"], device["device_id"]) != (who.user_id, who.device_id):
            raise bad_json("The keys name another user or device")
    once, fallback = _one_time(keys.one_time_keys or {}), _one_time(keys.fallback_keys or {})
    return await front.cluster.call(
        upload_keys, who.user_id, who.device_id, identity, once, fallback
    )


async def upload_signing_keys(
    front: Front, user_id: str, keys: dict[str, JsonObject], proven: bool
) -> bool:
    """False if the user must first prove who they are."""
    encoded = {usage: _encoded(key, SigningKey, MAX_KEY_BYTES) for usage, key in keys.items()}
    return await front.cluster.call(set_signing_keys, user_id, encoded, proven)


async def upload_signatures(
    front: Front, signer: str, signed: dict[str, dict[str, JsonObject]]
) -> JsonObject:
    """Store each good signature, and return why the others were refused."""
    if sum(map(len, signed.values())) > MAX_SIGNED_KEYS:
        raise too_large(f"One request may sign at most {MAX_SIGNED_KEYS} keys")
    others: dict[str, list[str]] = {user_id: [] for user_id in signed if user_id != signer}
    found = await query_keys(front, signer, others, DEFAULT_TIMEOUT_MS)
    failures: JsonObject = {}
    for user_id, keys in signed.items():
        master = found.master_keys.get(user_id)
        for name, key in keys.items():
            try:
                await _store_signature(front, signer, user_id, name, key, master)
            except MatrixError as error:
                if error.status == HTTPStatus.TOO_MANY_REQUESTS or error.status >= 500:
                    raise
                reason = {"errcode": error.errcode, "error": error.message}
                failures.setdefault(user_id, {})[name] = reason
    if found.failures:  # Clients repeat a refused request, but not a refused signature.
        raise retry_later(f"{min(found.failures)} did not say what its user's keys are", 5000)
    return failures


async def _store_signature(
    front: Front, signer: str, user_id: str, name: str, key: JsonObject, master: msgspec.Raw | None
) -> None:
    encoded = _encoded(key, JsonObject, MAX_SIGNED_KEY_BYTES)
    if user_id == signer:
        await front.cluster.call(sign_own_key, signer, name, encoded)
    elif master is None:
        raise not_found("That user has no master key")
    else:
        canonical = encode_canonical(decode_object(master))
        await front.cluster.call(sign_user, signer, user_id, canonical, encoded)


def _one_time(keys: dict[str, str | JsonObject]) -> dict[str, bytes]:
    if len(keys) > MAX_KEYS:
        raise too_large(f"A device may hold at most {MAX_KEYS} one-time keys")
    if not all(map(fits_identifier, keys)):
        raise invalid_param("A key ID may have at most 255 bytes")
    shape = str | _OneTimeKey
    return {name: _encoded(key, shape, MAX_ONE_TIME_KEY_BYTES) for name, key in keys.items()}


def _encoded(key: str | JsonObject, shape: Any, limit: int) -> bytes:
    if len(encoded := stored_form(key, shape)) > limit:
        raise too_large(f"A key of this kind may be at most {limit} bytes")
    return encoded


def stored_form(key: object, shape: Any) -> bytes:
    """The key with every field that its signatures cover, whether or not `shape` names it."""
    try:
        msgspec.convert(key, shape)
    except msgspec.ValidationError as error:
        raise bad_json(f"Invalid key: {error}") from None
    if isinstance(key, dict):
        key = {name: value for name, value in key.items() if name != "unsigned"}
    return encode_checked(key, strict=False)
