"""Copying an account with all that it keeps on the server."""

from typing import NamedTuple

import msgspec

from cairn.accounts.account_data import GLOBAL, TAGS
from cairn.accounts.backups import Backup
from cairn.accounts.memberships import PENDING, remote_membership
from cairn.accounts.profiles import MAX_PROFILE_BYTES
from cairn.accounts.registration_tokens import HOME, RegistrationToken
from cairn.accounts.spellings import add_spelling
from cairn.accounts.users import Account
from cairn.importing.shard.accounts import (
    AccountCopy,
    copy_account,
    copy_account_data,
    copy_backup,
    copy_filters,
    copy_membership,
    copy_registration_token,
    drop_account_data,
    drop_dehydrated,
    empty_account,
    hold_rows,
    leave_rooms,
    spread_profile,
)
from cairn.importing.shard.phase import leave_out
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import among
from cairn.importing.synapse.events import SourceEvent, read_events
from cairn.importing.synapse.identities import copy_links
from cairn.importing.synapse.keys import KeyCopy
from cairn.importing.synapse.push import PUSHER_PART, read_push_rules
from cairn.importing.synapse.stored_json import clean_object, read_json, shorten_numbers
from cairn.importing.synapse.tables import HELD_TABLES, IS_BARRED, TAGS_OBJECT
from cairn.importing.writer import fits, in_fitting_batches
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.identifiers import localpart_of
from cairn.rooms.views.default_rules import PUSH_RULES
from cairn.services.accounts.imported_passwords import imported_hash, is_imported

PROFILE = """(coalesce(fields, '{}') || jsonb_strip_nulls(
    jsonb_build_object('displayname', displayname, 'avatar_url', avatar_url)))"""

IS_RENAMING = "action = 'update_join_states'"
"""Of a row of `scheduled_tasks`: it takes a member's new name or avatar to their rooms."""
_RENAMING = f"""SELECT resource_id FROM scheduled_tasks
WHERE {IS_RENAMING} AND status IN ('scheduled', 'active')"""

_ACCOUNT = f"""
SELECT coalesce(creation_ts, 0), coalesce(password_hash, ''), admin <> 0, deactivated <> 0,
    is_guest <> 0 OR name IN (SELECT user_id FROM users_pending_deactivation),
    EXISTS (SELECT FROM erased_users WHERE user_id = name), {IS_BARRED},
    (SELECT last_value FROM device_lists_sequence), suspended IS TRUE, locked IS TRUE
FROM users WHERE name = %(user)s"""

_ACCOUNT_DATA = f"""
SELECT * FROM (
    SELECT text '{GLOBAL}' AS room_id, account_data_type AS type, content FROM account_data
    WHERE user_id = %(user)s AND account_data_type <> '{PUSH_RULES}'
    UNION ALL SELECT room_id, account_data_type, content FROM room_account_data
    WHERE user_id = %(user)s AND account_data_type <> '{TAGS}'
    UNION ALL SELECT room_id, '{TAGS}', {TAGS_OBJECT}
    FROM room_tags WHERE user_id = %(user)s GROUP BY 1
    UNION ALL SELECT room_id, '{TAGS}', '{{"tags":{{}}}}' FROM room_tags_revisions r
    WHERE user_id = %(user)s
    AND NOT EXISTS (SELECT FROM room_tags WHERE (user_id, room_id) = (r.user_id, r.room_id))
) entries WHERE {among("room_id")}"""

_CLOSING = """SELECT user_id FROM local_current_membership WHERE membership NOT IN ('leave', 'ban')
AND user_id IN (SELECT name FROM users WHERE is_guest <> 0
    UNION ALL SELECT user_id FROM users_pending_deactivation)"""

_HELD = " UNION ALL ".join(
    f"SELECT '{table}', row_number() OVER (), row_to_json(t)::text FROM {table} t WHERE {owned}"
    for table, owned in {**HELD_TABLES, "users": "name = %(user)s AND %(is_unusual)s"}.items()
)


class _User(NamedTuple):
    created_s: int
    password_hash: str
    is_admin: bool
    is_deactivated: bool
    must_close: bool
    """It is a guest, or Synapse had not finished closing it."""
    is_erased: bool
    is_barred: bool
    list_version: int
    is_suspended: bool
    is_locked: bool

    @property
    def is_closed(self) -> bool:
        return self.is_deactivated or self.must_close


async def _read_user(copier: Copier, user_id: str) -> _User | None:
    expires = copier.config.accounts_expire
    rows = await copier.database.rows(_ACCOUNT, user=user_id, expires=expires)
    return _User(*rows[0]) if rows else None


async def _read_open_user(copier: Copier, user_id: str) -> _User | None:
    """A closed one is emptied now, as it may be open again before its own change is copied."""
    user = await _read_user(copier, user_id)
    if user and user.is_closed:
        await copier.writer.call(empty_account, user_id)
        return None
    return user


