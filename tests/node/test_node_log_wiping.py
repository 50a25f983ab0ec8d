"""What was deleted from the log leaves etcd's files by the next day."""

import asyncio
import contextlib
import secrets
import struct

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.node.etcd import wal
from cairn.runtime.retrying import persist
from cairn.storage.log import Change
from tests.node.notes import healthy
from tests.rigs.waiting import eventually


def holders(server, secret):
    found = set()
    for path in server.data.glob("nodes/*/log/etcd/**/*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if secret in path.read_bytes():
                found.add(path)
    return found


async def test_a_deleted_record_leaves_the_write_ahead_files_and_the_database(start_cairn):
    server = start_cairn(nodes=3, shards=3, budget="1500MB")
    secret = secrets.token_hex(16).encode()

    async def put_and_delete():
        access, putting = Access(Home(server.data)), Change(put=[(b"t", secret * 20_000)])
        await persist(lambda: access.log.commit([putting]), 0.1, 60)
        await eventually(lambda: {path.suffix for path in holders(server, secret)} >= {"", ".wal"})
        await persist(lambda: access.log.commit([Change(delete=[(b"t", b"u")])]), 0.1, 60)
        await access.close()

    await put_and_delete()
    marks = [node.directory / "log" / "etcd-wiped" for node in server.nodes()]
    await eventually(lambda: all(mark.exists() for mark in marks))
    server.kill(*(nodes := server.nodes()))
    for data in [node.directory / "log/etcd" for node in nodes]:
        # A power cut. etcd would mend such a file, and keep a copy of it for ever.
        with wal.files(data)[-1].open("r+b") as file:
            file.seek(wal.read(data).end)
            file.write(struct.pack("<Q", 8000) + b"\x08\x02\x10\x01\x1a\xb9\x3e" + b"x" * 1000)
    server.restart(*nodes)
    await healthy(server)
    assert not holders(server, secret)

    await put_and_delete()
    for mark in marks:
        mark.write_text(f"{int(mark.read_text()) - 1}\n")

    async def is_gone():
        await asyncio.sleep(1)
        return not await asyncio.to_thread(holders, server, secret)

    await eventually(is_gone, 180)
    await healthy(server)
