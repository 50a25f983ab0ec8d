"""Two running clusters with traffic between them and a scripted peer."""

import asyncio
import contextlib
import sys
from pathlib import Path

import aiohttp

from cairn.move.channel import Peer
from cairn.move.partner import KeyList, secret_context
from sim.moving.chatter import Chatter
from sim.remote.federation import Federation
from sim.servers.processes import files_under
from sim.target import Target

in_thread = asyncio.to_thread


async def start_pair(start_cairn, old=None, new=None):
    """The new cluster is not told the server's name."""
    return await asyncio.gather(
        in_thread(start_cairn, **(old or {})), in_thread(start_cairn, standby=True, **(new or {}))
    )


def patched_program(directory, code):
    """A `cairn` whose processes all run this code first."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(code)
    program, real = directory / "cairn", Path(sys.executable).parent / "cairn"
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{directory}" exec "{real}" "$@"\n')
    program.chmod(0o755)
    return program


class SecretHolder:
    """Stands for a `Partner` in a program that has only a pairing secret."""

    known, is_current = None, True

    def __init__(self, secret):
        self.secret, self.on_removal = secret, []

    def context(self, *, by_keys, is_server):
        return None if by_keys else secret_context(self.secret, is_server=is_server)

    def shown_keys(self):
        return KeyList("", 0, b"", False)


def peer_by_secret(addresses, secret):
    return Peer(addresses, SecretHolder(secret), is_paired=False)


def target_of(cluster, old):
    return Target(old.server_name, (cluster.federation_url,), cluster.authority.certificate)


async def move(old, *arguments):
    return await in_thread(old.report, "move", *map(str, arguments))


async def refusal(cluster, *arguments):
    result = await in_thread(cluster.run, "move", *map(str, arguments), check=False)
    assert result.returncode != 0
    assert "Traceback" not in result.stderr
    return " ".join(result.stderr.split())


@contextlib.asynccontextmanager
async def chatting(old, **options):
    with Federation(old.authority.issue(), Target.of(old)) as federation:
        chatter = Chatter(federation, Target.of(old), **options)
        try:
            await chatter.set_up()
            chatter.start()
            yield chatter
        finally:
            chatter.close()


async def upload(cluster, client, data):
    headers = {"Authorization": f"Bearer {client.access_token}"}
    url = f"{cluster.client_url}/_matrix/media/v3/upload"
    async with aiohttp.request("POST", url, data=data, headers=headers) as reply:
        return (await reply.json())["content_uri"].removeprefix("mxc://")


async def download(cluster, client, media):
    headers = {"Authorization": f"Bearer {client.access_token}"}
    url = f"{cluster.client_url}/_matrix/client/v1/media/download/{media}"
    async with aiohttp.request("GET", url, headers=headers, raise_for_status=True) as reply:
        return await reply.read()


def files_holding(directory, secret):
    found = []
    for path in files_under(directory):
        with contextlib.suppress(OSError):
            if path.is_file() and secret in path.read_bytes():
                found.append(path)
    return found


def tracebacks(*clusters):
    logs = [cluster.log.read_text() for cluster in clusters]
    return [log[log.index("Traceback") - 300 :][:3000] for log in logs if "Traceback" in log]
