"""Following a running Synapse. Triggers queue the keys of changed rows, which are read afresh."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from cairn.importing.synapse import accounts, media, peers, push, rooms
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.fence import CHANGES_TABLE, add_trigger, alter
from cairn.importing.synapse.reserved_names import reserve_name
from cairn.importing.synapse.tables import HELD_TABLES

CopyChanged = Callable[[Copier, str, list[str]], Awaitable[None]]
"""Takes a subject's key, and the items of it that changed. The subject may be gone."""


class Watch(NamedTuple):
    table: str
    key: str = "user_id"
    item: str = "''"
    occasion: str = "INSERT OR UPDATE OR DELETE"
    condition: str = "true"


class Followed(NamedTuple):
    name: str
    copy: CopyChanged
    watches: list[Watch]


def _whole(copy: Callable[[Copier, str], Awaitable[None]]) -> CopyChanged:
    return lambda copier, key, _: copy(copier, key)


def _each(tables: str, key: str = "user_id", item: str = "''") -> list[Watch]:
    return [Watch(table, key, item) for table in tables.split()]


def _changing(columns: str) -> str:
    return f"INSERT OR DELETE OR UPDATE OF {columns}"


async def _copy_erasure(copier: Copier, user_id: str) -> None:
    await accounts.copy_identity(copier, user_id)
    await copier.writer.await_posts()  # It hides nothing from those who join before shards know.


ERASURES = Followed("erasures", _whole(_copy_erasure), _each("erased_users"))
_PLACING = "INSERT OR UPDATE OF outlier"
EVENTS = "events"
_EVENT_WATCHES = [
    Watch("events", "room_id", "stream_ordering", _PLACING, "stream_ordering > 0 AND NOT outlier"),
    Watch("current_state_delta_stream", "room_id", "stream_id", "INSERT"),
]
LATE_EVENTS = Followed(
    "late events",
    rooms.copy_late_events,
    [
        Watch("events", "room_id", "event_id", "INSERT", "stream_ordering < 0 AND NOT outlier"),
        Watch("events", "room_id", "event_id", "UPDATE OF outlier", "NOT outlier"),
    ],
)
OF_ROOMS = [
    Followed(
        "state",
        rooms.copy_state_keys,
        _each("current_state_events", "room_id", "json_build_array(type, state_key)"),
    ),
    Followed(
        "extremities", _whole(rooms.copy_extremities), _each("event_forward_extremities", "room_id")
    ),
    Followed(
        "redactions",
        rooms.copy_changed_redactions,
        [Watch("redactions", "'all'", "redacts", "INSERT OR UPDATE OF recheck")],
    ),
    Followed("hidden", rooms.hide_senders, _each("room_ban_redactions", "room_id", "user_id")),
    Followed(
        "censored",
        rooms.hide_censored,
        [Watch("event_json", "room_id", "event_id", "UPDATE OF json")],
    ),
    Followed(
        "receipts", rooms.copy_receipts_of, _each("receipts_linearized", "room_id", "user_id")
    ),
    Followed(
        "transactions",
        rooms.copy_transactions_of,
        [Watch("event_txn_id_device_id", "room_id", "event_id", "INSERT")],
    ),
]
MEMBERSHIPS = Followed(
    "memberships",
    accounts.copy_memberships_in,
    [
        Watch("local_current_membership", "room_id", "user_id"),
        Watch("room_memberships", "room_id", "user_id", "UPDATE OF forgotten"),
    ],
)
OTHERS = [
    Followed(
        "accounts",
        _whole(accounts.copy_user),
        [
            Watch("users", "name"),
            *_each("users_pending_deactivation account_validity"),
        ],
    ),
    Followed(
        "identities",
        _whole(accounts.copy_identity),
        [
            Watch("profiles", "full_user_id"),
            Watch("delayed_events", "user_localpart"),
            Watch("user_external_ids"),
            *_each("device_lists_stream e2e_cross_signing_keys e2e_cross_signing_signatures"),
            *(Watch(table) for table in HELD_TABLES if table != "delayed_events"),
        ],
    ),
    Followed(
        "devices",
        accounts.copy_changed_devices,
        [
            Watch("devices", item="device_id"),
            Watch("e2e_cross_signing_signatures", item="target_device_id"),
            *_each("access_tokens refresh_tokens e2e_device_keys_json", item="device_id"),
            *_each("e2e_one_time_keys_json e2e_fallback_keys_json", item="device_id"),
        ],
    ),
    Followed(
        "inboxes",
        accounts.copy_changed_messages,
        _each("device_inbox", item="json_build_array(device_id, stream_id)"),
    ),
    Followed(
        "backups",
        accounts.copy_changed_backups,
        [
            Watch("e2e_room_keys_versions"),
            Watch("e2e_room_keys", item="json_build_array(version, room_id, session_id)"),
        ],
    ),
    Followed(
        "purged backups",
        accounts.drop_purged_backups,
        [Watch("e2e_room_keys_versions", item="version", occasion="DELETE")],
    ),
    Followed(
        "settings",
        accounts.copy_changed_settings,
        [
            Watch("account_data"),
            Watch("user_filters", "full_user_id"),
            *_each("push_rules push_rules_enable", "user_name"),
            *_each("room_account_data room_tags room_tags_revisions", item="room_id"),
        ],
    ),
    Followed(
        "pushers",
        _whole(push.PUSHER_PART.copy),
        [
            Watch("pushers", "user_name", occasion=_changing("ts, data, enabled, device_id")),
            Watch("devices", occasion="DELETE"),
            Watch("users", "name"),
            *_each("users_pending_deactivation account_validity"),
        ],
    ),
    Followed("names", _whole(reserve_name), _each("local_current_membership")),
    Followed("tokens", _whole(accounts.copy_token), _each("registration_tokens", "token")),
    Followed("aliases", _whole(rooms.copy_alias), _each("room_aliases", "room_alias")),
    Followed("listings", _whole(rooms.copy_listing), _each("rooms", "room_id")),
    Followed("blocks", _whole(rooms.copy_block), _each("blocked_rooms", "room_id")),
    Followed(
        "reports",
        _whole(rooms.copy_reports),
        _each("event_reports room_reports user_reports", "'all'"),
    ),
    Followed(
        "keys",
        _whole(peers.copy_server_keys),
        _each("server_keys_json server_signature_keys", "server_name"),
    ),
    Followed(
        "closings",
        _whole(accounts.copy_closing),
        [Watch("users", "name"), *_each("users_pending_deactivation local_current_membership")],
    ),
    Followed("dehydrated", _whole(accounts.copy_dehydrated), _each("dehydrated_devices")),
    Followed(
        "renamings",
        _whole(accounts.copy_renaming),
        [Watch("scheduled_tasks", "resource_id", condition=accounts.IS_RENAMING)],
    ),
    Followed(
        "outboxes", peers.copy_outbox, _each("device_federation_outbox", "destination", "stream_id")
    ),
    Followed(
        "device updates",
        _whole(peers.copy_device_updates),
        _each("device_lists_outbound_pokes device_lists_changes_in_room"),
    ),
    Followed(
        "staging",
        peers.copy_staging,
        _each("federation_inbound_events_staging", "room_id", "event_id"),
    ),
    Followed(
        "uploads",
        _whole(media.copy_upload),
        [
            Watch(
                "local_media_repository",
                "media_id",
                occasion=_changing("media_length, safe_from_quarantine"),
            )
        ],
    ),
    Followed(
        "quarantine",
        _whole(media.copy_quarantine),
        [
            Watch(table, key, "''", _changing("quarantined_by"), "quarantined_by IS NOT NULL")
            for table, key in media.QUARANTINE_KEYS.items()
        ],
    ),
]
WATCHES = {EVENTS: _EVENT_WATCHES} | {
    each.name: each.watches for each in (ERASURES, LATE_EVENTS, *OF_ROOMS, MEMBERSHIPS, *OTHERS)
}

