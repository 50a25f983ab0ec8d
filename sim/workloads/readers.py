"""An online member: long-polls, and fills every marked gap as a real client would."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import quote

from sim.clients import Client
from sim.matrix.signing import Json
from sim.wire.client import RefusedError
from sim.workloads.trail import COMPACTED, Trail
from sim.workloads.witness import Witness

_FILTER = {"room": {"timeline": {"limit": 100}, "state": {"lazy_load_members": True}}}
_FIRST_FILTER = '{"room":{"timeline":{"limit":1},"state":{"lazy_load_members":true}}}'
_GAP_PAGE = 1000
_SLIDING = "unstable/org.matrix.simplified_msc3575"
_SLIDING_PAGE = 100
_LIST = {
    "ranges": [[0, 9999]],
    "timeline_limit": 20,
    "required_state": [
        *([f"m.room.{name}", ""] for name in ("name", "encryption", "topic", "power_levels")),
        ["m.room.member", "$LAZY"],
        ["m.room.member", "$ME"],
    ],
}
_EXTENSIONS = {name: {"enabled": True} for name in ("e2ee", "account_data", "receipts", "typing")}
_CONTEXT_EVENTS = 200
_PAUSE_AFTER_FAILURE_SECONDS = 0.5


class Reader:
    def __init__(
        self, member: int, client: Client, witness: Callable[[], Witness], trails: Path | None
    ) -> None:
        self.member = member
        self.away_until = 0.0
        """For a straggler. What it reads is checked, and timed apart from the others."""
        self._client = client
        self._witness = witness
        self._trail = Trail(member, trails)
        self._filter_id = ""

    async def catch_up(self) -> None:
        self._filter_id = await self._client.upload_filter(_FILTER)
        await self._client.sync(0, _FIRST_FILTER)

    async def follow(self, pause_seconds: float) -> None:
        while True:
            if self.away_until > time.time():
                await asyncio.sleep(self.away_until - time.time())
            since = self._client.since
            self._trail.begin_round()
            try:
                await self._read(since)
            except (OSError, RefusedError) as error:
                self._client.since = since
                self._trail.failed(error)
                self._witness().tally.trouble.record("sync failed", repr(error))
                await asyncio.sleep(_PAUSE_AFTER_FAILURE_SECONDS)
            if pause_seconds:
                await asyncio.sleep(pause_seconds)

    async def _read(self, since: str | None) -> None:
        """Nothing is shown to the witness until all is fetched, so a failure can start again."""
        reply = await self._client.sync(sync_filter=self._filter_id)
        timelines, answered, has_gaps = [], time.time(), False
        joined = reply.get("rooms", {}).get("join", {})
        given = {room_id: room.get("timeline", {}) for room_id, room in joined.items()}
        self._trail.synced(since, given, "events")
        for room_id, timeline in given.items():
            events = timeline.get("events", [])
            if timeline.get("limited"):
                events = await self._fill_gap(room_id, timeline["prev_batch"], since) + events
                has_gaps = True
            timelines.append((room_id, events))
        await self._show(timelines, reply.get("to_device", {}), answered if has_gaps else 0.0)

    async def _show(
        self, timelines: list[tuple[str, list[Json]]], to_device: Json, answered: float
    ) -> None:
        """`answered` is when the reply came, if it had gaps."""
        witness, now = self._witness(), time.time()
        witness.tally.count("syncs")
        if answered:
            witness.tally.gap_fill.record(now - answered)
        lags, wrong_orders = {}, {}
        for room_id, events in timelines:
            lags[room_id], children = witness.member_got(
                self.member, room_id, events, now, self.away_until
            )
            if children:
                wrong_orders[room_id] = children
        for message in to_device.get("events", ()):
            witness.device_got(self._client.device_id, message["content"])
        for room_id in self._trail.end_round(lags, wrong_orders):
            await self._ask_for_context(room_id, wrong_orders[room_id][0]["event_id"])

    async def _ask_for_context(self, room_id: str, event_id: str) -> None:
        """Only for the trail, in a run that has already failed."""
        path = f"/rooms/{quote(room_id, safe='')}/context/{quote(event_id, safe='')}"
        with contextlib.suppress(OSError, RefusedError):
            response = await self._client.request("GET", f"{path}?limit={_CONTEXT_EVENTS}")
            self._trail.note_context(room_id, response.ok())

    async def _fill_gap(self, room_id: str, start: str, since: str | None) -> list[Json]:
        self._witness().tally.count("gaps_filled")
        pages = []
        async for page in self._client.pages(room_id, start, since, _GAP_PAGE):
            self._trail.paged(room_id, since, page)
            pages.append(page)
        if any(COMPACTED in page for page in pages):
            self._witness().member_was_cut_off(self.member, room_id)
        return [event for page in pages for event in page["chunk"]][::-1]


class SlidingReader(Reader):
    """It has every room in view, and pages back from a gap until it meets an event that it has."""

    def __init__(
        self, member: int, client: Client, witness: Callable[[], Witness], trails: Path | None
    ) -> None:
        super().__init__(member, client, witness, trails)
        self._newest: dict[str, str] = {}
        self._to_device_since: str | None = None

    async def catch_up(self) -> None:
        reply = await self._slide(None)
        self._accept(reply, [(r, room.get("timeline", [])) for r, room in reply["rooms"].items()])

    async def _slide(self, pos: str | None) -> Json:
        to_device = {"enabled": True, "since": self._to_device_since}
        body = {"lists": {"all": _LIST}, "extensions": {**_EXTENSIONS, "to_device": to_device}}
        path = f"/sync?timeout=30000&pos={quote(pos, safe='')}" if pos else "/sync"
        reply: Json = (await self._client.request("POST", path, body, _SLIDING)).ok()
        return reply

    async def _read(self, since: str | None) -> None:
        reply = await self._slide(since)
        timelines, answered, has_gaps = [], time.time(), False
        self._trail.synced(since, reply.get("rooms", {}), "timeline")
        for room_id, room in reply.get("rooms", {}).items():
            events = room.get("timeline", [])
            if room.get("limited") and room_id in self._newest:
                events = await self._back_to_newest(room_id, room["prev_batch"]) + events
                has_gaps = True
            timelines.append((room_id, events))
        self._accept(reply, timelines)
        to_device = reply["extensions"].get("to_device", {})
        await self._show(timelines, to_device, answered if has_gaps else 0.0)

    def _accept(self, reply: Json, timelines: list[tuple[str, list[Json]]]) -> None:
        self._client.since = reply["pos"]
        if to_device := reply["extensions"].get("to_device"):
            self._to_device_since = to_device["next_batch"]
        self._newest |= {room_id: events[-1]["event_id"] for room_id, events in timelines if events}

    async def _back_to_newest(self, room_id: str, start: str) -> list[Json]:
        self._witness().tally.count("gaps_filled")
        missed: list[Json] = []
        async for page in self._client.pages(room_id, start, limit=_SLIDING_PAGE):
            self._trail.paged(room_id, None, page)
            for event in page["chunk"]:
                if event["event_id"] == self._newest[room_id]:
                    return missed[::-1]
                missed.append(event)
            if COMPACTED in page:
                self._witness().member_was_cut_off(self.member, room_id)
        return missed[::-1]
