"""Restoring a server in the place of one that has been lost."""

import contextlib

from sim.servers.cairn import Cairn
from tests.accounts.members import operator
from tests.move.moving_rig import in_thread


@contextlib.asynccontextmanager
async def restored(old, backups, directory, nodes=1, engine="rocksdb", by_default=False):
    """A new cluster at the old one's ports. The old one must have stopped.

    Unless it is restored `by_default`, its sessions are kept and its registration is reopened.
    """
    options = {"nodes": nodes, "engine": engine, "server_name": old.server_name}
    new = Cairn(directory, old.authority, settings=old.settings, **options)
    new.port, new.federation_port = old.port, old.federation_port
    shape = "--nodes", str(nodes), "--engine", engine
    shape += () if by_default else ("--keep-sessions",)
    done = await in_thread(new.run, "restore", "--from", str(backups), *shape)
    new.said_at_restore = done.stdout
    try:
        await in_thread(new.start)
        if not by_default:
            await in_thread(operator(new).ok, "POST", "/_cairn/admin/v1/registration/reopen", {})
        yield new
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


async def notices_to(member):
    """What the server has told a member who has no other invites."""
    member.since = None
    for room_id in (await member.sync(0)).get("rooms", {}).get("invite", {}):
        await member.join(room_id)
    rooms = (await member.call("GET", "joined_rooms"))["joined_rooms"]
    return [
        event["content"]["body"]
        for room_id in rooms
        for event in await member.history(room_id)
        if event["sender"].startswith("@_server:") and event["content"].get("msgtype") == "m.text"
    ]
