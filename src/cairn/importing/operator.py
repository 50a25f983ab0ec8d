"""The operator's commands for a move from Synapse. Each can be run again after a crash.

start     seal Synapse, open the standby's shards, and copy
cutover   decide in Synapse's database, end the import, and give the cluster the key
abort     lift the seal, unless that was decided
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager
from functools import partial

from msgspec import Struct

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.settings import Settings
from cairn.importing.copying import copy_everything, follow_settings, note_differences
from cairn.importing.cutover import cut_over, settle
from cairn.importing.gauge import describe_pace
from cairn.importing.progress import ImportProgress, LiveStart, read_import, save_import
from cairn.importing.route import release_writes, set_synapse_url
from cairn.importing.synapse.catching_up import count_changes
from cairn.importing.synapse.check import Findings, changing_blockers, check_source
from cairn.importing.synapse.comparing import Comparison
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database, connect_database
from cairn.importing.synapse.debts import first_owed
from cairn.importing.synapse.expiry import empty_expired
from cairn.importing.synapse.fence import (
    FENCE_S,
    Fence,
    Seal,
    checksum_triggers,
    exclude_other_commands,
    next_run,
    read_seal,
    refuse_if_running,
    seal_stopped_synapse,
    seal_synapse,
)
from cairn.importing.synapse.following import queue_expiries, watch_changes
from cairn.importing.synapse.losses import (
    LOSS_NAMES,
    MEASURED,
    UNKNOWN_TABLES,
    Loss,
    count_losses,
)
from cairn.importing.synapse.running import require_durable_commits, require_synapse_at
from cairn.importing.taking_over import Takeover
from cairn.importing.writer import Writer, patiently
from cairn.move import pairing
from cairn.move.state import read_standing
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.tasks import Tasks

TELL_INTERVAL_S = 2.0
STOPPED_FENCE_S = 86_400
"""No write waits behind that fence."""
_START_AFRESH = "Erase this standby and create a new one, to move in again."
_ABORT_OLD = f"If a move has begun, run cairn move abort. {_START_AFRESH}"


class ImportStatus(Struct):
    phase: str
    """One of `standing by`, `copying`, `copied`, `aborted`, `handed over` and `moved in`."""
    stage: str = ""
    events: int = 0
    copied_events: int = 0
    losses: list[Loss] = []
    """Those that are still to be accepted."""
    changes: int | None = None
    """How many of a running Synapse's changes are still to be copied."""
    pause_s: float | None = None
    """How long writes waited for the cutover or the rehearsal that has just run."""
    per_s: float = 0.0
    left_s: float | None = None
    """Of the stage of an unfinished copy or catch-up, when its command last said so."""


