"""Evening out the workers' expected use of their cores, with few moves. Pure.

The busiest worker limits the cluster, so each step lowers the higher of two workers' costs. A shard
that is heavier than an equal share thus ends up alone, and then goes to a faster machine if there
is a much faster one. A worker on a full machine starts with a handicap (`machines`).
A step must gain more than the measurements' noise, so that moves settle.
"""

from collections.abc import Iterator, Mapping
from statistics import fmean, median

from cairn.cluster.directory import WorkerInfo
from cairn.cluster.ownership.machines import handicaps

LEAST_CORES = 0.03
"""What any shard counts for, so that a quiet cluster has equal numbers of them."""
BUSY_CORES = 0.55
"""Calls hardly queue at a worker that costs less, so a move would only pause a shard."""
NOISE = 0.15
"""Of a worker's measured cost."""
EVEN_BAND = (0.7, 1.2)
"""Of the mean cost. While all workers are inside it, a move gains less than its pause costs."""
LEAST_GAIN_TO_REHOUSE = 0.22
"""More than for other moves, as the busiest room pauses and loses its caches."""
LEADER_HANDICAP = 1.5
"""Every commit waits for the machine of the log's leader, so its cores count as slower."""
BACKLOG = 2.0
"""What a shard that has yet to open costs besides, for some seconds, as a multiple of its usual."""

_GRAIN = LEAST_CORES / 2

Move = tuple[int, str]


class Layout:
    """Who is to hold each shard, and what that costs each worker, in cores."""

    def __init__(self, workers: Mapping[str, WorkerInfo], work: Mapping[int, float]) -> None:
        usual_s = median([each.load.pace_s for each in workers.values() if each.load.pace_s] or [0])
        self._workers = workers
        self._work = work
        self._pace_s = {
            name: (each.load.pace_s or usual_s) * (LEADER_HANDICAP if each.is_beside_leader else 1)
            for name, each in workers.items()
        }
        # Bounded by the load, so that other programs move no shard of a quiet cluster.
        self._handicap = handicaps(workers, sum(work.values()) * usual_s / len(workers))
        self.held: dict[str, list[int]] = {name: [] for name in workers}

    def cost_of(self, index: int, name: str) -> float:
        return max(LEAST_CORES, self._work.get(index, 0.0) * self._pace_s[name])

    def cost(self, name: str) -> float:
        return self._handicap[name] + sum(self.cost_of(index, name) for index in self.held[name])

    def best_place(self, index: int) -> str:
        """For a shard that has lost its owner. Among equals, one with a warm copy."""

        def burden(name: str) -> float:
            serving = self._workers[name].serving
            arriving = [
                self.cost_of(i, name) for i in (index, *self.held[name]) if i not in serving
            ]
            return self.cost(name) + BACKLOG * sum(c for c in arriving if c > LEAST_CORES)

        return min(self.held, key=lambda name: self._rank(index, name, burden(name)))

    def rebalance(self, busy_cores: float = 0.0) -> Iterator[Move]:
        """Make the moves that are worth their pauses, and yield each."""
        while len(self.held) > 1 and (moves := self._next_step(busy_cores)):
            for index, name in moves:
                next(held for held in self.held.values() if index in held).remove(index)
                self.held[name].append(index)
                yield index, name

    def _next_step(self, busy_cores: float) -> list[Move]:
        costs = {name: self.cost(name) for name in self.held}
        low, high = (share * fmean(costs.values()) for share in EVEN_BAND)
        for name in sorted(costs, key=costs.__getitem__, reverse=True):
            each = (self.cost_of(index, name) for index in self.held[name])
            measured = self._handicap[name] + sum(cost for cost in each if cost > LEAST_CORES)
            is_even = costs[name] < high and min(costs.values()) > low
            if measured and (is_even or costs[name] < busy_cores):
                continue
            bar = costs[name] - max(NOISE * measured, _GRAIN)
            if moves := self._shed(name, costs, bar):
                return moves
            if costs[name] == max(costs.values()) and (moves := self._rehouse(name, costs, bar)):
                return moves
        return []

    def _shed(
        self, source: str, costs: dict[str, float], bar: float, but: int | None = None
    ) -> list[Move]:
        """Give away the shards that others can hold better, if that gets the cost under the bar."""
        moves, costs, left = [], dict(costs), costs[source]
        del costs[source]
        for index in sorted(self.held[source], key=lambda index: self._reluctance(index, source)):
            name = self._cheapest(index, costs)
            cost = costs[name] + self.cost_of(index, name)
            if index != but and cost < min(bar, left - _GRAIN):
                moves.append((index, name))
                costs[name], left = cost, left - self.cost_of(index, source)
        return moves if left < bar else []

    def _rehouse(self, source: str, costs: dict[str, float], bar: float) -> list[Move]:
        """Clear a faster worker for this one's heaviest shard."""
        faster = [
            name
            for name in costs
            if self._pace_s[name] < self._pace_s[source]
            or self._handicap[name] < self._handicap[source]
        ]
        if not faster or not self.held[source]:
            return []
        bar = min(bar, (1 - LEAST_GAIN_TO_REHOUSE) * costs[source])
        worst, moves = min(self._clearing(source, name, costs, bar) for name in faster)
        return moves if worst < bar else []

    def _clearing(
        self, source: str, heir: str, costs: dict[str, float], bar: float
    ) -> tuple[float, list[Move]]:
        """The highest cost among the workers that it changes, and the moves."""
        heaviest = max(self.held[source], key=lambda index: self.cost_of(index, source))
        moves = [(heaviest, heir)]
        after = costs | {source: costs[source] - self.cost_of(heaviest, source)}
        del after[heir]
        for index in sorted(self.held[heir], key=lambda index: -self.cost_of(index, heir)):
            name = self._cheapest(index, after)
            after[name] += self.cost_of(index, name)
            moves.append((index, name))
        # One that this leaves too full may make room by passing on shards of its own.
        fullest = max([source, *(name for _, name in moves[1:])], key=after.__getitem__)
        may_shed = after[fullest] >= bar and len(after) > 1
        for index, name in self._shed(fullest, after, bar, heaviest) if may_shed else ():
            after[fullest] -= self.cost_of(index, fullest)
            after[name] += self.cost_of(index, name)
            moves.append((index, name))
        changed = {source, *(name for _, name in moves[1:])}
        alone = self._handicap[heir] + self.cost_of(heaviest, heir)
        return max(alone, *(after[name] for name in changed)), moves

    def _cheapest(self, index: int, costs: Mapping[str, float]) -> str:
        return min(costs, key=lambda name: self._rank(index, name, costs[name]))

    def _rank(self, index: int, name: str, cost: float) -> tuple[float, bool]:
        return round(cost + self.cost_of(index, name), 3), index not in self._workers[name].warm

    def _reluctance(self, index: int, name: str) -> tuple[float, bool]:
        """Among equals, first one that has yet to arrive."""
        return self.cost_of(index, name), index in self._workers[name].serving
