"""Cross-signing keys, and the signatures that users put on keys.

A signature on one's own key is kept inside that key. One on another user's master key is private
to the signer, so it is kept on the signer's shard.
"""

from cairn.accounts.device_keys import (
    KEY_QUOTA,
    MAX_SIGNED_KEY_BYTES,
    device_keys_of,
    keep_signatures,
    put_device_keys,
)
from cairn.accounts.device_lists import SIGNING_UPDATE, Change, publish_change, tell_own_devices
from cairn.accounts.pool import Kind
from cairn.accounts.quotas import Quota
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError, forbidden, invalid_param, not_found, too_large
from cairn.protocol.signing import (
    KEY_PREFIX,
    decode_base64,
    signatures_by,
    signed_bytes,
    verify_json,
    with_signature,
)

MASTER, SELF_SIGNING, USER_SIGNING = USAGES = ("master", "self_signing", "user_signing")

SIGNING_KEYS = Records(106, "cross-signing keys", bytes, Retention(Keep.FLOOR, "Three a user."))
TRUSTED = Records(107, "signed users", bytes, Retention(Keep.FLOOR, "Up to 4 MiB a signer."))
"""By signer and signed user: that user's master key with only this signature."""
SIGNING_KIND = Kind("cross-signing keys", SIGNING_KEYS.table)
TRUST_QUOTA = Quota.in_pool(Kind("signatures on other users", TRUSTED.table), 4 << 20, share=0.005)


def invalid_signature(message: str) -> MatrixError:
    return MatrixError(400, "M_INVALID_SIGNATURE", message)


def public_key_of(key: JsonObject) -> str:
    """The one public key of a cross-signing key, which is also its name.

    An imported key may hold it under any ID.
    """
    keys = key.get("keys")
    return str(next(iter(keys.values()), "")) if isinstance(keys, dict) else ""


def signing_keys_of(shard: Shard, user_id: str) -> dict[str, JsonObject]:
    stored = {usage: SIGNING_KEYS.get(shard, user_id, usage) for usage in USAGES}
    return {usage: decode_object(key) for usage, key in stored.items() if key}


@command("accounts.set_signing_keys", subject=Subject("signing keys"))
def set_signing_keys(shard: Shard, user_id: str, upload: dict[str, bytes], proven: bool) -> bool:
    """Store keys by usage. False if that would replace an identity and the user is not `proven`."""
    refuse_if_deactivated(shard, user_id)
    held = signing_keys_of(shard, user_id)
    new = {usage: decode_object(key) for usage, key in upload.items()}
    changed = [u for u in new if u not in held or signed_bytes(held[u]) != signed_bytes(new[u])]
    if not changed:
        shard.await_effects()
        return True
    if MASTER in held and not proven:
        return False
    master = new.get(MASTER) or held.get(MASTER)
    if master is None:
        raise MatrixError(400, "M_MISSING_PARAM", "There is no master key")
    for usage, key in new.items():
        _check_signing_key(shard, user_id, usage, key, master)
    replaced = sum(len(encode_canonical(held[usage])) for usage in new if usage in held)
    SIGNING_KIND.admit(shard, user_id, sum(map(len, upload.values())) - replaced)
    for usage in USAGES:
        if usage in new:
            kept = keep_signatures(new[usage], held.get(usage), user_id)
            SIGNING_KEYS.put(shard, user_id, usage, value=encode_canonical(kept))
        elif MASTER in changed:
            SIGNING_KEYS.delete(shard, user_id, usage)
    _signing_keys_changed(shard, user_id)
    return True


@operation("accounts.sign_own_key", binds_request=True, is_ordered=True)
def sign_own_key(shard: Shard, user_id: str, name: str, upload: bytes) -> None:
    """Add the self-signing key's signature to a device, or devices' to the master key."""
    KEY_QUOTA.admit(shard, user_id, len(upload), overdraft=True)
    signed, held = decode_object(upload), signing_keys_of(shard, user_id)
    if MASTER in held and name == public_key_of(held[MASTER]):
        key = _countersign(held[MASTER], signed, user_id, _device_signers(shard, user_id, signed))
        if key != held[MASTER]:
            SIGNING_KEYS.put(shard, user_id, MASTER, value=encode_canonical(key))
            _signing_keys_changed(shard, user_id)
        else:
            shard.await_effects()
    elif device := device_keys_of(shard, user_id, name):
        key = _countersign(device, signed, user_id, _signer(held, SELF_SIGNING))
        if key != device:
            put_device_keys(shard, user_id, name, key)
        else:
            shard.await_effects()
    else:
        raise not_found("There is no such key")


