"""Dividing remote servers among the fronts that send to them.

A server belongs to a fixed lane, and a lane to one front. Shards keep a cursor for each lane, so
nothing about a server has to be handed over when its front dies. A set of lanes is a bit mask.
"""

from collections.abc import Iterable
from functools import lru_cache

from xxhash import xxh3_64_intdigest

LANES = 256


def lane_of(server: str) -> int:
    return xxh3_64_intdigest(server.encode(), seed=LANES) % LANES


@lru_cache(maxsize=4)
def share_lanes(fronts: tuple[str, ...]) -> dict[str, int]:
    """Each front's lanes, by rendezvous hashing: few lanes move when a front comes or goes."""
    shares = dict.fromkeys(fronts, 0)
    for lane in range(LANES if fronts else 0):
        scores = [(xxh3_64_intdigest(front.encode(), seed=lane), front) for front in fronts]
        shares[max(scores)[1]] |= 1 << lane
    return shares


@lru_cache(maxsize=1024)
def lanes_in(mask: int) -> frozenset[int]:
    return frozenset(lane for lane in range(LANES) if mask >> lane & 1)


class Recipients:
    """An unchanging set of servers. Every event of a room shares one until the set changes."""

    __slots__ = ("_by_lane", "mask")

    def __init__(self, servers: Iterable[str] = ()) -> None:
        self._by_lane: dict[int, list[str]] = {}
        for server in dict.fromkeys(servers):
            self._by_lane.setdefault(lane_of(server), []).append(server)
        self.mask = sum(1 << lane for lane in self._by_lane)

    def changed(self, server: str, is_included: bool) -> "Recipients":
        lane, copy = lane_of(server), Recipients()
        neighbours = [other for other in self._by_lane.get(lane, ()) if other != server]
        copy._by_lane = {**self._by_lane, lane: neighbours}
        copy.mask = self.mask | 1 << lane
        if is_included:
            neighbours.append(server)
        elif not neighbours:
            del copy._by_lane[lane]
            copy.mask ^= 1 << lane
        return copy

    def __contains__(self, server: str) -> bool:
        return server in self._by_lane.get(lane_of(server), ())

    def within(self, lanes: frozenset[int]) -> list[str]:
        by_lane = self._by_lane
        if len(lanes) < len(by_lane):
            return [server for lane in lanes for server in by_lane.get(lane, ())]
        return [server for lane in by_lane if lane in lanes for server in by_lane[lane]]
