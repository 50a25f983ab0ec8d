"""Dividing remote servers among the fronts that send to them.

A server belongs to a fixed lane, and a lane to one sender. Shards keep a cursor for each lane, so
nothing about a server has to be handed over when its sender dies. A set of lanes is a bit mask.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from math import ceil, sqrt

from xxhash import xxh3_64_intdigest

from cairn.cluster.front_roles import Role, number_of, role_of

LANES = 256
MOST_SENDERS = 16
"""Each signs every event that it sends, and is pushed to by every shard."""
MANY_LANES = LANES // MOST_SENDERS // 2
"""Fewer are little work, and may hold too few servers to tell that our own network is down."""


def lane_of(server: str) -> int:
    return xxh3_64_intdigest(server.encode(), seed=LANES) % LANES


def fewest_senders(fronts: int) -> int:
    """The fewer the cheaper, but one that starts must shake hands with all of its servers."""
    return ceil(sqrt(fronts / 2))


def share_lanes(
    fronts: Sequence[str], most_senders: int, nodes: Iterable[str] = ()
) -> dict[str, int]:
    """Each sender's equal share of lanes. Only fronts with a seat send.

    Lanes are first dealt as if all of the cluster's `nodes` were sending, and those of empty seats
    then go to the rest. So no loss takes a seat's own lanes from it, a node that returns gets the
    same ones back, and a front that replaces a neighbour takes just that one's lanes.

    A seat that inherits many lanes leaves them to a front of its node that has no seat.
    """
    on_node: dict[str, list[str]] = {node: [] for node in nodes}
    for front in sorted(fronts):
        on_node.setdefault(front.partition("/")[0], []).append(front)
    front_at = {
        f"{node}/{place}": (front, names[-1 - place])
        for node, names in on_node.items()
        for place, front in enumerate(names[: _seats_among(names)])
    }
    if not front_at:
        return {}
    places = range(max(map(_seats_among, on_node.values())))
    by_number = sorted(on_node, key=lambda node: (len(node), node))
    seats = [f"{node}/{place}" for place in places for node in by_number]
    holders = [""] * LANES
    for count in range(min(len(seats), most_senders)):
        _even_out(holders, seats[: count + 1])
    dealt = list(holders)
    _even_out(holders, [seat for seat in seats if seat in front_at][:most_senders])
    inherited = Counter(seat for seat, first in zip(holders, dealt, strict=True) if seat != first)
    relieved = {seat for seat in dealt if inherited[seat] >= MANY_LANES}
    shares: dict[str, int] = {}
    for lane, seat in enumerate(holders):
        sender, spare = front_at[seat]
        front = spare if seat in relieved and seat != dealt[lane] else sender
        shares[front] = shares.get(front, 0) | 1 << lane
    return shares


def _seats_among(fronts: list[str]) -> int:
    """Of one node. Where they also serve clients, half are left to that."""
    only_send = all(role_of(number_of(front)) is Role.SENDING for front in fronts)
    return len(fronts) if only_send else ceil(len(fronts) / 2)


def _even_out(holders: list[str], seats: list[str]) -> None:
    """Move the fewest lanes that give these seats equal shares. `holders` has each lane's seat.

    A seat always prefers the same lanes, so it keeps most of what it took when a second is lost.
    """
    surplus = Counter(holders)
    for rank, seat in enumerate(sorted(seats, key=surplus.__getitem__)):
        surplus[seat] -= (LANES + rank) // len(seats)
    wishes = sorted(
        (xxh3_64_intdigest(seat.encode(), seed=lane), lane, seat)
        for seat in seats
        if surplus[seat] < 0
        for lane in range(LANES)
    )
    for _, lane, seat in wishes:
        if surplus[seat] < 0 < surplus[holders[lane]]:
            surplus[holders[lane]] -= 1
            surplus[seat] += 1
            holders[lane] = seat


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