async def copy_user(copier: Copier, user_id: str) -> None:
    if (user := await _read_user(copier, user_id)) is None:
        return
    await _copy_identity(copier, user_id, user, keys := KeyCopy(copier, user_id))
    if user.is_closed:
        await copier.writer.call(empty_account, user_id)
        return
    await keys.copy_devices(user.is_barred, None)
    await keys.copy_inbox(None)
    await keys.copy_backups(None)
    await _copy_settings(copier, user_id, None)


async def copy_afresh(copier: Copier, user_id: str) -> None:
    """For an account that differs. If this is cut short, it differs still."""
    await copier.open_shards()
    await copier.writer.call(empty_account, user_id)
    await copy_user(copier, user_id)
    await PUSHER_PART.copy(copier, user_id)


async def copy_identity(copier: Copier, name: str) -> None:
    """The name is a user ID, or the local part of one."""
    user_id = name if name.startswith("@") else f"@{name}:{copier.config.server_name}"
    if user := await _read_user(copier, user_id):
        await _copy_identity(copier, user_id, user, KeyCopy(copier, user_id))


async def copy_changed_devices(copier: Copier, user_id: str, device_ids: list[str]) -> None:
    if user := await _read_open_user(copier, user_id):
        await (keys := KeyCopy(copier, user_id)).signing_keys()
        await keys.copy_devices(user.is_barred, device_ids)


async def copy_changed_messages(copier: Copier, user_id: str, changed: list[str]) -> None:
    if await _read_open_user(copier, user_id):
        messages = [msgspec.json.decode(each, type=tuple[str, int]) for each in changed]
        await KeyCopy(copier, user_id).copy_inbox(messages)


async def copy_changed_backups(copier: Copier, user_id: str, keys: list[str]) -> None:
    if await _read_open_user(copier, user_id):
        await KeyCopy(copier, user_id).copy_backups(list(filter(None, keys)))


async def drop_purged_backups(copier: Copier, user_id: str, versions: list[str]) -> None:
    """Closing an account leaves no row of them, and it may be open again by now."""
    query = "SELECT version FROM e2e_room_keys_versions WHERE user_id = %(user)s"
    for version in set(map(int, versions)) - set(await copier.database.column(query, user=user_id)):
        await copier.writer.call(copy_backup, user_id, Backup(version, "", b""), True)


async def copy_changed_settings(copier: Copier, user_id: str, room_ids: list[str]) -> None:
    await copier.writer.call(drop_account_data, user_id, room_ids)
    if await _read_open_user(copier, user_id):
        await _copy_settings(copier, user_id, room_ids)


async def _copy_identity(copier: Copier, user_id: str, user: _User, keys: KeyCopy) -> None:
    """The account's own row, its profile, its cross-signing keys and what is held unused."""
    database, writer, config = copier.database, copier.writer, copier.config
    is_closed = user.is_closed
    account = Account(user.created_s * 1000, "", user.is_admin, is_closed, is_erased=user.is_erased)
    account.is_suspended, account.is_locked_by_admin = user.is_suspended, user.is_locked
    may_sign_in = config.allows_passwords and not (is_closed or user.is_barred)
    if may_sign_in and is_imported(user.password_hash):
        account.password_hash = imported_hash(user.password_hash, config.pepper, config.key)
    signing_keys = {} if is_closed else await keys.signing_keys()
    profile = await read_profile(copier, user_id)
    copy = AccountCopy(account, profile, signing_keys, user.list_version)
    await writer.write(copy_account, user_id, copy)
    await copy_links(copier, user_id, user.is_barred)
    localpart = localpart_of(user_id)
    if localpart != localpart.lower():
        await writer.write(add_spelling, f"@{localpart.lower()}:{config.server_name}", user_id)
    if not is_closed:
        await keys.copy_trusted_keys()
    held = await database.rows(
        _HELD,
        user=user_id,
        localpart=localpart,
        is_unusual=not account.password_hash and not is_closed,
    )
    for batch in in_fitting_batches((table, number, text.encode()) for table, number, text in held):
        await writer.write(hold_rows, user_id, batch)


async def read_profile(copier: Copier, user_id: str) -> bytes:
    """Without its largest fields, if it is over the limit that the specification sets."""
    query = f"SELECT {PROFILE}::text FROM profiles WHERE full_user_id = %(user)s"
    profile = read_json(shorten_numbers(await copier.database.value(query, user=user_id) or "{}"))
    while len(encoded := encode_canonical(profile)) > MAX_PROFILE_BYTES:
        del profile[max(profile, key=lambda field: len(encode_canonical({field: profile[field]})))]
    return encoded


