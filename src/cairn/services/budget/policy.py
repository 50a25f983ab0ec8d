"""When to free space, and how much. Pure."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

from cairn.rooms.compaction.surveying import Ages

CLOSES_ABOVE = (0.88, 0.93, 0.95)
"""The share of the space for data at which each `Lane` closes. What is above the last is for
snapshots, merges and repair."""
EVICT_ABOVE, EVICT_DOWN_TO = 0.86, 0.83
IDS_ABOVE, IDS_DOWN_TO = 0.80, 0.78
"""The IDs of compacted messages go well before the disks are crowded."""
ALL_FULL = 0.90
"""The use with every class at its share, and lasting data at the point where it is cut."""
UNDIVIDED_FULL = 0.82
"""The use at which history is cut while nothing is set aside."""
OUTAGE_WRITES = 0.04
"""Set aside for what is written, and cannot be deleted, while nodes are down."""
CUT_DOWN_TO = 0.97
"""Of the room for lasting data."""
UPLOADS_UP_TO = 0.93
"""Of the same, while uploads would shrink it. No cut goes so deep, so none makes room for them."""
EXCUSED_UP_TO = 0.75
"""Of what the classes leave unused. Floods lie there, so that no other room pays for them."""
BACKUPS_UP_TO = 0.8
"""Of the room for lasting data. Key backups may fill it so far, which is short of any warning."""
TOLERANCE = 1.1
"""Two clusters, or two releases, reckon the same data at slightly different sizes."""
MARGIN_FOR_ONE_SNAPSHOT = 0.02
LEAD_S = 2.5
"""How long it takes for a write to be measured, and for the fronts to hear of it."""
LEAST_HEADROOM, SHRINKING_HEADROOM = 0.02, 0.1
"""Shares of the space that stand for what is left: in an open lane, and while over budget."""
ANCHOR_SHARE = 0.1
FASTEST_NODE_BYTES_PER_S = 1 << 30
"""Several times what a node can take in."""
LONGEST_READING_REST_S = 2.0


@dataclass(frozen=True, slots=True)
class Gauge:
    """Bytes on all disks together."""

    space: int
    """The budget, less the most that the log and the process logs may take."""
    data: int
    """Measured, with what silent nodes last held, and what logs take beyond that for now."""
    normal: int = 0
    """What the shards own, at its usual cost on disk. No reading of a disk enters into it."""
    reserved: int = 0
    """The part of `normal` that is held in classes with a share."""
    working: int = 0
    """Set aside for the newest rows of history, until they are sealed."""
    cached: int = 0
    """The part of `reserved` that gives way to all else: the media cache, and `ids`."""
    shares: int = 0
    """Set aside for classes, used or not."""
    overdraft: int = 0
    """What uploads hold beyond their share, as after a change of budget. It does not pass."""
    outage: int = 0
    """What losing the largest minority would add."""
    stranded: int = 0
    """The part of the cache that could then not be evicted."""
    largest_snapshot: int = 0
    """Of the rows that last."""
    swollen_snapshot: int = 0
    """The largest as it is now, with queues and hot rows."""
    is_borrowing: bool = False
    """History lies in space that the shares would have, so whatever they gain it must lose."""
    kept_room: int = 0
    """What history keeps of an earlier, larger room, as nobody has agreed to its loss."""
    lent_to_members: int = 0
    """The part of `normal` that members' own rows take beyond their shares."""
    set_aside: int = 0
    """The part of `data` that returning nodes have kept for the operator."""
    foreign: int = 0
    """The part of `data` in files that are neither an engine's, the vault's nor a log's."""
    surplus: int = 0
    """What the engines take beyond their reckoning, and the logs of nodes that are leaving."""
    charged: int = 0
    """The part of that which history pays for."""
    ids: int = 0
    """Of compacted messages."""
    for_bridges: int = 0
    """The part of `reserved` that waits for bridges. If no share is unused, it takes the margin."""

    def lasting(self) -> int:
        """History and the floor. Nothing else can cause a cut."""
        return max(0, self.normal - self.reserved)

    def room(self) -> int:
        """For lasting data. Uploads get no other class's share, or its use would cause a cut."""
        classes = max(self.shares + self.overdraft, self.reserved - self.cached - self.for_bridges)
        taken = classes + self.working + self.outage + self._overhang(self.largest_snapshot)
        return max(self.kept_room, int(ALL_FULL * self.space) - taken) - self.charged

    def overflow(self) -> int:
        """How far `surplus` takes the disks past the use at which history is cut.

        Readings and reckoning must agree on it, so no other file or garbage can enlarge it.
        """
        measured = self.data - self.set_aside - self.foreign
        reckoned = self.normal + self.working + self.surplus
        use = min(measured, reckoned) - self.cached + self._overhang(self.largest_snapshot)
        return max(0, min(self.surplus, use - int(ALL_FULL * self.space)))

    def unreckoned(self) -> int:
        """What the disks hold now beyond what the shards own, and what is set aside.

        Only its `surplus` may ever shrink `room`. See `journal/a-lasting-surplus.md`.
        """
        return max(0, self.data - self.set_aside - self.normal - self.working)

    def without_set_aside(self) -> "Gauge":
        return replace(self, data=self.data - self.set_aside, set_aside=0)

    def undivided(self) -> "Gauge":
        """With nothing set aside: the classes count for what they hold."""
        held = self.reserved - self.cached - self.for_bridges
        shares = held + int((ALL_FULL - UNDIVIDED_FULL) * self.space)
        return replace(
            self,
            shares=min(shares, self.shares + self.working + self.outage),
            working=0,
            overdraft=0,
            outage=0,
            stranded=0,
            is_borrowing=self.lasting() > self.room(),
        )

    def idle(self) -> int:
        """What the classes leave unused of their shares."""
        return max(0, self.shares + self.overdraft - (self.reserved - self.cached))

    def excusable(self) -> int:
        """The part of that in which floods may lie. Kept room lies there too."""
        kept = self.room() - replace(self, kept_room=0).room()
        return max(0, int(EXCUSED_UP_TO * self.idle()) - kept)

    def excess(self, excused: int = 0) -> int:
        """How much history to cut now."""
        lasting, room = self.lasting() - excused, self.room()
        return int(lasting - CUT_DOWN_TO * room) if lasting > room else 0

    def unused_beside(self, members: int) -> float:
        """The part of the space that members' own rows may take, given what they take now."""
        others = max(0, self.lasting() - members)
        return max(0, BACKUPS_UP_TO * self.room() - others) / max(1, self.space)

    def ids_excess(self) -> int:
        """They go first. That is for good, so garbage counts only once it would slow writes."""
        owned = self.normal + self.working + self.outage + self.stranded
        excess = owned - IDS_DOWN_TO * self.space if owned > IDS_ABOVE * self.space else 0
        return min(self.ids, max(int(excess), self._crowding()))

    def cache_excess(self) -> int:
        """The cache lives in whatever the others leave unused."""
        return max(0, min(self.cached, self._crowding()) - self.ids)

    def _crowding(self) -> int:
        return int(self._use() - EVICT_DOWN_TO * self.space) if self.is_crowded() else 0

    def is_crowded(self) -> bool:
        """Whether garbage is about to slow writes."""
        return self._use() > EVICT_ABOVE * self.space

    def safe_rest_s(self, node_count: int) -> float:
        """For how long the disks need no reading, as no rate of writing could crowd them."""
        headroom = EVICT_ABOVE * self.space - self._use()
        if self.is_borrowing or headroom <= 0:
            return 0.0
        return min(LONGEST_READING_REST_S, headroom / (node_count * FASTEST_NODE_BYTES_PER_S))

    def pace(self, costs: Sequence[float], is_shrinking: bool) -> tuple[int, ...]:
        """Bytes a second for each lane, given what one of its bytes costs on disk at first.

        A server that began over its budget goes on taking sends, so long as it can get under.
        Rates are rounded down to two binary digits, as each change is a write to the log.
        """
        rates = []
        for lane, (line, cost) in enumerate(zip(CLOSES_ABOVE, costs, strict=True)):
            headroom = line * self.space - self._use()
            if self.is_borrowing and not lane:
                headroom = min(headroom, UPLOADS_UP_TO * self.room() - self.lasting())
            if is_shrinking and lane:
                headroom = max(headroom, SHRINKING_HEADROOM * self.space)
            rate = int(max(headroom, LEAST_HEADROOM * self.space) / cost / LEAD_S)
            coarse = max(0, rate.bit_length() - 2)
            rates.append(rate >> coarse << coarse if headroom > 0 else 0)
        return tuple(rates)

    def _use(self) -> int:
        """With what is set aside for an outage, unless an outage is using it."""
        snapshot = self._overhang(max(self.largest_snapshot, self.swollen_snapshot))
        return max(self.data, self.normal + self.outage + self.stranded) + snapshot

    def _overhang(self, snapshot: int) -> int:
        return max(0, snapshot - int(MARGIN_FOR_ONE_SNAPSHOT * self.space))


