"""The connection to Synapse's PostgreSQL. It is read-only, but for the move's own objects."""

import asyncio
import itertools
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any

import psycopg

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.writer import Stalled
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks

APPLICATION = "cairn move"
ROWS_PER_PAGE = 1000
POSITIONS_PER_SCAN = 1_000_000
CONNECT_TIMEOUT_S = 10
NOTIFICATION_PATIENCE_S = 5
SILENCE_S = 30
OLD_SNAPSHOT_S = 30
_TIMEOUTS = {
    "connect_timeout": CONNECT_TIMEOUT_S,
    "keepalives_idle": SILENCE_S,
    "tcp_user_timeout": 2000 * SILENCE_S,
}

_SESSION = """SET default_transaction_read_only = on; SET client_encoding = 'UTF8'; SET jit = off;
SET cursor_tuple_fraction = 1; SELECT set_config(name, '0', false) FROM pg_settings
WHERE name IN ('statement_timeout', 'transaction_timeout')"""
_POOLED = (
    "That connection to Synapse's database goes through a pooler that shares sessions, and a move "
    "needs a session of its own. Give PostgreSQL's own address: --database postgresql://..."
)

SqlRow = tuple[Any, ...]
Connection = psycopg.AsyncConnection[SqlRow]


def server_in(column: str) -> str:
    """SQL for the server name in a user ID."""
    return f"substr({column}, strpos({column}, ':') + 1)"


def among(column: str) -> str:
    """SQL for whether a column's text is in the list `only`, for which None means any."""
    return f"(%(only)s::text[] IS NULL OR {column} = ANY(%(only)s::text[]))"


def stretches(after: int, through: int) -> list[tuple[int, int]]:
    """Of the stream. A statement is a snapshot too, so none may scan all events."""
    starts = range(after, through, POSITIONS_PER_SCAN)
    return [(start, min(start + POSITIONS_PER_SCAN, through)) for start in starts]


class Database:
    def __init__(self, connection: psycopg.AsyncConnection[SqlRow], url: str | None) -> None:
        self.url = url
        self._connection = connection
        self._cursors = itertools.count()
        self.is_in_snapshot = False
        self._snapshot_began_s = 0.0

    def may_wait(self) -> bool:
        """Not in an old snapshot, which keeps PostgreSQL from vacuuming for Synapse."""
        return not self.is_in_snapshot or monotonic_s() < self._snapshot_began_s + OLD_SNAPSHOT_S

    async def rows(self, query: str, /, **values: object) -> list[SqlRow]:
        cursor = await self._connection.execute(query, values or None)
        return await cursor.fetchall() if cursor.description else []

    async def column(self, query: str, /, **values: object) -> list[Any]:
        return [row[0] for row in await self.rows(query, **values)]

    async def value(self, query: str, /, **values: object) -> Any:
        """None if there is no row."""
        return next(iter(await self.column(query, **values)), None)

    async def pages(self, query: str, /, **values: object) -> AsyncIterator[list[SqlRow]]:
        """For a result of any size, which PostgreSQL holds meanwhile."""
        async with self._connection.cursor(f"c{next(self._cursors)}", withhold=True) as cursor:
            await cursor.execute(query, values or None)
            while page := await cursor.fetchmany(ROWS_PER_PAGE):
                yield page
                if len(page) < ROWS_PER_PAGE:
                    return

    @asynccontextmanager
    async def writing(self) -> AsyncIterator[None]:
        async with self._connection.transaction():
            await self.rows("SET TRANSACTION READ WRITE")
            await self.rows("SET LOCAL synchronous_commit = on")
            yield

    @asynccontextmanager
    async def dropped_if_silent(self) -> AsyncIterator[None]:
        """So that a command which hangs, or is cut off, leaves no lock and no snapshot behind."""

        async def speak() -> None:
            """Not by a query, which could fall between a BEGIN and its isolation level."""
            with suppress(psycopg.Error):
                await self.rows("SHOW jit")

        for limit in ("idle_session_timeout", "idle_in_transaction_session_timeout"):
            await self.rows(f"SET {limit} = '{SILENCE_S}s'")
        (tasks := Tasks()).repeat(lambda: asyncio.shield(speak()), SILENCE_S / 10)
        try:
            yield
        finally:
            tasks.cancel()

    @asynccontextmanager
    async def snapshot(self) -> AsyncIterator[None]:
        """All reads see one moment. A crash may undo the writes, even after the end.

        A stall commits what was done.
        """
        if self.is_in_snapshot:
            yield
            return
        is_stalled = False
        async with self._connection.transaction():
            await self.rows(
                """SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE;
                SET LOCAL synchronous_commit = off"""
            )
            self.is_in_snapshot, self._snapshot_began_s = True, monotonic_s()
            try:
                yield
            except Stalled:
                is_stalled = True
            finally:
                self.is_in_snapshot = False
        if is_stalled:
            raise Stalled


@asynccontextmanager
async def connect_database(config: SynapseConfig, url: str | None) -> AsyncIterator[Database]:
    """By `url` if there is one, and otherwise as Synapse does."""
    given = {} if url else dict(config.connection)
    address = url or given.pop("dsn", None) or ""
    options = {**_TIMEOUTS, **given, "application_name": APPLICATION}
    # A prepared plan would be chosen without knowing the size of the room or the range.
    connect = partial(Connection.connect, address, autocommit=True, prepare_threshold=None)
    try:
        async with await connect(**options) as connection:
            database = Database(connection, url)
            # A pooler announces a process ID of its own. It may lend our session to Synapse.
            pooled = await database.value("SELECT pg_backend_pid()") != connection.info.backend_pid
            if pooled and not await _keeps_its_session(connection, partial(connect, **options)):
                raise SetupError(_POOLED)
            await database.rows(_SESSION)
            yield database
    except psycopg.Error as error:
        raise SetupError(
            f"Synapse's database failed: {str(error).strip()}\n"
            "Put that right, or give --database, and run this command again."
        ) from error


async def _keeps_its_session(
    connection: Connection, connect: Callable[[], Awaitable[Connection]]
) -> bool:
    """A notification reaches an idle client only if the pooler still links it to its session."""
    channel = f"cairn_{secrets.token_hex(8)}"
    await connection.execute(f"LISTEN {channel}")
    async with await connect() as other:
        await other.execute(f"NOTIFY {channel}")
    heard = connection.notifies(timeout=NOTIFICATION_PATIENCE_S, stop_after=1)
    return channel in [each.channel async for each in heard]
