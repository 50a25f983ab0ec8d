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
_AFRESH_FILTER = '{"room":{"timeline":{"limit":20},"state":{"lazy_load_members":true}}}'
_LONG_POLL_MS = 30_000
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

_Timelines = list[tuple[str, list[Json]]]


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
        self._newest: dict[str, str] = {}
        self._last_to_device: list[Json] = []

    async def catch_up(self) -> None:
        self._filter_id = await self._client.upload_filter(_FILTER)
        given = _joined_timelines(await self._client.sync(0, _FIRST_FILTER))
        self._note_newest([(room_id, each.get("events", [])) for room_id, each in given.items()])

    async def follow(self, pause_seconds: float) -> None:
        while True:
            if self.away_until > time.time():
                await asyncio.sleep(self.away_until - time.time())
            await self._try_round(_LONG_POLL_MS)
            if pause_seconds:
                await asyncio.sleep(pause_seconds)

    async def reconnect(self, is_afresh: bool) -> None:
        """Once `follow` is cancelled. Returns when the device is up to date on a new connection."""
        self._client.close()
        while not await self._try_round(0, is_afresh):
            pass

    async def _try_round(self, timeout_ms: int, is_afresh: bool = False) -> bool:
        since = self._client.since
        self._trail.begin_round()
        try:
            await (self._read_afresh() if is_afresh else self._read(since, timeout_ms))
        except asyncio.CancelledError:
            self._client.since = since
            raise
        except (OSError, RefusedError) as error:
            self._client.since = since
            self._trail.failed(error)
            self._witness().tally.trouble.record("sync failed", repr(error))
            await asyncio.sleep(_PAUSE_AFTER_FAILURE_SECONDS)
            return False
        return True

    async def _read_afresh(self) -> None:
        self._client.since = None
        reply = await self._client.sync(0, _AFRESH_FILTER)
        self._trail.synced(None, given := _joined_timelines(reply), "events")
        timelines = await self._unread_of_first_sync(given, "events")
        # The sync that would have acknowledged the last messages may have been cut off.
        messages = reply.get("to_device", {}).get("events", [])
        unread = [message for message in messages if message not in self._last_to_device]
        await self._show(timelines, {"events": unread}, 0.0)

    async def _read(self, since: str | None, timeout_ms: int) -> None:
        """Nothing is shown to the witness until all is fetched, so a failure can start again."""
        reply = await self._client.sync(timeout_ms, self._filter_id)
        timelines, answered, has_gaps = [], time.time(), False
        given = _joined_timelines(reply)
        self._trail.synced(since, given, "events")
        for room_id, timeline in given.items():
            events = timeline.get("events", [])
            if timeline.get("limited"):
                events = await self._fill_gap(room_id, timeline["prev_batch"], since) + events
                has_gaps = True
            timelines.append((room_id, events))
        await self._show(timelines, reply.get("to_device", {}), answered if has_gaps else 0.0)

    async def _show(self, timelines: _Timelines, to_device: Json, answered: float) -> None:
        """`answered` is when the reply came, if it had gaps."""
        witness, now = self._witness(), time.time()
        witness.tally.count("syncs")
        self._note_newest(timelines)
        self._last_to_device = to_device.get("events", [])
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

    async def _unread_of_first_sync(self, given: dict[str, Json], field: str) -> _Timelines:
        """What follows the events that the device had before, so that the checks carry on."""
        for room_id in self._newest.keys() - given.keys():
            detail = f"{room_id} to member {self.member}"
            self._witness().tally.wrong.record("room missing from a first sync", detail)
        timelines = []
        for room_id, timeline in given.items():
            events, newest = timeline.get(field, []), self._newest.get(room_id)
            ids = [event["event_id"] for event in events]
            if newest in ids:
                events = events[ids.index(newest) + 1 :]
            elif newest and timeline.get("limited"):
                events = await self._back_to_newest(room_id, timeline["prev_batch"]) + events
            timelines.append((room_id, events))
        return timelines

    def _note_newest(self, timelines: _Timelines) -> None:
        self._newest |= {room_id: events[-1]["event_id"] for room_id, events in timelines if events}


def _joined_timelines(reply: Json) -> dict[str, Json]:
    joined = reply.get("rooms", {}).get("join", {})
    return {room_id: room.get("timeline", {}) for room_id, room in joined.items()}


class SlidingReader(Reader):
    """It has every room in view, and pages back from a gap until it meets an event that it has."""

    def __init__(
        self, member: int, client: Client, witness: Callable[[], Witness], trails: Path | None
    ) -> None:
        super().__init__(member, client, witness, trails)
        self._to_device_since: str | None = None

    async def catch_up(self) -> None:
        reply = await self._slide(None)
        self._accept(reply)
        self._note_newest([(r, room.get("timeline", [])) for r, room in reply["rooms"].items()])

    async def _slide(self, pos: str | None, timeout_ms: int = 0) -> Json:
        to_device = {"enabled": True, "since": self._to_device_since}
        body = {"lists": {"all": _LIST}, "extensions": {**_EXTENSIONS, "to_device": to_device}}
        path = f"/sync?timeout={timeout_ms}&pos={quote(pos, safe='')}" if pos else "/sync"
        reply: Json = (await self._client.request("POST", path, body, _SLIDING)).ok()
        return reply

    async def _read_afresh(self) -> None:
        reply = await self._slide(None)
        self._trail.synced(None, given := reply.get("rooms", {}), "timeline")
        timelines = await self._unread_of_first_sync(given, "timeline")
        self._accept(reply)
        await self._show(timelines, reply["extensions"].get("to_device", {}), 0.0)

    async def _read(self, since: str | None, timeout_ms: int) -> None:
        reply = await self._slide(since, timeout_ms)
        timelines, answered, has_gaps = [], time.time(), False
        self._trail.synced(since, reply.get("rooms", {}), "timeline")
        for room_id, room in reply.get("rooms", {}).items():
            events = room.get("timeline", [])
            if room.get("limited") and room_id in self._newest:
                events = await self._back_to_newest(room_id, room["prev_batch"]) + events
                has_gaps = True
            timelines.append((room_id, events))
        self._accept(reply)
        to_device = reply["extensions"].get("to_device", {})
        await self._show(timelines, to_device, answered if has_gaps else 0.0)

    def _accept(self, reply: Json) -> None:
        self._client.since = reply["pos"]
        if to_device := reply["extensions"].get("to_device"):
            self._to_device_since = to_device["next_batch"]
