"""The process of a shard worker."""

import asyncio
import contextlib
import logging
from pathlib import Path

from cairn.backup.instants import MarkedHeads, read_marked_heads
from cairn.backup.waiting import Waiters, await_saved, is_heard, next_ticket, note_heartbeat
from cairn.cluster.deployment import repair
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances, least_log_reserve
from cairn.cluster.ownership.links import ROUND_S, compare_reach, is_link_slow
from cairn.cluster.settings import Settings
from cairn.cluster.worker import Identity, Worker
from cairn.monitoring.activity import POST_INTERVAL_S, post_activity
from cairn.move.follower import Follower
from cairn.move.pairing import await_pairing
from cairn.net.rpc.peers import Server
from cairn.node.assignment import (
    REFRESH_INTERVAL_S,
    Assignment,
    Stopping,
    announce_serving,
    run_worker,
)
from cairn.node.directories import NodeDirectory
from cairn.node.filter_warming import WARMING_INTERVAL_S, FilterWarmer
from cairn.node.garbage import collect_garbage
from cairn.node.huge_pages import keep_heap_on_huge_pages
from cairn.node.ports import bind_address
from cairn.node.settings import ProcessSettings
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks, aligned_rest_s
from cairn.storage.engines import open_engine
from cairn.storage.engines.directory import is_condemned

logger = logging.getLogger("cairn.node.shard_worker")

CALLS_TO_GIVE_UP = 6
"""Each takes two or three seconds to fail."""


async def serve(assignment: Assignment) -> None:
    access, settings = assignment.access(), Settings(assignment.settings)
    await await_pairing(access, announce_serving)
    stopping = Stopping()
    charter, sockets = access.charter, assignment.shard_sockets + assignment.spare_sockets
    identity = Identity(
        server_name=charter.server_name,
        shard_count=charter.shard_count,
        name=f"{assignment.node}/{assignment.name}",
        node=assignment.node,
        address=access.entry().worker_address(assignment.index),
        local_address=sockets[assignment.index],
        log_reserve_bytes=least_log_reserve(charter),
    )
    path = NodeDirectory(access.home, assignment.node).engines / str(assignment.index)
    allowance_bytes = allowances(charter).engines // len(sockets)
    engine = open_engine(charter.engine, path, allowance_bytes)
    worker = Worker(
        identity,
        settings,
        access.log,
        access.vault,
        engine,
        access.dialer,
        access.supervisor_of,
        access.ledgers,
    )

    def follow_zone() -> None:
        worker.zone = access.charter.roster.zones.get(assignment.node, "")

    follow_zone()
    worker.on_view.append(follow_zone)
    server, tasks = Server(), Tasks()
    follower = Follower(worker, server, access)
    worker.start(server)
    server.provide(repair.Inspector(access, worker.controllers), *repair.OFFERED)
    server.provide(MarkedHeads(worker), read_marked_heads)
    server.provide(Waiters(), await_saved, next_ticket, note_heartbeat, is_heard)
    await server.listen(identity.local_address, None)
    await access.credentials.listen(server, bind_address(charter, identity.address))
    tasks.repeat(access.refresh, REFRESH_INTERVAL_S)
    tasks.repeat(lambda: post_activity(access, identity.name, []), POST_INTERVAL_S)
    tasks.repeat(FilterWarmer(worker, engine).warm, WARMING_INTERVAL_S)
    if charter.has_etcd:
        tasks.spawn(_heed_supervisor(worker, access, stopping))
    tasks.spawn(_stop_if_condemned(path, stopping))
    tasks.spawn(collect_garbage())
    tasks.spawn(keep_heap_on_huge_pages())
    announce_serving()

    await stopping.is_requested.wait()
    if stopping.is_gentle:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(worker.drain(), settings.of(ProcessSettings).drain_timeout)
    follower.stop()
    await worker.stop()
    server.close()
    engine.close()


async def _heed_supervisor(worker: Worker, access: Access, stopping: Stopping) -> None:
    """One that hangs, as on its disk, can no longer tell this worker of a new roster, or stop it.

    It starts the worker again if it wakes. Calls are counted, so a paused machine is no fault.
    """
    failures = 0
    address = None if access.charter.is_local else worker.identity.address
    while failures < CALLS_TO_GIVE_UP:
        try:
            supervisor = access.supervisor_of(access.node)
            is_slow = await access.dialer.call(supervisor, is_link_slow, address)
            worker.heed_link(is_slow)
            heard = worker.hears_of_majority()
            worker.reaches_majority = await access.dialer.call(supervisor, compare_reach, heard)
            failures = 0
        except (Unavailable, MatrixError):
            worker.reaches_majority = False
            failures += 1
        worker.is_supervisor_silent = bool(failures)
        await asyncio.sleep(aligned_rest_s(ROUND_S))
    stopping.is_requested.set()
    logger.warning("The supervisor does not answer. Leaving the shards to other nodes.")


async def _stop_if_condemned(engine: Path, stopping: Stopping) -> None:
    """The supervisor starts this worker again, with an empty engine that it then restores."""
    while not is_condemned(engine):
        await asyncio.sleep(aligned_rest_s(REFRESH_INTERVAL_S))
    logger.warning("The engine is damaged. Rebuilding it.")
    stopping.is_requested.set()


if __name__ == "__main__":
    run_worker(serve)
