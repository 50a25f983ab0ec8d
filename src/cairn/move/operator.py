"""What the operator's commands do. They only ask and watch: the clusters do the work."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.budget.agreed import declarations
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import replacement_mark
from cairn.cluster.deployment.endorsements import fetch_endorsements
from cairn.cluster.deployment.profiles import node_profile
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.directory import Tenure
from cairn.cluster.levels import parse_level
from cairn.move import custody, cutover, pairing, source, space, target
from cairn.move.channel import Peer
from cairn.move.comparison import Comparison, compare, merged
from cairn.move.cutover import Departure, Handover, Phase, Refused, Swap
from cairn.move.pairing import Invitation, Size
from cairn.move.partner import exchange_keys, introduce
from cairn.move.state import REST_PER_POLL, TENURES, carry_out, read_standing
from cairn.move.status import SLOW_ADVICE, STALL_PATIENCE_S, CopyWait, Status, status_of
from cairn.move.target import CopyProgress
from cairn.rooms.compaction.dropping_ids import reclaim_ids
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.services.budget.freeing import drop_oldest_ids
from cairn.storage.engine import Row
from cairn.storage.log import read_key

T = TypeVar("T")

POLL_S, LONGEST_STATUS_REST_S = 0.25, 10.0
PATIENCE_S = 30.0
"""How long a command waits for a cluster that does not answer."""
PAIRING_PATIENCE_S = 5.0
ERASURE_PATIENCE_S = 15.0
VERIFYING_PATIENCE_S = 60.0
"""How long a cutover waits for a copy that is not yet within reach."""
READING_PATIENCE_S, SLOWEST_READ_BYTES_PER_S = 60.0, 2_000_000
"""The new cluster has that long to read its copy, and what the copy's size takes at that rate."""
_BACKUP_STAYS = (
    "The continuous backup does not move. After the cutover, run cairn backup --follow on the new "
    "cluster."
)


async def _promptly(step: Awaitable[T]) -> T:
    """A cluster that is short of CPU can keep a connection alive, and yet not answer on it."""
    try:
        async with asyncio.timeout(PATIENCE_S):
            return await step
    except TimeoutError:
        raise Unavailable(f"no answer in {PATIENCE_S:g} s") from None


async def _persist(step: Callable[[], Awaitable[T]], patience_s: float = PATIENCE_S) -> T:
    return await persist(lambda: _promptly(step()), POLL_S, patience_s)


