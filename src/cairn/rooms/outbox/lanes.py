"""Dividing remote servers among the fronts that send to them.

A server belongs to a fixed lane, and a lane to one sender. Shards keep a cursor for each lane, so
nothing about a server has to be handed over when its sender dies. A set of lanes is a bit mask.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from math import ceil, sqrt

from xxhash import xxh3_64_intdigest

LANES = 256


def lane_of(server: str) -> int:
    return xxh3_64_intdigest(server.encode(), seed=LANES) % LANES


def fewest_senders(fronts: int) -> int:
    """Each sender signs every event that it sends, and gets messages from every shard worker, so
    the fewer the cheaper. But one that starts must shake hands with all of its servers."""
    return ceil(sqrt(fronts / 2))


def share_lanes(fronts: Sequence[str], senders: int) -> dict[str, int]:
    """Each sender's lanes. Senders are on different nodes, where there are enough.

    Lanes go to seats, and seats to fronts by rendezvous hashing. So the front that replaces a dead
    sender takes just its lanes.
    """
    shares: dict[str, int] = {}
    on_node: Counter[str] = Counter()
    for seat, lanes in enumerate(_seats(senders)):
        *_, chosen = min(
            (on_node[_node_of(front)], xxh3_64_intdigest(front.encode(), seed=seat), front)
            for front in fronts
            if front not in shares
        )
        shares[chosen] = sum(1 << lane for lane in lanes)
        on_node[_node_of(chosen)] += 1
    return shares


def _seats(count: int) -> list[list[int]]:
    """Equal parts. A further seat takes some lanes from each of the others, and no more move."""
    seats = [list(range(LANES))]
    while len(seats) < min(count, LANES):
        seats.append([max(seats, key=len).pop() for _ in range(LANES // (len(seats) + 1))])
    return seats[:count]


def _node_of(front: str) -> str:
    return front.partition("/")[0]


def lanes_in(mask: int) -> frozenset[int]:
    return frozenset(lane for lane in range(mask.bit_length()) if mask >> lane & 1)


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

    def weight(self) -> int:
        """Roughly its bytes in memory."""
        return 200 + 150 * len(self._by_lane) + 80 * sum(map(len, self._by_lane.values()))

    def __contains__(self, server: str) -> bool:
        return server in self._by_lane.get(lane_of(server), ())

    def within(self, lanes: frozenset[int]) -> list[str]:
        by_lane = self._by_lane
        if len(lanes) < len(by_lane):
            return [server for lane in lanes for server in by_lane.get(lane, ())]
        return [server for lane in by_lane if lane in lanes for server in by_lane[lane]]
