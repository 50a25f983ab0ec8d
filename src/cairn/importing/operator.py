"""The operator's commands for a move from a stopped Synapse. Each can be run again after a crash.

    start     seal Synapse, open the standby's shards, and copy
    cutover   decide in Synapse's database, end the import, and give the cluster the key
    abort     lift the seal, unless that was decided

The cluster gets the key only after the decision, so the two servers never both sign.
"""

import math
from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.federation.own_keys import new_rotation
from cairn.importing.copying import copy_everything
from cairn.importing.progress import ImportProgress, read_import, save_import
from cairn.importing.shard.phase import end_import
from cairn.importing.synapse.check import Findings, check_source
from cairn.importing.synapse.config import SynapseConfig
from cairn.importing.synapse.copier import Copier
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.fence import (
    Seal,
    exclude_other_commands,
    hand_over_synapse,
    read_seal,
    refuse_if_running,
    seal_synapse,
)
from cairn.importing.synapse.losses import UNKNOWN_TABLES, Loss
from cairn.importing.writer import PATIENCE_S, Writer
from cairn.move import custody, pairing
from cairn.move.cutover import Handover, Swap
from cairn.move.state import carry_out, read_standing
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

RETRY_S, TELL_INTERVAL_S = 0.2, 2.0
_START_AFRESH = "Erase this standby and create a new one, to move in again."


class ImportStatus(Struct):
    phase: str
    """One of `standing by`, `copying`, `copied`, `aborted` and `moved in`."""
    stage: str = ""
    events: int = 0
    copied_events: int = 0
    losses: list[Loss] = []
    """Those that are still to be accepted."""


class ImportOperator:
    def __init__(self, access: Access, config: SynapseConfig, database: Database) -> None:
        self.access = access
        self._config = config
        self._database = database

    async def check(self, shares: dict[str, float]) -> Findings:
        return await check_source(self._database, self._config, self.access.charter, shares)

    async def status(self) -> ImportStatus:
        if (progress := await self._progress()) is None:
            return ImportStatus("standing by")
        seal = await read_seal(self._database)
        arrival = (await _patiently(lambda: read_standing(self.access.log))).arrival
        if arrival and arrival.handover:
            phase = "moved in"
        elif seal is None or seal.attempt != progress.attempt:
            phase = "aborted"
        else:
            phase = "copied" if progress.is_copied else "copying"
        counts = progress.events, progress.copied_events
        return ImportStatus(phase, progress.stage, *counts, progress.unaccepted())

    async def begin(self, shares: dict[str, float], accepted: Collection[str]) -> None:
        """Seal Synapse and bind the standby to it, unless that is done."""
        await exclude_other_commands(self._database)
        if (progress := await self._progress()) is None:
            if await _patiently(lambda: pairing.stored_terms(self.access.log)):
                raise SetupError(f"This cluster holds another server's data. {_START_AFRESH}")
            found = await self.check(shares)
            if found.blockers:
                raise SetupError("\n".join(found.blockers))
            _refuse([loss for loss in found.losses if loss.name == UNKNOWN_TABLES], accepted)
            seal = await seal_synapse(self._database, self._config)
            public_key = self._config.key.public_key
            progress = ImportProgress(seal.attempt, public_key, found.events, found.losses)
        if (await self._own_seal(progress)).is_handed_over:
            raise SetupError("Synapse has handed over. Finish with: cairn move cutover")
        progress.accepted.update(accepted)
        await self._save(progress)
        await self._pair(progress)

    async def copy(self, bytes_per_s: int, tell: Callable[[str], None]) -> None:
        """After `begin`."""
        progress, tasks = await self._started(), Tasks()
        if progress.is_copied:
            return
        async with Writer(self.access, bytes_per_s) as writer:

            async def report() -> None:
                counts = f"{progress.copied_events:,} of {progress.events:,}"
                text = f"Copying {progress.stage}. {counts} events are done."
                tell(text + " Waiting for room in the budget." * writer.is_waiting_for_room)

            tasks.repeat(report, TELL_INTERVAL_S)
            try:
                copier = Copier(self._config, self._database, writer)
                await copy_everything(copier, progress, lambda: self._save(progress))
            finally:
                tasks.cancel()

    async def cut_over(self, accepted: Collection[str], is_rehearsal: bool) -> None:
        await exclude_other_commands(self._database)
        seal = await self._own_seal(progress := await self._started())
        if not progress.is_copied:
            raise SetupError("The copy is not finished. Run cairn move start again.")
        _refuse(progress.unaccepted(), accepted)
        if not seal.is_handed_over:
            await refuse_if_running(self._database, self._config)
        progress.accepted.update(accepted)
        await self._save(progress)
        await _patiently(lambda: pairing.adopt_terms(self.access))
        async with Writer(self.access, math.inf) as writer:
            await writer.await_posts()
            if not is_rehearsal:
                await hand_over_synapse(self._database, seal)
                await writer.cluster.call_all(end_import)
                await _patiently(self._activate)

    async def _progress(self) -> ImportProgress | None:
        return await _patiently(lambda: read_import(self.access.log))

    async def _started(self) -> ImportProgress:
        if (progress := await self._progress()) is None:
            raise SetupError("No move from Synapse has begun. Run cairn move start.")
        return progress

    async def _save(self, progress: ImportProgress) -> None:
        await _patiently(lambda: save_import(self.access.log, progress))

    async def _own_seal(self, progress: ImportProgress) -> Seal:
        if progress.public_key != self._config.key.public_key:
            raise SetupError("That is not the signing key with which this move began.")
        seal = await read_seal(self._database)
        if seal is None or seal.attempt != progress.attempt:
            raise SetupError(f"This move was aborted, so its copy may be stale. {_START_AFRESH}")
        return seal

    async def _pair(self, progress: ImportProgress) -> None:
        access = self.access
        terms = pairing.Terms(
            format=directory.FORMAT_VERSION,
            cluster_id=f"Synapse {progress.attempt}",
            server_name=self._config.server_name,
            shard_count=access.charter.shard_count,
            first_epoch=0,
            addresses=[],
            bytes_per_s=0,
        )
        await _patiently(lambda: pairing.accept(access, terms, pairing.Size(0, 0), is_import=True))
        await _patiently(lambda: pairing.adopt_terms(access))

    async def _activate(self) -> None:
        """The key goes through the log, locked, so that every machine gets it."""
        access, config = self.access, self._config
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


def _refuse(losses: list[Loss], accepted: Collection[str]) -> None:
    if losses := [loss for loss in losses if loss.name not in accepted]:
        lines = [f"  {loss}" for loss in losses]
        options = " ".join(f"--accept {loss.name}" for loss in losses)
        raise SetupError("\n".join(["The move would lose:", *lines, f"To go on, add {options}"]))


async def _patiently(step: Callable[[], Awaitable[T]]) -> T:
    return await persist(step, RETRY_S, PATIENCE_S)
