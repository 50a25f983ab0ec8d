"""Copying an account's devices with their tokens, encryption keys and inboxes, and its backups."""

import secrets
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

from cairn.accounts.backups import Backup, RoomKey
from cairn.accounts.cross_signing import public_key_of
from cairn.accounts.one_time_keys import Fallback
from cairn.accounts.sessions import Device, Renewal
from cairn.importing.shard.accounts import (
    DeviceCopy,
    copy_backup,
    copy_devices,
    copy_inbox,
    copy_room_keys,
    copy_trusted_keys,
    drop_devices,
    drop_messages,
)
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import SqlRow, among
from cairn.importing.synapse.stored_json import clean_object, read_json
from cairn.importing.writer import fits, in_batches
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.signing import signed_bytes, with_signature
from cairn.runtime.clock import now_ms
from cairn.services.accounts.tokens import hash_token
from cairn.services.keys.uploads import DeviceKeys, SigningKey, stored_form

T = TypeVar("T")

UNFIT_KEYS = "unfit keys"
"""In `Copier.changed`. Members have too many keys to compare after each change in a cutover."""

_ONE_TIME = str | JsonObject

_DEVICES = f"""
SELECT device_id, display_name, coalesce(last_seen, 0), coalesce(ip, ''), key_json,
    ARRAY(SELECT ARRAY[algorithm || ':' || key_id, k.key_json] FROM e2e_one_time_keys_json k
        WHERE (k.user_id, k.device_id) = (d.user_id, d.device_id) ORDER BY ts_added_ms, key_id),
    ARRAY(SELECT json_build_array(algorithm || ':' || key_id, k.key_json, used)
        FROM e2e_fallback_keys_json k WHERE (k.user_id, k.device_id) = (d.user_id, d.device_id)),
    ARRAY(SELECT json_build_array(a.token, a.valid_until_ms, fresh.token, earlier.token)
        FROM access_tokens a
        LEFT JOIN refresh_tokens fresh ON fresh.id = a.refresh_token_id
            AND coalesce(least(fresh.expiry_ts, fresh.ultimate_session_expiry_ts) > %(now)s, true)
        LEFT JOIN refresh_tokens earlier ON earlier.next_token_id = fresh.id
            AND a.used IS NOT TRUE
        WHERE (a.user_id, a.device_id) = (d.user_id, d.device_id) AND a.puppets_user_id IS NULL
        ORDER BY a.id DESC)
FROM devices d LEFT JOIN e2e_device_keys_json USING (user_id, device_id)
WHERE user_id = %(user)s AND hidden IS NOT TRUE AND {among("device_id")}"""

_NEWEST_KEYS = """SELECT DISTINCT ON (keytype) keytype, keydata FROM e2e_cross_signing_keys
WHERE user_id = %(user)s ORDER BY keytype, stream_id DESC"""

_TRUSTED = """
SELECT target_user_id, target_device_id, key_id, signature, keydata
FROM e2e_cross_signing_signatures s, LATERAL (
    SELECT keydata FROM e2e_cross_signing_keys WHERE user_id = target_user_id
    AND keytype = 'master' ORDER BY stream_id DESC LIMIT 1) newest
WHERE s.user_id = %(user)s AND target_user_id <> s.user_id"""

_INBOX = """SELECT device_id, stream_id, message_json FROM device_inbox
JOIN devices USING (user_id, device_id) WHERE user_id = %(user)s AND hidden IS NOT TRUE"""

_ROOM_KEYS = """SELECT version, room_id, session_id, coalesce(first_message_index, 0),
    coalesce(forwarded_count, 0), is_verified IS TRUE, session_data FROM """
_OWN_ROOM_KEYS = "(SELECT * FROM e2e_room_keys WHERE user_id = %(user)s) own"
_CHANGED_ROOM_KEYS = f"""(
    SELECT (key->>0)::bigint, key->>1, key->>2 FROM unnest(%(only)s::text[]::json[]) key
) changed(version, room_id, session_id)
LEFT JOIN {_OWN_ROOM_KEYS} USING (version, room_id, session_id)"""


