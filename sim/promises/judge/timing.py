"""How long each fault kept sends waiting."""

import bisect
from itertools import pairwise

from sim.matrix.signing import Json
from sim.promises.judge.graph import by_field
from sim.promises.record import Record

_Span = tuple[float, float]
_NOT_SHOWN = ("kind", "at", "began", "ended")


def time_faults(record: Record) -> list[Json]:
    """A window with no end runs to the start of the next, to include the return of the nodes.

    Under a limit, each room's silence counts as an outage, and so does the wait of any request,
    the load's included. A wait that began before this fault counts whole. Its limit then grows by
    the part of it for which earlier faults kept a majority away, as their own limits do.
    """
    began, ended = record["load_began"][0]["at"], record["load_ended"][0]["at"]
    faults = [{"name": "none", "began": began}, *sorted(record["fault"], key=lambda f: f["began"])]
    acknowledged = [
        [began, *(entry["at"] for entry in entries)]
        for entries in by_field(record["sent"], "room").values()
    ]
    waits = sorted(
        (entry["due"], entry["at"] - entry["due"])
        for entry in (*record["sent"], *record["pushed"])
        if entry["due"]
    )
    rows, majority_away = [], list[_Span]()
    for fault, following in pairwise([*faults, {"began": ended}]):
        start, end = fault["began"], fault.get("ended", following["began"])
        during = sorted(
            wait for _, wait in waits[bisect.bisect(waits, (start,)) : bisect.bisect(waits, (end,))]
        )
        if "limit_s" in fault:
            spans = [span for each in acknowledged for span in pairwise([*each, ended])]
            spans += [(entry["began"], entry["ended"]) for entry in record["sent"]]
            spans += [(entry["due"], entry["at"]) for entry in record["pushed"] if entry["due"]]
            spans += [(entry["began"], entry["ended"]) for entry in record["waited"]]
            if "ended" not in fault and "limit_s" in following:  # Which judges the whole wait.
                spans = [(first, min(last, end)) for first, last in spans]
            outage, excused = _worst_wait(spans, start, end, majority_away)
            majority_away.append((start, start + fault.get("majority_away_s", 0)))
            fault = fault | {"limit_s": round(fault["limit_s"] + excused, 1)}
        else:
            outage = max(_longest_gap(each, start, end) for each in acknowledged)
        rows.append(
            {name: value for name, value in fault.items() if name not in _NOT_SHOWN}
            | {
                "at_s": round(start - began),
                "outage_s": round(outage, 1),
                "p99_ms": round(1000 * during[len(during) * 99 // 100]) if during else None,
            }
        )
    return rows


def _longest_gap(times: list[float], start: float, end: float) -> float:
    inside = times[bisect.bisect(times, start) : bisect.bisect(times, end)]
    return max(later - earlier for earlier, later in pairwise([start, *inside, end]))


def _worst_wait(spans: list[_Span], start: float, end: float, excuses: list[_Span]) -> _Span:
    """Of those that touch the window: its whole length, and how much of that is excused."""
    waits = [
        (b - a, sum(max(0.0, min(b, start, last) - max(a, first)) for first, last in excuses))
        for a, b in spans
        if a < end and b > start
    ]
    return max(waits, key=lambda wait: wait[0] - wait[1], default=(0.0, 0.0))
