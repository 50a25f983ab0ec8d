"""A server that never answers holds up neither other servers' files nor a space's other rooms."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from cairn.accounts.media.files import Absent
from cairn.federation.errors import Unreachable
from cairn.services.media import library
from cairn.services.media.names import Medium
from cairn.services.rooms import spaces


async def test_another_servers_file_is_fetched(monkeypatch):
    async def fetch(front, medium, wait_ms):
        if medium.server == "silent.test":
            await answered.wait()
        return medium.server

    monkeypatch.setattr(library, "fetch", fetch)
    (front := MagicMock()).cluster.call = AsyncMock(return_value=(None, Absent.UNKNOWN))
    files, answered = library.Library(front), asyncio.Event()
    servers = ["silent.test"] * 100 + ["well.test"]
    *stuck, last = (
        asyncio.create_task(files.original(Medium(server, str(n), 0), 0, "@ada"))
        for n, server in enumerate(servers)
    )
    done, _ = await asyncio.wait([last], timeout=10)
    answered.set()
    await asyncio.gather(*stuck, last)
    assert done


async def test_a_walk_asks_it_once(monkeypatch):
    client = MagicMock(call=AsyncMock(side_effect=Unreachable("silent.test", "No answer")))
    monkeypatch.setattr(spaces, "remote", lambda _: client)
    monkeypatch.setattr(spaces, "read_summary", AsyncMock(return_value=None))
    walk = spaces.Walk("@ada:cairn.test", "!space", 9, False)
    walk.stack = [spaces._Step(f"!{n}", ["silent.test"]) for n in range(8)]
    await walk.take(MagicMock(), 50)
    assert client.call.call_count == 1
