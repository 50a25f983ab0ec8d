"""Keeping Synapse from running while it is copied, and for good once it has handed over.

Synapse refuses a database whose `schema_compat_version` is beyond its own. The seal raises that,
in one transaction with a row of ours. The decision is a compare-and-swap on that row, so of a
cutover and an abort only one can succeed.

Synapse reads that version only as it starts. One that was paused or cut off from its database looks
stopped, and reconnects later. So the seal also has every table refuse writes. It must be every one:
if only events were refused, Synapse would acknowledge a peer's transaction and drop its events.
"""

import secrets
from typing import NamedTuple

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import APPLICATION, Database
from cairn.importing.synapse.tables import KNOWN_TABLES

SEAL_TABLE = "cairn_move"
_REFUSE_WRITE = "cairn_move_refuse_write"
OUT_OF_REACH = 1_000_000
_LOCK = int.from_bytes(b"cairn")
HANDED_OVER_ALREADY = "This Synapse has handed over to a Cairn cluster, which is final."


class Seal(NamedTuple):
    attempt: str
    """Random. A copy is good only for as long as the seal under which it began has stood."""
    is_handed_over: bool


async def exclude_other_commands(database: Database) -> None:
    """Until the connection ends."""
    if not await database.value("SELECT pg_try_advisory_lock(%(lock)s)", lock=_LOCK):
        raise SetupError("Another cairn move is at work on this Synapse. Stop it, or wait for it.")


async def is_synapse_running(database: Database, config: SynapseConfig) -> bool:
    sessions = await database.value(
        """SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()
        AND usename = coalesce(%(role)s, usename) AND application_name <> %(ours)s""",
        role=config.connection.get("user"),
        ours=APPLICATION,
    )
    return bool(sessions)


async def read_seal(database: Database) -> Seal | None:
    if not await database.value("SELECT to_regclass(%(table)s)", table=SEAL_TABLE):
        return None
    return Seal(*(await database.rows(f"SELECT attempt, is_handed_over FROM {SEAL_TABLE}"))[0])


async def seal_synapse(database: Database, config: SynapseConfig) -> Seal:
    """It replaces any earlier seal, whose cluster can then never take over."""
    await refuse_if_running(database, config)
    seal = Seal(secrets.token_hex(16), False)
    async with database.writing():
        await _remove_seal(database)
        await database.rows(f"CREATE TABLE {SEAL_TABLE} (attempt text, is_handed_over boolean)")
        await database.rows(f"GRANT SELECT ON {SEAL_TABLE} TO PUBLIC")
        await database.rows(f"INSERT INTO {SEAL_TABLE} VALUES (%(it)s, false)", it=seal.attempt)
        await _shift_version(database, OUT_OF_REACH)
        await _forbid_writes(database)
    try:
        await refuse_if_running(database, config)  # It may have started just before the commit.
    except SetupError:
        await unseal_synapse(database)
        raise
    return seal


async def unseal_synapse(database: Database) -> None:
    async with database.writing():
        await _remove_seal(database)


async def hand_over_synapse(database: Database, seal: Seal) -> None:
    async with database.writing():
        decision = f"UPDATE {SEAL_TABLE} SET is_handed_over = true WHERE attempt = %(it)s"
        if not await database.rows(f"{decision} RETURNING 1", it=seal.attempt):
            raise SetupError("The move was aborted.")


async def _remove_seal(database: Database) -> None:
    if await read_seal(database) is None:
        return
    if await database.value(f"DELETE FROM {SEAL_TABLE} RETURNING is_handed_over"):
        raise SetupError(HANDED_OVER_ALREADY)
    await database.rows(f"DROP TABLE {SEAL_TABLE}")
    await database.rows(f"DROP FUNCTION {_REFUSE_WRITE} CASCADE")
    await _shift_version(database, -OUT_OF_REACH)


async def _forbid_writes(database: Database) -> None:
    await database.rows(
        f"""CREATE FUNCTION {_REFUSE_WRITE}() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE 'This database was sealed by cairn move'; END $$"""
    )
    query = "SELECT name FROM unnest(%(names)s::text[]) name WHERE to_regclass(name) IS NOT NULL"
    for table in await database.column(query, names=sorted(KNOWN_TABLES)):
        await database.rows(
            f"""CREATE TRIGGER {_REFUSE_WRITE} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE
            ON {table} EXECUTE FUNCTION {_REFUSE_WRITE}()"""
        )


async def _shift_version(database: Database, by: int) -> None:
    shift = "UPDATE schema_compat_version SET compat_version = compat_version + %(by)s"
    await database.rows(shift, by=by)


async def refuse_if_running(database: Database, config: SynapseConfig) -> None:
    if await is_synapse_running(database, config):
        raise SetupError(
            "Synapse is running, or something else is connected to its database in its role. "
            "Stop Synapse and all of its workers first."
        )