async def _copy_settings(copier: Copier, user_id: str, room_ids: list[str] | None) -> None:
    database, writer = copier.database, copier.writer
    async for rows in database.pages(_ACCOUNT_DATA, user=user_id, only=room_ids):
        for entries in in_fitting_batches(
            (room, kind, content) for room, kind, text in rows if (content := clean_object(text))
        ):
            await writer.write(copy_account_data, user_id, entries)
    if room_ids is not None and GLOBAL not in room_ids:
        return
    if (rules := await read_push_rules(database, user_id)) and fits(rules):
        await writer.write(copy_account_data, user_id, [(GLOBAL, PUSH_RULES, rules)])
    query = "SELECT filter_id::text, filter_json FROM user_filters WHERE full_user_id = %(user)s"
    async for rows in database.pages(query, user=user_id):
        for filters in in_fitting_batches(
            (name, definition) for name, text in rows if (definition := clean_object(text))
        ):
            await writer.write(copy_filters, user_id, filters)


async def copy_memberships_in(copier: Copier, room_id: str, user_ids: list[str] | None) -> None:
    """Invites and knocks in rooms that we are not in, their ends, and what users forgot."""
    query = f"""SELECT event_id, c.user_id, forgotten = 1 FROM local_current_membership c
    JOIN room_memberships USING (event_id)
    WHERE c.room_id = %(room)s AND c.membership <> 'join' AND {among("c.user_id")}"""
    database, name = copier.database, copier.config.server_name
    async for rows in database.pages(query, room=room_id, only=user_ids):
        members = {event_id: (user_id, is_forgotten) for event_id, user_id, is_forgotten in rows}
        for each in await read_events(database, name, "e.event_id = ANY(%(ids)s)", ids=[*members]):
            user_id, is_forgotten = members[each.event_id]
            if each.copy is None:
                await copier.writer.write(leave_out, each.room_id, [each.event_id])
                continue
            held = remote_membership(each.copy.event, each.version, _stripped_state(each))
            held.is_forgotten = bool(is_forgotten) and held.membership not in PENDING
            await copier.writer.write(copy_membership, user_id, each.room_id, held)


def _stripped_state(member: SourceEvent) -> list[JsonObject]:
    """Synapse keeps it as the other server sent it, which may be as whole events."""
    given = member.unsigned.get("invite_room_state") or member.unsigned.get("knock_room_state")
    fields = {"type": str, "state_key": str, "sender": str, "content": dict}
    return [
        {name: event[name] for name in fields}
        for event in (given if isinstance(given, list) else ())
        if isinstance(event, dict)
        and all(isinstance(event.get(name), kind) for name, kind in fields.items())
    ]


async def copy_closing(copier: Copier, user_id: str) -> None:
    must_leave = await copier.database.rows(f"{_CLOSING} AND user_id = %(user)s", user=user_id)
    call = copier.writer.deferred(leave_rooms, user_id) if must_leave else b""
    await copier.writer.defer(leave_rooms.name, user_id, {"": call})


async def copy_dehydrated(copier: Copier, user_id: str) -> None:
    """It is copied like any device, and signed out at the end so that everyone is told."""
    query = "SELECT device_id FROM dehydrated_devices WHERE user_id = %(user)s"
    device_id = await copier.database.value(query, user=user_id)
    call = b"" if device_id is None else copier.writer.deferred(drop_dehydrated, user_id, device_id)
    await copier.writer.defer(drop_dehydrated.name, user_id, {"": call})


async def copy_renaming(copier: Copier, user_id: str) -> None:
    is_due = await copier.database.rows(f"{_RENAMING} AND resource_id = %(user)s", user=user_id)
    call = copier.writer.deferred(spread_profile, user_id) if is_due else b""
    await copier.writer.defer(spread_profile.name, user_id, {"": call})


async def copy_token(copier: Copier, name: str) -> None:
    rows = await copier.database.rows(
        """SELECT token, uses_allowed, expiry_time, completed FROM registration_tokens
        WHERE token = %(token)s""",
        token=name,
    )
    token, config = RegistrationToken(*rows[0]) if rows else None, copier.config
    if token and (config.registration_checks or not config.allows_registration):
        token.expiry_time = 0  # In Cairn a valid token is all that a newcomer needs.
    await copier.writer.write(copy_registration_token, HOME, name, token)


ACCOUNT_PARTS = (
    CopyPart("accounts", "SELECT name FROM users", copy_user),
    CopyPart("registration tokens", "SELECT token FROM registration_tokens", copy_token),
)
MEMBERSHIP_PART = CopyPart(
    "invites and past rooms",
    "SELECT room_id FROM local_current_membership WHERE membership <> 'join'",
    lambda copier, room_id: copy_memberships_in(copier, room_id, None),
)
DEHYDRATED_PART = CopyPart(
    "dehydrated devices", "SELECT user_id FROM dehydrated_devices", copy_dehydrated
)
RENAMING_PART = CopyPart("unfinished changes of name", _RENAMING, copy_renaming)
CLOSING_PART = CopyPart("closed accounts that are still in rooms", _CLOSING, copy_closing)
