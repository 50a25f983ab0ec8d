"""Rebuilding on the other nodes what a node held, once it has been down for long.

An eviction is a removal that nobody asked for. So it must cost no history, and the roster remembers
the node, which takes its place again if it ever returns (`readmission`). Where it cannot be
made, `services.budget.outage` keeps sends going.
"""

import asyncio
import logging
from collections.abc import Mapping

from humanfriendly import format_size
from msgspec.structs import replace

from cairn.cluster.deployment.health import LOW_FREE_BYTES, Health, examine
from cairn.cluster.deployment.reports import ABSENCES_KEY, Absences, gather_reports, read_absences
from cairn.cluster.deployment.roster_edits import swap_roster
from cairn.cluster.directory import Pressure, encode
from cairn.cluster.front import Front, standing
from cairn.cluster.roster import Roster
from cairn.cluster.site import Site
from cairn.node.changes import await_departure
from cairn.node.consent import NO_CONSENT, CostsHistory
from cairn.node.settings import EvictionSettings
from cairn.runtime.clock import monotonic_s
from cairn.services.budget.freeing import history_of
from cairn.services.budget.governor import Throttle
from cairn.services.budget.outage import (
    counted_on,
    is_room_spent,
    wait_before_cutting_s,
    with_more_room,
    with_warning,
)
from cairn.services.budget.policy import Gauge
from cairn.storage.log import Change

logger = logging.getLogger(__name__)

INTERVAL_S = 2.0
"""Absences are counted in rounds, so no clock and no stop of the whole cluster lengthens one."""
LEAST_ABSENCE_S = 60.0
"""However short of room the cluster is. A node that only restarts is back sooner."""
RETRY_S = 10.0
"""After a refusal. Each try asks every shard what it holds."""
LASTING_SETTLINGS = 4
"""In so many settling times, garbage and what the last cut freed have left the disks."""
FEWEST_NODES = 3
"""Fewer would keep no spare fragment."""


def is_due(absences_s: Mapping[str, float], after_s: float, gauge: Gauge) -> bool:
    """Absent nodes go together, as every node that stays must take fragments."""
    patience_s = min(after_s, LEAST_ABSENCE_S) if is_room_spent(gauge) else after_s
    return bool(after_s and absences_s) and min(absences_s.values()) >= patience_s


def obstacle_to(names: list[str], health: Health) -> str:
    """Why these absent nodes cannot be evicted now. Empty if they can."""
    staying = {
        node.name: report
        for node in health.roster.storage()
        if (report := health.reports[node.name]) and not node.is_leaving
    }
    if len(staying) < FEWEST_NODES:
        return f"Fewer than {FEWEST_NODES} storage nodes would be left."
    if health.view is None or health.view.seal or not health.view.is_served():
        return "The cluster is not serving."
    if health.unreadable or health.unrepaired != 0:
        return "Some blobs are not known to be readable."
    # A stripe of fewer nodes can have more parity, but never twice as much.
    needed = LOW_FREE_BYTES + 2 * sum(
        size for name in names for part, size in health.disk_of(name).items() if part != "log"
    ) // len(staying)
    if short := [name for name, report in staying.items() if report.free_bytes < needed]:
        return f"It takes {format_size(needed)} of free disk on {', '.join(short)}."
    return ""


def with_evictions(roster: Roster, names: list[str], *, is_leaving: bool) -> Roster:
    """Begin or call off these nodes' eviction."""
    nodes = [replace(n, is_leaving=is_leaving) if n.name in names else n for n in roster.nodes]
    begun = [node for node in roster.nodes if node.name in names and is_leaving]
    return replace(roster, nodes=nodes, evicted=[*roster.evicted, *begun])


