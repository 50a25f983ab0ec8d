"""`cairn move check`: what would block a move, what it would lose, and what would fit."""

from humanfriendly import format_size, format_timespan
from msgspec import Struct, field

from cairn.cluster.deployment.home import Charter
from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import UPLOADS
from cairn.importing.synapse.config import SynapseConfig, missing_media_folder
from cairn.importing.synapse.database import Database, server_in
from cairn.importing.synapse.fence import (
    HANDED_OVER_ALREADY,
    is_synapse_running,
    read_seal,
)
from cairn.importing.synapse.forecast import Forecast, forecast
from cairn.importing.synapse.losses import Loss, count_losses, missing_files
from cairn.importing.synapse.settings import (
    matching_settings,
    settings_left_behind,
    settings_to_carry,
)
from cairn.importing.synapse.sizes import fit_in_budget, measure_source
from cairn.importing.synapse.states import PARTIAL_JOINS
from cairn.importing.synapse.tables import TESTED_RELEASE, TESTED_SCHEMA
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.identifiers import server_of
from cairn.protocol.signing import signatures_by, verify_signature
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.compaction.settings import HistorySettings
from cairn.services.budget.declaring import own_shares

_NEWEST_OWN_EVENT = f"""
SELECT json, coalesce(room_version, '1') FROM (
    SELECT event_id FROM events WHERE {server_in("sender")} = %(server)s
    ORDER BY stream_ordering DESC LIMIT 1
) newest JOIN event_json USING (event_id) JOIN rooms USING (room_id)"""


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
    messages: int = 0
    kept_messages: int = 0
    hours: float = 0.0
    hours_by_stage: Forecast = field(default_factory=Forecast)
    settings: list[str] = []
    """Lines for `cairn.toml` that match Synapse's settings."""
    settings_to_carry: dict[str, str] = {}
    """Synapse's settings whose equivalent cannot be printed, each with what to do."""
    settings_left_behind: list[str] = []
    """Those that have no equivalent, and that somebody may miss."""


async def check_source(
    database: Database, config: SynapseConfig, charter: Charter, settings: Settings
) -> Findings:
    found = Findings(config.server_name, budget_bytes=charter.budget_bytes)
    if wrong_schema := await _wrong_schema(database):
        found.blockers.append(wrong_schema)
        return found
    shares, min_age_s = own_shares(settings), settings.of(HistorySettings).min_age
    size = await measure_source(database, config, min_age_s)
    fit = fit_in_budget(size, charter, shares)
    found.blockers = await _blockers(database, config)
    if fit.least_budget_bytes > charter.budget_bytes:
        found.blockers.append(
            f"The budget of {format_size(charter.budget_bytes)} is too small. Rooms' state and "
            f"accounts alone need about {format_size(fit.least_budget_bytes)}. "
            "Raise it with cairn budget set."
        )
    elif fit.least_with_young_bytes > charter.budget_bytes:  # The copy would wait for them to age.
        found.blockers.append(
            f"The {size.young_messages:,} messages of the last {format_timespan(min_age_s)} cannot "
            f"be compacted yet, and need about {format_size(fit.least_with_young_bytes)} of "
            "budget. Raise it with cairn budget set, or lower history.min_age."
        )
    if fit.least_uploads_share > (share := shares[UPLOADS.name]):
        found.blockers.append(
            f"{format_size(size.file_bytes)} of uploads would take {fit.least_uploads_share:.2f} "
            f"of the budget, and shares.uploads is {share:g}. Raise that setting or the budget, "
            "or delete old media in Synapse."
        )
    found.losses = await count_losses(database, config)
    found.losses += missing_files(size.missing_files, [])
    found.is_running = await is_synapse_running(database, config)
    found.events, found.accounts = size.events, size.accounts
    found.files, found.file_bytes = size.files, size.file_bytes
    found.days_of_history, found.kept_messages = fit.days, fit.messages
    found.messages = sum(size.messages_by_day.values())
    found.hours_by_stage = forecast(size, fit, len(charter.roster.storage()), found.is_running)
    found.hours = round(found.hours_by_stage.total(), 3)
    found.settings_to_carry = settings_to_carry(config)
    found.settings = matching_settings(config)
    found.settings_left_behind = settings_left_behind(config)
    return found


async def _wrong_schema(database: Database) -> str | None:
    if not await database.value("SELECT to_regclass('schema_version')"):
        return "That database has none of Synapse's tables."
    if (version := await database.value("SELECT version FROM schema_version")) == TESTED_SCHEMA:
        return None
    remedy = f"Synapse to {TESTED_RELEASE}" if (version or 0) < TESTED_SCHEMA else "Cairn"
    return f"Synapse's schema is {version}, and Cairn reads only {TESTED_SCHEMA}. Upgrade {remedy}."


async def changing_blockers(database: Database) -> list[str]:
    """Those that a running Synapse can gain."""
    if wrong_schema := await _wrong_schema(database):
        return [wrong_schema]
    blockers = []
    if updates := await database.value("SELECT count(*) FROM background_updates"):
        blockers.append(f"Synapse has {updates} background updates left. Run it until they end.")
    if partial := await database.column(PARTIAL_JOINS):
        blockers.append(
            f"Synapse is still fetching the members of {', '.join(partial)}. "
            "Run it until it has them, or else have its own members leave."
        )
    return blockers


async def _blockers(database: Database, config: SynapseConfig) -> list[str]:
    blockers = await changing_blockers(database)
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
    if wrong_key := await _wrong_key(database, config):
        blockers.append(wrong_key)
    return blockers


async def _wrong_key(database: Database, config: SynapseConfig) -> str | None:
    """Other servers would reject all that is signed by another key of the same ID."""
    keys = {key_id: public_key for key_id, (public_key, _) in config.old_keys.items()}
    keys[config.key.key_id] = config.key.public_key
    for text, version in await database.rows(_NEWEST_OWN_EVENT, server=config.server_name):
        try:
            pdu = decode_object(text.encode())
            signed = reference_bytes(pdu, ROOM_VERSIONS[version])
        except (MatrixError, KeyError):  # It is damaged, or its room's version is unknown.
            return None
        signatures = signatures_by(pdu, config.server_name)
        if not any(verify_signature(keys[each], signed, signatures.get(each)) for each in keys):
            return (
                f"The key {config.key.key_id} that was given did not sign Synapse's newest event, "
                f"which names {', '.join(signatures)}. Check signing_key_path. "
                "If the key has just been changed, send a message on Synapse first."
            )
    return None
