"""Turns a stage's tally into figures and a verdict."""

import math
from collections import Counter
from dataclasses import dataclass

import msgspec

from sim.matrix.signing import Json
from sim.workloads.reconcile import reconcile
from sim.workloads.spec import Stage
from sim.workloads.tally import P99_LIMITS_SECONDS, Histogram, Incidents, Rush, Tally

_WINDOW_SECONDS = 5
_QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "max": 1.0}


@dataclass(frozen=True, slots=True)
class ServerCost:
    """Measured from outside, from the start of a stage until its last delivery."""

    cpu_seconds: float
    disk_bytes: int
    disk_growth_bytes: int
    memory_bytes: int
    cores: dict[str, list[float]]
    """What each process of each program used while the load was offered."""


def is_complete(tally: Tally) -> bool:
    """Whether every event that fell due has reached everyone that it should."""
    reckoning = reconcile(tally)
    return reckoning.readable == tally.counts.get("offered", 0) and not reckoning.undelivered.counts


def report(stage: Stage, tally: Tally, cost: ServerCost | None = None) -> Json:
    reckoning = reconcile(tally)
    reckoning.wrong.add(tally.wrong)
    reply = Histogram()
    reply.add(tally.client_reply)
    reply.add(tally.transaction_reply)
    latencies = {"reply": reply, "sync": tally.sync, "remote": tally.remote}
    quick = all(latencies[name].quantile(0.99) <= most for name, most in P99_LIMITS_SECONDS.items())
    latencies |= {"client_reply": tally.client_reply, "transaction_reply": tally.transaction_reply}
    latencies["gap_fill"] = tally.gap_fill
    if tally.catch_up.count():
        latencies["catch_up"] = tally.catch_up
    correct, complete = not reckoning.wrong.counts, is_complete(tally)
    seconds = max(stage.seconds, tally.last_read_seconds)
    return {
        "offered_per_second": stage.rate,
        "seconds": stage.seconds,
        "readable_per_second": round(reckoning.readable / seconds, 1),
        "limits_held": quick and correct and complete and reckoning.readable > 0,
        "correct": correct,
        "complete": complete,
        "events": {
            "offered": tally.counts.get("offered", 0),
            "acknowledged": reckoning.acknowledged,
            "readable": reckoning.readable,
            "local": reckoning.local,
        },
        "latency_ms": {name: _quantiles(histogram) for name, histogram in latencies.items()},
        **({"rush": _rush(tally.rush)} if tally.rush.devices else {}),
        "late_percent_by_second": {
            name: _late_shares(stage, late, latencies[name]) for name, late in tally.late.items()
        },
        "longest_sync_s_by_minute": {
            str(minute): round(lag, 1) for minute, lag in sorted(tally.sync_lag_by_minute.items())
        },
        "fan_out": {
            "members": _ratio(tally.sync.count(), reckoning.acknowledged),
            "servers": _ratio(tally.remote.count(), reckoning.local),
        },
        "server": cost and _server(cost, reckoning.readable),
        "generator": _generator(stage, tally),
        "counts": dict(sorted(tally.counts.items())),
        "wrong": _incidents(reckoning.wrong),
        "undelivered": _incidents(reckoning.undelivered),
        "trouble": _incidents(tally.trouble),
    }


def _rush(rush: Rush) -> Json:
    is_over = rush.served() == rush.devices
    seconds = max(rush.resumed.quantile(1), rush.first_sync.quantile(1)) if is_over else math.inf
    kinds = ("client_reply", "transaction_reply")
    replies = {kind: rush.replies_within(kind, seconds) for kind in kinds}
    return {
        "at_second": round(rush.at, 1),
        "devices": rush.devices,
        "served": rush.served(),
        "all_served_after_s": round(seconds, 2) if is_over else None,
        "served_ms": {
            "resumed": _quantiles(rush.resumed),
            "first_sync": _quantiles(rush.first_sync),
        },
        "replies_meanwhile": sum(each.count() for each in replies.values()),
        "meanwhile_ms": {kind: _quantiles(each) for kind, each in replies.items()},
    }


def _late_shares(stage: Stage, late: dict[int, int], latencies: Histogram) -> Json:
    """The windows in which a limit did not hold, by first second, taking the load as even."""
    windows: Counter[int] = Counter()
    for second, count in late.items():
        windows[second - second % _WINDOW_SECONDS] += count
    percent = latencies.count() * _WINDOW_SECONDS / stage.seconds / 100
    return {str(at): round(n / percent, 1) for at, n in sorted(windows.items()) if n > percent}


def _server(cost: ServerCost, events: int) -> Json:
    return {
        "cpu_ms_per_event": _ratio(1000 * cost.cpu_seconds, events),
        "cpu_seconds": round(cost.cpu_seconds, 1),
        "disk_bytes": cost.disk_bytes,
        "disk_growth_per_event": _ratio(cost.disk_growth_bytes, events),
        "memory_bytes": cost.memory_bytes,
        "cores": {
            name: {"all": round(sum(used), 2), "busiest": round(max(used), 2)}
            for name, used in sorted(cost.cores.items())
        },
    }


def _generator(stage: Stage, tally: Tally) -> Json:
    """A process near a whole core, or late, means that the figures are the generator's."""
    cpu_seconds = tally.generator_cpu_seconds
    return {
        "processes": len(cpu_seconds),
        "cores": _ratio(sum(cpu_seconds), stage.seconds),
        "busiest_process_cores": _ratio(max(cpu_seconds), stage.seconds),
        "lateness_ms": _quantiles(tally.lateness),
    }


def _quantiles(histogram: Histogram) -> Json | None:
    if not histogram.count():
        return None
    return {name: round(1000 * histogram.quantile(at), 1) for name, at in _QUANTILES.items()}


def _ratio(amount: float, per: float) -> float | None:
    return round(amount / per, 3) if per else None


def _incidents(incidents: Incidents) -> Json:
    return dict(msgspec.to_builtins(incidents)) if incidents.counts else {}