@standing
class Evictor:
    """It runs beside the governor. Its edits are guarded, so a second one does no harm."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._meter = front.service(Throttle).meter
        self._after_s = front.settings.of(EvictionSettings).after
        self._has_absences, self._retry_at = True, 0.0
        self._short_s = 0.0
        """How long the room for outages has been spent, since more was last found."""
        self._finishing: tuple[int, asyncio.Task[None]] | None = None
        front.tasks.repeat(self._tend, INTERVAL_S)

    async def _tend(self) -> None:
        access = self._front.service(Site).access
        roster, is_in_charge = access.charter.roster, self._front.is_in_charge()
        if self._finishing:
            version, task = self._finishing
            if task.done() or version != roster.version or not is_in_charge:
                task.cancel()
                self._finishing = None
        if not (is_in_charge and access.charter.has_etcd):
            self._has_absences = True  # Another front may store some meanwhile.
            return
        beating = {worker.node for worker in self._front.cluster.view.workers.values()}
        silent = set(self._meter.silent_nodes()) - beating
        absent = [n.name for n in roster.storage() if n.name in silent and not n.is_leaving]
        if leaving := roster.being_evicted():
            reports = await gather_reports(access)
            if back := [name for name in leaving if reports.get(name)]:
                logger.warning("The eviction of %s is called off", ", ".join(back))
                await self._replace(roster, with_evictions(roster, back, is_leaving=False))
                return
            if self._finishing is None:
                self._finishing = roster.version, self._front.tasks.spawn(self._finish(roster))
        if absent or self._has_absences:
            await self._count_absences(roster, absent)

    async def _count_absences(self, roster: Roster, absent: list[str]) -> None:
        log = self._front.service(Site).access.log
        before = await read_absences(log)
        now = self._find_room(roster, counted_on(before, absent, INTERVAL_S))
        is_written_off = bool(absent) and set(now.written_off) == set(absent)
        if not (is_written_off or is_due(now.seconds, self._after_s, self._meter.gauge())):
            now = replace(now, obstacle="")
        elif monotonic_s() > self._retry_at:
            self._retry_at = monotonic_s() + RETRY_S
            now = replace(now, obstacle=await self._begin(roster, absent))
        if now.cut_after_s and not before.cut_after_s:
            logger.warning("%s", now.warning_of_cuts())
        if now != before:
            await log.commit([Change(put=[(ABSENCES_KEY, encode(now))])])
        self._has_absences = bool(absent)

    def _find_room(self, roster: Roster, absences: Absences) -> Absences:
        gauge, view = self._meter.gauge(), self._front.cluster.view
        cut_after_s = wait_before_cutting_s(self._after_s, history_of(self._front).min_age)
        absences = with_warning(absences, float(cut_after_s) if self._after_s else 0.0)
        # A sealed cluster takes no sends, and cuts nothing.
        is_short = self._after_s and absences.seconds and not view.seal and is_room_spent(gauge)
        self._short_s = self._short_s + INTERVAL_S if is_short else 0.0
        if self._short_s < LASTING_SETTLINGS * self._meter.settling_s():
            return absences
        # A node that returns after a write-off passes the budget, so only a stop hastens one.
        least_s = LEAST_ABSENCE_S if view.pressure is Pressure.NO_WRITES else self._after_s
        patience_s = min(self._after_s, least_s)
        after = with_more_room(absences, patience_s, cut_after_s, len(roster.staying()))
        if after != absences:
            self._short_s = 0.0
        return after

    async def _begin(self, roster: Roster, names: list[str]) -> str:
        """Gives the reason, if it could not."""
        access = self._front.service(Site).access
        health = await examine(access)
        if [node.name for node in health.absent()] != names:
            return ""
        if obstacle := obstacle_to(names, health):
            return obstacle
        try:
            leaving = with_evictions(roster, names, is_leaving=True)
            await swap_roster(access, roster, leaving, NO_CONSENT.judge)
        except CostsHistory as loss:
            return str(loss)
        logger.warning("Evicting %s, whose data is rebuilt on the other nodes", ", ".join(names))
        return ""

    async def _finish(self, roster: Roster) -> None:
        names = roster.being_evicted()
        await await_departure(self._front.service(Site).access, names, logger.debug)
        kept = [node for node in roster.nodes if node.name not in names]
        await self._replace(roster, replace(roster, nodes=kept))

    async def _replace(self, old: Roster, new: Roster) -> None:
        await swap_roster(self._front.service(Site).access, old, new)
