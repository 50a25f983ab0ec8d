"""A download of a file whose data is lost ends with an answer that says so."""

import os
from contextlib import suppress

import aiohttp
import pytest

from cairn.services.media.transfer import CHUNK_BYTES
from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import download, upload
from tests.node.fragments import UPLOAD_BYTES, upload_fragments


@pytest.mark.parametrize("sound_chunks", [0, 1])
async def test_a_lost_file_is_not_found(cairn, sound_chunks):
    client = await Client(Target.of(cairn)).register(f"user{sound_chunks}")
    media = await upload(cairn, client, os.urandom(sound_chunks * CHUNK_BYTES + UPLOAD_BYTES))
    for path in upload_fragments(*cairn.nodes()):
        if path.stat().st_size < CHUNK_BYTES:
            path.write_bytes(bytes(path.stat().st_size))
    with suppress(aiohttp.ClientError):  # Damage to a later chunk is found only by reading it.
        await download(cairn, client, media)
    with pytest.raises(aiohttp.ClientResponseError, match="404"):
        await download(cairn, client, media)
