"""The budget governor. It runs on the first front in the view, and a second one does no harm."""

import asyncio
import logging
import math

from msgspec.structs import replace

from cairn.accounts.pool import note_unused_room
from cairn.cluster import directory
from cairn.cluster.budget.terms import Entitlement, Guards, read_terms
from cairn.cluster.front import Front, standing
from cairn.cluster.levels import parse_level
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.site import Site
from cairn.runtime import clock
from cairn.services.budget import forecast
from cairn.services.budget.freeing import (
    cut_history,
    drop_oldest_ids,
    evict_cache,
    free_anchors,
    freeze_only,
    relieve,
    save_nearly_frozen,
    weigh_rooms,
)
from cairn.services.budget.meter import MIN_SETTLING_S, Meter, floor_of
from cairn.services.budget.owned import shed_garbage
from cairn.services.budget.policy import ANCHOR_SHARE, Gauge
from cairn.services.budget.report import budget_report
from cairn.services.budget.surplus import SurplusWatch, charge_for
from cairn.storage.log import Change, read_key

logger = logging.getLogger(__name__)

TICK_S = 0.25
REVIEW_INTERVAL_S = 600.0
STILL_FALLING = 0.01
NOTICEABLE_SHARE = 0.005
"""Of the space. A smaller change on the disks is no reason to ask every shard what it holds."""
ROUNDING = 8
"""Each share is rounded down to a byte."""
LONGEST_REST = 20
"""Between surveys, in settling times."""


class Throttle:
    """Measures the disks, and tells the cluster how fast it may write. A standby has one too."""

    def __init__(self, front: Front) -> None:
        self.meter = Meter.of(front)
        self.is_shrinking = False
        """The server was found over its budget, and is still getting smaller."""
        self.budget_bytes = 0
        """As of the last tick. Zero on a front that is not in charge."""
        self._front = front
        self._saved_bytes = 0
        self._silent_at_save: list[str] | None = None
        self._rest_until = 0.0
        self._read_for: object = None
        """The budget, roster and workers at the last reading. A change to any ends the rest."""
        front.tasks.repeat(self._tick, TICK_S)

    async def _tick(self) -> None:
        front, meter = self._front, self.meter
        if not front.is_in_charge():
            self.budget_bytes = 0
            return
        view, began = front.cluster.view, clock.elapsed_s()
        roster = front.service(Site).access.charter.roster
        circumstances = view.budget_bytes, roster.version, list(view.workers)
        if not self.budget_bytes:
            meter.forget_disks()
        elif began < self._rest_until and circumstances == self._read_for:
            return
        gauge, view = await meter.read(), front.cluster.view
        if view.budget_bytes != self.budget_bytes:
            self.budget_bytes = view.budget_bytes
            # What dead nodes hold cannot be freed, and a standby has nothing of its own to free.
            can_shrink = view.seal is None and not meter.silent_nodes()
            self.is_shrinking = can_shrink and gauge.data > gauge.space
        pace = gauge.pace(meter.lane_costs(), self.is_shrinking)
        if pace != view.pace:
            row = directory.PACE_KEY, directory.encode(pace)
            await front.service(Site).access.log.commit([Change(put=[row])])
        is_changed = abs(gauge.data - self._saved_bytes) > NOTICEABLE_SHARE * gauge.space
        if is_changed or meter.silent_nodes() != self._silent_at_save:
            await meter.save()
            self._saved_bytes, self._silent_at_save = gauge.data, meter.silent_nodes()
        rest_s = 0.0 if meter.silent_nodes() else gauge.safe_rest_s(len(roster.nodes))
        self._rest_until, self._read_for = began + rest_s, circumstances


