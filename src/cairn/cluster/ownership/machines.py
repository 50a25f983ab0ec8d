"""What the workers' reports say of their machines. Pure. See journal/placing-by-machine.md.

Nodes that run on the same cores are one machine. A cluster on one machine has nowhere better to put
any work, so none of this changes what it does.
"""

import logging
from collections.abc import Iterable, Mapping
from statistics import fmean, median

from cairn.cluster.directory import LoadReport, View, WorkerInfo

logger = logging.getLogger(__name__)

FULL_IDLE_SHARE, ROOMY_IDLE_SHARE = 0.1, 0.25
"""Of a machine's cores. Replies become late on one with less idle time than the first."""
ROOM_SHARE, MOST_ROOM_CORES = 0.4, 1.5
"""What a machine's other work should leave to a shard worker, so that it seldom waits."""
SHORTFALL_WEIGHT = 0.5
"""The other work gives way to the worker, so each core that is lacking costs it only this much."""
LOADED_CORES = 0.25
"""For the average shard worker."""
CROWDED_AFTER_S, CALM_AFTER_S = 20.0, 60.0
"""The first lets shards leave before any lanes do, as they move more cheaply."""


def by_machine(workers: Iterable[WorkerInfo]) -> dict[int, list[LoadReport]]:
    found: dict[int, list[LoadReport]] = {}
    for worker in workers:
        found.setdefault(worker.load.cores, []).append(worker.load)
    return found


def idle_shares(view: View) -> dict[int, float]:
    """By machine, for those that take work. One that has yet to be measured counts as idle."""
    staying = (worker for worker in view.workers.values() if not worker.is_draining)
    return {mark: fmean(map(_idle_share, loads)) for mark, loads in by_machine(staying).items()}


def _idle_share(load: LoadReport) -> float:
    return load.idle_cores / load.core_count if load.core_count else 1.0


def are_all_full(view: View) -> bool:
    """Machines that only other programs fill do not count, as holding back would free nothing."""
    shares = idle_shares(view)
    is_full = len(shares) > 1 and max(shares.values()) < FULL_IDLE_SHARE
    return is_full and is_under_load(view)


def is_under_load(view: View) -> bool:
    loads = [worker.load for worker in view.workers.values()]
    return sum(load.pace_s * sum(load.work.values()) for load in loads) > LOADED_CORES * len(loads)


def handicaps(workers: Mapping[str, WorkerInfo], most_cores: float) -> dict[str, float]:
    """What each worker costs before it holds any shard, as its machine is fuller than is usual.

    It follows the machine's other work, so it stays when shards leave, and they do not come back.
    """
    shortfalls = {
        mark: fmean(map(_shortfall, loads)) for mark, loads in by_machine(workers.values()).items()
    }
    usual = median(shortfalls.values())
    return {
        name: min(most_cores, SHORTFALL_WEIGHT * max(0.0, shortfalls[worker.load.cores] - usual))
        for name, worker in workers.items()
    }


def _shortfall(load: LoadReport) -> float:
    return max(0.0, min(MOST_ROOM_CORES, ROOM_SHARE * load.core_count) - load.room_cores)


class Crowding:
    """Whether this machine stays full while most have room, so that others should send for it."""

    def __init__(self) -> None:
        self._situation: object = None
        self._since = 0.0

    def judge(self, view: View, own: LoadReport, now: float) -> bool:
        """One machine changes at a time: the most extreme, once no other has for a while."""
        shares = idle_shares(view)
        crowded = {w.load.cores for w in view.workers.values() if w.load.is_crowded}
        share, usual = shares.get(own.cores), median(shares.values() or [0])
        if share is None or usual < ROOMY_IDLE_SHARE:
            is_due = False
        elif own.is_crowded:
            is_due = share > max(ROOMY_IDLE_SHARE, usual - FULL_IDLE_SHARE)
        else:
            least = min((each for mark, each in shares.items() if mark not in crowded), default=0)
            is_due = share == least < FULL_IDLE_SHARE and len(crowded) < len(shares) // 4
        if (situation := (is_due, crowded, set(shares))) != self._situation:
            self._situation, self._since = situation, now
        if not is_due or now < self._since + (CALM_AFTER_S if own.is_crowded else CROWDED_AFTER_S):
            return own.is_crowded
        self._since = now
        logger.info("This machine %s", "has room again" if own.is_crowded else "is crowded")
        return not own.is_crowded
