"""What the new cluster answers to the old one and to the operator."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from msgspec import Raw

from cairn.cluster.client import Cluster, as_relayed
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.health import examine
from cairn.cluster.deployment.profiles import NodeProfile, node_profile
from cairn.cluster.deployment.repair import count_unaudited
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.directory import ROTATIONS_KEY, VIEW_SPAN, decode, encode, parse_view
from cairn.cluster.front import Front
from cairn.federation.serve.front.history import History, Page
from cairn.move import custody, cutover, pairing, space
from cairn.move.cutover import Handover, Heads, Prepare, Prove, Refused, Reply, Request, Swap
from cairn.move.follower import prove_shard, report_progress
from cairn.move.mirror import Progress
from cairn.move.source import owner_address
from cairn.move.state import OWED_ROTATION_KEY, carry_out, read_standing
from cairn.net.rpc.peers import for_client, remote
from cairn.protocol.errors import MatrixError
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, read_key

MAX_DRAIN_S = 2.0
"""The old cluster is sealed only if the rest of the copy should take less than this."""
MAX_LONG_DRAIN_S = cutover.LONG_SEAL_PATIENCE_S / 2
"""The same with `--long-pause`. A seal may have to wait for one round, and then for its own."""
RELAY_WINDOW_MS = 3600 * 1000
"""After this the old cluster can do no more here than any client. Its calls last a minute."""
_ACTIVATED_KEY = b"v/activated"
_NO_WORKERS = "The new cluster is starting, or was emptied and needs cairn move start again"


class CopyProgress(msgspec.Struct, frozen=True):
    is_active: bool = False
    held_bytes: int = 0
    bytes_per_s: float = 0.0
    lag_s: float | None = None
    verified_shards: int = 0
    mismatches: int = 0
    is_caught_up: bool = False
    obstacle: str = ""
    is_crawling: bool = False
    """Some shard has never caught up, and its worker copies far below its rate."""
    drain_s: float = 0.0
    verified_pages: int = 0


class Target:
    def __init__(self, access: Access) -> None:
        self.access = access
        self.front: Front | None = None
        """None until the cluster is paired and has shards."""
        self.activated_ms: int | None = None
        self.is_serving = False

    def workers(self) -> Cluster:
        if self.front is None:
            raise Unavailable(_NO_WORKERS)
        return self.front.cluster

    async def require_recent_handover(self) -> None:
        if self.activated_ms is None:
            if not (stamp := await read_key(self.access.log, _ACTIVATED_KEY)):
                raise Unavailable("The new cluster is not active")
            self.activated_ms = int(stamp)
        if now_ms() > self.activated_ms + RELAY_WINDOW_MS:
            raise Unavailable("The move ended too long ago")


@contextmanager
def _explaining() -> Iterator[None]:
    try:
        yield
    except Refused as refusal:
        raise MatrixError(409, "M_UNKNOWN", str(refusal)) from refusal


@remote("move.offer")
async def offer(target: Target, terms: pairing.Terms, size: pairing.Size) -> None:
    with _explaining():
        await pairing.accept(target.access, terms, size)


@remote("move.space_shortage")
async def space_shortage(target: Target, holdings: space.Holdings) -> str | None:
    if target.front is None:
        raise Unavailable(_NO_WORKERS)
    return await space.shortage(target.front, holdings)


@remote("move.ids_excess")
async def ids_excess(target: Target, holdings: space.Holdings) -> int:
    if target.front is None:
        raise Unavailable(_NO_WORKERS)
    return await space.ids_excess(target.front, holdings)


@remote("move.adopt_shares")
async def adopt_shares(target: Target, shares: dict[str, float], old_budget_bytes: int) -> None:
    if target.front is None:
        raise Unavailable(_NO_WORKERS)
    if (await read_standing(target.access.log)).is_arriving:
        await space.adopt_shares(target.front, shares, old_budget_bytes)


@remote("move.copy_progress")
async def copy_progress(target: Target) -> CopyProgress:
    cluster = target.workers()
    # From the log, since a front's own view lags, and each call may reach another front.
    view = parse_view((await target.access.log.read([VIEW_SPAN]))[0])
    if view.seal is None:
        served = {index for worker in view.workers.values() for index in worker.serving}
        return CopyProgress(is_active=len(served) == cluster.shard_count)
    calls = [cluster.dialer.call(w.address, report_progress) for w in view.workers.values()]
    answers = await asyncio.gather(*calls, return_exceptions=True)
    reports = [answer for answer in answers if not isinstance(answer, BaseException)]
    found = {index: each for report in reports for index, each in report.shards.items()}
    shards = [found.get(index, Progress()) for index in range(cluster.shard_count)]
    lags = [shard.lag_s for shard in shards if shard.lag_s is not None]
    lag_s = max(lags) if len(lags) == len(shards) else None
    drain_s = max(shard.drain_s for shard in shards)
    verified = sum(shard.is_verified for shard in shards)
    return CopyProgress(
        held_bytes=sum(shard.held_bytes for shard in shards),
        bytes_per_s=sum(report.bytes_per_s for report in reports),
        lag_s=lag_s,
        verified_shards=verified,
        mismatches=sum(shard.mismatches for shard in shards),
        is_caught_up=lag_s is not None and drain_s < MAX_DRAIN_S and verified == len(shards),
        obstacle=max(shard.obstacle for shard in shards),
        is_crawling=any(report.is_crawling for report in reports),
        drain_s=drain_s,
        verified_pages=sum(shard.verified_pages for shard in shards),
    )


@remote("move.unread_shards")
async def unread_shards(target: Target, command: str) -> int:
    """Read every fragment, so that a proof knows of any damage. Call it until none is left."""
    health = await examine(target.access)
    if health.view is None or health.demand is None:
        raise Unavailable("The new cluster's log does not answer")
    return await count_unaudited(target.access, health.view, health.demand, command)


@remote("move.latest_attempt")
async def latest_attempt(target: Target) -> int:
    arrival = (await read_standing(target.access.log)).arrival
    return arrival.attempt if arrival else 0


@remote("move.ask")
async def ask(target: Target, request: Request) -> list[Reply]:
    """Carry out the new cluster's side of the cutover. A handover is durable on return."""
    home, log = target.access.home, target.access.log
    if isinstance(request, Prepare | Prove):
        locked_key = custody.lock_for_log(home, request.locked_key)
        request = msgspec.structs.replace(request, locked_key=locked_key)
    if (arrival := (await read_standing(log)).arrival) is None:
        raise Unavailable("The new cluster is not paired")
    if isinstance(request, Handover) and arrival.is_sealed:
        with _explaining():
            custody.unlock(home, arrival, request)
    replies: list[Reply] = []
    for effect in cutover.on_request(arrival, request, await _held(target, request)):
        if not isinstance(effect, Swap):
            replies.append(effect)
            continue
        rows = [] if effect.new.is_sealed else [(_ACTIVATED_KEY, b"%d" % now_ms())]
        if isinstance(request, Prepare) and request.rotations:
            rows.append((ROTATIONS_KEY, request.rotations))
        if not await carry_out(log, effect, rows) and (await read_standing(log)).is_arriving:
            raise Unavailable("Another request came first")
    return replies


