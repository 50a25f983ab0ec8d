"""A scripted server's answers to reads of a room's history."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

import orjson

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.remote.room import Room


@dataclass(frozen=True, slots=True)
class Read:
    room: Room
    argument: str
    """The path segment after the room ID, if there is one."""
    query: dict[str, list[str]]
    body: Json


def _get_missing_events(read: Read) -> Json:
    latest = read.body["latest_events"]
    parents = [parent for event_id in latest for parent in read.room.get(event_id).parents]
    stop = [*read.body["earliest_events"], *latest]
    found = read.room.walk_back(parents, stop, read.body.get("limit", 10))
    deep_enough = [event for event in found if event.depth >= read.body.get("min_depth", 0)]
    return {"events": _bodies(sorted(deep_enough, key=lambda event: event.depth))}


def _backfill(read: Read) -> Json:
    return {"pdus": _bodies(read.room.walk_back(read.query["v"], (), int(read.query["limit"][0])))}


def _event_auth(read: Read) -> Json:
    return {"auth_chain": _bodies(read.room.auth_chain([read.room.get(read.argument)]))}


def _state(read: Read) -> Json:
    state = read.room.state_before(read.query["event_id"][0]).values()
    return {"pdus": _bodies(state), "auth_chain": _bodies(read.room.auth_chain(state))}


def _state_ids(read: Read) -> Json:
    state = read.room.state_before(read.query["event_id"][0]).values()
    return {
        "pdu_ids": [event.id for event in state],
        "auth_chain_ids": [event.id for event in read.room.auth_chain(state)],
    }


def _bodies(events: Iterable[Event]) -> list[orjson.Fragment]:
    return [event.fragment for event in events]


ROOM_READS: dict[str, Callable[[Read], Json]] = {
    "get_missing_events": _get_missing_events,
    "backfill": _backfill,
    "event_auth": _event_auth,
    "state": _state,
    "state_ids": _state_ids,
}
HISTORY_ENDPOINTS = frozenset({*ROOM_READS, "event"})
"""Put these in `RemoteServer.refused` to give no history away."""
