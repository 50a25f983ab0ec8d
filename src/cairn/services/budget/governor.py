"""The budget governor. It runs on the first front in the view, and a second one does no harm."""

import asyncio
import logging

from cairn.cluster.front import Front, standing
from cairn.cluster.ownership.directory import PRESSURE_KEY, Pressure
from cairn.cluster.site import Site
from cairn.services.budget import forecast
from cairn.services.budget.freeing import free_anchors, free_space
from cairn.services.budget.meter import Meter, floor_of
from cairn.services.budget.policy import ANCHOR_SHARE, Gauge
from cairn.services.budget.report import budget_report
from cairn.storage.log import Change

logger = logging.getLogger(__name__)

TICK_S = 0.25
REVIEW_INTERVAL_S = 600.0
STILL_FALLING = 0.01
MIN_SETTLING_S, MAX_SETTLING_S = 3.0, 120.0
SETTLING_BYTES_PER_S = 2_000_000_000
"""A larger disk takes longer to give space back and to be measured."""


@standing
class Governor:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._meter = Meter(front)
        self._budget_bytes = self._data_bytes = 0
        self._is_shrinking = False
        """The server was found over its budget, and there is still history to free."""
        self._round: asyncio.Task[None] | None = None
        front.tasks.repeat(self._tick, TICK_S)
        front.tasks.repeat(self._review, REVIEW_INTERVAL_S)

    def _is_in_charge(self) -> bool:
        return self._front.cluster.view.seal is None and self._front.is_in_charge()

    async def _tick(self) -> None:
        if not self._is_in_charge():
            self._budget_bytes = 0
            return
        gauge, view = await self._meter.read(), self._front.cluster.view
        self._data_bytes = gauge.data
        if view.budget_bytes != self._budget_bytes:
            self._budget_bytes, self._is_shrinking = view.budget_bytes, gauge.data > gauge.space
            self._meter.forget_growth()
        if not gauge.excess():
            self._is_shrinking = False
        elif self._round is None or self._round.done():
            self._round = self._front.tasks.spawn(self._free(gauge))
        pressure = gauge.pressure(self._is_shrinking)
        if pressure != view.pressure:
            await self._announce(pressure)

    async def _free(self, gauge: Gauge) -> None:
        if not await free_space(self._front, self._meter, gauge.excess()):
            self._is_shrinking = False
        settling_s = min(max(gauge.data / SETTLING_BYTES_PER_S, MIN_SETTLING_S), MAX_SETTLING_S)
        while True:
            # Another round before the space has all come back would free it twice over.
            before = self._data_bytes
            await asyncio.sleep(settling_s)
            if self._data_bytes > before * (1 - STILL_FALLING):
                return

    async def _announce(self, pressure: Pressure) -> None:
        log = self._front.service(Site).access.log
        await log.commit([Change(put=[(PRESSURE_KEY, b"%d" % pressure)])])

    async def _review(self) -> None:
        """The slow work: the floor's history, the anchors' share, and early warnings."""
        while not (self._is_in_charge() and self._budget_bytes):
            await asyncio.sleep(MIN_SETTLING_S)
        layers = await self._meter.layers()
        await self._front.cluster.call(forecast.note_floor, forecast.HOME_SHARD, floor_of(layers))
        if layers["anchors"] > ANCHOR_SHARE * self._budget_bytes:
            await free_anchors(self._front, await self._meter.ages())
        for warning in (await budget_report(self._front)).warnings:
            logger.warning("%s", warning)
