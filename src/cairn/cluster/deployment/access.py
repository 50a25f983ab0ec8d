"""A process's way into a cluster, given the cluster's directory."""

import asyncio
import contextlib
from functools import cached_property, partial

from msgspec.structs import replace

from cairn.cluster.commit.log_service import RemoteLog
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.certificates import keep_listed_key
from cairn.cluster.deployment.fragments import connect_vault
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.live_credentials import LiveCredentials
from cairn.cluster.directory import LEVEL_KEY, WORKER_PREFIX, decode
from cairn.cluster.levels import FIRST_LEVEL, parse_level
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.net.rpc.peers import Dialer, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log, read_keys
from cairn.storage.vault.striped import StripedVault

ANSWER_TIMEOUT_S, UNHEARD_REST_S = 1.0, 0.1


class Access:
    """Connects only to what is used. The later arguments are for a node's own processes."""

    def __init__(self, home: Home, node: str = "", supervisor_socket: str = "") -> None:
        self.home = home
        self.charter = home.read_charter()
        self.node = node
        entry = self.charter.roster.find(node)
        self.credentials = LiveCredentials(
            home, self.charter.roster, *([entry.host] if entry else [])
        )
        self.dialer = Dialer(partial(self.credentials.context, is_server=False))
        self._supervisor_socket = supervisor_socket
        self._logged: Roster | None = None
        self._logged_level = FIRST_LEVEL

    @property
    def level(self) -> int:
        """The cluster's, as of the last `refresh` or `catch_up`."""
        return max(self.charter.format, self._logged_level)

    async def refresh(self) -> None:
        """Take up the roster and budget that the supervisor last heard of."""
        self.charter = self.home.read_charter()
        if self._logged and self._logged.version > self.charter.roster.version:
            self.charter = replace(self.charter, roster=self._logged)
        if not self.node:
            keep_listed_key(self.home, self.charter.roster)
        self.credentials.follow(self.charter.roster)

    async def catch_up(self) -> None:
        """Take up the log's roster and level. Only a running node keeps a machine's copy fresh."""
        stored, stamp = await read_keys(self.log, ROSTER_KEY, LEVEL_KEY)
        self._logged_level = max(self._logged_level, parse_level(stamp))
        if stored:
            self._logged = decode(stored, type=Roster)
        await self.refresh()

    async def remember(self, roster: Roster, budget_bytes: int) -> None:
        """Bring this machine's copy up to date, unless another process is doing so.

        A node that its own copy lacks cannot start, and after a power cut the others would wait for
        it. So a roster that drops this machine's node is kept only once one of them has it.
        """
        if self._drops_this_machine(roster) and not await self._is_known_elsewhere(roster):
            await asyncio.sleep(UNHEARD_REST_S)
        else:
            try:
                await asyncio.to_thread(self.home.remember, roster, budget_bytes)
            except BlockingIOError:
                pass
            except OSError:
                own = roster.find(self.node)
                if not self.node or (own and not own.is_leaving):
                    raise
                self._logged = roster  # A full disk must not keep its node from being removed.
        await self.refresh()

    def _drops_this_machine(self, roster: Roster) -> bool:
        known = self.home.read_charter().roster
        here = [node.name for node in known.storage() if (self.home.nodes / node.name).is_dir()]
        return bool(here) and roster.version > known.version and not any(map(roster.find, here))

    async def _is_known_elsewhere(self, roster: Roster) -> bool:
        async def knows(node: NodeEntry) -> bool:
            with contextlib.suppress(Unavailable, MatrixError, TimeoutError):
                async with asyncio.timeout(ANSWER_TIMEOUT_S):
                    return await self.dialer.call(node.address(), roster_version) >= roster.version
            return False

        return any(await asyncio.gather(*map(knows, roster.storage())))

    def entry(self) -> NodeEntry:
        entry = self.charter.roster.find(self.node)
        if entry is None:
            raise SetupError(f"{self.node} is not a node of the cluster in {self.home.path}.")
        return entry

    def address_of(self, node: NodeEntry) -> str:
        """Where a node's supervisor answers."""
        is_own = node.name == self.node and self._supervisor_socket
        return self._supervisor_socket if is_own else node.address()

    def supervisor_of(self, name: str) -> str:
        if node := self.charter.roster.find(name):
            return self.address_of(node)
        return self._supervisor_socket if name == self.node else ""

    def ledger_of(self, node: NodeEntry) -> str:
        """Where a node's ledger answers. Its private socket lies beside the supervisor's."""
        is_own = node.name == self.node and self._supervisor_socket
        run_directory = self._supervisor_socket.rpartition("/")[0]
        return f"{run_directory}/ledger" if is_own else node.ledger_address

    def ledgers(self) -> dict[str, str]:
        """Where to write records, by node. An embedded log is as quick, and needs none."""
        nodes = self.charter.roster.storage() if self.charter.has_etcd else []
        return {node.name: self.ledger_of(node) for node in nodes if not node.is_leaving}

    @cached_property
    def log(self) -> Log:
        if not self.charter.has_etcd:
            return RemoteLog(self.dialer, self.address_of(self.charter.roster.storage()[0]))
        # gRPC is slow to import, and a server of one node never needs it.
        from cairn.storage.logs.etcd import EtcdLog

        quota_bytes = allowances(self.charter).log
        return EtcdLog(self._log_addresses, self.credentials, quota_bytes, WORKER_PREFIX)

    @cached_property
    def vault(self) -> StripedVault:
        return connect_vault(
            self.dialer,
            lambda: self.charter.roster.staying(),
            lambda: self.charter.roster.leaving(),
        )

    async def close(self) -> None:
        if "vault" in vars(self):
            self.vault.close()
        if "log" in vars(self):
            await self.log.close()
        self.dialer.close()

    def _log_addresses(self) -> list[str]:
        nodes = sorted(self.charter.roster.storage(), key=lambda node: node.name != self.node)
        return [node.log_address for node in nodes]


@remote("cluster.roster_version")
async def roster_version(home: Home) -> int:
    return home.read_charter().roster.version
