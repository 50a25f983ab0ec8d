"""A shard worker's part in a move: it acts on a seal at once, and mirrors its future shards."""

import asyncio
from collections import deque

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.worker import Worker
from cairn.move import inspection
from cairn.move.blob_copy import Pipe
from cairn.move.channel import Peer
from cairn.move.claims import Claimant, ClaimKeeper, claim_space, finish_claim
from cairn.move.log_copy import GroupCommit
from cairn.move.mirror import Mirror, Progress
from cairn.move.pairing import old_partner, stored_terms
from cairn.move.state import ARRIVING, HURRIED_POLL_S, Watch
from cairn.net.rpc.peers import Server, remote
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.services.budget.meter import Meter

TERMS_INTERVAL_S = 0.5
LOGGED_SHARE, MOST_LOGGED_BYTES = 1 / 8, 2 << 20
"""For copied records: of the log's allowance for all shards, and the most for one."""
RATE_SAMPLES = 20
PROOF_PATIENCE_S = 2.0
WARMING_UP_S, CRAWLING_SHARE = 30.0, 0.1
"""A copy crawls if it then has less of its rate than it would leave to a busy old cluster."""


class WorkerProgress(msgspec.Struct, frozen=True):
    shards: dict[int, Progress]
    bytes_per_s: float
    is_crawling: bool = False


class Follower:
    def __init__(self, worker: Worker, server: Server, access: Access) -> None:
        self.mirrors: dict[int, Mirror] = {}
        self._worker = worker
        self._access = access
        self._commits = GroupCommit(worker.log)
        self._bytes_per_s = 1
        self._pipe: Pipe | None = None
        self._partner = old_partner(access)
        self._connected_at = 0.0
        self._samples: deque[tuple[float, int]] = deque(maxlen=RATE_SAMPLES)
        self._watch = Watch(lambda: worker.log, worker.cluster, worker.beat)
        self._tasks = Tasks()
        server.provide(inspection.Inspector(worker), *inspection.OFFERED)
        server.provide(self, report_progress, prove_shard)
        keeper = ClaimKeeper(Meter(worker.cluster, access, worker.settings), self._tasks)
        server.provide(keeper, claim_space, finish_claim)
        worker.on_view.append(self._match_plan)
        self._tasks.repeat(self._watch.step, HURRIED_POLL_S)
        if access.charter.is_standby:
            self._tasks.repeat(self._read_terms, TERMS_INTERVAL_S)

    def stop(self) -> None:
        self._tasks.cancel()
        self._disconnect()

    def bytes_per_s(self) -> float:
        if len(self._samples) < 2:
            return 0.0
        (began, first), (ended, last) = self._samples[0], self._samples[-1]
        return (last - first) / (ended - began)

    def is_crawling(self) -> bool:
        is_warm = monotonic_s() > self._connected_at + WARMING_UP_S
        return is_warm and self.bytes_per_s() < CRAWLING_SHARE * self._allowed_rate()

    async def _read_terms(self) -> None:
        """The operator may change the rate, or the old cluster's addresses, at any time."""
        if self._worker.cluster.view.seal != ARRIVING:
            return
        if (terms := await stored_terms(self._worker.log)) is None or not terms.addresses:
            return  # A restore has no old cluster to follow.
        self._bytes_per_s = terms.bytes_per_s
        await self._partner.sync()
        await self._partner.follow()
        if self._pipe is None:
            peer = Peer(terms.addresses, self._partner)
            self._connected_at = monotonic_s()
            space = Claimant(self._worker.cluster, self._tasks)
            self._pipe = Pipe(
                peer, self._access.vault, self._allowed_rate, lambda: self._watch.is_hurried, space
            )
        self._pipe.peer.addresses = terms.addresses
        self._samples.append((monotonic_s(), self._pipe.carried_bytes))

    def _allowed_rate(self) -> float:
        return self._bytes_per_s / max(1, len(self._worker.cluster.view.workers))

    def _match_plan(self) -> None:
        """Runs before the worker acts on a view, so a mirror never touches a shard in service."""
        worker, view = self._worker, self._worker.cluster.view
        if view.seal != ARRIVING or self._pipe is None:
            self._disconnect()
            return
        mine = {i for i, seat in enumerate(view.plan) if seat.owner == worker.identity.name}
        for index in self.mirrors.keys() - mine:
            self.mirrors.pop(index).stop()
        for index in mine - self.mirrors.keys():
            replica = worker.controllers[index].replica
            share = int(allowances(self._access.charter).log * LOGGED_SHARE) // worker.shard_count
            self.mirrors[index] = Mirror(
                replica, self._commits, self._pipe, worker.has_lease, min(share, MOST_LOGGED_BYTES)
            )

    def _disconnect(self) -> None:
        while self.mirrors:
            self.mirrors.popitem()[1].stop()
        if self._pipe is not None:
            self._pipe.peer.close()
            self._pipe = None


@remote("move.report_progress")
async def report_progress(follower: Follower) -> WorkerProgress:
    shards = {index: mirror.progress() for index, mirror in follower.mirrors.items()}
    is_copying = any(shard.lag_s is None for shard in shards.values())
    return WorkerProgress(shards, follower.bytes_per_s(), is_copying and follower.is_crawling())


@remote("move.prove_shard")
async def prove_shard(follower: Follower, index: int, sequence: int) -> tuple[int, int]:
    if index not in follower.mirrors:
        raise Unavailable(f"Shard {index} is not copied here")
    proving = follower.mirrors[index].prove(sequence)
    await asyncio.wait([proving], timeout=PROOF_PATIENCE_S)
    if not proving.done() or proving.cancelled():
        raise Unavailable(f"Shard {index} is still being copied")
    return proving.result()
