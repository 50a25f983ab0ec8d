"""Which fragments go on which nodes. Pure: no I/O and no clock."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from cairn.storage.vault.fragment import Fragment, Holdings, Stripe
from cairn.storage.vault.fragment_format import file_bytes

DISK_BLOCK_BYTES = 4096


def spares(node_count: int) -> int:
    """The largest minority."""
    return (node_count - 1) // 2


def disk_bytes(size: int, needed: int, spare: int) -> int:
    """What a blob takes on all disks together."""
    blocks = -(-file_bytes(-(-size // needed)) // DISK_BLOCK_BYTES)
    return (needed + spare) * blocks * DISK_BLOCK_BYTES


def cheapest_needed(size: int, node_count: int, spare: int) -> int:
    """As wide as the nodes allow, unless the blob is so small that whole disk blocks dominate."""
    return min(range(1, node_count - spare + 1), key=lambda k: disk_bytes(size, k, spare))


def holders(holdings: Holdings, stripe: Stripe) -> dict[str, int]:
    """The index that each node holds."""
    return {n: f.index for n, held in holdings.items() for f in held if f.stripe == stripe}


def stripes(holdings: Holdings) -> list[Stripe]:
    """Greatest first."""
    return sorted({each.stripe for held in holdings.values() for each in held}, reverse=True)


def readable_stripe(holdings: Holdings) -> Stripe | None:
    for stripe in stripes(holdings):
        if len(set(holders(holdings, stripe).values())) >= stripe.needed:
            return stripe
    return None


@dataclass(frozen=True, slots=True)
class Plan:
    stripe: Stripe
    indexes: dict[str, int]
    """What to store on each node."""


@dataclass(frozen=True, slots=True)
class Redundancy:
    """What the nodes that answered hold of one blob."""

    spare: int
    """Fragments beyond those needed, on nodes that stay. Negative if those cannot rebuild it."""
    is_readable: bool
    """With the help of the nodes that are leaving."""
    is_complete: bool
    """It is readable, and every fragment that it lacks may be on a node that is silent."""
    answers: int


def redundancy_if_sound(held: Sequence[list[Fragment]], node_count: int) -> Redundancy | None:
    """A short cut past `Placement`, for the usual blob, which has one stripe and needs no repair.

    `held` is what each answering node holds. None of them may be leaving.
    """
    fragments, spare = [fragment for each in held for fragment in each], spares(node_count)
    if not fragments or len(held) <= spare:
        return None
    stripe, count = fragments[0].stripe, len(fragments)
    indexes = {each.index for each in fragments if each.stripe == stripe}
    needed, silent = stripe.needed, node_count - len(held)
    is_sound = (
        count == len(indexes) == len(held) - held.count([])
        and count >= max(needed, needed + spare - silent)
        and disk_bytes(stripe.size, needed, spare)
        <= disk_bytes(stripe.size, cheapest_needed(stripe.size, len(held), spare), spare)
    )
    return Redundancy(count - needed, True, True, len(held)) if is_sound else None


class Placement:
    """Decisions about one blob among a fixed list of storage nodes."""

    def __init__(self, name: str, nodes: Sequence[str]) -> None:
        self.spare = spares(len(nodes))
        # Each blob has its own order, so that data fragments, and so reads, spread evenly.
        self.nodes = sorted(nodes, key=lambda node: xxh3_64_intdigest(f"{name} {node}".encode()))

    def safe_stripe(self, holdings: Holdings) -> Stripe | None:
        """The greatest stripe that would survive the loss of any minority."""
        return next((s for s in stripes(holdings) if self._shortfall(holdings, s) <= 0), None)

    def redundancy(self, holdings: Holdings) -> Redundancy:
        shortfalls = [self._shortfall(holdings, stripe) for stripe in stripes(holdings)]
        shortfall = min(shortfalls, default=self.spare + 1)
        is_readable = readable_stripe(holdings) is not None
        is_complete = is_readable and shortfall <= sum(node not in holdings for node in self.nodes)
        return Redundancy(self.spare - shortfall, is_readable, is_complete, len(holdings))

    def surely_missing(self, holdings: Holdings, stripe: Stripe) -> int:
        """How many fragments the stripe lacks, even if every silent node has one."""
        silent = sum(node not in holdings for node in self.nodes)
        return self._shortfall(holdings, stripe) - silent

    def plan_write(self, blob: Stripe, holdings: Holdings, usable: Collection[str]) -> Plan:
        """Make the blob safe on the usable nodes, of which there must be more than the spares."""
        if known := stripes(holdings):
            shortfall = self._shortfall(holdings, known[0])
            plan = self._fill(known[0], holdings, usable, shortfall)
            if len(plan.indexes) >= shortfall:
                return plan
        return self.restripe(blob, holdings, usable)

    def plan_repair(self, holdings: Holdings, usable: Collection[str]) -> Plan:
        """Move a stored blob towards its cheapest safe form.

        A silent node is assumed to keep its fragment. Narrowing every stripe during an outage
        would burst the budget, and the node's silence is already one of the losses allowed for.
        """
        top = stripes(holdings)[0]
        shortfall = self.surely_missing(holdings, top)
        plan = self._fill(top, holdings, usable, shortfall)
        if len(usable) <= self.spare:
            return plan
        free = sum(node in holdings for node in self.nodes) - len(self._holders(holdings, top))
        needed = cheapest_needed(top.size, len(usable), self.spare)
        costs = [disk_bytes(top.size, each, self.spare) for each in (needed, top.needed)]
        # A stripe left half written can be removed only by way of a greater one.
        is_stranded = self.safe_stripe(holdings) not in (None, top) and (
            len(plan.indexes) < self._shortfall(holdings, top)
        )
        if free < shortfall or costs[0] < costs[1] or is_stranded:
            return self.restripe(top, holdings, usable)
        return plan

    def restripe(self, blob: Stripe, holdings: Holdings, usable: Collection[str]) -> Plan:
        """A new stripe above all others. There must be more usable nodes than spares."""
        generation = max((each.generation + 1 for each in stripes(holdings)), default=0)
        needed = cheapest_needed(blob.size, len(usable), self.spare)
        stripe = Stripe(generation, needed, blob.size, blob.checksum)
        return self._fill(stripe, holdings, usable, needed + self.spare)

    def _holders(self, holdings: Holdings, stripe: Stripe) -> dict[str, int]:
        return {n: index for n, index in holders(holdings, stripe).items() if n in self.nodes}

    def _shortfall(self, holdings: Holdings, stripe: Stripe) -> int:
        return stripe.needed + self.spare - len(set(self._holders(holdings, stripe).values()))

    def _fill(
        self, stripe: Stripe, holdings: Holdings, usable: Collection[str], count: int
    ) -> Plan:
        held = self._holders(holdings, stripe)
        missing = [i for i in range(stripe.needed + self.spare) if i not in held.values()]
        free = [node for node in self.nodes if node in usable and node not in held][: max(count, 0)]
        # A node's rank is the index it was first given, and so one that no silent node holds.
        indexes = {node: rank for node in free if (rank := self.nodes.index(node)) in missing}
        others = (index for index in missing if index not in set(indexes.values()))
        rest = dict(zip((node for node in free if node not in indexes), others, strict=False))
        return Plan(stripe, indexes | rest)
