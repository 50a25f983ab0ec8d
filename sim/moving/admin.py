"""An operator's two ways into a cluster, wherever its nodes run: its directory, and an account."""

import asyncio
import copy
import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Self
from urllib.parse import quote

import orjson

from sim.clients import Client
from sim.matrix.signing import Json
from sim.scenarios.rig import PATIENCE_SECONDS
from sim.servers.processes import LaunchError, environment
from sim.target import Target
from sim.wire.retry import persist

CAIRN_ADMIN, SYNAPSE_ADMIN = "/_cairn/admin/v1", "/_synapse/admin"


async def report(directory: Path, *arguments: str) -> Json:
    """The output of `cairn ARGUMENTS --json`. A command that fails may still report."""
    program = Path(sys.executable).parent / "cairn"
    command = [str(program), *arguments, "--json", "--dir", str(directory)]
    result = await asyncio.to_thread(
        subprocess.run, command, capture_output=True, text=True, env=environment(), check=False
    )
    if not result.stdout.startswith("{"):
        raise LaunchError(f"cairn {' '.join(arguments)} failed:\n{result.stdout}{result.stderr}")
    return dict(json.loads(result.stdout))


class Caller:
    """Calls any path with one token, and waits for as long as a large room takes."""

    def __init__(self, target: Target, token: str) -> None:
        self.target = target
        self.token = token
        self._http = target.connect()

    @classmethod
    async def new_admin(cls, target: Target, directory: Path) -> Self:
        """An account moves with the server, which the operator's own token does not."""
        client = await Client(target).register(f"admin{time.time_ns()}")
        operator = cls(target, (directory / "secrets/admin.secret").read_text().strip())
        await operator.change_user(client.user_id, {"admin": True})
        return cls(target, client.access_token)

    def acting_as(self, token: str) -> Self:
        """Over the same connections."""
        other = copy.copy(self)
        other.token = token
        return other

    async def call(self, method: str, path: str, body: Json | None = None) -> Any:
        content, bearer = b"" if body is None else orjson.dumps(body), f"Bearer {self.token}"
        response = await persist(
            lambda: self._http.request(method, path, content, bearer, PATIENCE_SECONDS),
            PATIENCE_SECONDS,
        )
        return response.ok()

    async def change_user(self, user_id: str, changes: Json) -> None:
        await self.call("PUT", f"{SYNAPSE_ADMIN}/v2/users/{quote(user_id, safe='')}", changes)

    async def rooms(self) -> list[str]:
        return list((await self.call("GET", f"{CAIRN_ADMIN}/rooms"))["rooms"])

    async def on_room(self, room_id: str, action: str, body: Json | None = None) -> Any:
        path = f"{CAIRN_ADMIN}/rooms/{quote(room_id, safe='')}/{action}"
        return await self.call("POST", path, body)
