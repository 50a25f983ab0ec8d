"""What the operator's commands do. They only ask and watch: the clusters do the work."""

import asyncio
import contextlib
import math
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import replacement_mark
from cairn.cluster.deployment.profiles import node_profile
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.ownership import directory
from cairn.cluster.ownership.directory import Tenure
from cairn.move import custody, cutover, pairing, source, space, target
from cairn.move.channel import Peer
from cairn.move.comparison import Comparison, compare
from cairn.move.cutover import Departure, Phase, Refused, Swap
from cairn.move.pairing import Farewell, Invitation, Size
from cairn.move.state import TENURES, carry_out, read_standing
from cairn.move.target import CopyProgress
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.engine import Row

T = TypeVar("T")

POLL_S = 0.25
PATIENCE_S = 30.0
"""How long a command waits for a cluster that does not answer."""
PAIRING_PATIENCE_S = 5.0
ERASURE_PATIENCE_S = 15.0
TRAILING_PATIENCE_S = 30.0
"""How long a copy that is within reach is given to catch up by itself."""
SLOW_ADVICE = "If new writes outrun it, it never ends: free CPU in both clusters, check the link"
HOLD_ADVICE = (
    f"A cutover would hold writes until it has caught up, for up to {cutover.READYING_PATIENCE_S:g}"
    " s. To avoid that, free CPU in both clusters, check the link, or raise --rate"
)


class Status(msgspec.Struct, frozen=True):
    phase: str
    copied_bytes: int = 0
    total_bytes: int = 0
    bytes_per_s: int = 0
    seconds_left: float | None = None
    lag_s: float | None = None
    verified_shards: int = 0
    shards: int = 0
    is_caught_up: bool = False
    is_within_reach: bool = False
    """It is verified, and near enough for a cutover to close the gap by holding writes."""
    is_active: bool = False
    """The new cluster is serving."""
    pause_s: float | None = None
    """How long the last cutover or rehearsal stayed sealed."""
    problems: list[str] = []
    hazards: list[str] = []
    """What a cutover would be refused over. Only `review` fills this and the next."""
    differences: list[str] = []


async def _persist(step: Callable[[], Awaitable[T]], patience_s: float = PATIENCE_S) -> T:
    return await persist(step, POLL_S, patience_s)


