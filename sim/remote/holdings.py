"""One scripted server's own record of what it has been sent, so that it can be asked about that.

It answers as Synapse does, but stores at any rate, and so never drops an event.
"""

import asyncio
import heapq
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import takewhile
from urllib.parse import parse_qs

import orjson
from lru import LRU

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.remote.room import Room
from sim.wire.client import Response

_STORE_SECONDS = 0.03
"""From the answer to a transaction until its events show."""
_FREE_REQUESTS, _SLEEP_SECONDS = 10, 0.5
"""The stock `rc_federation`: past so many in a second, each request sleeps."""
_KEPT_EVENTS, _KEPT_DATES = 2000, 20_000
_parsed: "LRU[str, Event]" = LRU(100_000)


class Holdings:
    """Other scripted servers' events count as held. The target's count once they have come."""

    def __init__(
        self, rooms: dict[str, Room], on_pulled: Callable[[Json], None] | None = None
    ) -> None:
        """With `on_pulled`, it fetches the target's events from any server that cites them."""
        self._rooms, self._on_pulled = rooms, on_pulled
        self._held: dict[str, dict[str, tuple[Event, float]]] = {}
        """By room and ID, in order of arrival: the event, and when it shows."""
        self._dated: LRU[tuple[str, int], list[str]] = LRU(_KEPT_DATES)
        self._tied: LRU[str, bool] = LRU(_KEPT_EVENTS)
        self._request_times: deque[float] = deque(maxlen=_FREE_REQUESTS)

    def take(self, pdus: list[Json]) -> Response:
        shows_at, names = time.monotonic() + _STORE_SECONDS, dict[str, Json]()
        for pdu in pdus:
            if (event := _parsed.get(digest := pdu["hashes"]["sha256"])) is None:
                room = self._rooms.get(pdu["room_id"])
                event = _parsed[digest] = Event.parse(pdu, room.version if room else 12)
            if (held := self._held.get(pdu["room_id"])) is None:
                held = self._held[pdu["room_id"]] = {}
                if self._on_pulled and (room := self._rooms.get(pdu["room_id"])):
                    room.hearers.append(partial(self._pull_parents, self._on_pulled))
            if event.id not in held:
                held[event.id] = event, shows_at
                date = pdu["room_id"], pdu["origin_server_ts"]
                self._dated[date] = [*self._dated.get(date, ()), event.id]
            if len(held) > _KEPT_EVENTS:
                del held[next(iter(held))]
            names[event.id] = {}
        return Response(200, orjson.dumps({"pdus": names}))

    def _pull_parents(self, on_pulled: Callable[[Json], None], room: Room, child: Event) -> None:
        """Another server's event cites the target's, so it fetches those from that server."""
        held = self._held[room.id]
        depth = max(room.pushed[name].depth for name in child.parents if name in room.pushed)
        lacking = takewhile(lambda event: event.id not in held, reversed(room.pushed.values()))
        for event in sorted(lacking, key=lambda event: event.depth):
            if event.depth <= depth:  # The target's events form one line of descent.
                self.take([pdu := event.pdu])
                on_pulled(pdu)

    async def is_slowed(self) -> bool:
        times, now = self._request_times, time.monotonic()
        is_over = len(times) == _FREE_REQUESTS and now - times[0] < 1
        times.append(now)
        if is_over:
            await asyncio.sleep(_SLEEP_SECONDS)
        return is_over

    def answer(self, endpoint: str, arguments: list[str], query: str) -> Response | None:
        """None leaves the question to the shared graph."""
        asked = parse_qs(query)
        held = self._held.get(arguments[0], {})
        if endpoint == "timestamp_to_event":
            return self._at_date(arguments[0], int(asked["ts"][0]))
        if endpoint == "backfill" and (seeds := [name for name in asked["v"] if name in held]):
            found = self._walk(arguments[0], seeds, min(int(asked["limit"][0]), 100))
            return _json({"pdus": [event.fragment for event in found]})
        return None

    def settle_tie(self, endpoint: str, query: str) -> Response | None:
        """Of events with one date, the target asks for each state, and reads only the status."""
        if endpoint == "state_ids" and self._tied.pop(parse_qs(query)["event_id"][0], False):
            return _json({"pdu_ids": [], "auth_chain_ids": []})
        return None

    def _at_date(self, room_id: str, date: int) -> Response:
        """The target asks for its event's own date, so no other is looked for."""
        held, now = self._held.get(room_id, {}), time.monotonic()
        names = self._dated.get((room_id, date), ())
        if not (shown := [name for name in names if name in held and held[name][1] <= now]):
            return _json({"event_id": "$earlier", "origin_server_ts": 0})
        self._tied.update(dict.fromkeys(shown[:-1], True))
        return _json({"event_id": shown[-1], "origin_server_ts": date})

    def _walk(self, room_id: str, seeds: list[str], limit: int) -> list[Event]:
        held, room, now = self._held[room_id], self._rooms.get(room_id), time.monotonic()
        front = [(-held[n][0].depth, n, held[n][0]) for n in seeds if held[n][1] <= now]
        if room is None:  # Another process has the room, so other servers' events are left out.
            top = max((event.depth for *_, event in front), default=0)
            return [e for e, *_ in reversed(held.values()) if e.depth <= top][:limit]
        heapq.heapify(front)
        found, seen = list[Event](), set(seeds)
        while front and len(found) < limit:
            found.append(event := heapq.heappop(front)[2])
            for name in event.parents:
                if name not in seen and (parent := room.events.get(name)):
                    seen.add(name)
                    if name in held or name not in room.pushed:
                        heapq.heappush(front, (-parent.depth, name, parent))
        return found


def _json(value: Json) -> Response:
    return Response(200, orjson.dumps(value))
