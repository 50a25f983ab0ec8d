"""Uploads whose fragments can be told from all others by their size, and damaged."""

import contextlib
import os

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import download, upload

UPLOAD_BYTES = 400_000


class Uploads:
    async def make(self, server, count):
        self._client, self._files = await Client(Target.of(server)).register("alice"), {}
        for _ in range(count):
            data = os.urandom(UPLOAD_BYTES)
            self._files[await upload(server, self._client, data)] = data
        return self

    async def check(self, server):
        for media, data in self._files.items():
            assert await download(server, self._client, media) == data


def upload_fragments(node):
    found = []
    for path in node.directory.glob("vault/[!.]*/*"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size > UPLOAD_BYTES // 4:
                found.append(path)
    return found


def damage_uploads(node):
    paths = upload_fragments(node)
    assert paths
    for path in paths:
        damaged = bytearray(path.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        path.write_bytes(damaged)