_BY_POSITION = f"{CHANGES_TABLE}_by_position"
_POSITION_INDEX = f"{_BY_POSITION} ON {CHANGES_TABLE} ((item::bigint)) WHERE part = '{EVENTS}'"
_REFUSAL = "RAISE 'Nothing can be purged while cairn move copies this database';"
_EXPIRED = f"""INSERT INTO {CHANGES_TABLE}
SELECT part, user_id, '' FROM account_validity, unnest(ARRAY['accounts', 'pushers']) part
WHERE expiration_ts_ms BETWEEN %(since)s AND %(now)s
UNION SELECT 'devices', user_id, device_id FROM refresh_tokens
WHERE least(expiry_ts, ultimate_session_expiry_ts) BETWEEN %(since)s AND %(now)s"""


async def watch_changes(database: Database) -> None:
    """Purges are refused from now on, as a copied event cannot be taken back."""
    await alter(
        database,
        f"""CREATE TABLE {CHANGES_TABLE} (part text, key text, item text);
        CREATE INDEX ON {CHANGES_TABLE} (part); CREATE INDEX {_POSITION_INDEX};
        GRANT INSERT ON {CHANGES_TABLE} TO PUBLIC""",
    )
    refusal = f"IF TG_OP = 'DELETE' OR NEW.outlier > OLD.outlier THEN {_REFUSAL} END IF;"
    purging = "AFTER DELETE OR UPDATE OF outlier ON events FOR EACH ROW"
    await add_trigger(database, "no_purge", purging, refusal)
    watches = [(part, watch) for part, some in WATCHES.items() for watch in some]
    for number, (part, (table, key, item, occasion, condition)) in enumerate(watches):
        body = "".join(
            f"""IF TG_OP <> '{without}' THEN INSERT INTO {CHANGES_TABLE}
            SELECT '{part}', {key}, coalesce(({item})::text, '') FROM (SELECT {row}.*) changed
            WHERE {key} IS NOT NULL AND {condition}; END IF;"""
            for row, without in (("OLD", "INSERT"), ("NEW", "DELETE"))
        )
        when = f"AFTER {occasion} ON {table} FOR EACH ROW"
        await add_trigger(database, f"watch_{number}", when, body)
    for table in sorted({watch.table for _, watch in watches}):  # No row's trigger sees this.
        await add_trigger(database, "no_truncate", f"BEFORE TRUNCATE ON {table}", _REFUSAL)


async def index_positions(database: Database) -> None:
    """Release 0.7.0 made the queue without this index. Synapse can write while it is built."""
    query = "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(%(name)s)"
    if await database.value(query, name=_BY_POSITION):
        return
    await database.rows("SET default_transaction_read_only = off")
    await database.rows(f"DROP INDEX CONCURRENTLY IF EXISTS {_BY_POSITION}")  # Left by a crash.
    await database.rows(f"CREATE INDEX CONCURRENTLY {_POSITION_INDEX}")
    await database.rows("SET default_transaction_read_only = on")


async def queue_expiries(database: Database, since_ms: int, now_ms: int) -> None:
    """Accounts and refresh tokens end with no write for a trigger to see."""
    async with database.writing():
        await database.rows(_EXPIRED, since=since_ms, now=now_ms)
