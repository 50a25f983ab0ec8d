"""The process of a front worker."""

import asyncio
import contextlib
import hashlib
import socket
from functools import partial
from pathlib import Path

from cairn.api.gate import Gate
from cairn.api.http import ROUTES
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.api.synapse_proxy import SynapseProxy
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.front import Front
from cairn.cluster.front_roles import Role
from cairn.cluster.ownership.viewing import POLL_INTERVAL_S, ViewFollower
from cairn.cluster.scratch import Scratch
from cairn.cluster.settings import Settings
from cairn.cluster.site import Site
from cairn.federation.send.front.sender import Sender
from cairn.federation.uplink import Uplink, try_server
from cairn.federation.waking import Waker
from cairn.monitoring.activity import POST_INTERVAL_S, post_activity
from cairn.monitoring.traffic import find_backlog
from cairn.move.pairing import await_pairing
from cairn.move.usher import Stage, Usher
from cairn.net.http.overflow import Overflow
from cairn.net.rpc.peers import Server
from cairn.node.assignment import (
    REFRESH_INTERVAL_S,
    Assignment,
    Stopping,
    announce_serving,
    run_worker,
)
from cairn.node.drain.clients import DrainingFront
from cairn.node.garbage import collect_garbage
from cairn.node.ports import bind_address
from cairn.node.settings import ProcessSettings, TlsSettings
from cairn.runtime.errors import Unavailable
from cairn.runtime.priority import NICENESS, POLLS_NICENESS, SENDING_NICENESS, give_way_to_shards
from cairn.runtime.tasks import Tasks
from cairn.runtime.ticks import Ticks
from cairn.services.budget.declaring import declare_before_pairing
from cairn.services.sync.homes import (
    Homes,
    Host,
    abandon,
    dismiss_here,
    host_address,
    page_here,
    sync_for_own_node,
    sync_here,
)
from cairn.services.sync.sliding.passing import confirm_sender, dismiss_sliding, slide_here

FIRST_VIEW_RETRY_S = 0.05
DRAIN_PATIENCE_S, STOP_PATIENCE_S = 5.0, 0.5
_NICENESS = {Role.ALL: NICENESS, Role.POLLS: POLLS_NICENESS, Role.SENDING: SENDING_NICENESS}


async def serve(assignment: Assignment) -> None:
    if niceness := _NICENESS.get(role := assignment.role):
        give_way_to_shards(niceness)
    access = assignment.access()
    usher = Usher(access, partial(bind_address, access.charter), partial(find_backlog, access))
    await usher.open()
    settings, declaring = Settings(assignment.settings), Tasks()
    if access.charter.is_standby:
        declare = partial(declare_before_pairing, access, assignment.node, settings)
        declaring.repeat(declare, REFRESH_INTERVAL_S)
    await await_pairing(access, announce_serving)
    declaring.cancel()
    charter = access.charter
    cluster = Cluster(assignment.node, charter.shard_count, access.dialer)
    name = f"{assignment.node}/{assignment.name}"
    with contextlib.suppress(FileNotFoundError):
        access.home.read_key()
    front = Front(name, charter.server_name, access.home.key_file, settings, cluster)
    front.role = role
    front.service(Site).access = access
    front.service(Scratch)  # Clears what an earlier run left.
    synapse = SynapseProxy(access, name)
    gate = Gate(front, Router(ROUTES), usher, synapse)
    waker = Waker(front, lambda: usher.stage is Stage.SERVING)
    server = http_server(front, gate.answer, waker.note_failure)
    follower = ViewFollower(cluster, name, _seeds(assignment, access))

    # Until it can answer, a front leaves new connections to the others.
    while not cluster.view.plan and usher.stage is not Stage.RETIRED:
        with contextlib.suppress(Unavailable):
            await follower.refresh()
        await asyncio.sleep(FIRST_VIEW_RETRY_S)
    stopping, tasks = Stopping(), Tasks()
    tasks.spawn(collect_garbage())
    tasks.repeat(follower.keep_up, POLL_INTERVAL_S)
    tasks.repeat(access.refresh, REFRESH_INTERVAL_S)
    tasks.repeat(partial(_post_activity, front, access, usher, gate), POST_INTERVAL_S)
    usher.attend(front)
    tasks.spawn(synapse.attend(usher, settles=assignment.index == 0))
    certificate, key = map(Path, assignment.tls_files)
    # Fronts share connections only if their digests are equal, so writes stay with their kind.
    kind = b"" if Role.WRITES in role else str(role).encode()
    digest = hashlib.sha256(certificate.read_bytes() + kind).digest()
    overflow = Overflow(server, digest, access.dialer, lambda: front.service(Homes).alike())
    front.service(Uplink).other_nodes = lambda: front.service(Homes).on_other_nodes()
    draining = DrainingFront(front, access, server, overflow)
    host = Host(front, lambda: usher.stage is Stage.SERVING, draining.takes_guest)
    await _serve_other_fronts(host, access, assignment.index, overflow)
    if not charter.is_local:  # There all fronts share the same cores.
        cluster.on_view.append(overflow.review)
    for descriptor in assignment.plain_listeners:
        server.serve(socket.socket(fileno=descriptor), None)
    for descriptor in assignment.tls_listeners:
        server.serve(
            socket.socket(fileno=descriptor), (certificate, key), settings.of(TlsSettings).group
        )
    if tick_ms := settings.of(ProcessSettings).tick_ms:
        Ticks(tick_ms / 1000)
    announce_serving()

    await stopping.is_requested.wait()
    front.service(Site).is_stopping.set()
    patience_s = DRAIN_PATIENCE_S if stopping.is_gentle else STOP_PATIENCE_S
    await asyncio.gather(server.drain(patience_s), overflow.drain(patience_s))
    front.stop()
    await front.feeds.give_back_leases(STOP_PATIENCE_S)


async def _serve_other_fronts(host: Host, access: Access, index: int, overflow: Overflow) -> None:
    if address := host_address(access.entry(), index):
        server = Server()
        server.provide(host, sync_here, sync_for_own_node, page_here, abandon, dismiss_here)
        server.provide(host, slide_here, confirm_sender, dismiss_sliding)
        server.provide(host.front.service(Uplink), try_server)
        overflow.serve(server)
        await access.credentials.listen(server, bind_address(access.charter, address))


async def _post_activity(front: Front, access: Access, usher: Usher, gate: Gate) -> None:
    # Asking for the sender would start it, which only a cluster that signs may do.
    backlogs = front.service(Sender).backlogs() if usher.stage is Stage.SERVING else []
    await post_activity(access, front.name, backlogs, gate.waits.longest())


def _seeds(assignment: Assignment, access: Access) -> list[str]:
    """Shard workers to ask for the view. Fronts start at different ones, to share the load."""
    remote = [node.worker_address(0) for node in access.charter.roster.storage()]
    nearest = assignment.shard_sockets or remote
    return list(dict.fromkeys([nearest[assignment.index % len(nearest)], *remote]))


if __name__ == "__main__":
    run_worker(serve)
