"""What Synapse holds of each subject, in the form in which `shard.inventory` lists ours.

These queries are kept apart from those of the copy. They leave out only what a counted loss names,
so whatever else the copy passes over shows as a difference.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from cairn.accounts.account_data import TAGS
from cairn.importing.shard.inventory import Kind
from cairn.importing.synapse import accounts, media, push, rooms
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.keys import UNFIT_KEYS
from cairn.importing.synapse.states import PARTIAL_JOINS
from cairn.importing.synapse.tables import IS_BARRED, TAGS_OBJECT
from cairn.rooms.views.default_rules import PUSH_RULES

RULES_LEVEL = 8
"""Shards of an earlier release cannot list push rules."""


class Inventory(NamedTuple):
    kind: Kind
    items: str
    """A query for rows of a subject, and then the fields of one of its items."""
    followed: tuple[str, ...]
    """The parts of `following` whose changes are compared again."""
    ends_in_json: bool = False
    from_level: int = 0


class Family(NamedTuple):
    subjects: str
    copy_afresh: Callable[[Copier, str], Awaitable[None]]
    inventories: list[Inventory]


_IS_CLOSED = """(deactivated <> 0 OR is_guest <> 0
    OR name IN (SELECT user_id FROM users_pending_deactivation))"""


def _of_open_accounts(items: str) -> str:
    return f"""SELECT i.* FROM ({items}) i(owner)
    JOIN users ON name = owner WHERE NOT {_IS_CLOSED}"""


_ACCOUNT = f"""SELECT name, CASE WHEN %(has_passwords)s AND starts_with(password_hash, '$2')
    AND NOT ({_IS_CLOSED} OR {IS_BARRED}) THEN password_hash ELSE '' END,
    admin <> 0, {_IS_CLOSED}, EXISTS (SELECT FROM erased_users WHERE user_id = name),
    suspended IS TRUE, locked IS TRUE FROM users"""

_PROFILE = f"SELECT full_user_id, key FROM profiles, jsonb_object_keys({accounts.PROFILE}) key"

_SIGNING_KEYS = "SELECT DISTINCT user_id, keytype FROM e2e_cross_signing_keys"

_DEVICES = """SELECT user_id, device_id, what, key_id FROM (
    SELECT user_id, device_id, text 'device', text '' FROM devices
    UNION ALL SELECT user_id, device_id, 'keys', '' FROM e2e_device_keys_json
    UNION ALL SELECT user_id, device_id, 'once', algorithm || ':' || key_id
    FROM e2e_one_time_keys_json
    UNION ALL SELECT user_id, device_id, 'fallback', algorithm || ':' || key_id
    FROM e2e_fallback_keys_json
) parts(user_id, device_id, what, key_id)
JOIN devices USING (user_id, device_id) WHERE hidden IS NOT TRUE"""

_INBOX = """SELECT user_id, device_id, stream_id FROM device_inbox
JOIN devices USING (user_id, device_id) WHERE hidden IS NOT TRUE"""

_BACKUPS = """SELECT user_id, version, text '', text ''
FROM e2e_room_keys_versions WHERE deleted = 0
UNION ALL SELECT user_id, version, room_id, session_id FROM e2e_room_keys
JOIN e2e_room_keys_versions USING (user_id, version) WHERE deleted = 0"""

_SETTINGS = f"""SELECT user_id, text '', account_data_type, content FROM account_data
WHERE account_data_type <> '{PUSH_RULES}'
UNION ALL SELECT user_id, room_id, account_data_type, content FROM room_account_data
WHERE account_data_type <> '{TAGS}'
UNION ALL SELECT user_id, room_id, '{TAGS}', (
    SELECT {TAGS_OBJECT} FROM room_tags WHERE (user_id, room_id) = (r.user_id, r.room_id))
FROM (SELECT user_id, room_id FROM room_tags
    UNION SELECT user_id, room_id FROM room_tags_revisions) r
UNION ALL SELECT user_name, '', '{PUSH_RULES}', NULL
FROM (SELECT user_name FROM push_rules UNION SELECT user_name FROM push_rules_enable) r
UNION ALL SELECT full_user_id, NULL, filter_id::text, NULL FROM user_filters"""

_RULES = """SELECT user_name, own FROM push_rules,
regexp_replace(rule_id, '^([^/]*/){0,2}', '') own
WHERE priority_class BETWEEN 1 AND 5 AND NOT starts_with(own, '.')"""

_PUSHERS = f"SELECT user_name, app_id, pushkey FROM {push.USABLE_PUSHERS} WHERE NOT is_barred"

_ROOMS = f"""SELECT room_id FROM rooms r WHERE coalesce(room_version, '1') = ANY(%(versions)s)
AND EXISTS (SELECT FROM current_state_events WHERE room_id = r.room_id)
AND room_id NOT IN ({PARTIAL_JOINS})"""

_FILES = f"{media.UPLOADED_FILES} AND media_length IS NOT NULL"
_UPLOADS = f"""SELECT media_id, media_length, {media.IS_PUBLIC}, quarantined_by IS NOT NULL,
    safe_from_quarantine FROM {_FILES}"""

FAMILIES = (
    Family(
        "SELECT name FROM users",
        accounts.copy_afresh,
        [
            Inventory(Kind.ACCOUNT, _ACCOUNT, ("accounts", "erasures")),
            Inventory(Kind.PROFILE, _PROFILE, ("identities",)),
            Inventory(Kind.SIGNING_KEYS, _of_open_accounts(_SIGNING_KEYS), ("identities",)),
            Inventory(Kind.DEVICES, _of_open_accounts(_DEVICES), (UNFIT_KEYS,)),
            Inventory(Kind.INBOX, _of_open_accounts(_INBOX), (UNFIT_KEYS,)),
            Inventory(Kind.BACKUPS, _of_open_accounts(_BACKUPS), (UNFIT_KEYS,)),
            Inventory(Kind.SETTINGS, _of_open_accounts(_SETTINGS), ("settings",), True),
            Inventory(Kind.RULES, _of_open_accounts(_RULES), ("settings",), from_level=RULES_LEVEL),
            Inventory(Kind.PUSHERS, _PUSHERS, ("pushers",)),
        ],
    ),
    Family(
        _ROOMS,
        rooms.copy_current_state,
        [Inventory(Kind.STATE, "SELECT room_id, event_id FROM current_state_events", ())],
    ),
    Family(
        "SELECT room_alias FROM room_aliases",
        rooms.copy_alias,
        [Inventory(Kind.ALIAS, "SELECT room_alias, room_id FROM room_aliases", ("aliases",))],
    ),
    Family(
        f"SELECT media_id FROM {_FILES}",
        media.copy_upload,
        [Inventory(Kind.UPLOAD, _UPLOADS, ("uploads",))],
    ),
)
