"""Files that other servers send slowly do not count against the member who asked for them."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from cairn.accounts.media.files import ORIGINAL, File
from cairn.runtime.parties import act_for
from cairn.services.media import transfer
from cairn.services.media.names import Medium


async def test_her_upload_and_another_servers_file_need_not_wait(monkeypatch):
    async def slowly():
        await may_end.wait()
        yield b"late"

    def store(server, pieces, uploader=""):
        file = File("image/png", uploader=uploader)
        return transfer.store(front, Medium(server, "a", 0), ORIGINAL, file, pieces)

    front, may_end = MagicMock(cluster=AsyncMock()), asyncio.Event()
    front.service().next_piece = front.service().lanes[0].take = AsyncMock()
    front.settings.of().max_size = 100
    monkeypatch.setattr(transfer, "PATIENCE_S", 0)
    act_for("@ada:home.test")
    fetches = asyncio.gather(*[store(server, slowly()) for server in ["a.test", "b.test"] * 16])
    await asyncio.sleep(0)
    try:
        await store("home.test", transfer.once(b"hello"), "@ada:home.test")
        await store("well.test", transfer.once(b"hello"))
    finally:
        may_end.set()
    await fetches
