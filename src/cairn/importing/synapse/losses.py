"""What a move would lose, since Cairn lacks the feature. The operator accepts each by its name."""

from collections.abc import Callable

from msgspec import Struct
from psycopg.sql import Identifier

from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.fence import OUR_TABLES
from cairn.importing.synapse.identities import openid_providers
from cairn.importing.synapse.push import USABLE_PUSHERS
from cairn.importing.synapse.tables import IS_BARRED, IS_USABLE_ADDRESS, KNOWN_TABLES
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.actions.reports import MAX_REPORTS
from cairn.runtime.clock import now_ms


class Loss(Struct, frozen=True, omit_defaults=True):
    name: str
    count: int
    text: str
    """Says what was counted, and what becomes of it."""
    digest: str = ""
    """Of what is lost, if the text can change while that does not."""

    def identity(self) -> tuple[str, int, str]:
        return self.name, self.count, self.digest or self.text

    def __str__(self) -> str:
        return f"{self.name}: {self.count:,} {self.text}."


MOST_UNSENT = 10_000
"""Transactions for one bridge. They are copied while the cutover holds writes."""

_LIVING = "users WHERE deactivated = 0"
_OF_LIVING = f"user_id IN (SELECT name FROM {_LIVING})"

_IN_DATABASE = {
    "sso": (
        f"user_external_ids WHERE {_OF_LIVING} AND auth_provider <> %(provider)s",
        "links to single sign-on other than by the first OpenID Connect provider's sub claim. "
        "Those members stay signed in, and need a password or a new link next time",
    ),
    "email": (
        f"user_threepids WHERE NOT {IS_USABLE_ADDRESS}",
        "phone numbers, and email addresses stored with capitals. They are not used",
    ),
    "guests": (f"{_LIVING} AND is_guest <> 0", "guest accounts, which are deactivated"),
    "sanctions": (
        f"""{_LIVING} AND ({IS_BARRED}
        OR name IN (SELECT user_id FROM account_validity WHERE %(expires)s))""",
        "shadow-banned, unapproved or expiring accounts. Those that are yet to expire never do. "
        "The others are signed out, and cannot sign in until an admin sets a password",
    ),
    "registration-tokens": (
        "registration_tokens WHERE %(checks_newcomers)s AND coalesce(expiry_time > %(now)s, true)",
        "registration tokens, which expire, as Cairn would ask for no email, captcha or approval",
    ),
    "tokens": (
        """access_tokens WHERE coalesce(valid_until_ms > %(now)s, true)
        AND (device_id IS NULL OR puppets_user_id IS NOT NULL OR token !~ '^(syt_|MD)')""",
        "access tokens that were made by hand, have no device or act as another member. They end",
    ),
    "session-limits": (
        "refresh_tokens WHERE least(expiry_ts, ultimate_session_expiry_ts) > %(now)s",
        "refresh tokens with an end date, which last until their devices sign out",
    ),
    "pushers": (
        f"pushers WHERE id NOT IN (SELECT id FROM {USABLE_PUSHERS})",
        "pushers that send email, are turned off, are damaged or have no device. They are dropped",
    ),
    "dehydrated-devices": ("dehydrated_devices", "dehydrated devices, which cannot be restored"),
    "delayed-events": ("delayed_events", "delayed events, which are never sent"),
    "expiring-events": (
        "event_expiry",
        "self-destructing messages. Those that are not due by the cutover stay",
    ),
    "bridge-backlog": (
        f"""(SELECT row_number() OVER (PARTITION BY as_id) FROM application_services_txns
        WHERE as_id = ANY(%(bridges)s)) unsent WHERE row_number > {MOST_UNSENT}""",
        f"transactions that a bridge has not taken, before its newest {MOST_UNSENT:,}. "
        "It never gets them",
    ),
    "reports": (
        f"""(SELECT FROM event_reports UNION ALL SELECT FROM room_reports
        UNION ALL SELECT FROM user_reports OFFSET {MAX_REPORTS}) older""",
        f"abuse reports before the newest {MAX_REPORTS:,}, which are dropped",
    ),
    "sticky-events": (
        "sticky_events WHERE expires_at > %(now)s",
        "sticky events, which become ordinary ones",
    ),
    "thread-subscriptions": (
        "thread_subscriptions WHERE subscribed",
        "subscriptions to threads, which are dropped",
    ),
    "rate-limits": (
        "ratelimit_override",
        "accounts with their own rate limit, who get the usual one",
    ),
    "tasks": (
        """scheduled_tasks WHERE status IN ('scheduled', 'active') AND action IN
        ('purge_history', 'purge_room', 'shutdown_and_purge_room', 'redact_all_events')""",
        "purges and mass redactions that Synapse has not finished. They stay as they are",
    ),
    "replicas": (
        "pg_stat_replication WHERE coalesce(sync_state, '') NOT IN ('sync', 'quorum')",
        "replicas of the database that may lag. One that is promoted could let Synapse run again",
    ),
    "room-versions": (
        "rooms WHERE room_version <> ALL(%(versions)s)",
        "rooms of experimental versions, which are dropped",
    ),
}

