"""Files that other servers send slowly do not count against the member who asked for them."""

import asyncio
from contextlib import asynccontextmanager
from unittest.mock import AsyncMock, MagicMock, patch

from cairn.accounts.media.files import ORIGINAL, File
from cairn.runtime.parties import act_for
from cairn.services.media import transfer
from cairn.services.media.names import Medium


@asynccontextmanager
async def beside_slow_files(sources):
    """Each source is a server and any uploader. Gives a way to store a file, with no patience."""

    async def slowly():
        await may_end.wait()
        yield b"late"

    def store(pieces, server, uploader=""):
        file = File("image/png", uploader=uploader)
        return transfer.store(front, Medium(server, "a", 0), ORIGINAL, file, pieces)

    front, may_end = MagicMock(cluster=AsyncMock()), asyncio.Event()
    front.service().next_piece = front.service().lanes[0].take = AsyncMock()
    front.settings.of().max_size = 100
    with patch.object(transfer, "PATIENCE_S", 0):
        slow = asyncio.gather(*[store(slowly(), *source) for source in sources])
        await asyncio.sleep(0)
        try:
            yield lambda *source: store(transfer.once(b"hello"), *source)
        finally:
            may_end.set()
            await slow


async def test_her_upload_and_another_servers_file_need_not_wait():
    act_for("@ada:home.test")
    async with beside_slow_files([["a.test"], ["b.test"]] * 16) as store:
        assert await store("home.test", "@ada:home.test")
        assert await store("well.test")
