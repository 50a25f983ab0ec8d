"""Restoring a server in the place of one that has been lost."""

import contextlib

from sim.servers.cairn import Cairn
from tests.move.moving_rig import in_thread


@contextlib.asynccontextmanager
async def restored(old, backups, directory, nodes=1, engine="rocksdb"):
    """A new cluster at the old one's ports. The old one must have stopped."""
    options = {"nodes": nodes, "engine": engine, "server_name": old.server_name}
    new = Cairn(directory, old.authority, settings=old.settings, **options)
    new.port, new.federation_port = old.port, old.federation_port
    shape = "--nodes", str(nodes), "--engine", engine
    await in_thread(new.run, "restore", "--from", str(backups), *shape)
    try:
        yield await in_thread(new.start)
    finally:
        await in_thread(new.stop)


async def back_up(server, backups, *options):
    return await in_thread(server.report, "backup", "--to", str(backups), *options)


async def refusal(server, *arguments):
    result = await in_thread(server.run, *map(str, arguments), check=False)
    assert result.returncode == 1
    assert "Traceback" not in result.stderr
    return " ".join(result.stderr.split())


async def say(member, room_id, text):
    return await member.send(room_id, {"msgtype": "m.text", "body": text})
