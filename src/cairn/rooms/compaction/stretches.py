"""Dividing a room's messages into stretches of equal bytes, which the governor cuts. Pure."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from math import ceil

from cairn.cluster.sealed.groups import Run
from cairn.rooms.store.milestones import LEAST_SPACING, MAX_SAMPLES, spacing

EVENTS_PER_SAMPLE = 16


class Profile:
    """The bytes that a room's messages take, from its cut through each event number."""

    def __init__(self, cut: int, runs: Iterable[Run]) -> None:
        """A run that the cut has entered has only the bytes that are left."""
        changes = defaultdict[int, float](float)
        for first, last, size in runs:
            if size and (start := max(cut, first - 1)) < last:
                changes[start] += size / (last - start)
                changes[last] -= size / (last - start)
        self._numbers, self._sizes, rate = [cut], [0.0], 0.0
        for number in sorted(changes):
            self._sizes.append(self._sizes[-1] + max(0, rate) * (number - self._numbers[-1]))
            self._numbers.append(number)
            rate += changes[number]
        self.total = round(self._sizes[-1])

    def through(self, number: int) -> float:
        return _interpolate(self._numbers, self._sizes, number)

    def reaching(self, size: float) -> int:
        """The first event through which the messages take so much."""
        return ceil(_interpolate(self._sizes, self._numbers, size))


def _interpolate(xs: list[int] | list[float], ys: list[int] | list[float], x: float) -> float:
    if not 0 < (at := bisect_left(xs, x)) < len(xs):
        return ys[-1] if at else ys[0]
    return ys[at - 1] + (ys[at] - ys[at - 1]) * (x - xs[at - 1]) / (xs[at] - xs[at - 1])


def stretch_ends(cut: int, count: int, profile: Profile | None = None) -> list[int]:
    """Each one's last event, in order. A message that is worth several stretches ends them all.

    An end is a milestone if one is near enough, as any other costs a block from the vault.
    """
    samples = min(MAX_SAMPLES, -(-count // EVENTS_PER_SAMPLE))
    grid = spacing(count) if count // max(1, samples) > LEAST_SPACING else 1

    def rounded(number: int) -> int:
        return min(max(cut + 1, (number + grid // 2) // grid * grid), cut + count)

    def end_of(step: int) -> int:
        by_count = rounded(cut + count * step // samples)
        if not (profile and profile.total):
            return by_count
        stretch = profile.total / samples
        exact = min(profile.reaching(step * stretch), cut + count)
        for end in by_count, rounded(exact):
            if abs(profile.through(end) - step * stretch) <= stretch / 2:
                return end
        return exact

    return sorted([*map(end_of, range(1, samples)), cut + count]) if count else []