class Operator:
    """Acts on the old cluster."""

    def __init__(self, access: Access) -> None:
        self._access = access
        self._log = access.log
        self._peers: dict[str, Peer] = {}

    def close(self) -> None:
        for peer in self._peers.values():
            peer.close()

    async def start(self, invitation: Invitation, bytes_per_s: int) -> None:
        cutover.start(await self._departure(), invitation.cluster_id)
        await _persist(self._access.catch_up)
        await _persist(lambda: pairing.adopt_terms(self._access))
        terms, size = await self._terms(bytes_per_s), await _persist(self._measure)
        try:
            peer = self._peer(invitation)
            await _persist(lambda: peer.call(target.offer, terms, size), PAIRING_PATIENCE_S)
        except Unavailable as error:
            raise Refused(
                "The new cluster is not running, cannot be reached, runs another release, or has "
                f"another pairing secret ({error})."
            ) from error
        rows = [(pairing.INVITATION_KEY, directory.encode(invitation))]
        if mark := replacement_mark(self._access.home):
            rows.append((pairing.MARK_KEY, mark))
        await self._request(lambda now: cutover.start(now, invitation.cluster_id), rows)

    async def abort(self) -> None:
        await self._request(cutover.abort)

    async def cut_over(
        self, is_rehearsal: bool, is_forced: bool, tell: Callable[[str], None]
    ) -> None:
        """Return once the attempt has succeeded. After a real one, the new cluster is serving."""
        if not is_forced:
            await self._refuse_hazards()
        if shortage := await self._shortage_before_cutover():
            raise Refused(f"{shortage}\nThe old cluster is still serving.")
        told = await self._have_copy_read(tell)
        asked = await self._request(lambda now: cutover.begin(now, is_rehearsal, told))
        while True:
            now = await self._departure()
            if asked is None or now is None or now.phase is Phase.ABORTED:
                raise Refused("The move was aborted. The old cluster is still serving.")
            if now.handover:
                invitation = await _persist(lambda: pairing.stored_invitation(self._log))
                await activate(Farewell(invitation, now.handover))
                return
            if now.attempt == asked.attempt and now.failure:
                raise Refused(f"{now.failure} The old cluster is still serving.")
            if now.phase is Phase.COPYING or now.attempt != asked.attempt:
                if is_rehearsal and now.attempt == asked.attempt:
                    return
                raise Refused("Another attempt has taken this one's place. See cairn move status.")
            await asyncio.sleep(POLL_S / 5)

    async def watch(self) -> AsyncIterator[Status]:
        """Statuses until the copy has caught up, or is seen to trail at a distance that it keeps.

        Where CPU is short, one look at the old cluster can take longer than a copy may lag.
        """
        enough_at = math.inf
        while True:
            if (departure := await self._departure()) is None or departure.phase is Phase.ABORTED:
                raise Refused("No move is under way. Begin one with: cairn move start --to NEW")
            yield (status := await self.status())
            if status.is_caught_up or status.phase == Phase.HANDED_OVER.value:
                return
            if status.is_within_reach:
                if clock.monotonic_s() > enough_at:
                    return
                enough_at = min(enough_at, clock.monotonic_s() + TRAILING_PATIENCE_S)
            if shortage := [each for each in status.problems if each.endswith(space.ADVICE)]:
                raise Refused(shortage[0])
            await asyncio.sleep(POLL_S)

    async def status(self) -> Status:
        standing = await _persist(lambda: read_standing(self._log))
        if (departure := standing.departure) is None:
            if standing.arrival and not standing.is_arriving:
                (rows,) = await _persist(lambda: self._log.read([directory.VIEW_SPAN]))
                return Status("moved in", is_active=directory.parse_view(rows).is_served())
            return Status("standing by" if self._access.charter.is_standby else "none")
        if departure.phase is Phase.ABORTED:
            return Status(departure.phase.value)
        await _persist(lambda: pairing.adopt_terms(self._access))
        problems = [departure.failure] if departure.failure else []
        progress, size = CopyProgress(), Size(0, 0)
        try:
            peer = self._peer(await pairing.stored_invitation(self._log))
            progress = await peer.call(target.copy_progress)
        except Unavailable as error:
            problems.append(f"No word from the new cluster: {error}.")
        if not departure.is_sealed:
            with contextlib.suppress(Unavailable):
                size = await self._measure()
                if shortage := await self._shortage(size):
                    problems.append(shortage)
        return _status(departure, progress, size, self._access.charter.shard_count, problems)

    async def review(self, status: Status | None = None) -> Status:
        """This status or the current one, with a comparison of the clusters while it can help."""
        status = status or await self.status()
        if status.phase == Phase.COPYING.value:
            with contextlib.suppress(Unavailable):
                found = await self.compare()
                return replace(status, hazards=found.hazards, differences=found.differences)
        return status

    async def compare(self) -> Comparison:
        """The settings and certificates that the two clusters are running with."""
        peer = self._peer(await pairing.stored_invitation(self._log))
        ours, theirs = await asyncio.gather(
            ask_every_node(self._access, node_profile), peer.call(target.node_profiles)
        )
        old = next(filter(None, ours.values()), None)
        if old is None or not any(theirs.values()):
            raise Unavailable("No node gave its settings")
        found = compare(self._access.charter.server_name, old, theirs, clock.now_ms())
        unknown = [
            f"The settings of the new {node} are not known. Start that node, or remove it."
            for node, profile in theirs.items()
            if profile is None
        ]
        return Comparison([*found.hazards, *unknown], found.differences)

    async def await_erasure(self) -> list[str]:
        """Each old node erases the key when it sees the handover. Gives those not seen to."""
        deadline = clock.monotonic_s() + ERASURE_PATIENCE_S
        while any((holds := await ask_every_node(self._access, custody.holds_key)).values()):
            if clock.monotonic_s() > deadline:
                break
            await asyncio.sleep(POLL_S / 5)
        return [name for name, has_key in holds.items() if has_key is not False]

    async def _refuse_hazards(self) -> None:
        departure = await self._departure()
        if departure is None or departure.phase is not Phase.COPYING:
            return
        try:
            hazards = (await _persist(self.compare)).hazards
        except Unavailable as error:
            hazards = [f"The new cluster's settings could not be read: {error}."]
        if hazards:
            advice = "The old cluster is still serving. If this is as you want it, add --force."
            raise Refused("\n".join([*hazards, advice]))

    async def _have_copy_read(self, tell: Callable[[str], None]) -> int:
        """A copy may have waited for weeks, and only reading shows what has decayed since.

        Returns the latest attempt that the new cluster has been told of.
        """
        command = secrets.token_hex(8)

        async def ask() -> int | None:
            if (await read_standing(self._log)).phase is not Phase.COPYING:
                return 0
            peer = self._peer(await pairing.stored_invitation(self._log))
            if left := await peer.call(target.unread_shards, command):
                tell(f"The new cluster is reading its copy: {left} shards to go.")
                return None
            return await peer.call(target.latest_attempt)

        try:
            while (told := await _persist(ask)) is None:
                await asyncio.sleep(POLL_S)
            return told
        except Unavailable as error:
            raise Refused(
                f"The new cluster could not read its copy ({error}). See cairn status there. "
                "The old cluster is still serving."
            ) from error

    async def _shortage_before_cutover(self) -> str | None:
        async def check() -> str | None:
            if (await read_standing(self._log)).phase is not Phase.COPYING:
                return None
            await pairing.adopt_terms(self._access)
            peer = self._peer(await pairing.stored_invitation(self._log))
            await peer.call(target.adopt_shares, *await space.granted_shares(self._access))
            return await self._shortage(await self._measure())

        try:
            return await _persist(check)
        except Unavailable as error:
            return f"The new cluster's budget could not be checked ({error}). Run this again."

    async def _shortage(self, size: Size) -> str | None:
        peer = self._peer(await pairing.stored_invitation(self._log))
        return await peer.call(target.space_shortage, size, await space.capacity(self._access))

    async def _departure(self) -> Departure | None:
        """Every command that acts on a move asks this, and so refuses the wrong cluster."""
        standing = await _persist(lambda: read_standing(self._log))
        if self._access.charter.is_standby and (standing.is_arriving or not standing.arrival):
            raise Refused("This cluster is a standby. Give the old cluster as --dir.")
        return standing.departure

    async def _request(
        self, decide: Callable[[Departure | None], list[Swap[Departure]]], also: Sequence[Row] = ()
    ) -> Departure | None:
        """Try until the request has taken effect, and return the state that it led to."""
        while swaps := decide(departure := await self._departure()):
            with contextlib.suppress(Unavailable):
                if await carry_out(self._log, swaps[0], also):
                    return swaps[0].new
            await asyncio.sleep(POLL_S)
        return departure

    async def _terms(self, bytes_per_s: int) -> pairing.Terms:
        charter = self._access.charter
        (tenures,) = await _persist(lambda: self._log.read([TENURES]))
        epoch = max((directory.decode(v, type=Tenure).epoch for _, v in tenures), default=0)
        return pairing.Terms(
            format=directory.FORMAT_VERSION,
            cluster_id=charter.cluster_id,
            server_name=charter.server_name,
            shard_count=charter.shard_count,
            first_epoch=(epoch // pairing.EPOCHS_PER_CLUSTER + 1) * pairing.EPOCHS_PER_CLUSTER,
            addresses=pairing.addresses_of(charter, pairing.DEPARTURE_PORT),
            bytes_per_s=bytes_per_s,
        )

    async def _measure(self) -> Size:
        cluster = Cluster("", self._access.charter.shard_count, self._access.dialer)
        cluster.adopt(directory.parse_view((await self._log.read([directory.VIEW_SPAN]))[0]))
        return await source.measure(cluster)

    def _peer(self, invitation: Invitation) -> Peer:
        if invitation.cluster_id not in self._peers:
            self._peers[invitation.cluster_id] = Peer(invitation.addresses, invitation.secret)
        return self._peers[invitation.cluster_id]


async def activate(farewell: Farewell) -> None:
    """Carry the handover to the new cluster, and wait until it serves."""
    peer = Peer(farewell.invitation.addresses, farewell.invitation.secret)

    async def deliver() -> None:
        await peer.call(target.ask, farewell.handover)
        if not (await peer.call(target.copy_progress)).is_active:
            raise Unavailable("Its shards are not all open")

    try:
        await _persist(deliver)
    except Unavailable as error:
        raise Refused(
            f"The server has been handed over, but the new cluster is not seen serving ({error}). "
            "It starts once either cluster can reach the other. If neither can, see docs/moving.md."
        ) from error
    finally:
        peer.close()


def _status(
    departure: Departure, progress: CopyProgress, size: Size, shards: int, problems: list[str]
) -> Status:
    total = max(size.archived_bytes + size.blob_bytes, progress.held_bytes)
    seconds_left = None
    if progress.is_caught_up:
        seconds_left = 0.0
    elif progress.bytes_per_s:
        seconds_left = round((total - progress.held_bytes) / progress.bytes_per_s, 1)
    is_verified = progress.verified_shards == shards
    is_within_reach = is_verified and progress.is_within_reach() and not progress.obstacle
    if progress.obstacle and not progress.is_caught_up:
        problems.append(f"The copy is waiting: {progress.obstacle}.")
    elif progress.lag_s is not None and progress.lag_s >= target.CLOSE_S:
        seconds_left = None  # It depends on new writes, and not on the bytes that are left.
        advice = HOLD_ADVICE if is_within_reach else f"{SLOW_ADVICE}, or raise --rate"
        problems.append(f"The copy is {progress.lag_s:.0f} s behind. {advice}.")
    elif progress.is_crawling:
        problems.append(f"The copy runs at under a tenth of its rate. {SLOW_ADVICE}.")
    if progress.mismatches:
        problems.append(f"Shards rebuilt after failing verification: {progress.mismatches}.")
    return Status(
        phase=departure.phase.value,
        copied_bytes=total if progress.is_caught_up else progress.held_bytes,
        total_bytes=total,
        bytes_per_s=round(progress.bytes_per_s),
        seconds_left=seconds_left,
        lag_s=None if progress.lag_s is None else round(progress.lag_s, 2),
        verified_shards=progress.verified_shards,
        shards=shards,
        is_caught_up=progress.is_caught_up,
        is_within_reach=is_within_reach or progress.is_caught_up,
        is_active=progress.is_active,
        pause_s=round(departure.sealed_s, 3) or None,
        problems=problems,
    )