class KeyCopy:
    def __init__(self, copier: Copier, user_id: str) -> None:
        self._database = copier.database
        self._writer = copier.writer
        self._user_id = user_id
        self._changed = copier.changed
        self._signatures: dict[str, dict[str, str]] = {}
        """The user's on their own keys, which Synapse keeps apart: by device ID or public key."""

    async def signing_keys(self) -> dict[str, bytes]:
        """Call this first."""
        signatures = await self._database.rows(
            """SELECT target_device_id, key_id, signature FROM e2e_cross_signing_signatures
            WHERE user_id = %(user)s AND target_user_id = user_id""",
            user=self._user_id,
        )
        for target, key_id, signature in signatures:
            self._signatures.setdefault(target, {})[key_id] = signature
        rows = await self._database.rows(_NEWEST_KEYS, user=self._user_id)
        keys = {u: decode_object(key) for u, text in rows if (key := self._key(text, SigningKey))}
        signed = {usage: self._signed(key, public_key_of(key)) for usage, key in keys.items()}
        return {usage: key for usage, key in signed.items() if self._fits(key, beside=2)}

    async def copy_devices(self, is_barred: bool, only: list[str] | None) -> None:
        gone = set(only or ())
        pages = self._database.pages(_DEVICES, user=self._user_id, now=now_ms(), only=only)
        async for rows in pages:
            gone -= {row[0] for row in rows}
            for devices in in_batches(self._device(row, is_barred) for row in rows):
                await self._writer.write(copy_devices, self._user_id, devices)
        for device_ids in in_batches(gone):
            await self._writer.call(drop_devices, self._user_id, device_ids)

    async def copy_inbox(self, only: list[tuple[str, int]] | None) -> None:
        """`only` has devices and positions."""
        gone, query = set(only or ()), _INBOX + " AND stream_id = ANY(%(positions)s)" * bool(only)
        positions = [position for _, position in gone]
        async for rows in self._database.pages(query, user=self._user_id, positions=positions):
            gone -= {(name, at) for name, at, _ in rows}
            events = ((name, at, clean_object(text)) for name, at, text in rows)
            for messages in self._batches(each for each in events if self._keeps(each[2])):
                await self._writer.write(copy_inbox, self._user_id, messages)
        for delivered in in_batches(gone):
            await self._writer.call(drop_messages, self._user_id, delivered)

    async def copy_trusted_keys(self) -> None:
        async for rows in self._database.pages(_TRUSTED, user=self._user_id):
            for keys in self._batches(filter(None, map(self._trusted_key, rows))):
                await self._writer.write(copy_trusted_keys, self._user_id, keys)

    async def copy_backups(self, only: list[str] | None) -> None:
        """`only` has JSON arrays of a version, a room and a session."""
        user_id, write = self._user_id, self._writer.write
        versions = await self._database.rows(
            """SELECT version, algorithm, auth_data, coalesce(etag, 0), deleted <> 0
            FROM e2e_room_keys_versions WHERE user_id = %(user)s""",
            user=user_id,
        )
        for version, algorithm, auth, etag, is_deleted in versions:
            backup = Backup(version, algorithm, clean_object(auth), etag=etag)
            if not (self._keeps(backup.auth_data) and self._fits(backup)):
                backup, is_deleted = Backup(version, "", b""), True
            await write(copy_backup, user_id, backup, is_deleted)
        query = _ROOM_KEYS + (_OWN_ROOM_KEYS if only is None else _CHANGED_ROOM_KEYS)
        if versions:
            async for rows in self._database.pages(query, user=user_id, only=only):
                for keys in self._batches((row[0], self._room_key(row[1:])) for row in rows):
                    await write(copy_room_keys, user_id, keys)

    def _fits(self, item: object, beside: int = 0) -> bool:
        return self._keeps(fits(item, beside))

    def _keeps(self, is_fit: object) -> bool:
        """What is left out is compared, so that it is named as a loss."""
        if not is_fit:
            self._changed[UNFIT_KEYS].add(self._user_id)
        return bool(is_fit)

    def _key(self, text: str, shape: Any) -> bytes:
        """As an upload would store it. Empty if an upload would be refused."""
        try:
            return stored_form(read_json(text), shape)
        except MatrixError:
            self._keeps(False)
            return b""

    def _batches(self, items: Iterable[T]) -> Iterator[list[T]]:
        return in_batches(filter(self._fits, items))

    def _device(self, row: SqlRow, is_barred: bool) -> DeviceCopy:
        device_id, name, seen_ms, address, keys, one_time, fallbacks, tokens = row
        token_hash, renewal = _session(tokens, is_barred)
        identity = keys and self._key(keys, DeviceKeys)
        signed = self._signed(decode_object(identity), device_id) if identity else None
        once = [(key_id, key) for key_id, text in one_time if (key := self._key(text, _ONE_TIME))]
        spare = [
            Fallback(key_id, key, is_used)
            for key_id, text, is_used in fallbacks
            if (key := self._key(text, _ONE_TIME))
        ]
        return DeviceCopy(
            device_id,
            Device(token_hash, name, seen_ms, address, renewal),
            signed if self._fits(signed, beside=2) else None,
            [each for each in once if self._fits(each, beside=2)],
            spare if self._fits(spare, beside=2) else [],
        )

    def _signed(self, key: JsonObject, name: str) -> bytes:
        for key_id, signature in self._signatures.get(name, {}).items():
            key = with_signature(key, self._user_id, key_id, signature)
        return encode_canonical(key)

    def _trusted_key(self, row: SqlRow) -> tuple[str, bytes] | None:
        """None if the other user has replaced the key that was signed."""
        other, signed_name, key_id, signature, text = row
        master = decode_object(signed_bytes(decode_object(clean_object(text) or b"{}")))
        if public_key_of(master) != signed_name:
            return None
        return other, encode_canonical(with_signature(master, self._user_id, key_id, signature))

    def _room_key(self, row: SqlRow) -> RoomKey:
        room_id, session_id, first, forwarded, is_verified, text = row
        if text is None or not self._keeps((data := read_json(text)) is not None):
            return RoomKey(room_id, session_id, (False, 0, 0), b"")
        key = {
            "first_message_index": first,
            "forwarded_count": forwarded,
            "is_verified": is_verified,
            "session_data": data,
        }
        rank = not is_verified, first, forwarded
        return RoomKey(room_id, session_id, rank, encode_canonical(key))


def _session(tokens: list[SqlRow], is_barred: bool) -> tuple[bytes, Renewal | None]:
    """A device keeps its newest token. The others get a soft logout, which erases no keys."""
    hashes = [hash_token(token) for token, *_ in tokens]
    if is_barred or not tokens:
        return secrets.token_bytes(32), Renewal(b"", 0, b"", hashes)
    _, expires_ms, refresh, earlier = tokens[0]
    if not (expires_ms or refresh or hashes[1:]):
        return hashes[0], None
    refresh_hash, earlier_hash = (hash_token(each) if each else b"" for each in (refresh, earlier))
    return hashes[0], Renewal(refresh_hash, expires_ms or 0, earlier_hash, hashes[1:])
