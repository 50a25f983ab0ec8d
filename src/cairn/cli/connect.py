"""How commands reach a running cluster: by its log and shards, or by its admin API."""

import contextlib
import http.client
import json
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import click
import uvloop

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.release_check import (
    require_fitting_release,
    require_no_node_before_levels,
)
from cairn.cluster.levels import OLDEST_LEVEL
from cairn.move.state import read_standing
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.standing import learn_roster
from cairn.node.ports import is_loopback
from cairn.node.revocation import come_back_for_stopped_node, follow_revocation
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

RECOVERY_PATIENCE_S, RETRY_REST_S = 120.0, 1.0
COMING_BACK_INTERVAL_S = 2.0


class NoAnswer(SetupError):
    """The node failed, or none is running."""


def with_access(directory: Path, work: Callable[[Access], Awaitable[T]]) -> T:
    """Run `work`, which may use the cluster's log, vault and dialer."""

    async def run() -> T:
        await come_back_for_stopped_node(home := Home.around(directory))
        access, tasks = Access(home), Tasks()
        if not access.charter.is_local:
            tasks.repeat(partial(come_back_for_stopped_node, home), COMING_BACK_INTERVAL_S)
        try:
            await require_no_node_before_levels(access)
            if access.charter.format < OLDEST_LEVEL or not _has_running_node(access):
                await require_fitting_release(access)
                if not (access.charter.is_local or access.home.nodes.exists()):
                    await learn_roster(access)
            await _follow_own_removal(access)
            result = await work(access)
            await _follow_own_removal(access)
            return result
        finally:
            tasks.cancel()
            await access.close()

    return uvloop.run(run())


def _has_running_node(access: Access) -> bool:
    """One would keep the level in this machine's directory fresh."""
    nodes = access.charter.roster.nodes
    return any(NodeDirectory(access.home, node.name).run.holder() for node in nodes)


async def _follow_own_removal(access: Access) -> None:
    roster = access.home.read_charter().roster
    if not access.home.nodes.exists() and (roster.revocation or roster.trust):
        await follow_revocation(access)


async def is_standing_by(access: Access) -> bool:
    """False once the cluster has taken a server over."""
    standing = await read_standing(access.log)
    return access.charter.is_standby and (standing.arrival is None or standing.is_arriving)


class AdminClient:
    """Calls the HTTP API of a node on this machine, as the operator."""

    def __init__(self, directory: Path) -> None:
        self.home = Home.around(directory)
        self.charter = self.home.read_charter()
        self._has_been_running = False

    def call(self, method: str, path: str, body: Any = None, timeout_s: float = 120.0) -> Any:
        """The JSON of a successful reply. Anything else ends the command with its message."""
        return _accepted(*self.request(method, path, body, timeout_s))

    def persist(self, method: str, path: str, body: Any = None, timeout_s: float = 120.0) -> Any:
        """Like `call`, through failovers and restarts, for what is harmless to repeat."""
        deadline = None
        while True:
            is_last = deadline is not None and monotonic_s() > deadline
            try:
                status, reply = self.request(method, path, body, timeout_s)
                if is_last or status < http.client.BAD_REQUEST or "retry_after_ms" not in reply:
                    return _accepted(status, reply)
            except NoAnswer:
                if is_last or not self._has_been_running:
                    raise
            deadline = deadline or monotonic_s() + RECOVERY_PATIENCE_S
            time.sleep(RETRY_REST_S)

    def request(
        self, method: str, path: str, body: Any = None, timeout_s: float = 120.0
    ) -> tuple[int, Any]:
        headers = {"Authorization": f"Bearer {self.home.admin_secret()}"}
        connection = http.client.HTTPConnection(*self.address(), timeout=timeout_s)
        self._refuse_on_standby()
        try:
            with contextlib.closing(connection):
                connection.request(
                    method, path, None if body is None else json.dumps(body), headers
                )
                response = connection.getresponse()
                return response.status, json.load(response)
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise NoAnswer(f"The server did not answer ({error}). See cairn status.") from error

    def address(self) -> tuple[str, int]:
        """Only a running node's port gets the secret: anything could be behind another."""
        if self.home.farewell_file.exists():
            raise SetupError("The server has moved. Run this command on the new cluster.")
        for node in self.charter.roster.nodes:
            if NodeDirectory(self.home, node.name).run.is_awake():
                self._has_been_running = True
                return node.host if is_loopback(node.host) else "127.0.0.1", node.port
        raise NoAnswer(f"No node of {self.home.path} is running on this machine. Start one first.")

    def _refuse_on_standby(self) -> None:
        """A standby would hold the request, or pass it to the cluster that is moving in."""
        has_no_key = self.charter.is_standby and not self.home.key_file.exists()
        if has_no_key and with_access(self.home.path, is_standing_by):
            raise SetupError("This cluster is a standby. Run this command after the cutover.")


def _accepted(status: int, reply: Any) -> Any:
    if status >= http.client.BAD_REQUEST:
        raise click.ClickException(str(reply.get("error", f"The server answered {status}")))
    return reply
