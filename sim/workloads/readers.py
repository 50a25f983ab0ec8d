"""An online member: long-polls `/sync`, and fills every marked gap as a real client would."""

import asyncio
import time
from collections.abc import Callable

from sim.clients import Client
from sim.matrix.signing import Json
from sim.wire.client import RefusedError
from sim.workloads.witness import Witness

_FILTER = {"room": {"timeline": {"limit": 100}, "state": {"lazy_load_members": True}}}
_FIRST_FILTER = '{"room":{"timeline":{"limit":1},"state":{"lazy_load_members":true}}}'
_GAP_PAGE = 1000
_COMPACTED = "coop.kettleworth.compacted"
_PAUSE_AFTER_FAILURE_SECONDS = 0.5


class Reader:
    def __init__(self, member: int, client: Client, witness: Callable[[], Witness]) -> None:
        self._member = member
        self._client = client
        self._witness = witness
        self._filter_id = ""

    async def catch_up(self) -> None:
        self._filter_id = await self._client.upload_filter(_FILTER)
        await self._client.sync(0, _FIRST_FILTER)

    async def follow(self, pause_seconds: float) -> None:
        while True:
            since = self._client.since
            try:
                await self._read(since)
            except (OSError, RefusedError) as error:
                self._client.since = since
                self._witness().tally.trouble.record("sync failed", repr(error))
                await asyncio.sleep(_PAUSE_AFTER_FAILURE_SECONDS)
            if pause_seconds:
                await asyncio.sleep(pause_seconds)

    async def _read(self, since: str | None) -> None:
        """Nothing is shown to the witness until all is fetched, so a failure can start again."""
        reply = await self._client.sync(sync_filter=self._filter_id)
        timelines, answered, has_gaps = [], time.time(), False
        for room_id, room in reply.get("rooms", {}).get("join", {}).items():
            timeline = room.get("timeline", {})
            events = timeline.get("events", [])
            if timeline.get("limited"):
                events = await self._fill_gap(room_id, timeline["prev_batch"], since) + events
                has_gaps = True
            timelines.append((room_id, events))
        witness, now = self._witness(), time.time()
        witness.tally.count("syncs")
        if has_gaps:
            witness.tally.gap_fill.record(now - answered)
        for room_id, events in timelines:
            witness.member_got(self._member, room_id, events, now)
        for message in reply.get("to_device", {}).get("events", ()):
            witness.device_got(message["content"])

    async def _fill_gap(self, room_id: str, start: str, since: str | None) -> list[Json]:
        self._witness().tally.count("gaps_filled")
        pages = [page async for page in self._client.pages(room_id, start, since, _GAP_PAGE)]
        if any(_COMPACTED in page for page in pages):
            self._witness().member_was_cut_off(self._member, room_id)
        return [event for page in pages for event in page["chunk"]][::-1]
