"""What each step of a cutover from Synapse does to the database, the fronts and the shards."""

import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.federation.own_keys import new_rotation
from cairn.importing import copying, route
from cairn.importing.progress import ImportProgress
from cairn.importing.shard.ending import end_import
from cairn.importing.synapse.catching_up import catch_up, copy_events
from cairn.importing.synapse.comparing import Comparison
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.debts import DebtCopy
from cairn.importing.synapse.deliveries import DeliveryCopy
from cairn.importing.synapse.fence import Fence, is_decided
from cairn.importing.writer import patiently
from cairn.move import custody
from cairn.move.cutover import Handover, Swap
from cairn.move.state import carry_out, read_standing
from cairn.runtime.clock import monotonic_s
from cairn.services.keys.after_import import begin_rounds


class Takeover:
    """The `Steps` of `cutover`. `review` raises if anything now speaks against the decision."""

    def __init__(
        self,
        access: Access,
        copier: Copier,
        comparison: Comparison,
        progress: ImportProgress,
        fence: Fence,
        review: Callable[[], Awaitable[None]],
        is_forced: bool,
    ) -> None:
        self.held_at = self.fenced_at = math.inf
        self._access = access
        self.copier = copier
        self._comparison = comparison
        self._progress = progress
        self._fence = fence
        self._review = review
        self._debts = DebtCopy(copier, progress.owed_from)
        self._deliveries = DeliveryCopy(copier)
        self._is_forced = is_forced

    async def is_decided(self) -> bool:
        return await is_decided(self.copier.database, self._progress.attempt)

    async def catch_up(self) -> None:
        if self._progress.live:
            await self._copy_peers()
            await catch_up(self._comparison.compare_changes)

    async def prepare(self) -> None:
        """All that takes longer on a larger server, before any write waits."""
        if self._progress.live:
            await self.copier.rosters.keep_large_rooms()
            await self._copy_peers()

    async def _copy_peers(self) -> None:
        """No trigger follows these, as they change with nearly every event."""
        owed = await self._debts.read()
        if self._progress.live:
            await copy_events(self.copier)
        await self._debts.write(owed)
        await self._deliveries.copy()

    async def hold_writes(self) -> None:
        self.held_at = monotonic_s()
        if not await patiently(lambda: route.hold_writes(self._access.log)) and not self._is_forced:
            raise SetupError(
                f"Synapse has been working on a request, such as an upload or a join, for over "
                f"{route.DRAIN_S:g} s. Try again, or add --force to let that request fail."
            )

    async def release_writes(self) -> None:
        await patiently(lambda: route.release_writes(self._access.log))

    async def put_up_fence(self) -> None:
        self.fenced_at = monotonic_s()
        await self._fence.put_up()

    async def copy_last_changes(self) -> None:
        if self._progress.live:
            await self._comparison.compare_changes()
        await self._copy_peers()
        await copying.copy_last_moments(self.copier)
        await self._review()

    async def decide(self) -> None:
        await self._fence.decide()

    async def lift_fence(self) -> None:
        await self._fence.lift()

    async def end_import(self) -> None:
        cluster = self.copier.writer.cluster
        if self._progress.live:
            await cluster.call_all(begin_rounds)
        await cluster.call_all(end_import)

    async def install_key(self) -> None:
        await patiently(self._activate)

    async def _activate(self) -> None:
        """The key goes through the log, locked, so that every machine gets it."""
        access, config = self._access, self.copier.config
        target = access.charter.cluster_id
        keys = custody.lock_key(config.key.to_text().encode(), config.server_name, target, None)
        rows = []
        if config.old_keys:  # The key that retires them is only announced, until it is rotated in.
            rotation = replace(new_rotation(config.key), retires=config.old_keys)
            rows.append((directory.ROTATIONS_KEY, directory.encode([rotation])))
        while (arrival := (await read_standing(access.log)).arrival) and not arrival.handover:
            locked_key = custody.lock_for_log(access.home, keys.locked_key)
            active = replace(
                arrival, locked_key=locked_key, handover=Handover(target, (), keys.grant)
            )
            await carry_out(access.log, Swap(arrival, active), rows)
        if arrival is not None:
            custody.install(access.home, arrival)
