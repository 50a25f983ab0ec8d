"""Keeping Synapse from writing: for a moment at a cutover, and for good once it has handed over.

A trigger on each of Synapse's tables takes a shared lock on an empty table of ours, the *permit*.
The decision is one transaction that drops the permit. While that transaction is open it is the
fence: Synapse's writes wait. If it commits they fail, and if it ends in any other way they go on.
So no crash leaves Synapse fenced, and no decision follows a fence that was lifted in between.

The trigger must be on every table. If only events were refused, Synapse would acknowledge a peer's
transaction and drop its events. Raising `schema_compat_version` also keeps Synapse from starting.
"""

import secrets
from contextlib import suppress
from typing import NamedTuple

import psycopg
from psycopg.errors import LockNotAvailable

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.database import APPLICATION, Database
from cairn.importing.synapse.tables import KNOWN_TABLES

SEAL_TABLE = "cairn_move"
PERMIT_TABLE, CHANGES_TABLE = "cairn_move_permit_to_write", "cairn_move_changes"
OUR_TABLES = frozenset((SEAL_TABLE, PERMIT_TABLE, CHANGES_TABLE))
OUT_OF_REACH = 1_000_000
LOCK_PATIENCE_S = 2
"""Synapse's writes queue behind a lock that is waited for. Autovacuum gives way after a second."""
LOCK_ATTEMPTS = 5
FENCE_S, LONG_FENCE_S = 7, 30
"""PostgreSQL ends a fence that has stood for so long."""
_LOCK = int.from_bytes(b"cairn")
_LOCK_HOLDER = f"""SELECT application_name FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE locktype = 'advisory' AND granted AND objid = {_LOCK % 2**32}
AND datname = current_database()"""
_SETTLING = f"{APPLICATION} settle"
HANDED_OVER_ALREADY = "This Synapse has handed over to a Cairn cluster, which is final."
_LOCKED = "A long transaction, such as pg_dump's, holds a lock in Synapse's database. Try later."
_OUR_TRIGGERS = f"pg_trigger WHERE starts_with(tgname, '{SEAL_TABLE}_')"
_END_WRITES = f"""DROP TABLE IF EXISTS {PERMIT_TABLE};
UPDATE schema_compat_version SET compat_version = compat_version + {OUT_OF_REACH}
WHERE compat_version < {OUT_OF_REACH}"""
_ALLOW_WRITES = f"""CREATE TABLE IF NOT EXISTS {PERMIT_TABLE} ();
GRANT SELECT ON {PERMIT_TABLE} TO PUBLIC;
UPDATE schema_compat_version SET compat_version = compat_version - {OUT_OF_REACH}
WHERE compat_version > {OUT_OF_REACH}"""


class Seal(NamedTuple):
    attempt: str
    """Random. A copy is good only for as long as the seal under which it began has stood."""
    is_handed_over: bool


async def exclude_other_commands(database: Database, is_settling: bool = False) -> None:
    """Until the connection ends. A node that settles is waited for, as nobody asked it to."""
    if is_settling:
        await database.rows(f"SET application_name = '{_SETTLING}'")
    while not await _try_briefly(database, f"SELECT pg_advisory_lock({_LOCK})"):
        if is_settling or await database.value(_LOCK_HOLDER) not in (None, _SETTLING):
            raise SetupError(
                "Another cairn move is at work on this Synapse. Stop it, or wait for it."
            )


async def next_run(database: Database) -> int:
    """A number above that of every earlier command. It waits for any fence that one has left."""
    async with database.writing():
        return int(await database.value(f"UPDATE {SEAL_TABLE} SET run = run + 1 RETURNING run"))


async def is_synapse_running(database: Database, config: SynapseConfig) -> bool:
    sessions = await database.value(
        """SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()
        AND usename = coalesce(%(role)s, usename)
        AND NOT starts_with(application_name, %(ours)s)""",
        role=config.connection.get("user"),
        ours=APPLICATION,
    )
    return bool(sessions)


async def refuse_if_running(database: Database, config: SynapseConfig) -> None:
    if await is_synapse_running(database, config):
        raise SetupError(
            "Synapse is running, or something else is connected to its database in its role. "
            "Stop Synapse and all of its workers, or begin the move with --synapse-url."
        )


async def read_seal(database: Database) -> Seal | None:
    if not await database.value("SELECT to_regclass(%(table)s)", table=SEAL_TABLE):
        return None
    return Seal(*(await database.rows(f"SELECT attempt, is_handed_over FROM {SEAL_TABLE}"))[0])


async def is_decided(database: Database, attempt: str) -> bool:
    """It waits for the end of any fence, so a commit that is on its way cannot belie a no."""
    query = f"SELECT is_handed_over FROM {SEAL_TABLE} WHERE attempt = %(it)s FOR UPDATE"
    async with database.writing():
        return bool(await database.value(query, it=attempt))