class Operator:
    """Acts on the old cluster."""

    def __init__(self, access: Access) -> None:
        self.access = access
        self._log = access.log
        self._peers: dict[str, Peer] = {}

    def close(self) -> None:
        for peer in self._peers.values():
            peer.close()

    async def start(self, invitation: Invitation, bytes_per_s: int) -> None:
        cutover.start(departure := await self._departure(), invitation.cluster_id)
        await _persist(self.access.catch_up)
        if departure is None or departure.phase is Phase.ABORTED:
            await _persist(self._require_no_rotation_owed)
        await _persist(lambda: pairing.adopt_terms(self.access))
        terms, size = await self._terms(bytes_per_s), await _persist(self._measure)
        holdings = await _persist(partial(space.holdings_of, self.access))
        size = replace(size, blob_bytes=max(0, size.blob_bytes - holdings.ids_bytes()))
        try:
            await _persist(lambda: self._pair(invitation, terms, size), PAIRING_PATIENCE_S)
        except Unavailable as error:
            raise Refused(
                "The new cluster is not running, cannot be reached, runs another release, or has "
                f"another pairing secret ({error}). Removing a node voids earlier invitations."
            ) from error
        if holdings.ids_bytes():
            await self._drop_ids_that_do_not_fit(invitation, holdings)
        rows = [(pairing.INVITATION_KEY, directory.encode(invitation))]
        if mark := replacement_mark(self.access.home):
            rows.append((pairing.MARK_KEY, mark))
        await self._request(
            lambda now: cutover.start(now, invitation.cluster_id), rows, terms.format
        )

    async def _drop_ids_that_do_not_fit(
        self, invitation: Invitation, holdings: space.Holdings
    ) -> None:
        """Before the copy begins, as a standby can drop none, and a full one hears of no drop."""
        new = pairing.new_partner(self.access, invitation, is_given=True)
        await new.sync()
        with contextlib.closing(Peer(invitation.addresses, new)) as peer:
            asking = partial(peer.call, target.ids_excess, holdings)
            excess = await _persist(asking, STALL_PATIENCE_S)  # Its workers are only starting.
        if excess:
            await drop_oldest_ids(cluster := await self._cluster(), excess)
            await cluster.call_all(reclaim_ids)

    async def _require_no_rotation_owed(self) -> None:
        """The new cluster rotates the key only for lists of keys that come after the pairing."""
        await self.access.catch_up()
        roster = self.access.charter.roster
        if roster.revocation and roster.trust and roster.trust.name == roster.revocation.trust.name:
            raise Unavailable("a removed machine is still being shut out")

    async def abort(self) -> None:
        await self._request(cutover.abort)

    async def check_before_cutover(self, is_forced: bool, tell: Callable[[str], None]) -> int:
        """Returns the latest attempt that the new cluster has been told of."""
        if not is_forced:
            await self._refuse_hazards()
        if shortage := await self._shortage_before_cutover():
            raise Refused(f"{shortage}\nThe old cluster is still serving.")
        return await self._have_copy_read(tell)

    async def cut_over(
        self, is_rehearsal: bool, told: int, may_pause_long: bool, is_forced: bool
    ) -> None:
        """Return once the attempt has succeeded. After a real one, the new cluster is serving."""
        await _persist(self._tell_of_unfinished_removal)
        asked = await self._request(
            lambda now: cutover.begin(now, is_rehearsal, told, may_pause_long, is_forced)
        )
        seen, since_s = asked, clock.monotonic_s()
        while True:
            now = await self._departure()
            if asked is None or now is None or now.phase is Phase.ABORTED:
                raise Refused("The move was aborted. The old cluster is still serving.")
            if now.handover:
                await activate(await _persist(self._peer), now.handover)
                return
            if now.attempt == asked.attempt and now.failure:
                reasons = dict.fromkeys([now.failure, *(await self.status()).problems])
                raise Refused(" ".join([*reasons, "The old cluster is still serving."]))
            if now.phase is Phase.COPYING or now.attempt != asked.attempt:
                if is_rehearsal and now.attempt == asked.attempt:
                    return
                raise Refused("Another attempt has taken this one's place. See cairn move status.")
            if now != seen:
                seen, since_s = now, clock.monotonic_s()
            # The fronts do this too, unless they are all down or keep restarting.
            for swap in cutover.on_waiting(now, clock.monotonic_s() - since_s):
                await _persist(partial(carry_out, self._log, swap))
            await asyncio.sleep(POLL_S / 5)

    async def watch(self, is_for_cutover: bool) -> AsyncIterator[Status]:
        """Statuses, until the copy is as near as it will come. Refuses one that stays too far."""
        wait = CopyWait(began_s := clock.monotonic_s())
        while True:
            asked_s = clock.monotonic_s()
            if (departure := await self._departure()) is None or departure.phase is Phase.ABORTED:
                raise Refused("No move is under way. Begin one with: cairn move start --to NEW")
            yield (status := await self.status())
            now_s = clock.monotonic_s()
            if wait.is_over(status, now_s) or status.phase == Phase.HANDED_OVER.value:
                return
            if is_for_cutover and status.is_within_reach:
                return
            if shortage := [each for each in status.problems if each.endswith(space.ADVICE)]:
                raise Refused(shortage[0])
            if is_for_cutover and now_s > began_s + VERIFYING_PATIENCE_S:
                raise _too_far("The copy is not ready for a cutover.", status)
            if wait.has_stalled(status, now_s):
                raise _too_far(f"The copy has gained nothing in {STALL_PATIENCE_S:g} s.", status)
            # A status costs every shard of both clusters some work.
            rest_s = min(REST_PER_POLL * (now_s - asked_s), LONGEST_STATUS_REST_S)
            await asyncio.sleep(max(POLL_S, rest_s))

    async def status(self) -> Status:
        standing = await _persist(lambda: read_standing(self._log))
        if (departure := standing.departure) is None:
            if standing.arrival and not standing.is_arriving:
                (rows,) = await _persist(lambda: self._log.read([directory.VIEW_SPAN]))
                return Status("moved in", is_active=directory.parse_view(rows).is_served())
            return Status("standing by" if self.access.charter.is_standby else "none")
        if departure.phase is Phase.ABORTED:
            return Status(departure.phase.value)
        await _persist(lambda: pairing.adopt_terms(self.access))
        problems = [departure.failure] if departure.failure else []
        progress, size = CopyProgress(), Size(0, 0)
        try:
            peer = await self._peer()
            progress = await _promptly(peer.call(target.copy_progress))
        except Unavailable as error:
            problems.append(f"No word from the new cluster: {error}.")
        if not departure.is_sealed:
            with contextlib.suppress(Unavailable):
                size = await _promptly(self._measure())
                if shortage := await _promptly(self._shortage()):
                    problems.append(shortage)
        return status_of(departure, progress, size, self.access.charter.shard_count, problems)

    async def review(self, status: Status | None = None) -> Status:
        """This status or the current one, with a comparison of the clusters while it can help."""
        status = status or await self.status()
        if status.phase == Phase.COPYING.value:
            with contextlib.suppress(Unavailable):
                found = await _promptly(self.compare())
                return replace(status, hazards=found.hazards, differences=found.differences)
        return status

    async def compare(self) -> Comparison:
        """The settings and certificates that the two clusters are running with."""
        peer = await self._peer()
        ours, theirs = await asyncio.gather(
            ask_every_node(self.access, node_profile), peer.call(target.node_profiles)
        )
        if not (any(ours.values()) and any(theirs.values())):
            raise Unavailable("No node gave its settings")
        old = merged(list(filter(None, ours.values())))
        (rows,) = await self._log.read([directory.VIEW_SPAN])
        declared = declarations(directory.parse_view(rows)).values()
        found = compare(self.access.charter.server_name, old, theirs, clock.now_ms(), declared)
        unknown = [
            f"The settings of the new {node} are not known. Start that node, or remove it."
            for node, profile in theirs.items()
            if profile is None
        ]
        backup = [_BACKUP_STAYS] if await read_key(self._log, directory.BACKUP_KEY) else []
        return Comparison([*found.hazards, *unknown], [*found.differences, *backup])

    async def await_erasure(self) -> list[str]:
        """Each old node erases the key when it sees the handover. Gives those not seen to."""
        deadline = clock.monotonic_s() + ERASURE_PATIENCE_S
        while any((holds := await ask_every_node(self.access, custody.holds_key)).values()):
            if clock.monotonic_s() > deadline:
                break
            await asyncio.sleep(POLL_S / 5)
        return [name for name, has_key in holds.items() if has_key is not False]

    async def _tell_of_unfinished_removal(self) -> None:
        await self.access.catch_up()
        revocation = self.access.charter.roster.revocation
        is_unfinished = revocation and not revocation.is_shut_out
        if is_unfinished and (await read_standing(self._log)).phase is Phase.COPYING:
            await (await self._peer()).call(target.owe_rotation)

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
            peer = await self._peer()
            if left := await peer.call(target.unread_shards, command):
                tell(f"The new cluster is reading its copy: {left} shards to go.")
                return None
            return await peer.call(target.latest_attempt)

        try:
            began_s = clock.monotonic_s()
            size: Size | None = None
            while (told := await _persist(ask)) is None:
                if (overtime_s := clock.monotonic_s() - began_s - READING_PATIENCE_S) > 0:
                    size = size or await _persist(self._measure)
                    if (
                        overtime_s * SLOWEST_READ_BYTES_PER_S
                        > size.archived_bytes + size.blob_bytes
                    ):
                        raise Unavailable("it is too slow, or a worker is silent")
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
            await pairing.adopt_terms(self.access)
            peer = await self._peer()
            await peer.call(target.adopt_shares, *await space.granted_shares(self.access))
            return await self._shortage()

        try:
            return await _persist(check)
        except Unavailable as error:
            return f"The new cluster's budget could not be checked ({error}). Run this again."

    async def _shortage(self) -> str | None:
        peer = await self._peer()
        return await peer.call(target.space_shortage, await space.holdings_of(self.access))

    async def _departure(self) -> Departure | None:
        """Every command that acts on a move asks this, and so refuses the wrong cluster."""
        standing = await _persist(lambda: read_standing(self._log))
        if self.access.charter.is_standby and (standing.is_arriving or not standing.arrival):
            raise Refused("This cluster is a standby. Give the old cluster as --dir.")
        return standing.departure

    async def _request(
        self,
        decide: Callable[[Departure | None], list[Swap[Departure]]],
        also: Sequence[Row] = (),
        level: int | None = None,
    ) -> Departure | None:
        """Try until the request has taken effect, and return the state that it led to."""
        deadline_s = clock.monotonic_s() + PATIENCE_S
        while swaps := decide(departure := await self._departure()):
            with contextlib.suppress(Unavailable):
                guards = [await self._level_guard(level)] if level else []
                if await carry_out(self._log, swaps[0], also, guards):
                    return swaps[0].new
            if clock.monotonic_s() > deadline_s:
                raise Refused("The old cluster's log takes no writes. See cairn move status.")
            await asyncio.sleep(POLL_S)
        return departure

    async def _level_guard(self, level: int) -> tuple[bytes, bytes | None]:
        stamp = await read_key(self._log, directory.LEVEL_KEY)
        if parse_level(stamp) > level:
            raise Refused("An upgrade was finalized meanwhile. Move to a fresh standby.")
        return directory.LEVEL_KEY, stamp

    async def _terms(self, bytes_per_s: int) -> pairing.Terms:
        charter = self.access.charter
        (tenures,) = await _persist(lambda: self._log.read([TENURES]))
        epoch = max((directory.decode(v, type=Tenure).epoch for _, v in tenures), default=0)
        return pairing.Terms(
            format=self.access.level,
            cluster_id=charter.cluster_id,
            server_name=charter.server_name,
            shard_count=charter.shard_count,
            first_epoch=(epoch // pairing.EPOCHS_PER_CLUSTER + 1) * pairing.EPOCHS_PER_CLUSTER,
            addresses=pairing.addresses_of(charter, pairing.DEPARTURE_PORT),
            bytes_per_s=bytes_per_s,
        )

    async def _cluster(self) -> Cluster:
        cluster = Cluster("", self.access.charter.shard_count, self.access.dialer)
        cluster.adopt(directory.parse_view((await self._log.read([directory.VIEW_SPAN]))[0]))
        return cluster

    async def _measure(self) -> Size:
        return await source.measure(await self._cluster())

    async def _pair(self, invitation: Invitation, terms: pairing.Terms, size: Size) -> None:
        """The new cluster's keys are stored first, as ours may void the invitation's secret."""
        new = pairing.new_partner(self.access, invitation, is_given=True)
        await new.sync()
        with contextlib.closing(Peer(invitation.addresses, new, is_paired=False)) as peer:
            await peer.call(target.offer, terms, size)
            if new.known is None:
                await new.pair(await peer.call(exchange_keys, None))
            await self.access.catch_up()
            await fetch_endorsements(self.access)
            await peer.call(introduce, new.shown_keys())

    async def _peer(self) -> Peer:
        invitation = await pairing.stored_invitation(self._log)
        if invitation.cluster_id not in self._peers:
            new = pairing.new_partner(self.access, invitation)
            self._peers[invitation.cluster_id] = Peer(invitation.addresses, new)
        peer = self._peers[invitation.cluster_id]
        await peer.partner.sync()
        await peer.partner.follow()
        return peer


async def activate_here(access: Access, handover: Handover) -> None:
    """On the new cluster, whose own secret opens its port."""
    addresses, old = pairing.arrival_addresses(access.home), pairing.old_partner(access)
    await _persist(old.sync)
    with contextlib.closing(Peer(addresses, old, is_paired=False)) as peer:
        await activate(peer, handover)


async def activate(peer: Peer, handover: Handover) -> None:
    """Carry the handover to the new cluster, and wait until it serves."""

    async def deliver() -> None:
        await peer.call(target.ask, handover)
        if not (await peer.call(target.copy_progress)).is_active:
            raise Unavailable("Its shards are not all open")

    try:
        await _persist(deliver)
    except Unavailable as error:
        raise Refused(
            f"The server has been handed over, but the new cluster is not seen serving ({error}). "
            "It starts once either cluster can reach the other. If neither can, see docs/moving.md."
        ) from error


def _too_far(finding: str, status: Status) -> Refused:
    verified = f"{status.verified_shards} of {status.shards} shards are verified."
    remedy = (
        "The old cluster is still serving, and the copy goes on. To wait for it: cairn move start"
    )
    return Refused(" ".join([finding, verified, *(status.problems or [f"{SLOW_ADVICE}."]), remedy]))