@operation("accounts.sign_user", binds_request=True, is_ordered=True)
def sign_user(shard: Shard, user_id: str, other: str, master: bytes, upload: bytes) -> None:
    """Record that the user vouches for `master`, the other user's current master key."""
    bare = decode_object(signed_bytes(decode_object(master)))
    signer = _signer(signing_keys_of(shard, user_id), USER_SIGNING)
    key = encode_canonical(_countersign(bare, decode_object(upload), user_id, signer))
    TRUST_QUOTA.charge(shard, user_id, len(key) - len(TRUSTED.get(shard, user_id, other) or b""))
    TRUSTED.put(shard, user_id, other, value=key)
    tell_own_devices(shard, user_id, about=other)


@operation("accounts.trusted_keys")
def trusted_keys(shard: Shard, user_id: str, others: list[str]) -> dict[str, bytes]:
    return {other: key for other in others if (key := TRUSTED.get(shard, user_id, other))}


def is_signing_key(shard: Shard, user_id: str, name: str) -> bool:
    return name in map(public_key_of, signing_keys_of(shard, user_id).values())


def forget_signing_keys(shard: Shard, user_id: str) -> None:
    SIGNING_KEYS.delete_under(shard, user_id)


def _check_signing_key(
    shard: Shard, user_id: str, usage: str, key: JsonObject, master: JsonObject
) -> None:
    usages = key.get("usage")
    if key.get("user_id") != user_id or not isinstance(usages, list) or usage not in usages:
        raise invalid_param(f"The {usage} key names another user or usage")
    if key.get("keys") != {KEY_PREFIX + (name := public_key_of(key)): name}:
        raise invalid_param("A cross-signing key must hold one Ed25519 key, named after itself")
    if DEVICES.get(shard, user_id, name):
        raise forbidden(f"The {usage} key has the same name as a device")
    public = public_key_of(master)
    if usage != MASTER and not _is_signed(key, user_id, KEY_PREFIX + public, public):
        raise invalid_signature(f"The {usage} key is not signed by the master key")


def _signer(held: dict[str, JsonObject], usage: str) -> dict[str, str]:
    if usage not in held:
        raise not_found(f"You have no {usage} key")
    public = public_key_of(held[usage])
    return {KEY_PREFIX + public: public}


def _device_signers(shard: Shard, user_id: str, signed: JsonObject) -> dict[str, str]:
    signers = {}
    for key_id in signatures_by(signed, user_id):
        device = device_keys_of(shard, user_id, key_id.removeprefix(KEY_PREFIX))
        if device and isinstance(keys := device.get("keys"), dict) and key_id in keys:
            signers[key_id] = keys[key_id]
    return signers


def _countersign(
    key: JsonObject, signed: JsonObject, user_id: str, signers: dict[str, str]
) -> JsonObject:
    """`key` with those signatures of `signed` that are by `signers`, which must all hold."""
    if signed_bytes(key) != signed_bytes(signed):
        raise invalid_param("The signed key differs from the published one")
    offered = {k: text for k, text in signatures_by(signed, user_id).items() if k in signers}
    if not offered or not all(_is_signed(signed, user_id, k, signers[k]) for k in offered):
        raise invalid_signature("The key has no valid signature by a key that may sign it")
    for key_id, signature in offered.items():
        key = with_signature(key, user_id, key_id, signature)
    if len(encode_canonical(key)) > MAX_SIGNED_KEY_BYTES:
        raise too_large("The key has too many signatures")
    return key


def _is_signed(value: JsonObject, user_id: str, key_id: str, public: str) -> bool:
    return verify_json(value, user_id, key_id, decode_base64(public) or b"")


def _signing_keys_changed(shard: Shard, user_id: str) -> None:
    held = signing_keys_of(shard, user_id)
    public = {f"{usage}_key": held[usage] for usage in (MASTER, SELF_SIGNING) if usage in held}
    tell_own_devices(shard, user_id, about=user_id)
    publish_change(shard, Change(user_id, SIGNING_UPDATE, {"user_id": user_id} | public))
