"""`cairn move check`: what would block a move, what it would lose, and what would fit."""

import json

from humanfriendly import format_size
from msgspec import Struct
from psycopg.sql import Identifier

from cairn.cluster.deployment.home import Charter
from cairn.cluster.shard.budget_classes import UPLOADS
from cairn.importing.synapse.config import SynapseConfig, missing_media_folder
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.fence import (
    HANDED_OVER_ALREADY,
    SEAL_TABLE,
    is_synapse_running,
    read_seal,
)
from cairn.importing.synapse.losses import MISSING_FILES, UNKNOWN_TABLES, Loss, count_losses
from cairn.importing.synapse.sizes import fit_in_budget, measure_source
from cairn.importing.synapse.tables import KNOWN_TABLES, TESTED_RELEASE, TESTED_SCHEMA
from cairn.protocol.identifiers import server_of

_SAME_SETTINGS = {
    "client.base_url": ("public_baseurl",),
    "devices.share_names": ("allow_device_name_lookup_over_federation",),
    "directory.public": ("allow_public_rooms_over_federation",),
    "media.previews": ("url_preview_enabled",),
    "presence.enabled": ("presence", "enabled"),
}
_PARTIAL_JOINS = """
SELECT DISTINCT room_id FROM partial_state_rooms JOIN local_current_membership USING (room_id)
WHERE membership = 'join' ORDER BY 1"""


class Findings(Struct):
    server_name: str
    blockers: list[str] = []
    losses: list[Loss] = []
    is_running: bool = False
    events: int = 0
    accounts: int = 0
    files: int = 0
    file_bytes: int = 0
    budget_bytes: int = 0
    days_of_history: int | None = None
    """None if all of it fits."""
    hours: float = 0.0
    settings: list[str] = []
    """Lines for `cairn.toml` that match Synapse's settings."""


async def check_source(
    database: Database, config: SynapseConfig, charter: Charter, shares: dict[str, float]
) -> Findings:
    found = Findings(config.server_name, budget_bytes=charter.budget_bytes)
    if wrong_schema := await _wrong_schema(database):
        found.blockers.append(wrong_schema)
        return found
    size = await measure_source(database, config)
    fit = fit_in_budget(size, charter, shares)
    found.blockers = await _blockers(database, config)
    if fit.least_budget_bytes > charter.budget_bytes:
        found.blockers.append(
            f"The budget of {format_size(charter.budget_bytes)} is too small. Rooms' state and "
            f"accounts alone need about {format_size(fit.least_budget_bytes)}. "
            "Raise it with cairn budget set."
        )
    if fit.least_uploads_share > (share := shares[UPLOADS.name]):
        found.blockers.append(
            f"{format_size(size.file_bytes)} of uploads would take {fit.least_uploads_share:.2f} "
            f"of the budget, and shares.uploads is {share:g}. Raise that setting or the budget, "
            "or delete old media in Synapse."
        )
    found.losses = await count_losses(database, config)
    if size.missing_files:
        text = "uploads whose files are not in the media folder. Fetch any that are in S3 first"
        found.losses.append(Loss(MISSING_FILES, size.missing_files, text))
    if unknown := await _unknown_tables(database):
        text = f"tables that Cairn does not know, whose rows are dropped: {', '.join(unknown)}"
        found.losses.append(Loss(UNKNOWN_TABLES, len(unknown), text))
    found.is_running = await is_synapse_running(database, config)
    found.events, found.accounts = size.events, size.accounts
    found.files, found.file_bytes = size.files, size.file_bytes
    found.days_of_history, found.hours = fit.days, round(size.hours(), 3)
    found.settings = _matching_settings(config)
    return found


async def _wrong_schema(database: Database) -> str | None:
    if not await database.value("SELECT to_regclass('schema_version')"):
        return "That database has none of Synapse's tables."
    if (version := await database.value("SELECT version FROM schema_version")) == TESTED_SCHEMA:
        return None
    remedy = f"Synapse to {TESTED_RELEASE}" if (version or 0) < TESTED_SCHEMA else "Cairn"
    return f"Synapse's schema is {version}, and Cairn reads only {TESTED_SCHEMA}. Upgrade {remedy}."


async def _blockers(database: Database, config: SynapseConfig) -> list[str]:
    blockers = []
    if updates := await database.value("SELECT count(*) FROM background_updates"):
        blockers.append(f"Synapse has {updates} background updates left. Run it until they end.")
    if partial := await database.column(_PARTIAL_JOINS):
        blockers.append(
            f"Synapse is still fetching the members of {', '.join(partial)}. "
            "Run it until it has them, or else have its own members leave."
        )
    if config.setting("matrix_authentication_service", "enabled") or config.setting(
        "experimental_features", "msc3861", "enabled"
    ):
        blockers.append("Sessions and passwords are in Matrix Authentication Service, not here.")
    user_id = await database.value("SELECT name FROM users LIMIT 1")
    if user_id and server_of(user_id) != config.server_name:
        blockers.append(f"The database belongs to {server_of(user_id)}, not {config.server_name}.")
    if (seal := await read_seal(database)) and seal.is_handed_over:
        blockers.append(HANDED_OVER_ALREADY)
    if missing := missing_media_folder(config):
        blockers.append(missing)
    return blockers


async def _unknown_tables(database: Database) -> list[str]:
    """Those with rows, such as a module's."""
    tables = await database.column(
        "SELECT tablename FROM pg_tables WHERE schemaname = ANY(current_schemas(false))"
    )
    return [
        table
        for table in sorted(set(tables) - KNOWN_TABLES - {SEAL_TABLE})
        if await database.rows(f"SELECT 1 FROM {Identifier(table).as_string()} LIMIT 1")
    ]


def _matching_settings(config: SynapseConfig) -> list[str]:
    values = {ours: config.setting(*theirs) for ours, theirs in _SAME_SETTINGS.items()}
    if version := config.setting("default_room_version"):
        values["rooms.default_version"] = str(version)
    if largest := config.setting("max_upload_size"):
        values["media.max_size"] = f"{largest}B" if str(largest).isdigit() else f"{largest}iB"
    if isinstance(values["presence.enabled"], str):
        values["presence.enabled"] = False  # "untracked"
    return [f"{name} = {json.dumps(value)}" for name, value in values.items() if value is not None]
