"""How commands reach a running cluster: by its log and shards, or by its admin API."""

import contextlib
import http.client
import json
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar

import click
import uvloop

from cairn.cluster.access import Access
from cairn.cluster.home import Home, SetupError
from cairn.node.directories import NodeDirectory
from cairn.node.ports import is_loopback

T = TypeVar("T")


def with_access(directory: Path, work: Callable[[Access], Awaitable[T]]) -> T:
    """Run `work`, which may use the cluster's log, vault and dialer."""

    async def run() -> T:
        access = Access(Home.around(directory))
        try:
            return await work(access)
        finally:
            await access.close()

    return uvloop.run(run())


class AdminClient:
    """Calls the HTTP API of a node on this machine, as the operator."""

    def __init__(self, directory: Path) -> None:
        self.home = Home.around(directory)
        self.charter = self.home.read_charter()

    def call(self, method: str, path: str, body: Any = None, timeout_s: float = 120.0) -> Any:
        """The JSON of a successful reply. Anything else ends the command with its message."""
        status, reply = self.request(method, path, body, timeout_s)
        if status >= http.client.BAD_REQUEST:
            raise click.ClickException(str(reply.get("error", f"The server answered {status}")))
        return reply

    def request(
        self, method: str, path: str, body: Any = None, timeout_s: float = 120.0
    ) -> tuple[int, Any]:
        headers = {"Authorization": f"Bearer {self.home.admin_secret()}"}
        connection = http.client.HTTPConnection(*self.address(), timeout=timeout_s)
        try:
            with contextlib.closing(connection):
                connection.request(
                    method, path, None if body is None else json.dumps(body), headers
                )
                response = connection.getresponse()
                return response.status, json.load(response)
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise SetupError(f"The server did not answer ({error}). See cairn status.") from error

    def address(self) -> tuple[str, int]:
        """Only a running node's port gets the secret: anything could be behind another."""
        if self.home.farewell_file.exists():
            raise SetupError("The server has moved. Run this command on the new cluster.")
        for node in self.charter.roster.nodes:
            if NodeDirectory(self.home, node.name).run.is_awake():
                return node.host if is_loopback(node.host) else "127.0.0.1", node.port
        raise SetupError(
            f"No node of {self.home.path} is running on this machine. Start one first."
        )