def repriced_room(before: Gauge, now: Gauge) -> int:
    """The room that holds as much history under the terms of `now` as there was room for before.

    Both measure the same data. What lay excused in idle shares that have since shrunk counts too.
    """
    excused = min(max(0, before.lasting() - before.room()), before.excusable())
    price = now.lasting() / max(1, before.lasting())
    held = int(price * (before.room() + excused))
    return held if held > now.room() + now.excusable() else int(price * before.room())


def presumed_room(divided: Gauge) -> int:
    """For history that was stored under unknown terms. With much more, sends would stop."""
    return max(divided.undivided().room(), int(TOLERANCE * divided.room()))


def room_to_keep(now: Gauge, earlier_room: int) -> int:
    """As much of the earlier room as history needs, or 0 if the present one does as well."""
    kept = min(earlier_room, int(now.lasting() / CUT_DOWN_TO))
    return kept if now.excess() and kept > now.room() else 0


def room_for_excused(now: Gauge) -> int:
    """For history that may lie in the idle shares, once the floods that excused it weigh less."""
    return room_to_keep(now, now.room() + now.excusable())


def choose_oldest(stretches: Iterable[tuple[int, int]], wanted: float) -> int:
    """Given each one's last time and size: the time through which they hold so much, or all."""
    at = 0
    for at, size in sorted(stretches):  # noqa: B007
        if (wanted := wanted - size) <= 0:
            break
    return at


Cut = dict[str, int]
"""Rooms, each with the time before which its events go."""


def choose_horizon(rooms: Sequence[Ages], latest_ms: int) -> Cut:
    """The oldest quarter of the time for which anchors may go, in whole seconds."""
    oldest = {
        room.room_id: room.oldest_anchor_ms
        for room in rooms
        if room.oldest_anchor_ms is not None and room.oldest_anchor_ms + 1000 <= latest_ms
    }
    first_ms = min(oldest.values(), default=latest_ms)
    before_ms = first_ms + max(1000, (latest_ms - first_ms) // 4000 * 1000)
    return {room_id: before_ms for room_id, at_ms in oldest.items() if at_ms < before_ms}