async def _held(target: Target, request: Request) -> Heads | None:
    if isinstance(request, Prepare):
        progress: CopyProgress = await copy_progress.function(target)
        limit_s = MAX_LONG_DRAIN_S if request.may_pause_long else MAX_DRAIN_S
        is_verified = progress.verified_shards == target.workers().shard_count
        is_near = progress.lag_s is not None and progress.drain_s < limit_s
        return () if is_verified and is_near else None
    if not isinstance(request, Prove):
        return None
    cluster = target.workers()
    owners = [owner_address(cluster, index) for index in range(len(request.heads))]
    proofs = [
        cluster.dialer.call(owners[index], prove_shard, index, sequence)
        for index, (sequence, _) in enumerate(request.heads)
    ]
    return tuple(await asyncio.gather(*proofs))


@for_client
@remote("move.relay")
async def relay(target: Target, index: int, name: str, body: Raw) -> Raw:
    """Finish a call that an old front began before the handover."""
    await target.require_recent_handover()
    return await target.workers().send(index, name, as_relayed(body))


@remote("move.read_signed_page")
async def read_signed_page(
    target: Target, room_id: str, version: str, numbers: list[int], hidden_from: str | None
) -> Page:
    """Go on with an answer to another server, which an old front can no longer sign."""
    history = await _history(target)
    return await history.page(room_id, ROOM_VERSIONS[version], numbers, hidden_from)


@remote("move.read_signed_chain")
async def read_signed_chain(
    target: Target, room_id: str, version: str, numbers: list[int], hidden_from: str | None
) -> Page:
    """Likewise, with an auth chain."""
    history = await _history(target)
    return await history.page(room_id, ROOM_VERSIONS[version], numbers, hidden_from, is_cited=True)


async def _history(target: Target) -> History:
    await target.require_recent_handover()
    if target.front is None or not target.is_serving:
        raise Unavailable("This front has yet to take up the key")
    return target.front.service(History)


@remote("move.node_profiles")
async def node_profiles(target: Target) -> dict[str, NodeProfile | None]:
    """A node that is down is taken to come back as it last ran."""
    profiles = await ask_every_node(target.access, node_profile)
    for node in [node for node, profile in profiles.items() if profile is None]:
        if stored := await read_key(target.access.log, _profile_key(target.access, node)):
            profiles[node] = decode(stored, type=NodeProfile)
    return profiles


@remote("move.owe_rotation")
async def owe_rotation(target: Target) -> None:
    """The old cluster may be gone before it has shut a removed machine out."""
    await target.access.log.commit([Change(put=[(OWED_ROTATION_KEY, b"1")])])


async def record_profile(access: Access) -> None:
    """For each node of a standby, whenever it starts."""
    profile = await access.dialer.call(access.supervisor_of(access.node), node_profile)
    await access.log.commit([Change(put=[(_profile_key(access, access.node), encode(profile))])])


def _profile_key(access: Access, name: str) -> bytes:
    node = access.charter.roster.find(name)
    return f"v/profile/{name}/{node.generation if node else 0}".encode()


OFFERED = (
    offer,
    space_shortage,
    ids_excess,
    adopt_shares,
    node_profiles,
    owe_rotation,
    copy_progress,
    unread_shards,
    latest_attempt,
    read_signed_page,
    read_signed_chain,
    ask,
    relay,
)
