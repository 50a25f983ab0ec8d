"""Running a node's member of etcd."""

from collections.abc import Callable

from cairn.cluster.access import Access
from cairn.cluster.rpc import Server
from cairn.cluster.tasks import Tasks
from cairn.node.children import Child
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.program import etcd_program


class Member:
    is_voting = True
    state = "voting"

    def __init__(
        self, access: Access, directory: NodeDirectory, on_line: Callable[[str, bytes], None]
    ) -> None:
        peers = {node.name: node.log_peer_address for node in access.charter.roster.storage()}
        program = etcd_program(access, directory, peers, "--auto-compaction-retention=3s")
        self._child = Child(program, on_line)
        self._tasks = Tasks()

    def start(self, server: Server) -> None:
        self._tasks.spawn(self._child.keep_running())

    async def stop(self, *, is_gentle: bool) -> None:
        await self._child.stop(0)
