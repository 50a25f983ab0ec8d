"""What a reader asked and was told, written down when it falls behind or gets a wrong order.

A round is one sync with the pages that fill its gaps. Each load process appends JSON lines to a
file of its own. `python -m sim.workloads.trail DIRECTORY` sums them up.
"""

import os
import sys
import time
from collections import Counter, defaultdict, deque
from collections.abc import Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from pathlib import Path

import orjson

from sim.matrix.signing import Json
from sim.workloads.marker import marked_text, read_marker

GAPS = "coop.kettleworth.gaps"
COMPACTED = "coop.kettleworth.compacted"
_BEHIND_SECONDS = 20.0
_ROUNDS_KEPT = 3
"""Of each room, before and after a wrong order."""
_MARKS_KEPT = 20
_WRONG_ORDERS_KEPT = 5
"""Of those that follow a cut, and as many of the others."""

Attempt = tuple[str, float, int | str]
"""The node, the seconds, and the status or the error."""
_attempts: ContextVar[list[Attempt]] = ContextVar("attempts")


def note_attempt(node: str, began: float, outcome: int | str) -> None:
    """For an HTTP client. It goes to the trail of the reader whose task this is, if any."""
    if (attempts := _attempts.get(None)) is not None:
        attempts.append((node, round(time.time() - began, 3), outcome))


@dataclass(frozen=True, slots=True)
class _Reply:
    """One room's part of a sync, or one page."""

    at: float
    call: str
    tokens: Json
    """The reply's fields, apart from its events."""
    events: list[Json]

    def in_full(self) -> Json:
        events = [_identify(event) for event in self.events]
        return {"at": self.at, "call": self.call, **self.tokens, "events": events}


class Trail:
    """Without a directory it keeps nothing."""

    def __init__(self, member: int, directory: Path | None) -> None:
        self._member = member
        self._directory = directory
        self._attempts: list[Attempt] = []
        self._requests: list[Json] = []
        self._asked_at = time.time()
        self._replies: defaultdict[str, list[_Reply]] = defaultdict(list)
        self._rounds: dict[str, deque[list[_Reply]]] = {}
        self._marks: dict[str, deque[Json]] = {}
        self._watched: Counter[str] = Counter()
        self._wrong_orders: Counter[bool] = Counter()

    def begin_round(self) -> None:
        """A failed round's requests count towards the next, and its replies are dropped."""
        if self._directory:
            _attempts.set(self._attempts)
            self._asked_at = time.time()
            self._replies.clear()

    def synced(self, since: str | None, timelines: dict[str, Json], field: str) -> None:
        """`timelines` has the object that holds each room's `limited`, and `field` its events."""
        if not self._directory:
            return
        limited = count = 0
        for room_id, timeline in timelines.items():
            events = timeline.get(field, [])
            self._keep(room_id, "sync", {"since": since}, timeline, events)
            limited, count = limited + bool(timeline.get("limited")), count + len(events)
        self._note_request("sync", rooms=len(timelines), limited=limited, events=count)

    def paged(self, room_id: str, to: str | None, page: Json) -> None:
        if self._directory:
            self._keep(room_id, "messages", {"to": to}, page, page["chunk"])
            marks = [name for name in (GAPS, COMPACTED) if name in page]
            self._note_request("messages", room=room_id, events=len(page["chunk"]), marks=marks)

    def failed(self, error: Exception) -> None:
        if self._directory:
            self._note_request("failed", error=repr(error)[:300], events=0)

    def end_round(self, lags: dict[str, float], wrong_orders: dict[str, list[Json]]) -> list[str]:
        """Returns the rooms whose wrong order was written down."""
        if not self._directory:
            return []
        if late := {room: round(lag, 1) for room, lag in lags.items() if lag > _BEHIND_SECONDS}:
            self.write("behind", lag_s=max(late.values()), rooms=late, requests=self._requests)
        self._requests = []
        for room_id, replies in self._replies.items():
            self._rounds.setdefault(room_id, deque(maxlen=_ROUNDS_KEPT)).append(replies)
            if self._watched[room_id]:
                self._watched[room_id] -= 1
                self.write("afterwards", room=room_id, replies=[r.in_full() for r in replies])
        rooms = []
        for room_id, children in wrong_orders.items():
            self._wrong_orders[follows_cut := children[0]["was_told_of_a_cut"]] += 1
            if self._wrong_orders[follows_cut] > _WRONG_ORDERS_KEPT:
                continue
            rooms.append(room_id)
            self._watched[room_id] = _ROUNDS_KEPT
            self.write(
                "child before parent",
                room=room_id,
                children=children,
                marks=[*self._marks.get(room_id, ())],
                rounds=[[r.in_full() for r in replies] for replies in self._rounds[room_id]],
            )
        return rooms

    def note_context(self, room_id: str, context: Json) -> None:
        """The server's own order around a child, oldest first."""
        events = [*context["events_before"][::-1], context["event"], *context["events_after"]]
        marks = {GAPS: context.get(GAPS), COMPACTED: COMPACTED in context}
        self.write("context", room=room_id, **marks, events=[*map(_identify, events)])

    def write(self, kind: str, **fields: object) -> None:
        assert self._directory
        self._directory.mkdir(parents=True, exist_ok=True)
        line = orjson.dumps({"kind": kind, "at": time.time(), "member": self._member, **fields})
        with (self._directory / f"{os.getpid()}.jsonl").open("ab") as file:
            file.write(line + b"\n")

    def _keep(self, room_id: str, call: str, asked: Json, holder: Json, events: list[Json]) -> None:
        names = ("limited", "prev_batch", "start", "end", GAPS)
        tokens = asked | {name: holder[name] for name in names if name in holder}
        if COMPACTED in holder:
            tokens[COMPACTED] = True
        self._replies[room_id].append(_Reply(now := time.time(), call, tokens, events))
        if GAPS in tokens or COMPACTED in tokens:
            marks = self._marks.setdefault(room_id, deque(maxlen=_MARKS_KEPT))
            marks.append({"at": now, "call": call, **tokens})

    def _note_request(self, call: str, **fields: object) -> None:
        began, self._asked_at = self._asked_at, time.time()
        times = {"at": round(began, 2), "s": round(self._asked_at - began, 3)}
        self._requests.append({"call": call, **times, **fields, "attempts": [*self._attempts]})
        self._attempts.clear()


