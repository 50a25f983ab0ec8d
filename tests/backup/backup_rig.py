"""Restoring a server in the place of one that has been lost."""

import contextlib
import signal
import sys
from pathlib import Path

from cairn.backup.following import UP_TO_DATE
from sim.servers.cairn import Cairn
from tests.accounts.members import operator
from tests.move.moving_rig import in_thread
from tests.rigs.waiting import eventually


class Follower:
    """`cairn backup --follow`. It ends with the server's other programs at the latest."""

    def __init__(self, server, backups, *options):
        self.log = backups.with_suffix(".log")
        self.log.write_text("")
        command = [Path(sys.executable).parent / "cairn", "backup", "--follow", "--to", backups]
        self.process = server.programs.start([*command, "--dir", server.data, *options], self.log)

    async def says(self, words=UP_TO_DATE):
        await eventually(lambda: words in self.said() or self.process.poll() is not None, 90)
        assert words in self.said()
        return self

    def said(self):
        text = self.log.read_text()
        assert "Traceback" not in text, text
        return text

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        assert self.process.wait() == -signal.SIGKILL, self.said()
        self.said()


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