class ImportOperator:
    def __init__(self, access: Access, config: SynapseConfig, database: Database) -> None:
        self.access = access
        self._config = config
        self._database = database
        self._accepted: Collection[str] = ()
        """By this very command, whatever it finds."""
        self._saving = asyncio.Lock()

    async def check(self, settings: Settings) -> Findings:
        return await check_source(self._database, self._config, self.access.charter, settings)

    async def status(self) -> ImportStatus:
        if (progress := await self._progress()) is None:
            return ImportStatus("standing by")
        seal = await read_seal(self._database)
        arrival = (await patiently(lambda: read_standing(self.access.log))).arrival
        if arrival and arrival.handover:
            phase = "moved in"
        elif seal is None or seal.attempt != progress.attempt:
            phase = "aborted"
        elif seal.is_handed_over:
            phase = "handed over"
        else:
            phase = "copied" if progress.is_copied else "copying"
        counts = progress.events, progress.copied_events
        now = ImportStatus(phase, progress.stage, *counts, progress.unaccepted())
        if phase in ("copying", "copied"):
            now.per_s, now.left_s = progress.per_s, progress.left_s
        if progress.live and phase in ("copying", "copied"):
            now.changes = await count_changes(self._database)
        return now

    async def begin(
        self, settings: Settings, accepted: Collection[str], synapse_url: str | None
    ) -> None:
        """Seal Synapse and bind the standby to it, unless that is done. With a URL it may run."""
        await exclude_other_commands(self._database)
        await patiently(self.access.catch_up)
        if synapse_url:
            await require_synapse_at(synapse_url, self._config)
        if (progress := await self._progress()) is None:
            if await patiently(lambda: pairing.stored_terms(self.access.log)):
                raise SetupError(f"This cluster holds another server's data. {_START_AFRESH}")
            found = await self.check(settings)
            if found.blockers:
                raise SetupError("\n".join(found.blockers))
            _refuse([loss for loss in found.losses if loss.name == UNKNOWN_TABLES], accepted)
            progress = await self._seal(found, is_live=bool(synapse_url))
        if (await self._own_seal(progress)).is_handed_over:
            raise SetupError("Synapse has handed over. Finish with: cairn move cutover")
        _refuse_old_copy(progress)
        if synapse_url and not progress.live:
            raise SetupError("This move began with Synapse stopped, so it takes no --synapse-url.")
        self._accepted = accepted
        follow_settings(self._config, progress)
        if synapse_url:
            await patiently(lambda: set_synapse_url(self.access.log, synapse_url))
        await self._save(progress)
        await self._pair(progress)

    async def copy(self, bytes_per_s: int, tell: Callable[[str], None]) -> None:
        """After `begin`."""
        progress = await self._started()
        async with self._copier(bytes_per_s) as copier:
            await self._copy(copier, progress, tell)

    async def _copy(
        self, copier: Copier, progress: ImportProgress, tell: Callable[[str], None]
    ) -> Comparison:
        async def report() -> None:
            done, total = copier.gauge.counts()
            progress.per_s, progress.left_s = pace = copier.gauge.pace(monotonic_s())
            if total:
                text = f"Copying {progress.stage}: {done:,} of {total:,}.{describe_pace(*pace)}"
                tell(text + " Waiting for room in the budget." * copier.writer.is_waiting_for_room)
                await asyncio.shield(self._save(progress))  # Or it could land after a later one.

        (tasks := Tasks()).repeat(report, TELL_INTERVAL_S)
        try:
            return await copy_everything(copier, progress, lambda: self._save(progress))
        finally:
            tasks.cancel()

    async def cut_over(
        self,
        accepted: Collection[str],
        is_rehearsal: bool,
        is_forced: bool,
        fence_s: int,
        tell: Callable[[str], None],
    ) -> float | None:
        """Gives the seconds for which a running Synapse's writes waited."""
        database = self._database
        await exclude_other_commands(database)
        seal = await self._own_seal(progress := await self._started())
        if not progress.is_copied:
            raise SetupError("The copy is not finished. Run cairn move start again.")
        if not seal.is_handed_over:
            _refuse_old_copy(progress)
        if not seal.is_handed_over and progress.live:
            await queue_expiries(database, progress.live.began_ms, now_ms())
        elif not seal.is_handed_over:
            fence_s = STOPPED_FENCE_S
            await refuse_if_running(database, self._config)
        self._accepted = accepted
        may_decide = not seal.is_handed_over
        async with self._takeover(progress, is_forced, fence_s, may_decide, tell) as steps:
            tell("Cutting over")
            if may_decide and not is_rehearsal:
                await empty_expired(steps.copier)
            if may_decide:
                await steps.prepare()
            has_moved = await cut_over(steps, is_rehearsal)
        pause_s = monotonic_s() - steps.held_at
        if not (has_moved or (is_rehearsal and monotonic_s() < steps.fenced_at + fence_s)):
            raise SetupError(
                f"The last changes were not copied within {fence_s} s, or the connection broke. "
                "Nothing was handed over. Try again, perhaps with --long-pause."
            )
        return round(pause_s, 3) if progress.live and pause_s > 0 else None

    async def settle(self) -> None:
        """Finish or undo a cutover whose command has died."""
        await exclude_other_commands(self._database, is_settling=True)
        seal, progress = await read_seal(self._database), await self._started()
        if seal is None or seal.attempt != progress.attempt:
            await patiently(lambda: release_writes(self.access.log))
            return
        async with self._takeover(progress, False, FENCE_S, may_decide=False) as steps:
            await settle(steps)

    async def _seal(self, found: Findings, is_live: bool) -> ImportProgress:
        database, config, live = self._database, self._config, None
        if is_live:
            await require_durable_commits(database, config)
            seal = await seal_synapse(database)
            await watch_changes(database)
            [(first, last)] = await database.rows(
                "SELECT min(stream_ordering), max(stream_ordering) FROM events"
            )
            live = LiveStart(first or 0, last or 0, now_ms(), await checksum_triggers(database))
        else:
            seal = await seal_stopped_synapse(database, config)
        key, owed_from = config.key.public_key, await first_owed(database)
        return ImportProgress(
            seal.attempt, key, found.events, found.losses, owed_from, live, settings=config.digest
        )

    @asynccontextmanager
    async def _copier(self, bytes_per_s: float) -> AsyncIterator[Copier]:
        await patiently(lambda: pairing.adopt_terms(self.access))
        run = await next_run(self._database)
        async with (
            self._database.dropped_if_silent(),
            Writer(self.access, bytes_per_s, run) as writer,
        ):
            writer.may_wait = self._database.may_wait
            copier = Copier(self._config, self._database, writer)
            await patiently(copier.open_shards)
            yield copier

    @asynccontextmanager
    async def _takeover(
        self,
        progress: ImportProgress,
        is_forced: bool,
        fence_s: int,
        may_decide: bool,
        tell: Callable[[str], None] = lambda _: None,
    ) -> AsyncIterator[Takeover]:
        async with self._copier(math.inf) as copier:
            comparison = Comparison(copier, bool(progress.live))
            if may_decide:
                await self._refuse_blockers(progress)
                follow_settings(self._config, progress)
                comparison = await self._copy(copier, progress, tell)
                await self._review(copier, comparison, progress)
            async with connect_database(self._config, self._database.url) as second:
                fence = Fence(second, progress.attempt, fence_s)
                review = partial(self._review, copier, comparison, progress)
                yield Takeover(self.access, copier, comparison, progress, fence, review, is_forced)

    async def _review(
        self, copier: Copier, comparison: Comparison, progress: ImportProgress
    ) -> None:
        """Synapse or its settings may have gained a blocker or a loss since they were checked."""
        await self._refuse_blockers(progress)
        counted = await count_losses(self._database, self._config)
        progress.note_losses(set(LOSS_NAMES) - MEASURED, counted)
        await note_differences(copier, comparison, progress)
        await self._save(progress)
        _refuse(progress.unaccepted(), ())

    async def _refuse_blockers(self, progress: ImportProgress) -> None:
        if progress.live:
            if blockers := await changing_blockers(self._database):
                raise SetupError("\n".join(blockers))
            if await checksum_triggers(self._database) != progress.live.triggers:
                raise SetupError(
                    "Some of the move's triggers were dropped or disabled, so the copy may be "
                    f"stale. Run cairn move abort. {_START_AFRESH}"
                )

    async def _progress(self) -> ImportProgress | None:
        return await patiently(lambda: read_import(self.access.log))

    async def _started(self) -> ImportProgress:
        if (progress := await self._progress()) is None:
            raise SetupError("No move from Synapse has begun. Run cairn move start.")
        return progress

    async def _save(self, progress: ImportProgress) -> None:
        progress.accepted.update(self._accepted)
        async with self._saving:
            await patiently(lambda: save_import(self.access.log, progress))

    async def _own_seal(self, progress: ImportProgress) -> Seal:
        if progress.public_key != self._config.key.public_key:
            raise SetupError("That is not the signing key with which this move began.")
        seal = await read_seal(self._database)
        if seal is None or seal.attempt != progress.attempt:
            raise SetupError(f"This move was aborted, so its copy may be stale. {_START_AFRESH}")
        return seal

    async def _pair(self, progress: ImportProgress) -> None:
        access = self.access
        await patiently(access.catch_up)
        terms = pairing.Terms(
            format=access.level,
            cluster_id=f"Synapse {progress.attempt}",
            server_name=self._config.server_name,
            shard_count=access.charter.shard_count,
            first_epoch=0,
            addresses=[],
            bytes_per_s=0,
        )
        await patiently(lambda: pairing.accept(access, terms, pairing.Size(0, 0), is_import=True))
        await patiently(lambda: pairing.adopt_terms(access))


def _refuse_old_copy(progress: ImportProgress) -> None:
    """It has no triggers for some changes, and its rooms cannot be copied again."""
    if not progress.settings:
        raise SetupError(
            f"An earlier release began this copy, and may have missed data. {_ABORT_OLD}"
        )


def _refuse(losses: list[Loss], accepted: Collection[str]) -> None:
    if losses := [loss for loss in losses if loss.name not in accepted]:
        lines = [f"  {loss}" for loss in losses]
        options = " ".join(f"--accept {loss.name}" for loss in losses)
        raise SetupError("\n".join(["The move would lose:", *lines, f"To go on, add {options}"]))
