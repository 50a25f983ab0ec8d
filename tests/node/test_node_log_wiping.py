"""What was deleted from the log leaves etcd's files by the next day."""

import asyncio
import contextlib
import secrets

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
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
    access, secret = Access(Home(server.data)), secrets.token_hex(16).encode()

    async def commit(change):
        await persist(lambda: access.log.commit([change]), 0.1, 60)

    await commit(Change(put=[(b"t", secret * 20_000)]))
    await eventually(lambda: {path.suffix for path in holders(server, secret)} >= {"", ".wal"})
    await commit(Change(delete=[(b"t", b"u")]))
    await access.close()

    marks = [node.directory / "log" / "etcd-wiped" for node in server.nodes()]
    await eventually(lambda: all(mark.exists() for mark in marks))
    for mark in marks:
        mark.write_text(f"{int(mark.read_text()) - 1}\n")

    async def is_gone():
        await asyncio.sleep(1)
        return not await asyncio.to_thread(holders, server, secret)

    await eventually(is_gone, 180)
    await healthy(server)
