"""Estimating what Synapse's data would take in Cairn."""

import asyncio

from msgspec import Struct

from cairn.cluster.deployment.allowances import least_log_reserve
from cairn.cluster.deployment.home import Charter
from cairn.cluster.shard.budget_classes import DAY_MS, ROW_COST
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.events import read_events
from cairn.importing.synapse.media import UPLOADED_FILES, find_upload
from cairn.rooms.compaction.growth import ANCHOR_BYTES, MEMBER_BYTES, packed_size
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.services.budget.policy import ALL_FULL, ANCHOR_SHARE, OUTAGE_WRITES
from cairn.storage.vault.placement import DISK_BLOCK_BYTES, spares

SAMPLES, SAMPLE_EVENTS = 20, 500
COUNTED_EVENTS = 2_000_000
"""A larger table is sampled, as counting a billion would take longer than all the rest."""

_SAMPLE = "events TABLESAMPLE SYSTEM (%(percent)s::real)"
_DAYS = f"""SELECT coalesce(received_ts, 0) / {DAY_MS}, count(*), count(state_key),
    count(*) FILTER (WHERE NOT outlier),
    count(*) FILTER (WHERE state_key IS NULL AND stream_ordering > 0 AND received_ts > %(young)s)
FROM {_SAMPLE} GROUP BY 1"""
_BUSIEST_ROOM = f"SELECT count(*) FROM {_SAMPLE} GROUP BY room_id ORDER BY 1 DESC LIMIT 1"
_ABOUT = "SELECT greatest(reltuples, 0)::bigint FROM pg_class WHERE oid = to_regclass(%(table)s)"
_ACCOUNT_BYTES = """
SELECT (SELECT count(*) * 2000 FROM users) + (SELECT count(*) * 1000 FROM devices)
    + (SELECT count(*) * 300 FROM e2e_one_time_keys_json)
    + (SELECT coalesce(sum(octet_length(session_data) + 200), 0) FROM e2e_room_keys)
    + (SELECT coalesce(sum(octet_length(message_json)), 0) FROM device_inbox)
    + (SELECT coalesce(sum(pg_column_size(content)), 0) FROM account_data)"""


class SourceSize(Struct):
    """Bytes are as Cairn packs them, before copies and parity."""

    events: int = 0
    accounts: int = 0
    files: int = 0
    missing_files: int = 0
    file_bytes: int = 0
    state_bytes: int = 0
    account_bytes: int = 0
    message_bytes: int = 0
    """Of one."""
    messages_by_day: dict[int, int] = {}
    young_messages: int = 0
    """Those that are too new to be compacted."""
    events_by_day: dict[int, int] = {}
    busiest_room_events: int = 0
    rooms: int = 0
    current_state_rows: int = 0
    state_group_rows: int = 0
    backed_up_keys: int = 0
    reading_s: float = 0.0
    """For all events, by one reader."""


class Fit(Struct):
    least_budget_bytes: int
    """For what compaction cannot drop."""
    least_uploads_share: float
    days: int | None
    """Of messages. None if all of them fit."""
    messages: int
    """Those that fit."""
    least_with_young_bytes: int = 0
    """Like `least_budget_bytes`, with the messages that compaction cannot drop yet."""


async def measure_source(database: Database, config: SynapseConfig, min_age_s: float) -> SourceSize:
    size = SourceSize(accounts=await database.value("SELECT count(*) FROM users"))
    size.account_bytes = int(await database.value(_ACCOUNT_BYTES))
    size.rooms = await database.value("SELECT count(*) FROM rooms")
    size.backed_up_keys = await database.value("SELECT count(*) FROM e2e_room_keys")
    size.current_state_rows = await database.value("SELECT count(*) FROM current_state_events")
    size.state_group_rows = await database.value(_ABOUT, table="state_groups_state")
    await _measure_events(database, config, size, now_ms() - int(1000 * min_age_s))
    query = f"SELECT media_id, media_length FROM {UPLOADED_FILES} AND media_length IS NOT NULL"
    async for rows in database.pages(query):
        lengths = await asyncio.to_thread(
            list, (n for name, n in rows if find_upload(config, name))
        )
        size.files += len(lengths)
        size.missing_files += len(rows) - len(lengths)
        size.file_bytes += sum(lengths)
    return size


async def _measure_events(
    database: Database, config: SynapseConfig, size: SourceSize, young_after_ms: int
) -> None:
    """Stretches from all along the stream give the sizes of events, and the speed of reading."""
    [(first, last)] = await database.rows(
        "SELECT coalesce(min(stream_ordering), 0), coalesce(max(stream_ordering), 0) FROM events"
    )
    began_s, sizes = monotonic_s(), {True: list[int](), False: list[int]()}
    for start in range(first, last + 1, max(SAMPLE_EVENTS, (last - first) // SAMPLES)):
        stretch = f"e.stream_ordering >= %(start)s ORDER BY e.stream_ordering LIMIT {SAMPLE_EVENTS}"
        for each in await read_events(database, config.server_name, stretch, start=start):
            if event := each.copy and each.copy.event:
                sizes[event.state_key is None].append(packed_size(len(event.json), 1))
    each_s = (monotonic_s() - began_s) / max(1, sum(map(len, sizes.values())))
    message, state = (sum(sizes[kind]) // max(1, len(sizes[kind])) for kind in (True, False))
    # Purges leave the stream sparse, so its length is no measure of the table.
    scale = max(1, await database.value(_ABOUT, table="events") / COUNTED_EVENTS)
    days = await database.rows(_DAYS, percent=100 / scale, young=young_after_ms)
    for day, events, state_events, placed, young in days:
        size.young_messages += round(young * scale)
        size.events_by_day[day] = round(placed * scale)
        size.messages_by_day[day] = round((events - state_events) * scale)
        size.state_bytes += round(state_events * scale) * state
    busiest = await database.value(_BUSIEST_ROOM, percent=100 / scale) or 0
    size.events, size.message_bytes = sum(size.events_by_day.values()), message
    size.busiest_room_events = min(size.events, round(busiest * scale))
    size.state_bytes += MEMBER_BYTES * size.current_state_rows
    size.reading_s = each_s * size.events


def fit_in_budget(size: SourceSize, charter: Charter, shares: dict[str, float]) -> Fit:
    nodes = len(charter.roster.storage())
    parity, reserve = nodes / (nodes - spares(nodes)), least_log_reserve(charter)
    space = charter.budget_bytes - reserve
    lasting_share = ALL_FULL - sum(shares.values()) - (OUTAGE_WRITES if spares(nodes) else 0)
    anchors = min(ANCHOR_BYTES * size.events * parity, ANCHOR_SHARE * charter.budget_bytes)
    floor = size.state_bytes * parity + size.account_bytes * ROW_COST + anchors
    message_bytes = max(1, size.message_bytes) * parity
    fitting, days, kept = max(0, int((lasting_share * space - floor) / message_bytes)), None, 0
    for day, messages in sorted(size.messages_by_day.items(), reverse=True):
        if (kept := kept + messages) > fitting:
            days, kept = max(size.messages_by_day) - day, fitting
            break
    uploads = size.file_bytes * parity + size.files * (nodes + 1) * DISK_BLOCK_BYTES
    least = int(floor / lasting_share) + reserve
    young = int(size.young_messages * message_bytes / lasting_share)
    return Fit(least, uploads / space, days, kept, least + young)