_IN_SETTINGS: dict[str, tuple[Callable[[SynapseConfig], int], str]] = {
    "bridges": (
        lambda config: len(config.setting("app_service_config_files") or ()) - len(config.bridges),
        "bridges whose registration files are missing or cannot be used here. They stop until you "
        "run cairn bridge add, and lose what Synapse had not sent. Their users and rooms stay",
    ),
    "modules": (
        lambda config: len(config.setting("modules") or ()),
        "modules, such as spam checkers, which stop",
    ),
    "password-providers": (
        lambda config: (
            len(config.setting("password_providers") or ())
            + bool(config.setting("jwt_config", "enabled"))
        ),
        "other ways to sign in, such as LDAP or JWT. Their members need a password next time",
    ),
    "sso-requirements": (
        lambda config: sum(
            len(each.get("attribute_requirements") or ())
            for each in openid_providers(config).values()
        ),
        "requirements on a provider's claims. Cairn checks none, so enforce them at the provider",
    ),
    "federation-allow-list": (
        lambda config: int(config.setting("federation_domain_whitelist") is not None),
        "list of servers to which federation is limited. Cairn federates with every server",
    ),
    "retention": (
        lambda config: int(config.has_retention),
        "retention policy. Messages that have expired by the cutover are emptied. No more expire",
    ),
    "passwords": (
        lambda config: int(not config.allows_passwords),
        "setting that turns passwords off. None is copied, but Cairn takes any that is set later",
    ),
}

MISSING_FILES, UNKNOWN_TABLES, DAMAGED_ROOMS = "missing-files", "unknown-tables", "damaged-rooms"
UNCOPIED_DATA = "uncopied-data"
MEASURED = frozenset((MISSING_FILES, DAMAGED_ROOMS, UNCOPIED_DATA))
"""These are found in the copy. The others are counted in Synapse."""
LOSS_NAMES = sorted((*_IN_DATABASE, *_IN_SETTINGS, UNKNOWN_TABLES, *MEASURED))
MOST_NAMED = 20


async def count_losses(database: Database, config: SynapseConfig) -> list[Loss]:
    losses = []
    for name, (rows, text) in _IN_DATABASE.items():
        values = {"now": now_ms(), "expires": config.accounts_expire, "versions": [*ROOM_VERSIONS]}
        values["bridges"] = [each.id for each in config.bridges]
        values["provider"] = next(iter(openid_providers(config)), "")
        values["checks_newcomers"] = config.allows_registration and config.registration_checks > 0
        losses.append(
            Loss(name, await database.value(f"SELECT count(*) FROM {rows}", **values), text)
        )
    losses += (Loss(name, count(config), text) for name, (count, text) in _IN_SETTINGS.items())
    unknown = await _unknown_tables(database)
    text = f"tables that Cairn does not know, whose rows are dropped: {', '.join(unknown)}"
    losses.append(Loss(UNKNOWN_TABLES, len(unknown), text))
    return [loss for loss in losses if loss.count]


def missing_files(count: int, media_ids: list[str]) -> list[Loss]:
    text = "uploads whose files are missing from the media folder, or are not whole"
    text += f"{_naming(media_ids)}. Fetch any that are in S3 first"
    return [Loss(MISSING_FILES, count, text)] if count else []


def uncopied_data(differences: list[str], digest: str) -> list[Loss]:
    text = "differences that a second copy did not mend, as when an entry is too large or damaged"
    text += _naming(differences)
    return [Loss(UNCOPIED_DATA, len(differences), text, digest)] if differences else []


def _naming(subjects: list[str]) -> str:
    more = ", and others" * (len(subjects) > MOST_NAMED)
    return f": {', '.join(sorted(subjects)[:MOST_NAMED])}{more}" if subjects else ""


def damaged_rooms(left_out: dict[str, int]) -> list[Loss]:
    """From the number of events that a copy has left out of each room."""
    text = (
        f"rooms that name {sum(left_out.values())} events which Synapse has lost or damaged, "
        f"such as {', '.join(sorted(left_out)[:5])}. They are copied without those"
    )
    return [Loss(DAMAGED_ROOMS, len(left_out), text)] if left_out else []


async def _unknown_tables(database: Database) -> list[str]:
    """Those with rows, such as a module's."""
    tables = await database.column(
        "SELECT tablename FROM pg_tables WHERE schemaname = ANY(current_schemas(false))"
    )
    return [
        table
        for table in sorted(set(tables) - KNOWN_TABLES - OUR_TABLES)
        if await database.rows(f"SELECT 1 FROM {Identifier(table).as_string()} LIMIT 1")
    ]