@standing
class Governor:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._throttle = front.service(Throttle)
        self._meter = self._throttle.meter
        self._configured: dict[str, float] = {}
        self._cutting = asyncio.Lock()
        self._surveyed_at = self._weighed_at = 0.0
        self._surveyed = self._weighed = Gauge(0, 0)
        self._spared = self._excused = 0
        self._surplus_watch = SurplusWatch()
        front.tasks.repeat(self._govern, TICK_S)
        front.tasks.repeat(self._shed, TICK_S)
        front.tasks.repeat(self._review, REVIEW_INTERVAL_S)

    def _is_in_charge(self) -> bool:
        return self._front.cluster.view.seal is None and self._throttle.budget_bytes > 0

    async def _govern(self) -> None:
        if not (self._is_in_charge() and self._is_survey_due()):
            return
        gauge = await self._survey()
        if not await self._record_room():
            return
        if not self._front.cluster.view.is_divided:
            await self._divide_if_harmless()
        await self._grant_shares()
        await self._offer_unused_room()
        if gauge.ids_excess():
            await drop_oldest_ids(
                self._front.cluster, gauge.ids_excess() / self._meter.parity_cost()
            )
        # Apart, as a trickle of remote media must not put off a cut, nor stand in for one.
        if gauge.cache_excess():
            await evict_cache(self._front, gauge.cache_excess())
        if self._is_weighing_due(gauge):
            async with self._cutting:
                await self._share_out()

    async def _share_out(self) -> None:
        front, meter = self._front, self._meter
        rooms, sharing = await weigh_rooms(front, meter)
        weighed = meter.gauge()
        if not await self._confirm():
            return
        self._weighed_at, self._weighed = clock.monotonic_s(), weighed
        self._spared, self._excused = sharing.spared, sharing.excused()
        await freeze_only(front, rooms, sharing.frozen())
        if self._weighed.excess(sharing.excused()):
            if not await cut_history(front, sharing.cut()):
                await free_anchors(front, rooms)
            await self._survey()
        await save_nearly_frozen(front, nearly_frozen := sharing.nearly_frozen())
        await relieve(front, rooms, nearly_frozen | sharing.frozen())

    async def _record_room(self) -> bool:
        """Whether the record is fit to go on from. The gauge is right even while it lags."""
        meter, view = self._meter, self._front.cluster.view
        if not view.declarations:  # No `Declarer` has run yet.
            return False
        # A shard that has just opened may count too little.
        wanted = await self._entitlement() if view.is_settled() else meter.recorded()
        if meter.record() and wanted == meter.recorded():
            return True
        if not (guards := await self._confirm()):
            return False
        log = self._front.service(Site).access.log
        return (await log.commit([Change(guards, [wanted.row()])]))[0]

    async def _entitlement(self) -> Entitlement:
        """With the charge for a surplus. It rises only if that has lasted, and falls with it."""
        meter = self._meter
        entitled, gauge = meter.entitlement(), meter.gauge()
        is_outage = any(map(meter.charter().roster.find, meter.silent_nodes()))
        overflow = 0 if is_outage else gauge.overflow()
        overflow = self._surplus_watch.lasting_overflow(overflow, clock.monotonic_s())
        # No message goes unless that ends the overflow.
        if overflow and overflow <= (await meter.layers())["messages"]:
            return replace(entitled, charged=charge_for(gauge, overflow, self._excused))
        has_fallen = entitled.charged - gauge.charged > NOTICEABLE_SHARE * gauge.space
        return replace(entitled, charged=gauge.charged) if has_fallen else entitled

    async def _confirm(self) -> Guards | None:
        """None unless the meter goes by what the log has. View and roster each come late."""
        access = self._front.service(Site).access
        terms, record = self._meter.terms(), self._meter.record()
        level = self._front.cluster.view.level
        logged, guards = await read_terms(access.log)
        is_level = parse_level(await read_key(access.log, directory.LEVEL_KEY)) == level
        if is_level and (logged, dict(guards)[directory.ROOM_KEY]) == (terms, record):
            return guards
        await access.catch_up()  # A node whose disk is full cannot store a new roster.
        self._surveyed_at = -math.inf
        return None

    def _is_weighing_due(self, now: Gauge) -> bool:
        """With space to spare too, as a floor that has run away can never be freed."""
        before, rest_s = self._weighed, clock.monotonic_s() - self._weighed_at
        change = abs(now.lasting() - before.lasting()) + abs(now.room() - before.room())
        longest_s = self._meter.settling_s() if now.excess(self._spared) else REVIEW_INTERVAL_S
        return change > NOTICEABLE_SHARE * now.space or rest_s > longest_s

    async def _shed(self) -> None:
        """Has crowded disks catch up with what the shards own."""
        meter, throttle = self._meter, self._throttle
        if not self._is_in_charge():
            return
        if not meter.gauge().is_crowded():
            throttle.is_shrinking = False
            return
        before, budget_bytes = meter.gauge(), throttle.budget_bytes
        await self._front.cluster.call_all(shed_garbage)
        await asyncio.sleep(meter.settling_s())
        async with self._cutting:
            now = meter.gauge()
        fallen = max(before.data - now.data, before.lasting() - now.lasting())
        if fallen < STILL_FALLING * before.data and budget_bytes == throttle.budget_bytes:
            throttle.is_shrinking = False

    async def _divide_if_harmless(self) -> None:
        if self._surely_has_room(self._meter):
            log = self._front.service(Site).access.log
            await log.commit([Change(put=[(directory.DIVIDED_KEY, b"1")])])

    async def _grant_shares(self) -> None:
        """A lowered share is recorded too, as history grows into what it leaves."""
        granted, meter = self._front.cluster.view.granted_shares, self._meter
        self._configured = meter.configured_shares()
        wanted = meter.with_shares(self._configured)
        takes_nothing = wanted.divided_gauge().room() + ROUNDING >= meter.divided_gauge().room()
        shares = wanted.shares()
        if not (takes_nothing or self._surely_has_room(wanted)):
            shares = {name: min(share, shares[name]) for name, share in meter.shares().items()}
        if shares != granted:
            key, old = directory.SHARES_KEY, directory.encode(granted) if granted else None
            change = Change([(key, old)], [(key, directory.encode(shares))])
            await self._front.service(Site).access.log.commit([change])

    async def _offer_unused_room(self) -> None:
        meter, cluster = self._meter, self._front.cluster
        gauge = meter.gauge()
        unused = gauge.unused_beside(meter.pool().total * ROW_COST)
        lendable = gauge.unused_beside(gauge.lasting())
        is_news = any(
            each.unused is None
            or max(abs(each.unused - unused), abs(each.lendable - lendable)) > NOTICEABLE_SHARE
            for each in meter.holdings
        )
        if cluster.view.is_settled() and is_news:
            await cluster.call_all(note_unused_room, unused, lendable)

    def _surely_has_room(self, meter: Meter) -> bool:
        """What is set aside stays so, and a shard that has just opened may count too little."""
        return self._front.cluster.view.is_settled() and meter.has_room_to_divide()

    def _is_survey_due(self) -> bool:
        """Often while the disks change, and seldom at rest."""
        if self._configured != self._meter.configured_shares():
            return True
        now, before = self._meter.gauge(), self._surveyed
        rests = (clock.monotonic_s() - self._surveyed_at) / self._meter.settling_s()
        change = abs(now.data - before.data) + abs(now.space - before.space)
        recorded = self._meter.record() and self._meter.recorded().terms
        is_unrecorded = recorded != self._meter.terms()
        is_short = now.excess(self._spared) or now.is_crowded() or is_unrecorded
        return rests > (
            1 / 3 if is_short or change > NOTICEABLE_SHARE * now.space else LONGEST_REST
        )

    async def _survey(self) -> Gauge:
        await self._meter.survey()
        self._surveyed_at, self._surveyed = clock.monotonic_s(), self._meter.gauge()
        return self._surveyed

    async def _settle(self) -> None:
        """Another round before the space has all come back would free it twice over."""
        while True:
            before = self._meter.data()
            await asyncio.sleep(self._meter.settling_s())
            if self._meter.data() > before * (1 - STILL_FALLING):
                return

    async def _review(self) -> None:
        """The slow work: the floor's history, the anchors' share, and early warnings."""
        while not self._is_in_charge():
            await asyncio.sleep(MIN_SETTLING_S)
        report = await budget_report(self._front)
        sample = floor_of(report.layers), report.layers["uploads"]
        await self._front.cluster.call(forecast.note_sizes, forecast.HOME_SHARD, *sample)
        if report.layers["anchors"] > ANCHOR_SHARE * report.budget_bytes:
            await free_anchors(self._front, await self._meter.ages())
        for warning in report.warnings:
            logger.warning("%s", warning)
