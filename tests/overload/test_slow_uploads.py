"""Uploads that have stopped halfway keep no other file waiting, and none of them is refused."""

import asyncio
import json
import os
import random
from contextlib import closing
from unittest.mock import AsyncMock, MagicMock

import pytest

from cairn.accounts.media.files import ORIGINAL, File
from cairn.accounts.media.writing import write_chunk
from cairn.runtime.places import Places
from cairn.services.media import transfer
from cairn.services.media.names import Medium
from cairn.services.media.reads import PIECE_BYTES
from cairn.services.media.transfer import CHUNK_BYTES, LONG_CHUNKS, UNFINISHED
from tests.known_bugs.steps import begin, upload
from tests.moderation.moderating import newcomer

DATA = random.Random(1).randbytes(CHUNK_BYTES * 3 // 2)


@pytest.mark.parametrize(("members", "sent"), [(80, 0), (80, CHUNK_BYTES), (500, 1 << 19)])
async def test_other_files_need_not_wait(monkeypatch, members, sent):
    async def call(operation, shard, draft, number, chunk, is_last):
        sizes = chunks[draft.file.uploader]
        assert operation is write_chunk and number == len(sizes)
        assert DATA.startswith(chunk, sum(sizes))
        sizes.append(len(chunk))

    async def pieces(stop_at):
        for at in range(0, len(DATA), PIECE_BYTES):
            if at == stop_at:
                stopped.release()
                await may_go_on.wait()
            yield DATA[at : at + PIECE_BYTES]

    def store(uploader, stop_at=None):
        chunks[uploader], file = [], File("image/png", uploader=uploader)
        return transfer.store(front, Medium("a.test", "a", 0), ORIGINAL, file, pieces(stop_at))

    service = MagicMock(next_piece=lambda: asyncio.sleep(0), lanes=MagicMock())
    service.lanes[0].take, service.__getitem__ = AsyncMock(), lambda *_: Places(1)
    front = MagicMock(cluster=MagicMock(call=call), service=lambda _: service)
    front.settings.of().max_size = len(DATA)
    monkeypatch.setattr(transfer, "PATIENCE_S", 0)
    chunks, stopped, may_go_on = {}, asyncio.Semaphore(0), asyncio.Event()
    await store("@early")
    assert chunks["@early"] == [CHUNK_BYTES, len(DATA) - CHUNK_BYTES]
    async with asyncio.TaskGroup() as slow:
        for number in range(members):
            slow.create_task(store(f"@{number}", sent))
            await stopped.acquire()
        held = sum(sent - sum(chunks[f"@{number}"]) for number in range(members))
        assert held <= UNFINISHED.used_bytes + LONG_CHUNKS.used_bytes
        await store("@late")
        await store("")
        may_go_on.set()
    assert all(sum(sizes) == len(DATA) for sizes in chunks.values())
    assert all(min(sizes[:-1]) > PIECE_BYTES for sizes in chunks.values())
    assert UNFINISHED.used_bytes == LONG_CHUNKS.used_bytes == 0


def test_files_of_short_chunks_are_read_back_whole(world):
    home = world.cairn(shards=2, budget="20GB").start()
    ada, data = newcomer(home), os.urandom(CHUNK_BYTES + 1)
    path, first, rest = "/_matrix/media/v3/upload", data[:-9999], data[-9999:]
    links = [begin(world, ada, "POST", path, first, len(data)) for _ in range(30)]
    media = [upload(ada, data)]
    for link in links:
        link.send(rest)
        with closing(link.getresponse()) as reply:
            assert reply.status == 200
            media.append(json.load(reply)["content_uri"].removeprefix("mxc://"))
    for medium in media:
        assert ada.ok("GET", f"/_matrix/client/v1/media/download/{medium}") == data
