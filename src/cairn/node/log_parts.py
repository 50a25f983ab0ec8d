"""A node's part in the log: all of it, one member of etcd, or none."""

from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

from cairn.cluster.commit.log_service import serve_log
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.ownership.links import LinkWatch
from cairn.net.rpc.peers import Server
from cairn.node.directories import NodeDirectory
from cairn.node.settings import StartSettings
from cairn.storage.engine import Row
from cairn.storage.logs.embedded import FILE_NAME, DamagedLog, EmbeddedLog


class LogPart(Protocol):
    @property
    def is_voting(self) -> bool: ...

    @property
    def state(self) -> str: ...

    @property
    def voter_count(self) -> int: ...

    @property
    def is_ledger_down(self) -> bool: ...

    @property
    def trusts_old_keys(self) -> bool:
        """Whether a port of its own still takes keys that the roster has dropped."""

    def renew_certificate(self) -> None: ...

    async def join_again(self) -> None: ...

    async def pass_on_lead(self, heirs: Sequence[str]) -> bool:
        """To the first of these nodes that votes. Returns whether this one led."""

    async def never_seated(self) -> list[str]:
        """The storage nodes that, by this one's copy, the log can start without."""

    def start(self, server: Server) -> None: ...

    async def stop(self, *, is_gentle: bool) -> None: ...

    async def before_erasing(self) -> None:
        """A node that was declared lost first sets its data aside."""

    def require_own_log(self) -> None:
        """Raises `SetupError` if the others were seen to run another log than this disk's."""


class WithoutEtcd:
    trusts_old_keys = is_ledger_down = False

    def renew_certificate(self) -> None:
        pass

    async def join_again(self) -> None:
        pass

    async def pass_on_lead(self, heirs: Sequence[str]) -> bool:
        return False

    async def never_seated(self) -> list[str]:
        return []

    async def before_erasing(self) -> None:
        pass

    def require_own_log(self) -> None:
        pass


class NoPart(WithoutEtcd):
    is_voting = False
    state = "none"
    voter_count = 0

    def start(self, server: Server) -> None:
        pass

    async def stop(self, *, is_gentle: bool) -> None:
        pass


class WholeLog(WithoutEtcd):
    voter_count = 1

    def __init__(self, access: Access, directory: NodeDirectory) -> None:
        has_run = access.charter.has_run or directory.has_fragments()
        database = directory.log / FILE_NAME
        if has_run and not (database.exists() and database.stat().st_size):
            raise SetupError(
                f"{database} is gone. Mount its disk, or restore a backup into a new --dir. "
                "If it never held data, create the server anew."
            )

        def check_old(rows: Iterable[Row]) -> None:
            # It opens the engines, whose modules a supervisor has no other need of.
            from cairn.node.old_log import check_old_log

            check_old_log(directory, access.charter.engine, rows)

        try:
            self._log = EmbeddedLog(directory.log, allowances(access.charter).log, check_old)
        except DamagedLog as damage:
            raise SetupError(f"This node cannot start: {damage}.") from damage

    @property
    def is_voting(self) -> bool:
        return self._log.damage is None

    @property
    def state(self) -> str:
        return str(self._log.damage or "embedded")

    def start(self, server: Server) -> None:
        serve_log(server, self._log)

    async def stop(self, *, is_gentle: bool) -> None:
        await self._log.close()


def log_part(
    access: Access,
    directory: NodeDirectory,
    links: LinkWatch,
    on_line: Callable[[str, bytes], None],
    run_id: str,
    start: StartSettings,
) -> LogPart:
    if not access.entry().is_storage:
        return NoPart()
    if not access.charter.has_etcd:
        return WholeLog(access, directory)
    # gRPC is slow to import, and a server of one node never needs it.
    from cairn.node.etcd.member import Member

    return Member(access, directory, links, on_line, run_id, start.wait)
