"""The move changes the settings of its session, so that must be nobody else's."""

import asyncio
import re
from types import SimpleNamespace

import pytest

from cairn.cluster.deployment.home import SetupError
from cairn.importing.synapse.database import connect_database
from tests.rigs.moving_in import OldServer

BACKEND_KEY = b"K\0\0\0\x0c"
"""PostgreSQL's message that announces a session's process ID."""
NOTIFICATION = re.compile(rb"A\0\0\0.{5}cairn_[0-9a-f]+\0\0", re.DOTALL)


async def test_a_pooler_that_lends_sessions_is_refused_before_anything_is_set(world):
    """Between transactions such a pooler links its client to no session, so nothing reaches it."""
    await asyncio.to_thread((postgres := OldServer(world).postgres).start, 60)
    [(user,)], asked = postgres.sql("SELECT current_user"), bytearray()

    async def pool(reader, writer):
        answers, questions = await asyncio.open_connection("127.0.0.1", postgres.port)

        async def pass_on(source, sink):
            while data := await source.read(1 << 16):
                asked.extend(data if source is reader else b"")
                data = data if is_by_session else NOTIFICATION.sub(b"", data)
                before, mark, after = data.partition(BACKEND_KEY)
                sink.write(before + mark + (mark and b"\x7f") + after[1:])
            sink.close()

        await asyncio.gather(pass_on(reader, questions), pass_on(answers, writer))

    def config(port):
        place = f"host=127.0.0.1 port={port} dbname=postgres user={user}"
        return SimpleNamespace(connection={"dsn": place})

    async with connect_database(config(postgres.port), None) as database:
        assert await database.value("SHOW default_transaction_read_only") == "on"
    async with await asyncio.start_server(pool, "127.0.0.1") as pooler:
        pooled, is_by_session = config(pooler.sockets[0].getsockname()[1]), False
        with pytest.raises(SetupError, match="pooler"):
            async with connect_database(pooled, None):
                pass
        assert b"SELECT" in asked and b"SET" not in asked
        is_by_session = True
        async with connect_database(pooled, None) as database:
            assert await database.value("SHOW default_transaction_read_only") == "on"