def _identify(event: Json) -> list[object]:
    """Its ID, and if it is of the workload its number and those of its parents."""
    if (marker := read_marker(marked_text(event["content"]))) is None:
        return [event["event_id"], event["type"]]
    return [event["event_id"], marker[1], [marker[1] - back for back in marker[3:] if back]]


def summarise(entries: Sequence[Json], members: int = 5) -> list[str]:
    """A line for each wrong order, and for each round of the members furthest behind."""
    lines = [
        f"{_clock(entry['at'])} member {entry['member']} in {entry['room']}:"
        f" {entry['children'][:3]} after {len(entry['marks'])} marks"
        for entry in entries
        if entry["kind"] == "child before parent"
    ]
    rounds = [entry for entry in entries if entry["kind"] == "behind"]
    by_lag = sorted(rounds, key=lambda entry: -entry["lag_s"])
    for member in [*dict.fromkeys(entry["member"] for entry in by_lag)][:members]:
        lines.append(f"Member {member}")
        lines += [_summarise_round(entry) for entry in rounds if entry["member"] == member]
    return lines


def _summarise_round(entry: Json) -> str:
    parts = [f"  {_clock(entry['at'])} {entry['lag_s']:.0f} s behind"]
    for call in ("sync", "messages", "failed"):
        if made := [request for request in entry["requests"] if request["call"] == call]:
            seconds, events = [r["s"] for r in made], sum(r["events"] for r in made)
            parts.append(
                f"{len(made)} {call} in {sum(seconds):.1f} s (longest {max(seconds):.1f}),"
                f" {events} events"
            )
    attempts = [attempt for request in entry["requests"] for attempt in request["attempts"]]
    if failures := [attempt for attempt in attempts if attempt[2] != 200]:
        kinds = dict(Counter(attempt[2] for attempt in failures))
        parts.append(f"{sum(attempt[1] for attempt in failures):.1f} s in {kinds}")
    return "; ".join(parts)


def _clock(at: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(at))


if __name__ == "__main__":
    files = sorted(Path(sys.argv[1]).glob("*.jsonl"))
    written = [orjson.loads(line) for file in files for line in file.read_bytes().splitlines()]
    sys.stdout.writelines(f"{line}\n" for line in summarise(written))
