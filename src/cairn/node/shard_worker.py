"""The process of a shard worker."""

import asyncio
import contextlib

from cairn.cluster.allowances import allowances
from cairn.cluster.repair import Inspector, whole_shards
from cairn.cluster.rpc import Server
from cairn.cluster.settings import Settings
from cairn.cluster.tasks import Tasks
from cairn.cluster.worker import Identity, Worker
from cairn.node.assignment import (
    REFRESH_INTERVAL_S,
    Assignment,
    Stopping,
    announce_serving,
    run_worker,
)
from cairn.node.directories import NodeDirectory
from cairn.node.ports import bind_address
from cairn.node.settings import ProcessSettings
from cairn.storage.engines import open_engine


async def serve(assignment: Assignment) -> None:
    stopping = Stopping()
    access, settings = assignment.access(), Settings(assignment.settings)
    charter = access.charter
    identity = Identity(
        server_name=charter.server_name,
        shard_count=charter.shard_count,
        name=f"{assignment.node}/{assignment.name}",
        node=assignment.node,
        address=access.entry().worker_address(assignment.index),
        local_address=assignment.shard_sockets[assignment.index],
    )
    engine = open_engine(
        charter.engine,
        NodeDirectory(access.home, assignment.node).engines / str(assignment.index),
        allowances(charter).engines // len(assignment.shard_sockets),
    )
    worker = Worker(identity, settings, access.log, access.vault, engine, access.dialer)
    server, tasks = Server(), Tasks()
    worker.start(server)
    server.provide(Inspector(access, worker.keepers), whole_shards)
    await server.listen(identity.local_address, None)
    tls = access.credentials.context(is_server=True)
    await server.listen(bind_address(charter, identity.address), tls)
    tasks.repeat(access.refresh, REFRESH_INTERVAL_S)
    announce_serving()

    await stopping.is_requested.wait()
    if stopping.is_gentle:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(worker.drain(), settings.of(ProcessSettings).drain_timeout)
    await worker.stop()
    server.close()
    engine.close()


if __name__ == "__main__":
    run_worker(serve)