async def seal_synapse(database: Database) -> Seal:
    """Synapse may still write. This replaces any earlier seal, whose cluster cannot take over."""
    await unseal_synapse(database)
    seal = Seal(secrets.token_hex(16), False)
    await alter(
        database,
        f"""CREATE TABLE {SEAL_TABLE} (attempt text, is_handed_over boolean, run bigint);
        GRANT SELECT ON {SEAL_TABLE} TO PUBLIC;
        INSERT INTO {SEAL_TABLE} VALUES ('{seal.attempt}', false, 0); {_ALLOW_WRITES}""",
    )
    query = "SELECT name FROM unnest(%(names)s::text[]) name WHERE to_regclass(name) IS NOT NULL"
    lock = f"LOCK TABLE {PERMIT_TABLE} IN ACCESS SHARE MODE;"
    names = sorted(KNOWN_TABLES - {"schema_compat_version"})
    for table in await database.column(query, names=names):
        occasion = f"BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table}"
        await add_trigger(database, "fence", occasion, lock)
    return seal


async def seal_stopped_synapse(database: Database, config: SynapseConfig) -> Seal:
    """One that is only paused looks stopped. It can write nothing when it wakes."""
    await refuse_if_running(database, config)
    seal = await seal_synapse(database)
    await alter(database, _END_WRITES)
    try:
        await refuse_if_running(database, config)  # It may have started just before the commit.
    except SetupError:
        await unseal_synapse(database)
        raise
    return seal


async def unseal_synapse(database: Database) -> None:
    """The first transaction decides. The others each lock one table, as Synapse may be running."""
    if await read_seal(database) is None:
        return
    async with database.writing():
        if await database.value(f"UPDATE {SEAL_TABLE} SET attempt = '' RETURNING is_handed_over"):
            raise SetupError(HANDED_OVER_ALREADY)
        await database.rows(_ALLOW_WRITES)
    removals = await database.column(
        f"""SELECT concat('DROP TRIGGER ', tgname, ' ON ', tgrelid::regclass) FROM {_OUR_TRIGGERS}
        UNION ALL SELECT concat('DROP FUNCTION ', oid::regproc) FROM pg_proc
        WHERE starts_with(proname, '{SEAL_TABLE}_') ORDER BY 1 DESC"""
    )
    for statement in (*removals, f"DROP TABLE IF EXISTS {', '.join(OUR_TABLES)}"):
        await alter(database, statement)


async def add_trigger(database: Database, name: str, occasion: str, body: str) -> None:
    name = f"{SEAL_TABLE}_{name}"
    await alter(
        database,
        f"""CREATE OR REPLACE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN {body} RETURN NULL; END $$;
        CREATE TRIGGER {name} {occasion} EXECUTE FUNCTION {name}()""",
    )


async def checksum_triggers(database: Database) -> int:
    """It changes if one of ours is dropped or disabled, even if that is then undone."""
    query = f"SELECT sum(xmin::text::bigint) FROM {_OUR_TRIGGERS}"
    return int(await database.value(query) or 0)


async def alter(database: Database, statements: str) -> None:
    """In one transaction, which holds up Synapse only briefly."""
    for _ in range(LOCK_ATTEMPTS):
        if await _try_briefly(database, statements):
            return
    raise SetupError(_LOCKED)


async def _try_briefly(database: Database, statements: str) -> bool:
    with suppress(LockNotAvailable):
        async with database.writing():
            await database.rows(f"SET LOCAL lock_timeout = '{LOCK_PATIENCE_S}s'; {statements}")
        return True
    return False


class Fence:
    """It needs a connection of its own."""

    def __init__(self, database: Database, attempt: str, limit_s: int) -> None:
        self._limit_s = limit_s
        self._database = database
        self._attempt = attempt

    async def put_up(self) -> None:
        """Returns once every write that Synapse had begun has ended."""
        rows = self._database.rows
        await rows(
            f"""BEGIN READ WRITE; SET LOCAL synchronous_commit = on;
            SET LOCAL lock_timeout = '{LOCK_PATIENCE_S}s';
            SET LOCAL idle_in_transaction_session_timeout = '{self._limit_s}s'"""
        )
        decision = f"UPDATE {SEAL_TABLE} SET is_handed_over = true WHERE attempt = %(it)s"
        try:
            if not await rows(f"{decision} RETURNING 1", it=self._attempt):
                raise SetupError("The move was aborted.")
            await rows(_END_WRITES)
        except LockNotAvailable as error:
            raise SetupError(_LOCKED) from error

    async def decide(self) -> None:
        """Only `is_decided` tells the outcome."""
        with suppress(psycopg.Error):
            await self._database.rows("COMMIT")

    async def lift(self) -> None:
        with suppress(psycopg.Error):  # Without its connection there is no fence.
            await self._database.rows("ROLLBACK")
